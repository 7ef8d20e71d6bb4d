package io.verdict.server.partition.log;

import io.verdict.protocol.timing.PromiseLimits;
import io.verdict.protocol.transaction.Limits;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.batch.RecordBatches;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A transaction that has records in a partition, and no marker yet. */
public final class PartitionTransaction {
  public static final long UNKNOWN_SEQUENCE = -1;
  static final int UNKNOWN_TIMEOUT = -1;

  /** The largest varints of a record's length, timestamp and offset, and its attributes. */
  private static final int MAX_RECORD_FRAMING_BYTES = 5 + 10 + 5 + 1;

  /** The lengths of an absent key and value, and a header count of 0. */
  private static final int MIN_RECORD_BODY_BYTES = 3;

  public final TransactionId id;

  /** Native producers send pings, and name their participants in the commit request. */
  public final boolean isNative;

  /** Its writes are a native producer's consumer offsets, which are never deferred. */
  public boolean hasNativeOffsets;

  /** When this replica applied the first write, or loaded the transaction from a snapshot. */
  public final long openNanos;

  public long deadlineNanos;
  public Status status = Status.OPEN;

  /** The size of the batches applied since then. */
  public long sizeBytes;

  /** What those batches count towards the limit on a transaction's size. */
  private long countedBytes;

  /** Whether it has committed. Its status stays OPEN while its offsets may still change. */
  public boolean isCommitKnown;

  /** Whether this replica has voted for its commit, so that no application holds it open. */
  public boolean hasVoted;

  /** Whether that vote is for an attempt of commitRecords, which is repeated after an abort. */
  public boolean isCommitAttempt;

  /** The leader epoch in which the first batch got its offsets, or -1 if that is unknown. */
  public long placementEpoch = -1;

  /**
   * Whether a leader that gave it offsets has allowed its successors to defer it. That outlasts a
   * move, as {@link #needsLeadershipCheck} does.
   */
  public boolean isDeferrableBySuccessors;

  /** Whether a leader must rule out such a successor, after the commit, before it serves it. */
  public boolean needsLeadershipCheck;

  /** When this replica applied that entry. */
  public long placementNanos;

  /** The sequence after its producer's previous write, or else that of its first write. */
  public long firstSequence = UNKNOWN_SEQUENCE;

  /** How many sequences its writes have skipped, from {@link #firstSequence} on. */
  public long skippedSequenceCount;

  /** When this replica last applied its deferral, or loaded it from a snapshot. */
  public long deferralStartNanos;

  /** The total duration of its deferrals that have ended. */
  public long deferredNanos;

  // The fields of its TransactionTable.
  int hash;
  @Nullable PartitionTransaction nextInChain;
  @Nullable PartitionTransaction previousOpen;
  @Nullable PartitionTransaction nextOpen;

  /** The remaining timeout that the log last stated. */
  private int loggedTimeoutMillis = UNKNOWN_TIMEOUT;

  private long[] baseOffsets;
  private int batchCount;

  /** The batches from this index on are deferred: their base offsets only locate their bytes. */
  private int placedCount;

  /** What this replica knows about the outcome. */
  public enum Status {
    OPEN,
    COMMITTED,
    ABORTED
  }

  public PartitionTransaction(
      TransactionId id, boolean isNative, long[] baseOffsets, long openNanos) {
    this.id = id;
    this.isNative = isNative;
    this.baseOffsets = baseOffsets;
    this.batchCount = baseOffsets.length;
    this.placedCount = batchCount;
    this.openNanos = openNanos;
    this.placementNanos = openNanos;
    this.deferralStartNanos = openNanos;
  }

  public boolean isOpen() {
    return status == Status.OPEN;
  }

  public boolean isDeferred() {
    return placedCount < batchCount;
  }

  /**
   * Returns whether any batch has offsets, so that the transaction blocks readers while it is open.
   */
  public boolean hasOffsets() {
    return placedCount > 0;
  }

  public int getBatchCount() {
    return batchCount;
  }

  /** Returns the lowest offset whose entry is still needed. */
  public long getRetainedOffset() {
    return baseOffsets[isDeferred() ? placedCount : 0];
  }

  public long[] getDeferredOffsets() {
    return Arrays.copyOfRange(baseOffsets, placedCount, batchCount);
  }

  public void deferBatches() {
    placedCount = 0;
  }

  /** Gives the first deferred batch its new offsets. */
  public void moveBatch(long baseOffset) {
    baseOffsets[placedCount++] = baseOffset;
  }

  public long getFirstOffset() {
    return baseOffsets[0];
  }

  /** Returns the base offset of the last batch. */
  public long getLastOffset() {
    return baseOffsets[batchCount - 1];
  }

  public long[] getBaseOffsets() {
    return Arrays.copyOf(baseOffsets, batchCount);
  }

  public void addBatch(long baseOffset) {
    if (batchCount == baseOffsets.length) {
      baseOffsets = Arrays.copyOf(baseOffsets, batchCount * 2);
    }
    if (!isDeferred()) {
      placedCount++;
    }
    baseOffsets[batchCount++] = baseOffset;
  }

  /**
   * Counts an applied batch. A native client limits the records' bodies, so this counts a lower
   * bound of those, and never refuses a transaction that the client has admitted.
   */
  void addBatchSize(int batchBytes, int recordCount) {
    sizeBytes += batchBytes;
    long framingBytes = RecordBatches.RECORDS + (long) recordCount * MAX_RECORD_FRAMING_BYTES;
    countedBytes +=
        isNative
            ? Math.max(batchBytes - framingBytes, (long) recordCount * MIN_RECORD_BODY_BYTES)
            : batchBytes;
  }

  public boolean exceedsSizeLimit() {
    return countedBytes > Limits.MAX_TRANSACTION_BYTES;
  }

  /** Returns whether it ends within a commit call's duration, as attempts of commitRecords do. */
  public boolean hasShortTimeout() {
    return TimeUnit.MILLISECONDS.toNanos(loggedTimeoutMillis) < PromiseLimits.COMMIT_NANOS;
  }

  public boolean hasKnownTimeout() {
    return loggedTimeoutMillis != UNKNOWN_TIMEOUT;
  }

  /**
   * Applies a remaining timeout from the log. Each is an upper bound, however late it is applied.
   */
  public void applyTimeout(int timeoutMillis, long nowNanos) {
    long maxDeadlineNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    deadlineNanos =
        hasKnownTimeout() ? Math.min(deadlineNanos, maxDeadlineNanos) : maxDeadlineNanos;
    loggedTimeoutMillis = timeoutMillis;
  }

  public PartitionSnapshot.Transaction toStoredForm() {
    return new PartitionSnapshot.Transaction(id, isNative, getBaseOffsets());
  }

  public PartitionSnapshot.TransactionDetail toStoredDetail() {
    return new PartitionSnapshot.TransactionDetail(loggedTimeoutMillis, batchCount - placedCount);
  }

  public void restoreDetail(PartitionSnapshot.TransactionDetail detail, long nowNanos) {
    placedCount = batchCount - detail.deferredBatchCount();
    if (detail.timeoutMillis() != UNKNOWN_TIMEOUT) {
      applyTimeout(detail.timeoutMillis(), nowNanos);
    }
  }
}
