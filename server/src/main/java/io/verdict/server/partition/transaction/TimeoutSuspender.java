package io.verdict.server.partition.transaction;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.Clock;
import io.verdict.protocol.timing.ReplicationTiming;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.log.PartitionTransaction;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Extends the deadlines of stock transactions by the time in which they could not commit: while
 * their partition or their shard had no quorum, or this loop was paused. Followers do so too, since
 * a logged remaining timeout only ever shortens a deadline.
 */
public final class TimeoutSuspender {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Clock clock;
  private final ClusterView cluster;
  private long lastMonotonicNanos;

  public TimeoutSuspender(Clock clock, ClusterView cluster) {
    this.clock = clock;
    this.cluster = cluster;
    lastMonotonicNanos = clock.getMonotonicNanos();
  }

  /** Must precede each check of the deadlines, which a pause may have exceeded. */
  public void extendDeadlines(Iterable<Partition> partitions) {
    long nowNanos = clock.getMonotonicNanos();
    long elapsedNanos = nowNanos - lastMonotonicNanos;
    if (elapsedNanos < INTERVAL_NANOS) {
      return;
    }
    lastMonotonicNanos = nowNanos;
    // A shorter pause does not make a broker count as down. The other replicas may have run
    // meanwhile, and the shard then enforces the timeout.
    boolean wasPaused =
        elapsedNanos - INTERVAL_NANOS
            > new ReplicationTiming(cluster.getTiming()).getBrokerTimeoutNanos();
    ClusterDescription description = cluster.getDescription();
    boolean areShardsAvailable =
        description != null
            && IntStream.range(0, description.shardCount())
                .allMatch(shard -> cluster.hasQuorum(GroupIds.getShardGroupId(shard)));
    for (Partition partition : partitions) {
      // The metadata counts replicas that are no voters yet, so a leader's own view prevails.
      boolean isPartitionAvailable =
          partition.getState().getUnmarkedTransactionCount() == 0
              || partition.getReplica().hasQuorum()
              || cluster.hasQuorum(partition.getGroupId());
      if (!wasPaused && areShardsAvailable && isPartitionAvailable) {
        continue;
      }
      for (PartitionTransaction transaction : partition.getState().getUndecidedTransactions()) {
        if (!transaction.isNative) {
          boolean isAvailable =
              isPartitionAvailable
                  && cluster.hasQuorum(GroupIds.getShardGroupId(transaction.id.shard()));
          if (wasPaused || !isAvailable) {
            transaction.deadlineNanos += Math.min(elapsedNanos, nowNanos - transaction.openNanos);
          }
        }
      }
    }
  }
}
