package io.verdict.server.coordinator.decision;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.TransactionAge;
import io.verdict.protocol.message.CoordinatorMessage.TransactionAges;
import io.verdict.protocol.message.CoordinatorMessage.TransactionRegistration;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.Clock;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.state.TransactionRegistry;
import io.verdict.server.runtime.LoopContext;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Measures the timeout of registered transactions, which their partitions may fail to enforce: each
 * is deleted, never stored the write, or keeps restarting. Every replica measures, so that an
 * election restarts no timeout, and adopts the others' measurements, since it misses the time of
 * its own pauses and restarts. An outage of the shard or of a registered partition does not count.
 */
public final class OrphanedTransactions {
  private static final long SCAN_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** Most transactions end sooner, and cause no message. */
  private static final long MIN_REPORTED_AGE_NANOS = 2 * SCAN_INTERVAL_NANOS;

  private static final int MAX_REPORTED_AGES = 10_000;

  private final ClusterView cluster;
  private final Clock clock;
  private final int nodeId;
  private final int shardGroupId;
  private Map<TransactionId, Long> ageNanosById = new LinkedHashMap<>();
  private long lastScanNanos;

  public OrphanedTransactions(LoopContext context, int shardGroupId) {
    cluster = context.cluster();
    clock = context.loop();
    nodeId = context.identity().nodeId();
    this.shardGroupId = shardGroupId;
    lastScanNanos = clock.getMonotonicNanos();
  }

  /** Passes a transaction to {@code onExpired} in each scan from its timeout to its decision. */
  public void onTick(TransactionRegistry registry, Consumer<TransactionId> onExpired) {
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos - lastScanNanos < SCAN_INTERVAL_NANOS) {
      return;
    }
    long observedNanos = getObservedNanos(nowNanos);
    lastScanNanos = nowNanos;
    Map<TransactionId, Long> previous = ageNanosById;
    ageNanosById = new LinkedHashMap<>();
    for (TransactionRegistration registration : registry.getAllRegistrations()) {
      TransactionId id = registration.transactionId();
      if (registration.groupIds().length == 0) {
        continue; // The timeout starts with the first record.
      }
      boolean isAvailable =
          cluster.hasQuorum(GroupIds.getShardGroupId(id.shard()))
              && Arrays.stream(registration.groupIds()).noneMatch(this::isOffline);
      Long previousNanos = previous.get(id);
      long ageNanos = previousNanos == null ? 0 : previousNanos + (isAvailable ? observedNanos : 0);
      ageNanosById.put(id, ageNanos);
      if (isAvailable && ageNanos >= MILLISECONDS.toNanos(registration.timeoutMillis())) {
        onExpired.accept(id);
      }
    }
    reportAges();
  }

  public void mergeAges(TransactionAges report) {
    // The next scan adds this time again.
    long observedNanos = getObservedNanos(clock.getMonotonicNanos());
    for (TransactionAge age : report.ages()) {
      ageNanosById.merge(
          age.transactionId(), MILLISECONDS.toNanos(age.ageMillis()) - observedNanos, Math::max);
    }
  }

  /** Returns the time since the last scan, limited because a pause may have hidden an outage. */
  private long getObservedNanos(long nowNanos) {
    return Math.min(nowNanos - lastScanNanos, 2 * SCAN_INTERVAL_NANOS);
  }

  private void reportAges() {
    List<TransactionAge> ages =
        ageNanosById.entrySet().stream()
            .filter(entry -> entry.getValue() >= MIN_REPORTED_AGE_NANOS)
            .limit(MAX_REPORTED_AGES)
            .map(
                entry -> new TransactionAge(entry.getKey(), NANOSECONDS.toMillis(entry.getValue())))
            .toList();
    if (ages.isEmpty()) {
      return;
    }
    for (ClusterDescription.Controller peer :
        requireNonNull(cluster.getDescription()).listKnownControllers()) {
      Connection connection =
          peer.nodeId() == nodeId ? null : cluster.getConnection(peer.nodeId(), shardGroupId);
      if (connection != null && connection.isWritable() && connection.isOpen()) {
        connection.send(new TransactionAges(GroupIds.getShard(shardGroupId), ages));
      }
    }
  }

  private boolean isOffline(int groupId) {
    return !cluster.getMetadata().isPartitionDeleted(groupId) && !cluster.hasQuorum(groupId);
  }
}
