package io.verdict.server.partition.log;

/** Counts one replica's {@link PartitionState} against the budgets of its replica set. */
public final class StateAccount {
  /** A slot of the sparsest {@link SequenceTable}, and the copies that a checkpoint makes. */
  public static final int SEQUENCE_BYTES = 72;

  /** A transaction, its table entry, its timers and its part of a snapshot. */
  public static final int TRANSACTION_BYTES = 384;

  /** A base offset in an array that doubles, and in a snapshot. */
  private static final int BATCH_BYTES = 20;

  /** The aborted batches that may remain in memory get one part in this many of their budget. */
  private static final int ABORTED_BATCH_DIVISOR = 4;

  private ReplicaSetBudgets.Share share;
  private long sequenceBytes;
  private long transactionBytes;
  private long keyedBytes;

  public StateAccount(ReplicaSetBudgets.Share share) {
    this.share = share;
  }

  public void updateSize(PartitionState state) {
    setBytes(
        computeSequenceBytes(state),
        computeTransactionBytes(state),
        state.estimateKeyedHeapBytes());
  }

  /**
   * Saves most writes the atomic updates. The entry with their markers updates the size exactly.
   */
  public void updateSizeIfGrown(PartitionState state) {
    long growthBytes =
        computeSequenceBytes(state)
            - sequenceBytes
            + computeTransactionBytes(state)
            - transactionBytes
            + state.estimateKeyedHeapBytes()
            - keyedBytes;
    if (growthBytes > share.maxUncountedBytes) {
      updateSize(state);
    }
  }

  private static long computeSequenceBytes(PartitionState state) {
    return (long) SEQUENCE_BYTES * state.sequences.getSize();
  }

  private static long computeTransactionBytes(PartitionState state) {
    return (long) TRANSACTION_BYTES * state.getUnmarkedTransactionCount()
        + BATCH_BYTES * (state.getUnmarkedBatchCount() + state.abortedBatches.getSize());
  }

  public void moveToShare(ReplicaSetBudgets.Share newShare, PartitionState state) {
    if (newShare != share) {
      releaseMemory();
      share = newShare;
      updateSize(state);
    }
  }

  public void releaseMemory() {
    setBytes(0, 0, 0);
  }

  /** Nothing verifies an idempotent producer's id, so those cannot take the whole budget. */
  public boolean admitsNewProducer(WriteKind kind) {
    return !share.sequences.isExhausted()
        && !(kind == WriteKind.IDEMPOTENT && share.sequences.isNearlyExhausted());
  }

  /** The last quarter of the budget lets the open transactions complete their writes. */
  public boolean admitsTransactionalWrite(boolean opensTransaction) {
    return !share.transactions.isExhausted()
        && !(opensTransaction && share.transactions.isNearlyExhausted());
  }

  /** Returns the fraction of the sequence budget that is in use. */
  public double getSequenceUsage() {
    long usedBytes = share.sequences.getUsedBytes();
    return (double) usedBytes / Math.max(1, usedBytes + share.sequences.getAvailableBytes());
  }

  public boolean needsProducerExpiration() {
    return share.sequences.isHalfUsed();
  }

  /** A replica forgets the aborted batches of a segment only once that is no longer its last. */
  boolean needsSegmentRoll(PartitionState state) {
    long maxBytes =
        share.transactions.getLimitBytes() / ABORTED_BATCH_DIVISOR / share.partitionCount;
    return share.transactions.isHalfUsed()
        && (long) BATCH_BYTES * state.abortedBatches.countBelow(state.getFirstUnmarkedOffset())
            > maxBytes;
  }

  private void setBytes(long newSequenceBytes, long newTransactionBytes, long newKeyedBytes) {
    if (newKeyedBytes != keyedBytes) {
      share.keyedRecords.reserveBytes(newKeyedBytes - keyedBytes);
      keyedBytes = newKeyedBytes;
    }
    if (newSequenceBytes != sequenceBytes) {
      share.sequences.reserveBytes(newSequenceBytes - sequenceBytes);
      sequenceBytes = newSequenceBytes;
    }
    if (newTransactionBytes != transactionBytes) {
      share.transactions.reserveBytes(newTransactionBytes - transactionBytes);
      transactionBytes = newTransactionBytes;
    }
  }
}
