package io.verdict.server.coordinator;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.AbortTransaction;
import io.verdict.protocol.message.CoordinatorMessage.CommitTransaction;
import io.verdict.protocol.message.CoordinatorMessage.GetTransactionStatus;
import io.verdict.protocol.message.CoordinatorMessage.InquireOutcome;
import io.verdict.protocol.message.CoordinatorMessage.VerifyTransaction;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.KeyAge;
import io.verdict.protocol.transaction.Limits;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.security.Authorizer;
import org.jspecify.annotations.Nullable;

/**
 * A commit, an abort, or a read of a transaction's decision; the last is neither of the others.
 *
 * @param abortReason not null for an abort
 */
record TransactionRequest(
    Requester requester,
    TransactionId id,
    boolean commit,
    @Nullable AbortReason abortReason,
    @Nullable String idempotencyKey,
    int[] participantGroupIds,
    @Nullable KeyAge keyAge) {
  private static final int[] NO_PARTICIPANTS = {};

  /** Beyond this backlog of the store, a status omits the log index instead of adding to it. */
  private static final int MAX_PENDING_INDEX_QUERIES = 200_000;

  private TransactionRequest(
      Requester requester,
      TransactionId id,
      boolean commit,
      @Nullable AbortReason abortReason,
      @Nullable String idempotencyKey,
      int[] participantGroupIds) {
    this(requester, id, commit, abortReason, idempotencyKey, participantGroupIds, null);
  }

  static TransactionRequest fromMessage(Connection connection, CommitTransaction message) {
    return fromCommit(connection, message, null);
  }

  static TransactionRequest fromCommit(
      Connection connection, CommitTransaction message, @Nullable KeyAge keyAge) {
    return new TransactionRequest(
        new Requester(connection, Requester.CLIENT),
        message.transactionId(),
        true,
        null,
        message.idempotencyKey(),
        message.participantGroupIds(),
        keyAge);
  }

  static TransactionRequest fromMessage(Connection connection, AbortTransaction message) {
    return new TransactionRequest(
        new Requester(connection, Requester.CLIENT),
        message.transactionId(),
        false,
        message.reason(),
        null,
        message.participantGroupIds());
  }

  static TransactionRequest fromMessage(Connection connection, GetTransactionStatus message) {
    return new TransactionRequest(
        new Requester(connection, Requester.CLIENT),
        message.transactionId(),
        false,
        null,
        null,
        NO_PARTICIPANTS);
  }

  static TransactionRequest fromMessage(Connection connection, InquireOutcome message) {
    return new TransactionRequest(
        new Requester(connection, message.groupId()),
        message.transactionId(),
        false,
        message.abortReason(),
        null,
        NO_PARTICIPANTS);
  }

  static TransactionRequest fromMessage(Connection connection, VerifyTransaction message) {
    return new TransactionRequest(
        new Requester(connection, Requester.VERIFIER, message.requestId()),
        message.transactionId(),
        false,
        null,
        null,
        NO_PARTICIPANTS);
  }

  /** Returns whether a node commits for a Kafka producer, which names no participants. */
  boolean isDelegatedCommit() {
    return commit
        && participantGroupIds.length == 0
        && requester.connection().getPeer().node() != null;
  }

  /** Answers with an earlier decision. Only a client's status request waits for its log index. */
  void sendDecision(Decision decision, ShardStore store, long logTimeMillis) {
    boolean isStatus =
        requester.inquiringGroupId() == Requester.CLIENT && !commit && abortReason == null;
    if (isStatus
        && decision.logIndex() == 0
        && store.getPendingQueryCount() < MAX_PENDING_INDEX_QUERIES) {
      store.runQuery(
          schema -> schema.getLogIndex(id),
          logIndex ->
              requester.sendDecision(
                  id,
                  new Decision(decision.abortReason(), decision.keyWinner(), logIndex),
                  logTimeMillis));
    } else {
      requester.sendDecision(id, decision, logTimeMillis);
    }
  }

  TransactionRequest toAbort(AbortReason reason) {
    return new TransactionRequest(requester, id, false, reason, null, participantGroupIds);
  }

  /** Returns why this request is invalid in any state, or NONE. */
  ErrorCode getValidationError(int shardCount) {
    if (participantGroupIds.length > Limits.MAX_PARTITIONS_PER_TRANSACTION) {
      return ErrorCode.LIMIT_EXCEEDED;
    }
    for (int groupId : participantGroupIds) {
      if (!GroupIds.isPartition(groupId)) {
        return ErrorCode.INVALID_REQUEST;
      }
    }
    boolean validId = id.shard() >= 0 && id.shard() < shardCount && id.sequence() >= 0;
    boolean validKey =
        idempotencyKey == null
            || (Limits.isValidKey(idempotencyKey)
                && Shards.getKeyShard(idempotencyKey, shardCount) == id.shard());
    // These reasons are statements about a key, which only the shard can make.
    boolean validReason =
        abortReason != AbortReason.DUPLICATE_KEY && abortReason != AbortReason.KEY_CLOSED;
    return validId && validKey && validReason ? ErrorCode.NONE : ErrorCode.INVALID_REQUEST;
  }

  /** Returns NONE if the requester may make this request about a transaction of {@code owner}. */
  ErrorCode getAccessError(String owner, Authorizer authorizer) {
    Peer peer = requester.connection().getPeer();
    // A node acts for a partition, or for a client that it has authorized itself.
    if (peer.node() != null || peer.principal().equals(owner)) {
      return ErrorCode.NONE;
    }
    if (commit || (abortReason != null && abortReason != AbortReason.RESOLVED)) {
      return ErrorCode.NOT_AUTHORIZED;
    }
    return authorizer.authorizeRequest(
        peer.principal(),
        abortReason == null ? Operation.DESCRIBE : Operation.RESOLVE,
        ResourceType.TRANSACTION_OWNER,
        owner);
  }
}
