package io.verdict.protocol.message;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.codec.TaggedField;
import io.verdict.protocol.transaction.TransactionId;
import java.util.List;

/** The reads with which a client compares partitions with the state log. They decide nothing. */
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
      @TaggedField(0) List<Long> recoveryIndexes)
      implements AuditMessage {}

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
}
