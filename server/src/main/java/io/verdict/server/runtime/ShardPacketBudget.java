package io.verdict.server.runtime;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.ClusterDescription;

/**
 * Divides the packets that one controller's machine can receive, and send, among the kinds of its
 * traffic. Each kind has its own share, so that none displaces another. See
 * journal/decisions/controller-packet-budget.md.
 */
public final class ShardPacketBudget implements ClusterView.Listener {
  // All rates are packets per second in each direction.
  private static final int CONTROLLER_RATE = 29_000;
  private static final int REPLICATION_RATE = 4_000;
  private static final int DECISION_READ_RATE = 5_000;

  /** Heartbeats, polls, pings and reports. They are never delayed, so they reduce the remainder. */
  private static final int PERIODIC_RATE_PER_BROKER = 20;

  /** Beyond 500 brokers, the periodic packets exceed the budget instead of stopping the commits. */
  private static final int MIN_TRANSACTION_RATE = 10_000;

  private static final long NANOS_PER_SECOND = 1_000_000_000;

  /** The time between the evidence reads that all brokers together send to one controller. */
  public static final long DECISION_READ_INTERVAL_NANOS = NANOS_PER_SECOND / DECISION_READ_RATE;

  /** The shards of one event loop share packets, and a node has at most 8 loops by default. */
  private static final int MAX_SHARE_COUNT = 8;

  private final ClusterView cluster;
  private int shareCount = 1;

  public ShardPacketBudget(ClusterView cluster) {
    this.cluster = cluster;
    cluster.addListener(this);
  }

  /**
   * Returns the time between a shard's rounds of replication that keeps them within their share.
   */
  public static long computeReplicationIntervalNanos(ClusterDescription description) {
    // A controller receives each round of the shards that it follows, and its followers' responses.
    int controllerCount = description.controllers().size();
    long shardCount = Math.min(description.shardCount(), MAX_SHARE_COUNT);
    return NANOS_PER_SECOND
        * 2
        * shardCount
        * (controllerCount - 1)
        / controllerCount
        / REPLICATION_RATE;
  }

  /**
   * Returns the time between the packets of votes, inquiries and producer checks from all brokers
   * to one shard's leader, and between those of its answers. The shards that a controller leads
   * divide one rate.
   */
  public long getPacketIntervalNanos() {
    int rate =
        CONTROLLER_RATE
            - REPLICATION_RATE
            - DECISION_READ_RATE
            - PERIODIC_RATE_PER_BROKER * cluster.getMetadata().getBrokers().size();
    return NANOS_PER_SECOND / Math.max(rate, MIN_TRANSACTION_RATE) * shareCount;
  }

  @Override
  public void onRouteChange(int groupId) {
    ClusterDescription description = cluster.getDescription();
    if (GroupIds.isPartition(groupId) || description == null) {
      return;
    }
    Multiset<Integer> leaderIds = HashMultiset.create();
    int maxLedCount = 1;
    for (int shard = 0; shard < description.shardCount(); shard++) {
      int leaderId = cluster.getLeaderId(GroupIds.getShardGroupId(shard));
      maxLedCount = Math.max(maxLedCount, leaderIds.add(leaderId, 1) + 1);
    }
    shareCount = Math.min(maxLedCount, MAX_SHARE_COUNT);
  }
}
