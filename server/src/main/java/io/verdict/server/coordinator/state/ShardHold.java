package io.verdict.server.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.BackupMessage;
import io.verdict.protocol.message.BackupMessage.HoldShard;
import io.verdict.protocol.message.BackupMessage.Refusal;
import io.verdict.protocol.message.BackupMessage.ReleaseShard;
import io.verdict.protocol.message.BackupMessage.ShardHeld;
import io.verdict.protocol.message.BackupMessage.ShardReleased;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.server.raft.Replica;
import org.jspecify.annotations.Nullable;

/**
 * Postpones a leader's appends while a backup reads the ends of all shards. Those ends are then of
 * one instant, so no decision before an end depends on a decision after another shard's end. Its
 * own timer ends a hold.
 */
public final class ShardHold {
  private final LeaderLog log;
  private final Replica replica;
  private final EventLoop loop;
  private final ShardState state;
  private final Runnable onEnd;
  private @Nullable ActiveHold active;

  private record ActiveHold(
      long id, long lastIndex, long logTimeMillis, boolean isSealed, EventLoop.Timer timer) {}

  ShardHold(LeaderLog log, Replica replica, EventLoop loop, ShardState state, Runnable onEnd) {
    this.log = log;
    this.replica = replica;
    this.loop = loop;
    this.state = state;
    this.onEnd = onEnd;
  }

  boolean isActive() {
    return active != null;
  }

  public void startHold(Connection connection, HoldShard request) {
    if (active != null
        || (state.isSealed() ? log.getResolutionError() : log.getQueryError()) != ErrorCode.NONE) {
      refuseRequest(connection, request, "is held by another cut, is overloaded or has no quorum");
      return;
    }

    if (request.timeoutNanos() > 0) {
      active =
          new ActiveHold(
              request.holdId(),
              replica.getLastIndex(),
              state.getLogTimeMillis(),
              state.isSealed(),
              loop.schedule(request.timeoutNanos(), this::endHold));
    }
    connection.send(new ShardHeld(request.requestId()));
  }

  public void releaseHold(Connection connection, ReleaseShard request) {
    ActiveHold hold = active;
    if (hold == null || hold.id() != request.holdId()) {
      refuseRequest(connection, request, "has ended its hold at the timeout");
      return;
    }

    endHold();
    if (hold.isSealed()) {
      confirmEnd(connection, request, hold);
    } else {
      // A successor may have committed later entries during the hold.
      log.runAfterCommit(() -> log.confirmLeadership(() -> confirmEnd(connection, request, hold)));
    }
  }

  private void confirmEnd(Connection connection, ReleaseShard request, ActiveHold hold) {
    long index = hold.lastIndex();
    if (replica.getAppliedIndex() < index) {
      refuseRequest(connection, request, "has not committed a change of its membership");
      return;
    }

    DataLossHistory.Loss loss = state.getLossHistory().getLastLoss();
    connection.send(
        new ShardReleased(
            request.requestId(),
            Math.min(index, replica.getLogReader().getBaseIndex()),
            index,
            hold.logTimeMillis(),
            loss == null ? 0 : loss.gapEndMillis(),
            hold.isSealed(),
            state.listLeaderRuns()));
  }

  private void endHold() {
    requireNonNull(active).timer().cancel();
    active = null;
    onEnd.run();
  }

  private void refuseRequest(Connection connection, BackupMessage request, String cause) {
    connection.send(
        new Refusal(
            request.requestId(),
            ErrorCode.TIMED_OUT,
            "Shard %d %s".formatted(GroupIds.getShard(replica.getGroupId()), cause)));
  }
}
