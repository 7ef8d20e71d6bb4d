package io.verdict.server.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.message.CoordinatorMessage.TransactionRegistration;
import io.verdict.protocol.net.Clock;
import io.verdict.protocol.transaction.TransactionId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Enforces the timeout of registered transactions that no partition does: each is deleted, or never
 * stored the write. The timeout starts when this leader first sees the registration, and again
 * after an outage of one of its partitions.
 */
final class OrphanedTransactions {
  private static final long SCAN_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final ShardState state;
  private final ClusterView cluster;
  private final InquiryTable inquiries;
  private final Clock clock;
  private Map<TransactionId, Long> startNanosById = Map.of();
  private long nextScanNanos;

  OrphanedTransactions(ShardState state, ClusterView cluster, InquiryTable inquiries, Clock clock) {
    this.state = state;
    this.cluster = cluster;
    this.inquiries = inquiries;
    this.clock = clock;
    nextScanNanos = clock.getMonotonicNanos();
  }

  /** Passes a transaction to {@code onExpired} in each scan from its timeout to its decision. */
  void onTick(Consumer<TransactionId> onExpired) {
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos < nextScanNanos) {
      return;
    }
    nextScanNanos = nowNanos + SCAN_INTERVAL_NANOS;
    Map<TransactionId, Long> previous = startNanosById;
    startNanosById = new HashMap<>();
    for (TransactionRegistration registration : state.getRegistry().getAllRegistrations()) {
      TransactionId id = registration.transactionId();
      if (registration.groupIds().length > 0
          && Arrays.stream(registration.groupIds())
              .allMatch(groupId -> isDeleted(groupId) || cluster.hasQuorum(groupId))) {
        long startNanos = previous.getOrDefault(id, nowNanos);
        startNanosById.put(id, startNanos);
        if (nowNanos - startNanos >= MILLISECONDS.toNanos(registration.timeoutMillis())
            && inquiries.getInquirers(id).stream()
                .allMatch(partition -> isDeleted(partition.groupId()))) {
          onExpired.accept(id);
        }
      }
    }
  }

  private boolean isDeleted(int groupId) {
    return cluster.getMetadata().isPartitionDeleted(groupId);
  }
}
