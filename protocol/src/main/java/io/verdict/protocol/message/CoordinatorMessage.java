package io.verdict.protocol.message;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import org.jspecify.annotations.Nullable;

/**
 * Messages to and from the state-log shards. Every request is idempotent, and its sender resends it
 * until it is answered. Responses may be out of order.
 */
public sealed interface CoordinatorMessage extends Message {
  /**
   * Asks a producer's home shard for a new epoch. The home shard is the hash of {@code
   * transactionalId}, or any shard for a producer without one; it equals {@code producerId %
   * shardCount}.
   *
   * @param requestId random per open, and the same in its retries
   * @param previousProducerId with {@code previousEpoch}, the compare-and-set condition of a
   *     producer that reopens after it was closed as idle; otherwise -1
   */
  @Tag(1)
  record OpenProducer(
      long requestId,
      int shard,
      @Nullable String transactionalId,
      long previousProducerId,
      int previousEpoch)
      implements CoordinatorMessage {}

  /** Answers {@link OpenProducer} once every shard has committed the epoch. */
  @Tag(2)
  record OpenProducerResponse(long requestId, ErrorCode error, long producerId, int epoch)
      implements CoordinatorMessage {}

  /** Commits a transaction whose writes are all acknowledged, unless it is already decided. */
  @Tag(3)
  record CommitTransaction(
      TransactionId transactionId, int[] participantGroupIds, @Nullable String idempotencyKey)
      implements CoordinatorMessage {}

  /** Aborts a transaction unless it is already decided. This is also how a handle is resolved. */
  @Tag(4)
  record AbortTransaction(
      TransactionId transactionId, int[] participantGroupIds, AbortReason reason)
      implements CoordinatorMessage {}

  /** Reads a transaction's decision without making one. */
  @Tag(5)
  record GetTransactionStatus(TransactionId transactionId) implements CoordinatorMessage {}

  /**
   * Answers {@link CommitTransaction}, {@link AbortTransaction} and {@link GetTransactionStatus}.
   * An error says nothing about the outcome.
   *
   * @param decision null with an error, or when a status request finds the transaction open
   */
  @Tag(6)
  record TransactionStatus(
      TransactionId transactionId, ErrorCode error, @Nullable Decision decision)
      implements CoordinatorMessage {}

  /** Tells a participant's leader an outcome: after the decision, or in answer to an inquiry. */
  @Tag(7)
  record PushOutcome(int groupId, TransactionId transactionId, boolean committed)
      implements CoordinatorMessage, NodeOnly {}

  /**
   * A partition leader's inquiry. Only a decision is answered, by {@link PushOutcome} on the same
   * connection. An open transaction's shard remembers the inquirer as a participant.
   *
   * @param abortReason if not null, an undecided transaction is aborted for this reason
   */
  @Tag(8)
  record InquireOutcome(int groupId, TransactionId transactionId, @Nullable AbortReason abortReason)
      implements CoordinatorMessage, NodeOnly {}

  /** A broker asks a producer's home shard about an epoch. */
  @Tag(9)
  record CheckProducer(long producerId, int epoch) implements CoordinatorMessage, NodeOnly {}

  /**
   * Answers {@link CheckProducer}.
   *
   * @param error NONE if every shard has committed the epoch and it is current; PRODUCER_FENCED,
   *     which is permanent and sent only once no shard can commit under it; UNKNOWN_PRODUCER; or a
   *     retriable error
   * @param principal the principal that opened the epoch
   */
  @Tag(10)
  record ProducerStatus(long producerId, int epoch, ErrorCode error, String principal)
      implements CoordinatorMessage, NodeOnly {}
}
