package io.verdict.client.internal.producer;

import static java.util.Objects.requireNonNull;

import io.verdict.client.RecordPosition;
import io.verdict.client.internal.routing.GatewayClient;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.RequestTable;
import io.verdict.protocol.cluster.RetryScheduler;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.AbortTransaction;
import io.verdict.protocol.message.CoordinatorMessage.CommitTransaction;
import io.verdict.protocol.message.CoordinatorMessage.CommitWithDeadline;
import io.verdict.protocol.message.GatewayMessage.CommitPart;
import io.verdict.protocol.message.GatewayMessage.RetriableWrite;
import io.verdict.protocol.message.GatewayMessage.WritesAcknowledged;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.KeyAge;
import io.verdict.protocol.transaction.TransactionId;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks the shards for decisions until they answer. A small commit travels with its last writes, and
 * takes one round trip; see journal/decisions/gateway.md. Confined to the event loop.
 */
final class DecisionSender {
  /** A resend of the commit repeats its voting writes, so larger ones are acknowledged first. */
  private static final int MAX_VOTING_BYTES = 256 << 10;

  private static final byte[] NO_REQUEST = {};

  private final EventLoop loop;
  private final GatewayClient view;
  private final WriteSender writeSender;
  private final RequestTable<TransactionId, TransactionState> requests;

  DecisionSender(EventLoop loop, GatewayClient view, WriteSender writeSender) {
    this.loop = loop;
    this.view = view;
    this.writeSender = writeSender;
    requests = new RequestTable<>(view.retries, this::sendRequest);
  }

  /** Puts the commit request into the transaction's last, unsent {@code writes}, if they suit. */
  void attachCommit(TransactionState transaction, List<Write> writes) {
    TransactionProgress progress = transaction.progress;
    // The votes must cover everything that is not yet acknowledged.
    if (progress.pendingWriteCount > 0
        || !transaction.getOffsets().isEmpty()
        || writes.isEmpty()
        || writes.size() > CommitPart.MAX_COUNT
        || progress.pendingBytes > MAX_VOTING_BYTES
        || !view.canSend()
        || !view.hasQuorum(GroupIds.getShardGroupId(transaction.id.shard()))) {
      return;
    }
    Message commit = createCommit(transaction);
    // The request also names the participants of earlier flushes.
    byte[] encodedCommit = view.encodeForLeader(commit);
    if (encodedCommit.length > CommitPart.MAX_REQUEST_BYTES || !transaction.markCommitSent()) {
      return;
    }
    boolean isRetriable = false;
    int firstGroupId = RetriableWrite.NOT_RETRIABLE;
    if (transaction.getCommitCall() instanceof KeyedCommitCall call
        && view.getMetadata().getClusterVersion() >= Versions.V4) {
      isRetriable = true;
      // Only a first attempt may be withdrawn, so that a call cannot starve.
      if (call.getAttemptCount() == 1) {
        firstGroupId = writes.get(0).groupId;
      }
    }
    for (int index = 0; index < writes.size(); index++) {
      byte[] request = index == 0 ? encodedCommit : NO_REQUEST;
      writes.get(index).commitPart = new CommitPart(index, writes.size(), request);
      writes.get(index).isRetriable = isRetriable;
      writes.get(index).firstGroupId = firstGroupId;
    }
    progress.votingWrites = writes;
    addRequest(transaction, commit);
  }

  /** Requires that every write is acknowledged. */
  void sendCommit(TransactionState transaction) {
    addRequest(transaction, createCommit(transaction));
  }

  /** Replaces the commit request, if there is one. The shard answers with the first decision. */
  void sendAbort(TransactionState transaction, AbortReason reason) {
    TransactionProgress progress = transaction.progress;
    progress.abortSent = true;
    progress.writes.forEach(writeSender::finishWrite);
    progress.writes.clear();
    addRequest(
        transaction,
        new AbortTransaction(transaction.id, progress.getParticipantGroupIds(), reason));
  }

