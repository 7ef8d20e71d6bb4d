package io.verdict.server.coordinator.decision;

import com.google.common.collect.Iterables;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.StableCommit;
import io.verdict.protocol.message.DecisionReadMessage.DeferralMarks;
import io.verdict.protocol.message.DecisionReadMessage.MarkHorizon;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.state.ShardState;
import io.verdict.server.raft.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the transactions that a partition may have deferred, so that a shard's leader can tell the
 * producers of all others that their offsets are final.
 *
 * <p>A deferral needs a majority of replicas without the commit, and a commit needs a majority with
 * it. A replica in both has marked the transaction, and has sent that mark to the leader before its
 * acknowledgement. The same holds for the first entry of any later leader.
 *
 * <p>Marks are only in memory. A restart loses them, and two changes of membership can separate
 * those majorities. Both raise the <i>horizon</i>: a log time up to which no transaction's begin is
 * covered.
 */
public final class DeferralMarker {
  private static final int MAX_MARKS_PER_MESSAGE = 10_000;

  private final int nodeId;
  private final Replica replica;
  private final Supplier<ShardState> state;

  /** By producer id, the latest marked transaction. Its predecessors count as marked. */
  private final Long2ObjectHashMap<TransactionId> marks = new Long2ObjectHashMap<>();

  private @Nullable Connection leaderConnection;
  private long horizonMillis;
  private boolean needsHorizon = true;
  private int prunedMarkCount;

  public DeferralMarker(int nodeId, Replica replica, Supplier<ShardState> state) {
    this.nodeId = nodeId;
    this.replica = replica;
    this.state = state;
  }

  /** Must precede the report that these transactions have no commit here. */
  void markTransactions(List<TransactionId> ids) {
    List<TransactionId> addedIds = new ArrayList<>();
    for (TransactionId id : ids) {
      if (addMark(id)) {
        addedIds.add(id);
      }
    }
    if (!addedIds.isEmpty()) {
      sendMarks(addedIds);
    }
  }

  /**
   * On a leader, answers a commit request with {@link StableCommit} if that applies.
   *
   * @return whether the request has been answered
   */
  boolean sendStableCommit(TransactionRequest request, Decision decision) {
    Connection connection = request.requester().connection();
    TransactionId id = request.id();
    boolean isStable =
        request instanceof TransactionRequest.Commit
            && decision.isCommitted()
            && replica.isLeader()
            && connection.getPeer().node() == null
            && isEpochOpen(id)
            && !isMarked(id);
    if (isStable) {
      connection.send(new StableCommit(id, decision.logIndex(), getLogTimeMillis(), horizonMillis));
    }
    return isStable;
  }

  public void onLeaderConnection(Connection connection) {
    leaderConnection = connection;
    sendMarks(List.of());
    Iterables.partition(marks.values(), MAX_MARKS_PER_MESSAGE).forEach(this::sendMarks);
  }

  public void onLeadershipGained() {
    leaderConnection = null;
    if (needsHorizon) {
      acceptHorizon(getLogTimeMillis());
    }
  }

  /** Gives up on the transactions that began before the last applied entry was committed. */
  public void raiseHorizon() {
    horizonMillis = Math.max(horizonMillis, getLogTimeMillis());
  }

  public void handleMarks(Connection follower, DeferralMarks message) {
    // A former leader may get these. It must pass them on, since it later sends only new marks.
    markTransactions(message.lastTransactionIds());
    horizonMillis = Math.max(horizonMillis, message.horizonMillis());
    if (!message.needsHorizon()) {
      return;
    }
    if (!replica.isLeader()) {
      needsHorizon |= isElected();
      return;
    }
    raiseHorizon();
    replica.confirmLeadership(
        isConfirmed -> {
          if (isConfirmed) {
            follower.send(new MarkHorizon(message.shard(), getLogTimeMillis()));
          }
        });
  }

  /** An earlier leader's answer does not cover the restarts of an elected replica's followers. */
  public void handleHorizon(MarkHorizon message) {
    if (!isElected()) {
      acceptHorizon(message.horizonMillis());
    }
  }

  public void onTick() {
    if (needsHorizon) {
      sendMarks(List.of());
    }
    // An elected replica that does not serve yet may hold marks of epochs that it has not applied.
    if (marks.size() > 2 * prunedMarkCount && (replica.isLeader() || !isElected())) {
      marks.values().removeIf(id -> !isEpochOpen(id));
      prunedMarkCount = marks.size();
    }
  }

  private void acceptHorizon(long logTimeMillis) {
    horizonMillis = Math.max(horizonMillis, logTimeMillis);
    needsHorizon = false;
  }

  private boolean addMark(TransactionId id) {
    boolean isNew = !isMarked(id);
    if (isNew) {
      marks.put(id.producerId(), id);
    }
    return isNew;
  }

  private boolean isMarked(TransactionId id) {
    TransactionId mark = marks.get(id.producerId());
    return mark != null
        && (mark.epoch() == id.epoch()
            ? mark.sequence() >= id.sequence()
            : mark.epoch() > id.epoch());
  }

  private void sendMarks(List<TransactionId> ids) {
    if (leaderConnection != null && leaderConnection.isOpen()) {
      leaderConnection.send(
          new DeferralMarks(
              GroupIds.getShard(replica.getGroupId()), ids, horizonMillis, needsHorizon));
    }
  }

  private boolean isElected() {
    return replica.getLeaderId() == nodeId;
  }

  private boolean isEpochOpen(TransactionId id) {
    return state.get().getOpenEpoch(id.producerId(), id.epoch()) != null;
  }

  private long getLogTimeMillis() {
    return state.get().getLogTimeMillis();
  }
}
