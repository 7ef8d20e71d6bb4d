package io.verdict.server.kafka.group.membership;

import io.verdict.protocol.transaction.Limits;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.kafka.group.membership.Rejoin.PartitionKey;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Refuses each partition's first native transaction after a static KIP-848 member has rejoined.
 *
 * <p>A native client sends its offsets only with the commit, so a fetch does not wait for them. The
 * member returns with the same id and epoch, and may poll an open transaction's input again.
 */
final class BufferedOffsetsCheck {
  private final Map<PartitionKey, TransactionId> refusedTransactionIds = new HashMap<>();

  /** No transaction that was open at the rejoin lasts longer. */
  private final long deadlineNanos;

  private final long pollIntervalNanos;

  /** Null if there was no refusal since the last leave. */
  private @Nullable Long refusalNanos;

  private boolean isResubscribing;

  BufferedOffsetsCheck(long nowNanos, long pollIntervalNanos) {
    deadlineNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(Limits.MAX_TRANSACTION_TIMEOUT_MILLIS);
    this.pollIntervalNanos = pollIntervalNanos;
  }

  /** A leave that follows a refusal too closely for a stall is the rewind that the abort needs. */
  void recordLeave(long nowNanos) {
    isResubscribing |= refusalNanos != null && nowNanos - refusalNanos < pollIntervalNanos;
    refusalNanos = null;
  }

  /** Returns whether the join ends such a rewind, which must not cause further refusals. */
  boolean completeResubscription() {
    boolean wasResubscribing = isResubscribing;
    isResubscribing = false;
    return wasResubscribing;
  }

  /** Returns whether the transaction may have offsets for {@code partitions}, and marks them. */
  boolean admitOffsets(TransactionId transactionId, Set<PartitionKey> partitions, long nowNanos) {
    boolean isAdmitted = true;
    for (PartitionKey partition : partitions) {
      if (nowNanos < deadlineNanos) {
        refusedTransactionIds.putIfAbsent(partition, transactionId);
      }
      isAdmitted &= !transactionId.equals(refusedTransactionIds.get(partition));
    }
    if (!isAdmitted) {
      refusalNanos = nowNanos;
    }
    return isAdmitted;
  }
}
