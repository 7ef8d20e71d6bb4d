package io.verdict.server.broker;

import io.verdict.protocol.transaction.TransactionId;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** A transaction that has records in a partition, and no marker yet. */
final class PartitionTransaction {
  static final int UNKNOWN_TIMEOUT = -1;

  final TransactionId id;

  /** Native producers send pings, and name their participants in the commit request. */
  final boolean isNative;

  /** When this replica applied the first write, or loaded the transaction from a snapshot. */
  final long openNanos;

  long deadlineNanos;
  Status status = Status.OPEN;

  /** The size of the batches applied since then. */
  long sizeBytes;

  /** The remaining timeout that the log last stated. */
  private int loggedTimeoutMillis = UNKNOWN_TIMEOUT;

  private long[] baseOffsets;
  private int batchCount;

  /** What this replica knows about the outcome. */
  enum Status {
    OPEN,
    COMMITTED,
    ABORTED
  }

  PartitionTransaction(TransactionId id, boolean isNative, long[] baseOffsets, long openNanos) {
    this.id = id;
    this.isNative = isNative;
    this.baseOffsets = baseOffsets;
    this.batchCount = baseOffsets.length;
    this.openNanos = openNanos;
  }

  long getFirstOffset() {
    return baseOffsets[0];
  }

  long[] getBaseOffsets() {
    return Arrays.copyOf(baseOffsets, batchCount);
  }

  void addBatch(long baseOffset) {
    if (batchCount == baseOffsets.length) {
      baseOffsets = Arrays.copyOf(baseOffsets, batchCount * 2);
    }
    baseOffsets[batchCount++] = baseOffset;
  }

  boolean hasKnownTimeout() {
    return loggedTimeoutMillis != UNKNOWN_TIMEOUT;
  }

  /**
   * Applies a remaining timeout from the log. Each is an upper bound, however late it is applied.
   */
  void applyTimeout(int timeoutMillis, long nowNanos) {
    long maxDeadlineNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    deadlineNanos =
        hasKnownTimeout() ? Math.min(deadlineNanos, maxDeadlineNanos) : maxDeadlineNanos;
    loggedTimeoutMillis = timeoutMillis;
  }

  PartitionSnapshot.Transaction toStoredForm() {
    return new PartitionSnapshot.Transaction(id, isNative, getBaseOffsets());
  }

  PartitionSnapshot.TransactionDetail toStoredDetail() {
    return new PartitionSnapshot.TransactionDetail(loggedTimeoutMillis);
  }

  void restoreDetail(PartitionSnapshot.TransactionDetail detail, long nowNanos) {
    if (detail.timeoutMillis() != UNKNOWN_TIMEOUT) {
      applyTimeout(detail.timeoutMillis(), nowNanos);
    }
  }
}
