package io.verdict.server.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.TransactionRegistration;
import io.verdict.protocol.net.Clock;
import io.verdict.protocol.transaction.TransactionId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Measures the timeout of registered transactions, which their partitions may fail to enforce: each
 * is deleted, never stored the write, or keeps restarting. Every replica measures, so that an
 * election restarts no timeout. An outage of the shard or of a registered partition does not count.
 */
final class OrphanedTransactions {
  private static final long SCAN_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final ClusterView cluster;
  private final Clock clock;
  private Map<TransactionId, Long> ageNanosById = Map.of();
  private long lastScanNanos;

  OrphanedTransactions(ClusterView cluster, Clock clock) {
    this.cluster = cluster;
    this.clock = clock;
    lastScanNanos = clock.getMonotonicNanos();
  }

  /** Passes a transaction to {@code onExpired} in each scan from its timeout to its decision. */
  void onTick(TransactionRegistry registry, Consumer<TransactionId> onExpired) {
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos - lastScanNanos < SCAN_INTERVAL_NANOS) {
      return;
    }
    // A paused process may have missed an outage.
    long observedNanos = Math.min(nowNanos - lastScanNanos, 2 * SCAN_INTERVAL_NANOS);
    lastScanNanos = nowNanos;
    Map<TransactionId, Long> previous = ageNanosById;
    ageNanosById = new HashMap<>();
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
  }

  private boolean isOffline(int groupId) {
    return !cluster.getMetadata().isPartitionDeleted(groupId) && !cluster.hasQuorum(groupId);
  }
}
