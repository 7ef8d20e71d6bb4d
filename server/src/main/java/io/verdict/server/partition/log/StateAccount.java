package io.verdict.server.partition.log;

import io.verdict.server.runtime.MemoryBudget;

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

  public long prefetchState() {
    return sequenceBytes;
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

  /** Returns the fraction of the transaction budget that is in use, which is 1 once it is full. */
  public double getTransactionUsage() {
    return computeUsage(share.transactions);
  }

  /** Returns false if only the node's other budgets can have exhausted the transaction budget. */
  public boolean holdsManyTransactions() {
    return share.transactions.getUsedBytes() >= share.transactions.getLimitBytes() / 4;
  }

  /** Returns the fraction of the sequence budget that is in use. */
  public double getSequenceUsage() {
    return computeUsage(share.sequences);
  }

  /** Returns the heap that does not drain, and that a move of this replica takes along. */
  public long getStoredBytes() {
    return keyedBytes > 0 ? keyedBytes : sequenceBytes;
  }

  private static double computeUsage(MemoryBudget budget) {
    long usedBytes = budget.getUsedBytes();
    long availableBytes = budget.getAvailableBytes();
    return availableBytes <= 0 ? 1 : (double) usedBytes / (usedBytes + availableBytes);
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
