package io.verdict.server.coordinator.decision;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.AbortTransaction;
import io.verdict.protocol.message.CoordinatorMessage.CommitEvenIfEmpty;
import io.verdict.protocol.message.CoordinatorMessage.CommitRemainingPartitions;
import io.verdict.protocol.message.CoordinatorMessage.CommitTransaction;
import io.verdict.protocol.message.CoordinatorMessage.GetNumberedStatus;
import io.verdict.protocol.message.CoordinatorMessage.GetTransactionStatus;
import io.verdict.protocol.message.CoordinatorMessage.InquireOutcome;
import io.verdict.protocol.message.CoordinatorMessage.RegisterTransaction;
import io.verdict.protocol.message.CoordinatorMessage.TransactionRegistration;
import io.verdict.protocol.message.CoordinatorMessage.VerifyTransaction;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.KeyAge;
import io.verdict.protocol.transaction.Limits;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.store.RequestBudgets;
import io.verdict.server.security.Authorizer;
import org.jspecify.annotations.Nullable;

/** A request that a shard answers with a transaction's decision. */
public sealed interface TransactionRequest {
  Requester requester();

  TransactionId id();

  /** The partitions to which the decision is pushed, as far as the requester knows them. */
  int[] participantGroupIds();

  /** Returns whether the components that are particular to this kind of request are valid. */
  boolean hasValidArguments(int shardCount);

  /** Returns the permission that others than the owner need, or null if none suffices. */
  @Nullable Operation getRequiredOperation();

  /**
   * Commits the transaction, unless it is decided.
   *
   * @param awaitsInquiry whether the transaction must first be known to have a write
   * @param omitsDeletedPartitions whether it commits even if a participant was deleted
   */
  record Commit(
      Requester requester,
      TransactionId id,
      int[] participantGroupIds,
      @Nullable String idempotencyKey,
      @Nullable KeyAge keyAge,
      long deadlineLogTimeMillis,
      boolean awaitsInquiry,
      boolean omitsDeletedPartitions)
      implements TransactionRequest {
    public static final long NO_DEADLINE = Long.MAX_VALUE;

    @Override
    public boolean hasValidArguments(int shardCount) {
      return idempotencyKey == null
          || (Limits.isValidKey(idempotencyKey)
              && Shards.getKeyShard(idempotencyKey, shardCount) == id.shard());
    }

    @Override
    public @Nullable Operation getRequiredOperation() {
      return null;
    }
  }

  /** Aborts the transaction, unless it is decided. */
  record Abort(Requester requester, TransactionId id, int[] participantGroupIds, AbortReason reason)
      implements TransactionRequest {
    @Override
    public boolean hasValidArguments(int shardCount) {
      // These reasons are statements about a key, which only the shard can make.
      return reason != AbortReason.DUPLICATE_KEY && reason != AbortReason.KEY_CLOSED;
    }

    @Override
    public @Nullable Operation getRequiredOperation() {
      return reason == AbortReason.RESOLVED ? Operation.RESOLVE : null;
    }
  }

  /** Decides nothing. */
  record Query(Requester requester, TransactionId id) implements TransactionRequest {
    @Override
    public int[] participantGroupIds() {
      return new int[0];
    }

    @Override
    public boolean hasValidArguments(int shardCount) {
      return true;
    }

    @Override
    public Operation getRequiredOperation() {
      return Operation.DESCRIBE;
    }
  }

  /** Logs {@code registration} if its epoch can be tracked and its transaction is undecided. */
  record Register(Requester requester, TransactionRegistration registration)
      implements TransactionRequest {
    @Override
    public TransactionId id() {
      return registration.transactionId();
    }

    @Override
    public int[] participantGroupIds() {
      return new int[0];
    }

    @Override
    public boolean hasValidArguments(int shardCount) {
      return true;
    }

    @Override
    public @Nullable Operation getRequiredOperation() {
      return null;
    }
  }

  static TransactionRequest fromMessage(Connection connection, CommitTransaction message) {
    return fromCommit(connection, message, null, Commit.NO_DEADLINE);
  }

