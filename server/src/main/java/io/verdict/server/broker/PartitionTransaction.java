package io.verdict.server.broker;

import io.verdict.protocol.transaction.TransactionId;
import java.util.Arrays;

/** A transaction that has records in a partition, and no marker yet. */
final class PartitionTransaction {
  final TransactionId id;

  /** Native producers send pings, and name their participants in the commit request. */
  final boolean isNative;

  /** When this replica applied the first write, or loaded the transaction from a snapshot. */
  final long openNanos;

  long deadlineNanos;
  Status status = Status.OPEN;

  /** The size of the batches applied since then. */
  long sizeBytes;

  private long[] baseOffsets;
  private int batchCount;

  /** What this replica knows about the outcome. */
  enum Status {
    OPEN,
    COMMITTED,
    ABORTED
  }

  PartitionTransaction(
      TransactionId id, boolean isNative, long[] baseOffsets, long openNanos, long deadlineNanos) {
    this.id = id;
    this.isNative = isNative;
    this.baseOffsets = baseOffsets;
    this.batchCount = baseOffsets.length;
    this.openNanos = openNanos;
    this.deadlineNanos = deadlineNanos;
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

  void limitDeadline(long maxDeadlineNanos) {
    deadlineNanos = Math.min(deadlineNanos, maxDeadlineNanos);
  }
}