  /** Returns the transaction if its request is pending. */
  @Nullable TransactionState getTransaction(TransactionId id) {
    RequestTable.Request<TransactionState> request = requests.getRequest(id);
    return request == null ? null : request.state;
  }

  /** From now on the commit request is resent without the writes. */
  void receiveAcknowledgement(WritesAcknowledged acknowledgement) {
    TransactionState transaction = getTransaction(acknowledgement.transactionId());
    if (transaction != null) {
      finishVotingWrites(transaction, index -> acknowledgement.baseOffsets()[index]);
    }
  }

  void receiveRefusal(TransactionState transaction, ErrorCode error) {
    view.retries.receiveRefusal(requireNonNull(requests.getRequest(transaction.id)), error);
  }

  /** Ends the request of a transaction that the shard has answered. */
  void finishRequest(TransactionState transaction) {
    RequestTable.Request<TransactionState> request = requests.removeRequest(transaction.id);
    if (request != null) {
      // The answer to an abort request can be a commit, whose acknowledgement was lost.
      finishVotingWrites(transaction, index -> RecordPosition.UNKNOWN_OFFSET);
      long writeWaitNanos = loop.getMonotonicNanos() - transaction.progress.lastVoteRouteNanos;
      view.retries.recordResponseTime(
          Math.min(view.retries.getWaitNanos(request), writeWaitNanos), request.wasResent());
    }
  }

  private void finishVotingWrites(TransactionState transaction, IntToLongFunction getBaseOffset) {
    TransactionProgress progress = transaction.progress;
    for (int index = 0; index < progress.votingWrites.size(); index++) {
      Write write = progress.votingWrites.get(index);
      writeSender.finishWrite(write);
      progress.setPositions(write, getBaseOffset.applyAsLong(index));
      progress.lastVoteRouteNanos = Math.max(progress.lastVoteRouteNanos, write.routeNanos);
    }
    progress.votingWrites = List.of();
  }

  private Message createCommit(TransactionState transaction) {
    transaction.progress.commitRequestNanos = loop.getMonotonicNanos();
    TransactionRegistry registry = transaction.registry;
    var commit =
        new CommitTransaction(
            transaction.id,
            transaction.progress.getParticipantGroupIds(),
            transaction.idempotencyKey);
    KeyAge keyAge = registry.computeKeyAge(transaction);

    // If this process crashes, no abort request follows a commit request that the network delays.
    long deadlineNanos =
        transaction.deadlineNanos + view.getTiming().getCommitDeadlineMarginNanos();
    return new CommitWithDeadline(
        commit,
        keyAge,
        registry.logTimeEstimator.estimateLogTimeMillis(transaction.id.shard(), deadlineNanos));
  }

  private void addRequest(TransactionState transaction, Message message) {
    CommitCall call = transaction.getCommitCall();
    requests.addRequest(
        transaction.id,
        GroupIds.getShardGroupId(transaction.id.shard()),
        message,
        transaction,
        call == null || transaction.progress.abortSent ? Long.MAX_VALUE : call.deadlineNanos);
  }

  private boolean sendRequest(
      RequestTable.Request<TransactionState> request, RetryScheduler.Cause cause) {
    TransactionProgress progress = request.state.progress;
    if (progress.votingWrites.isEmpty() || progress.abortSent) {
      return view.sendRequest(request.getGroupId(), request.message, cause);
    }
    return switch (cause) {
      // The partitions' queues send the writes.
      case START, RESET -> true;
      // The partitions' leaders repeat their votes to the shard's new leader.
      case ROUTE_CHANGE -> true;
      case BACKOFF -> progress.votingWrites.stream().allMatch(writeSender::resendWrite);
      case TIMEOUT -> resendOverdueWrites(request, progress.votingWrites);
    };
  }

  private boolean resendOverdueWrites(RetryScheduler.Request request, List<Write> writes) {
    view.probeLeaders(
        IntStream.concat(
                IntStream.of(request.getGroupId()),
                writes.stream().mapToInt(write -> write.groupId))
            .toArray());
    return writes.stream().allMatch(writeSender::resendWrite);
  }
}
