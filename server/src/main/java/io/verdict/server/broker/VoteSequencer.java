package io.verdict.server.broker;

import com.google.common.collect.Iterables;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Delays a transaction's vote while a slow, earlier one of its producer is undecided in the
 * partition. If the later one committed first, the earlier one could no longer be deferred. On a
 * busy partition that happens within milliseconds of any failure.
 *
 * <p>This would serialize a producer that writes to the partition often, so it applies only to the
 * first few writes after the slow transaction.
 */
final class VoteSequencer {
  private static final int MAX_LATER_WRITES = 3;
  private static final int MAX_SCANNED_TRANSACTIONS = 1_024;
  private static final int MAX_DELAYED_VOTES = 1_024;

  /** A deferral takes this many deferral delays at most, if any reader needs it. */
  private static final int TIMEOUT_FACTOR = 3;

  private final BrokerContext context;
  private final PartitionDeferrals deferrals;
  private final PartitionState state;
  private final List<DelayedVote> delayedVotes = new ArrayList<>(0);

  private record DelayedVote(
      TransactionId id, PartitionTransaction predecessor, long startNanos, Runnable sendVote) {}

  VoteSequencer(BrokerContext context, PartitionDeferrals deferrals, PartitionState state) {
    this.context = context;
    this.deferrals = deferrals;
    this.state = state;
  }

  /**
   * Returns the callback for a write that is about to be appended.
   *
   * @param previous its producer's sequence state
   */
  WriteCallback orderVote(WriteRequest request, @Nullable SequenceState previous) {
    WriteCallback callback = request.callback();
    if (!request.carriesCommit()
        || previous == null
        || previous.lastBaseOffset() < state.getLastStableOffset()
        || !context.deferrals().isEnabled()) {
      return callback;
    }
    TransactionId id = request.transactionId();
    return (error, baseOffset) -> {
      PartitionTransaction predecessor = error == ErrorCode.NONE ? findPredecessor(request) : null;
      if (predecessor == null) {
        callback.onComplete(error, baseOffset);
      } else {
        delayVote(
            new DelayedVote(
                id,
                predecessor,
                context.loop().getMonotonicNanos(),
                () -> callback.onComplete(error, baseOffset)));
      }
    };
  }

  /** Runs {@code answerDuplicate} once no vote of the transaction is delayed. */
  void runAfterVote(TransactionId id, Runnable answerDuplicate) {
    for (DelayedVote vote : delayedVotes) {
      if (vote.id().equals(id)) {
        delayVote(new DelayedVote(id, vote.predecessor(), vote.startNanos(), answerDuplicate));
        return;
      }
    }
    answerDuplicate.run();
  }

  boolean hasDelayedVotes() {
    return !delayedVotes.isEmpty();
  }

  void sendDueVotes() {
    if (hasDelayedVotes()) {
      long nowNanos = context.loop().getMonotonicNanos();
      List<DelayedVote> dueVotes = new ArrayList<>(0);
      delayedVotes.removeIf(vote -> isDue(vote, nowNanos) && dueVotes.add(vote));
      dueVotes.forEach(vote -> vote.sendVote().run());
    }
  }

  /** The writes are on a majority, so their votes stay valid without the leadership. */
  void sendAllVotes() {
    delayedVotes.forEach(vote -> vote.sendVote().run());
    delayedVotes.clear();
  }

  private void delayVote(DelayedVote vote) {
    if (delayedVotes.size() < MAX_DELAYED_VOTES) {
      delayedVotes.add(vote);
      deferrals.schedulePollIfNeeded();
    } else {
      vote.sendVote().run();
    }
  }

  private boolean isDue(DelayedVote vote, long nowNanos) {
    PartitionTransaction predecessor = vote.predecessor();
    return !predecessor.isOpen()
        || predecessor.isCommitKnown
        || nowNanos - vote.startNanos()
            > (deferrals.isMoving(predecessor)
                ? context.getTiming().getHoldTimeoutNanos()
                : TIMEOUT_FACTOR * context.deferrals().getDelayNanos());
  }

  /**
   * A delayed transaction blocks readers too, so a predecessor of normal age counts only while
   * others are being deferred.
   */
  private @Nullable PartitionTransaction findPredecessor(WriteRequest request) {
    long maxPlacementNanos =
        state.getDeferredTransactionCount() > 0
            ? Long.MAX_VALUE
            : context.loop().getMonotonicNanos() - context.deferrals().getDelayNanos() / 2;
    PartitionTransaction predecessor = null;
    long endSequence = Long.MAX_VALUE;
    for (PartitionTransaction transaction :
        Iterables.limit(state.getOpenTransactions(), MAX_SCANNED_TRANSACTIONS)) {
      if (transaction.placementNanos > maxPlacementNanos
          || transaction.id.equals(request.transactionId())) {
        return request.sequence() < endSequence ? predecessor : null;
      }
      if (transaction.id.producerId() == request.getProducerId()) {
        predecessor = transaction;
        endSequence =
            Math.min(
                endSequence,
                transaction.firstSequence + transaction.getBatchCount() + MAX_LATER_WRITES);
      }
    }
    return null;
  }
}
