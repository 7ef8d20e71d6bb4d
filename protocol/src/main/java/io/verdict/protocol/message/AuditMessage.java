package io.verdict.protocol.message;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.codec.TaggedField;
import io.verdict.protocol.transaction.TransactionId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reads with which a client compares partitions with the state log, or explains a commit. They
 * decide nothing.
 */
public sealed interface AuditMessage extends Message {
  /** What one log says about a transaction. The ordinal is the wire value. */
  enum State {
    /** A write in a partition, or no decision in the state log. */
    OPEN,
    COMMITTED,
    ABORTED,
    /** The state log never issued the transaction's producer epoch. */
    UNKNOWN_PRODUCER
  }

  /** Asks one replica for its committed entries from {@code firstIndex}, or its oldest one, on. */
  @Tag(1)
  record ReadMarkers(long requestId, int groupId, long firstIndex) implements AuditMessage {}

  /**
   * Answers {@link ReadMarkers} for the entries from {@code firstIndex} to before {@code
   * nextIndex}. UNKNOWN_TOPIC means that the node has no such replica.
   *
   * @param appliedIndex the last entry that the replica knows to be committed
   * @param isServing whether the replica leads with a quorum, and so can append markers
   * @param recoveryIndexes the entries at which a recovery continued the log
   * @param formerGroupId the id of the lost log that the page's first entry replaces, or 0
   */
  @Tag(2)
  record MarkerPage(
      long requestId,
      ErrorCode error,
      long firstIndex,
      long nextIndex,
      long appliedIndex,
      boolean isServing,
      List<PartitionEvent> events,
      @TaggedField(0) List<Long> recoveryIndexes,
      @TaggedField(1) int formerGroupId)
      implements AuditMessage {
    public static MarkerPage createRefusal(ReadMarkers request, ErrorCode error) {
      return new MarkerPage(request.requestId(), error, 0, 0, 0, false, List.of(), List.of(), 0);
    }
  }

  /** A marker or, in state OPEN, a transactional write, at an index of a partition's log. */
  record PartitionEvent(long logIndex, TransactionId transactionId, State state) {}

  /** Asks a shard's leader about at most {@link #MAX_TRANSACTION_COUNT} of its transactions. */
  @Tag(3)
  record ReadDecisions(long requestId, int shard, List<TransactionId> transactionIds)
      implements AuditMessage {
    public static final int MAX_TRANSACTION_COUNT = 1_024;
  }

  /**
   * Answers {@link ReadDecisions} linearizably, with one state per transaction.
   *
   * @param states what the shard tells partitions
   * @param lostIndexes the indexes of the transactions whose handles get OUTCOME_LOST. Their states
   *     are presumptions that followed a restore or a recovery.
   */
  @Tag(4)
  record DecisionStates(
      long requestId,
      ErrorCode error,
      List<State> states,
      @TaggedField(0) List<Integer> lostIndexes)
      implements AuditMessage {}

  /** Asks a shard's leader for the entry of a commit. It needs cluster version 4. */
  @Tag(5)
  record ReadCommit(long requestId, TransactionId transactionId, long logIndex)
      implements AuditMessage {}

  /**
   * Answers {@link ReadCommit}.
   *
   * @param wallClockMillis 0 if the entry is deleted, or predates cluster version 4
   * @param offsets by participant, where one of its batches was written, or -1
   */
  @Tag(6)
  record CommitEntry(
      long requestId, ErrorCode error, long wallClockMillis, int[] groupIds, long[] offsets)
      implements AuditMessage {
    public static CommitEntry createEmpty(ReadCommit request, ErrorCode error) {
      return new CommitEntry(request.requestId(), error, 0, new int[0], new long[0]);
    }
  }

  /**
   * Asks a partition's leader for the batches of a committed transaction, with the values of its
   * {@link CommitEntry}. It needs cluster version 4.
   */
  @Tag(7)
  record FindRecords(
      long requestId,
      int groupId,
      TransactionId transactionId,
      long offset,
      long commitTimeMillis,
      boolean includesRecords)
      implements AuditMessage {
    /** An answer has no further record once it has reached this size. */
    public static final int MAX_RECORD_BYTES = 1 << 20;

    /** An answer has only the first batches. */
    public static final int MAX_BATCH_COUNT = 10_000;
  }

  /**
   * Answers {@link FindRecords}. EXPIRED means that the log no longer has all of the batches, and
   * LIMIT_EXCEEDED that they may be in a part of the log that was not read.
   *
   * @param isReadable whether records were requested, and the principal may read them
   */
  @Tag(8)
  record FoundRecords(
      long requestId,
      ErrorCode error,
      boolean isReadable,
      List<FoundBatch> batches,
      @TaggedField(0) boolean hasMoreBatches)
      implements AuditMessage {
    public static FoundRecords createRefusal(FindRecords request, ErrorCode error) {
      return new FoundRecords(request.requestId(), error, false, List.of(), false);
    }
  }

  /**
   * Asks a shard's leader for the commits from {@code firstIndex}, or its oldest entry, on. It
   * needs cluster version 4.
   */
  @Tag(9)
  record ReadCommits(long requestId, int shard, long firstIndex) implements AuditMessage {}

  /** Answers {@link ReadCommits} for the entries before {@code nextIndex}, in their order. */
  @Tag(10)
  record CommitPage(
      long requestId,
      ErrorCode error,
      long nextIndex,
      long appliedIndex,
      List<CommitSummary> commits)
      implements AuditMessage {
    public static CommitPage createRefusal(ReadCommits request, ErrorCode error) {
      return new CommitPage(request.requestId(), error, 0, 0, List.of());
    }
  }

  /** A commit from before cluster version 4 has no time and no partitions. */
  record CommitSummary(TransactionId transactionId, long wallClockMillis, int[] groupIds) {}

  /** A batch at its final offset, and a prefix of its records. */
  record FoundBatch(long baseOffset, int recordCount, List<FoundRecord> records) {}

  /** One record of a {@link FoundBatch}. */
  record FoundRecord(
      long timestamp, byte @Nullable [] key, byte @Nullable [] value, List<FoundHeader> headers) {}

  /** One header of a {@link FoundRecord}. */
  record FoundHeader(String key, byte @Nullable [] value) {}
}
