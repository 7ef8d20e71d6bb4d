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
 * <p>This would serialize a producer that writes to the partition often, so it applies only while
 * few of the partition's transactions overlap in this way.
 */
final class VoteSequencer {
  private static final double MAX_OVERLAP_SHARE = 0.15;
  private static final double SAMPLE_WEIGHT = 1.0 / 256;
  private static final int MAX_SCANNED_TRANSACTIONS = 1_024;
  private static final int MAX_DELAYED_VOTES = 1_024;

  /** A deferral takes this many deferral delays at most, if any reader needs it. */
  private static final int TIMEOUT_FACTOR = 3;

  private final BrokerContext context;
  private final PartitionDeferrals deferrals;
  private final PartitionState state;
  private final List<DelayedVote> delayedVotes = new ArrayList<>(0);
  private double overlapShare = MAX_OVERLAP_SHARE;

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
    if (!request.carriesCommit() || !context.deferrals().isEnabled()) {
      return callback;
    }
    boolean mayOverlap =
        previous != null && previous.lastBaseOffset() >= state.getLastStableOffset();
    if (!mayOverlap || overlapShare >= MAX_OVERLAP_SHARE) {
      addSample(mayOverlap);
      return callback;
    }
    TransactionId id = request.transactionId();
    return (error, baseOffset) -> {
      PartitionTransaction predecessor = error == ErrorCode.NONE ? findPredecessor(id) : null;
      addSample(predecessor != null);
      if (predecessor == null || !isSuspect(predecessor)) {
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

  /** A delayed transaction blocks readers too, so a healthy predecessor delays nothing. */
  private boolean isSuspect(PartitionTransaction predecessor) {
    long ageNanos = context.loop().getMonotonicNanos() - predecessor.openNanos;
    return state.getDeferredTransactionCount() > 0
        || ageNanos > context.deferrals().getDelayNanos() / 2;
  }

  private boolean isDue(DelayedVote vote, long nowNanos) {
    PartitionTransaction predecessor = vote.predecessor();
    return !predecessor.isOpen()
        || predecessor.isCommitKnown
        || (nowNanos - vote.startNanos() > TIMEOUT_FACTOR * context.deferrals().getDelayNanos()
            && !deferrals.isMoving(predecessor));
  }

  private @Nullable PartitionTransaction findPredecessor(TransactionId id) {
    PartitionTransaction predecessor = null;
    for (PartitionTransaction transaction :
        Iterables.limit(state.getOpenTransactions(), MAX_SCANNED_TRANSACTIONS)) {
      if (transaction.id.equals(id)) {
        return predecessor;
      }
      if (transaction.id.producerId() == id.producerId()) {
        predecessor = transaction;
      }
    }
    return null;
  }

  private void addSample(boolean isOverlap) {
    overlapShare += SAMPLE_WEIGHT * ((isOverlap ? 1 : 0) - overlapShare);
  }
}
