package io.verdict.server.coordinator.epoch;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.cluster.RequestTable;
import io.verdict.protocol.cluster.RetryScheduler;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.EpochChange;
import io.verdict.protocol.message.CoordinatorMessage.EpochsPropagated;
import io.verdict.protocol.message.CoordinatorMessage.PropagateEpochs;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.Shards;
import io.verdict.server.coordinator.format.ProducerEpoch;
import io.verdict.server.coordinator.format.StateRecord;
import io.verdict.server.coordinator.state.EpochOutbox;
import io.verdict.server.coordinator.state.LeaderLog;
import io.verdict.server.coordinator.state.ShardState;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;

/**
 * Sends a leader's outbox to the other shards, and imports theirs. Changes are numbered per home
 * shard and imported once and in order, so a delayed message can never reopen a closed epoch.
 */
public final class EpochPropagator {
  private static final int MAX_CHANGES_PER_MESSAGE = 2_048;

  private final ShardState state;
  private final EpochOutbox outbox;
  private final LeaderLog log;
  private final RetryScheduler retries;

  /** By shard, at most one message. */
  private final RequestTable<Integer, Integer> requests;

  // Indexed by shard.
  private final long[] acknowledgedNumbers;

  private final long[] logTimesMillis;
  private final long[] appendedImportNumbers;

  private final ArrayDeque<WaitingTask> waitingTasks = new ArrayDeque<>();
  private long appendedPropagatedNumber;

  private record WaitingTask(long changeNumber, Runnable task) {}

  public EpochPropagator(ShardState state, LeaderLog log, ClusterView cluster, EventLoop loop) {
    this.state = state;
    this.outbox = state.getOutbox();
    this.log = log;
    retries = new RetryScheduler(loop, cluster::getTiming, RetryScheduler.Backoff.DEFAULT);
    requests =
        new RequestTable<>(
            retries,
            (request, cause) -> {
              if (!log.isActive()) {
                retries.clearRequests();
              }
              return log.isActive() && cluster.sendToLeader(request.getGroupId(), request.message);
            });
    int shardCount = state.getShardCount();
    appendedPropagatedNumber = outbox.getPropagatedNumber();
    acknowledgedNumbers = new long[shardCount];
    Arrays.fill(acknowledgedNumbers, appendedPropagatedNumber);
    acknowledgedNumbers[state.getShard()] = Long.MAX_VALUE;

    logTimesMillis = new long[shardCount];
    appendedImportNumbers = new long[shardCount];
    Arrays.setAll(appendedImportNumbers, state::getImportedNumber);
  }

  /** Runs {@code task} once every shard has committed the changes that are now in the outbox. */
  void runAfterPropagation(Runnable task) {
    if (outbox.getChangeCount() == 0) {
      task.run();
    } else {
      waitingTasks.add(new WaitingTask(outbox.getLastNumber(), task));
    }
  }

  /** Sends the changes that are due, and logs which ones have reached every shard. */
  public void advancePropagation() {
    if (outbox.getChangeCount() == 0) {
      return;
    }

    long propagatedNumber = outbox.getLastNumber();
    for (int shard = 0; shard < acknowledgedNumbers.length; shard++) {
      long acknowledgedNumber = acknowledgedNumbers[shard];
      propagatedNumber = Math.min(propagatedNumber, acknowledgedNumber);
      if (acknowledgedNumber < outbox.getLastNumber() && requests.getRequest(shard) == null) {
        List<EpochChange> changes =
            outbox.getChangesAfter(acknowledgedNumber, MAX_CHANGES_PER_MESSAGE);
        requests.addRequest(
            shard,
            GroupIds.getShardGroupId(shard),
            new PropagateEpochs(shard, state.getShard(), acknowledgedNumber + 1, changes),
            shard);
      }
    }
    if (propagatedNumber > appendedPropagatedNumber) {
      appendedPropagatedNumber = propagatedNumber;
      log.appendRecord(
          new StateRecord.CompletePropagation(propagatedNumber, logTimesMillis.clone()),
          index -> runWaitingTasks());
    }
  }

  public void onRouteChange(int shard) {
    retries.onRouteChange(GroupIds.getShardGroupId(shard));
  }

  public void handleAcknowledgement(EpochsPropagated message) {
    int shard = message.shard();
    logTimesMillis[shard] = Math.max(logTimesMillis[shard], message.logTimeMillis());
    if (message.lastNumber() > acknowledgedNumbers[shard]) {
      acknowledgedNumbers[shard] = message.lastNumber();
      requests.completeRequest(shard, ErrorCode.NONE);
      advancePropagation();
    }
  }

  /** Imports changes even under overload, since fencing depends on it and outboxes are bounded. */
  public void importChanges(Connection connection, PropagateEpochs message) {
    if (log.getResolutionError() != ErrorCode.NONE) {
      return;
    }
    int homeShard = message.homeShard();
    long number = message.firstNumber();
    if (number > appendedImportNumbers[homeShard] + 1) {
      if (appendedImportNumbers[homeShard] > state.getImportedNumber(homeShard)) {
        // An uncommitted import may open an epoch. The sender repeats its message.
        return;
      }
      skipChanges(homeShard, number - 1);
    }
    for (EpochChange change : message.changes()) {
      if (number++ == appendedImportNumbers[homeShard] + 1) {
        appendedImportNumbers[homeShard]++;
        log.appendEpochChange(
            change.producerId(), new StateRecord.ImportEpochChange(homeShard, change));
      }
    }
    log.runAfterCommit(
        () ->
            connection.send(
                new EpochsPropagated(
                    state.getShard(),
                    homeShard,
                    state.getImportedNumber(homeShard),
                    state.getLogTimeMillis())));
  }

  /**
   * Handles a gap in the numbers, which only a recovery of either shard causes. The missing changes
   * may have fenced any epoch of {@code homeShard}, so all are closed.
   */
  private void skipChanges(int homeShard, long lastNumber) {
    for (ProducerEpoch epoch : state.getOpenEpochs()) {
      if (Shards.getHomeShard(epoch.getProducerId(), state.getShardCount()) == homeShard) {
        log.closeEpoch(epoch);
      }
    }
    appendedImportNumbers[homeShard] = lastNumber;
    log.appendRecord(new StateRecord.SkipEpochChanges(homeShard, lastNumber));
  }

  private void runWaitingTasks() {
    while (!waitingTasks.isEmpty()
        && waitingTasks.getFirst().changeNumber() <= outbox.getPropagatedNumber()) {
      waitingTasks.removeFirst().task().run();
    }
  }
}