  static TransactionRequest fromCommit(
      Connection connection,
      CommitTransaction message,
      @Nullable KeyAge keyAge,
      long deadlineLogTimeMillis) {
    return new Commit(
        new Requester.Client(connection),
        message.transactionId(),
        message.participantGroupIds(),
        message.idempotencyKey(),
        keyAge,
        deadlineLogTimeMillis,
        // A node commits for a Kafka producer, which names no participants.
        message.participantGroupIds().length == 0 && connection.getPeer().node() != null,
        /* omitsDeletedPartitions= */ false);
  }

  static TransactionRequest fromMessage(Connection connection, CommitEvenIfEmpty message) {
    return createCommitWithoutInquiry(
        connection, message.transactionId(), /* omitsDeletedPartitions= */ false);
  }

  static TransactionRequest fromMessage(Connection connection, CommitRemainingPartitions message) {
    return createCommitWithoutInquiry(
        connection, message.transactionId(), /* omitsDeletedPartitions= */ true);
  }

  static TransactionRequest fromMessage(Connection connection, AbortTransaction message) {
    return new Abort(
        new Requester.Client(connection),
        message.transactionId(),
        message.participantGroupIds(),
        message.reason());
  }

  static TransactionRequest fromMessage(Connection connection, GetTransactionStatus message) {
    return new Query(new Requester.Client(connection), message.transactionId());
  }

  static TransactionRequest fromMessage(Connection connection, GetNumberedStatus message) {
    return new Query(
        new Requester.Client(connection, message.requestId()), message.transactionId());
  }

  static TransactionRequest fromMessage(Connection connection, InquireOutcome message) {
    Requester partition = new Requester.Partition(connection, message.groupId());
    AbortReason reason = message.abortReason();
    return reason == null
        ? new Query(partition, message.transactionId())
        : new Abort(partition, message.transactionId(), new int[0], reason);
  }

  static TransactionRequest fromMessage(Connection connection, VerifyTransaction message) {
    return new Register(
        new Requester.Verifier(connection, message.requestId()),
        new TransactionRegistration(message.transactionId(), /* hasWrites= */ true, new int[0], 0));
  }

  static TransactionRequest fromMessage(Connection connection, RegisterTransaction message) {
    return new Register(
        new Requester.Registrant(connection, message.requestId()), message.registration());
  }

  private static Commit createCommitWithoutInquiry(
      Connection connection, TransactionId id, boolean omitsDeletedPartitions) {
    return new Commit(
        new Requester.Client(connection),
        id,
        new int[0],
        null,
        null,
        Commit.NO_DEADLINE,
        /* awaitsInquiry= */ false,
        omitsDeletedPartitions);
  }

  /** Returns the heap that this request takes until it is answered. */
  default int getSizeBytes() {
    int keyLength =
        this instanceof Commit commit && commit.idempotencyKey() != null
            ? commit.idempotencyKey().length()
            : 0;
    // A key is in the request and in its log entry.
    return RequestBudgets.computeDecisionBytes(
        Integer.BYTES * participantGroupIds().length + 2 * keyLength);
  }

  /** Returns why this request is invalid in any state, or NONE. */
  default ErrorCode getValidationError(int shardCount) {
    if (participantGroupIds().length > Limits.MAX_PARTITIONS_PER_TRANSACTION) {
      return ErrorCode.LIMIT_EXCEEDED;
    }
    for (int groupId : participantGroupIds()) {
      if (!GroupIds.isPartition(groupId)) {
        return ErrorCode.INVALID_REQUEST;
      }
    }
    boolean validId = id().shard() >= 0 && id().shard() < shardCount && id().sequence() >= 0;
    return validId && hasValidArguments(shardCount) ? ErrorCode.NONE : ErrorCode.INVALID_REQUEST;
  }

  /** Returns NONE if the requester may make this request about a transaction of {@code owner}. */
  default ErrorCode getAccessError(String owner, Authorizer authorizer) {
    Peer peer = requester().connection().getPeer();
    // A node acts for a partition, or for a client that it has authorized itself.
    if (peer.node() != null || peer.principal().equals(owner)) {
      return ErrorCode.NONE;
    }
    Operation operation = getRequiredOperation();
    return operation == null
        ? ErrorCode.NOT_AUTHORIZED
        : authorizer.authorizeRequest(
            peer.principal(), operation, ResourceType.TRANSACTION_OWNER, owner);
  }
}
