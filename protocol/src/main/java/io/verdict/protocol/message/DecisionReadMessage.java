package io.verdict.protocol.message;

import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.transaction.TransactionId;
import java.util.List;

/**
 * Lets a partition leader learn that transactions have not committed, from a majority of a shard's
 * replicas. It needs no shard leader, and never answers a client.
 */
public sealed interface DecisionReadMessage extends Message {
  /** Asks one replica what its state and its uncommitted entries hold about some transactions. */
  @Tag(1)
  record DecisionRead(int shard, long readId, List<TransactionId> transactionIds)
      implements DecisionReadMessage, NodeOnly {}

  /**
   * Answers {@link DecisionRead}. Only a voter answers.
   *
   * @param term the replica's current term
   * @param voters the latest membership in the replica's log
   * @param findings in the order of the request
   */
  @Tag(2)
  record DecisionReadResult(long readId, long term, List<ReplicaId> voters, List<Finding> findings)
      implements DecisionReadMessage, NodeOnly {}

  /** What one replica knows about a transaction. The ordinal is the wire value. */
  enum Finding {
    /** Neither its state nor its log has a commit. */
    NO_COMMIT,
    /** It has synced a commit in an entry of its current term. On a majority, that is final. */
    COMMIT_SYNCED,
    COMMITTED,
    ABORTED,
    /** It has an uncommitted commit that is not synced, or is of an earlier term. */
    COMMIT_PENDING,
    /**
     * Its memory has no answer: the producer epoch is not open, or the decision is in the store.
     */
    NOT_IN_MEMORY
  }

  /**
   * Tells a shard's leader for which transactions a follower has reported NO_COMMIT. It precedes
   * the follower's later acknowledgements on their connection.
   *
   * @param lastTransactionIds each stands for the earlier ones of its producer too
   * @param horizonMillis the list may lack transactions that began up to this log time
   * @param needsHorizon whether the follower has restarted, and knows no such log time yet
   */
  @Tag(3)
  record DeferralMarks(
      int shard, List<TransactionId> lastTransactionIds, long horizonMillis, boolean needsHorizon)
      implements DecisionReadMessage, NodeOnly {}

  /** Gives a follower a log time that is not below any that was committed before its restart. */
  @Tag(4)
  record MarkHorizon(int shard, long horizonMillis) implements DecisionReadMessage, NodeOnly {}
}
