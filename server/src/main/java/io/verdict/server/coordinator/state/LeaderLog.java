package io.verdict.server.coordinator.state;

import static io.verdict.protocol.InvariantViolation.check;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.coordinator.format.CommitBatchWriter;
import io.verdict.server.coordinator.format.ProducerEpoch;
import io.verdict.server.coordinator.format.StateLogEntry;
import io.verdict.server.coordinator.format.StateRecord;
import io.verdict.server.coordinator.store.RequestBudgets;
import io.verdict.server.raft.Replica;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.PeerClocks;
import io.verdict.server.runtime.ShardPacketBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard's log as its leader uses it during one term. The records of one round share an entry.
 *
 * <p>Callbacks run in append order, after their entry is applied. When the term ends they are
 * dropped, since their records may or may not commit; requesters resend to the next leader.
 */
public final class LeaderLog {
  private static final int MAX_RECORDS_PER_ENTRY = 2_048;

  /** Keeps an entry within a message, although one record can name 100,000 partitions. */
  private static final int MAX_GROUP_IDS_PER_ENTRY = 100_000;

  /** An idle leader logs its time this often, so that keys and producers still expire. */
  public static final long LOG_TIME_INTERVAL_MILLIS = 2_000;

  /** A lost interval is reported to start at most about this much too early. */
  private static final long WALL_CLOCK_INTERVAL_MILLIS = 10_000;

  public final RequestBudgets budgets;
  public final ShardHold hold;

  private final Replica replica;

  private final DataLossHistory lossHistory;
  private final ClusterMetadata metadata;
  private final EventLoop loop;
  private final PeerClocks peerClocks;
  private final CoordinatorConfig config;
  private final int nodeId;
  private final long incarnationId;
  private final long term;
  private final long startLogTimeMillis;
  private final long startNanos;
  private final ArrayDeque<Batch> bufferedBatches = new ArrayDeque<>();
  private final ArrayDeque<Batch> appendedBatches = new ArrayDeque<>();
  private final Multiset<Long> producersWithEpochChange = HashMultiset.create();
  private List<Runnable> unconfirmedTasks = new ArrayList<>();
  private long lastEntryLogTimeMillis;
  private long nextWallClockLogTimeMillis;
  private long loggedWallClockMillis;
  private boolean hasNamedLeader;
  private boolean flushScheduled;

  /** A round is one flush of entries and of a confirmation, which share their packets. */
  private final long roundIntervalNanos;

  private long nextRoundNanos;
  private boolean isRoundTimerRunning;
  private int pendingConfirmationCount;

  /**
   * A replica stores its commit index only with a later entry, and a recovery withholds the
   * outcomes beyond it. So an idle leader follows its last records with an empty entry.
   */
  private boolean endsWithRecords;

  private boolean active = true;

  /** Whether the log has a seal. Later records stay buffered, so their callbacks never run. */
  private boolean isSealed;

  private static final class Batch {
    final CommitBatchWriter commits = new CommitBatchWriter();
    final List<StateRecord> records = new ArrayList<>();
    final List<LongConsumer> callbacks = new ArrayList<>();
    int groupIdCount;
    long index;
  }

  /** Starts a term whose log ends at {@code logTimeMillis}. */
  public LeaderLog(
      Replica replica,
      LoopContext context,
      CoordinatorConfig config,
      ShardState state,
      long logTimeMillis,
      RequestBudgets shardBudgets) {
    this.nodeId = context.identity().nodeId();
    this.incarnationId = context.identity().incarnationId();
    this.budgets = shardBudgets.createChildren();
    this.replica = replica;
    this.peerClocks = context.peerClocks();
    this.metadata = context.cluster().getMetadata();
    this.loop = context.loop();

    this.lossHistory = state.getLossHistory();
    this.hold = new ShardHold(this, replica, loop, state, this::scheduleFlush);
    this.isSealed = state.isSealed();
    this.config = config;
    this.term = replica.getTerm();
    this.startLogTimeMillis = logTimeMillis;
    this.startNanos = loop.getMonotonicNanos();
    this.roundIntervalNanos =
        ShardPacketBudget.computeReplicationIntervalNanos(
            requireNonNull(context.cluster().getDescription()));
    this.nextRoundNanos = startNanos;
    this.lastEntryLogTimeMillis = logTimeMillis - LOG_TIME_INTERVAL_MILLIS;
  }

  public long getTerm() {
    return term;
  }

  public boolean isActive() {
    return active;
  }

  /** Returns whether the replica is the elected leader of this log's term. */
  public boolean isTermCurrent() {
    return replica.getLeaderId() == nodeId && replica.getTerm() == term;
  }

  /** The votes then stand for the quorum, which no append has shown yet. */
  private boolean isAwaitingFirstCommit() {
    return !replica.isLeader() && isTermCurrent();
  }

  public void endTerm() {
    active = false;
    budgets.close();
  }

  /** Returns why new work must be refused, or NONE. */
  public ErrorCode getAdmissionError() {
    if (isSealed) {
      return ErrorCode.NO_QUORUM;
    }
    return isAwaitingFirstCommit() ? ErrorCode.NONE : replica.getAppendError();
  }

  /** Returns why a resolution must be refused, or NONE. Overload and a full disk are no reason. */
  public ErrorCode getResolutionError() {
    ErrorCode error = replica.getAppendError();
    if (error == ErrorCode.NOT_LEADER) {
      return isAwaitingFirstCommit() ? ErrorCode.NONE : error;
    }
    return replica.hasQuorum() ? ErrorCode.NONE : ErrorCode.NO_QUORUM;
  }

  /**
   * As {@link #getResolutionError}, for a request that would wait for this log or for the store.
   */
  public ErrorCode getQueryError() {
    ErrorCode error = isSealed ? ErrorCode.NO_QUORUM : getResolutionError();
    return error == ErrorCode.NONE && budgets.queries().isExhausted()
        ? ErrorCode.OVERLOADED
        : error;
  }

  public void appendRecord(StateRecord record) {
    Batch batch = openBatch();
    batch.records.add(record);
    batch.groupIdCount += countGroupIds(record);
  }

  private static int countGroupIds(StateRecord record) {
    if (record instanceof StateRecord.RegisterTransaction register) {
      return register.registration().groupIds().length;
    }
    return record instanceof StateRecord.MarkPartitions mark ? mark.groupIds().length : 0;
  }

  /**
   * Appends the commit of an undecided transaction, as {@link #appendRecord} does. It may precede
   * the earlier records of its entry, none of which changes its epoch, uses its key or decides it.
   *
   * @param getOffset as in {@link CommitBatchWriter#addCommit}
   */
  public void appendCommit(
      TransactionId id,
      @Nullable String key,
      int[] participantGroupIds,
      IntToLongFunction getOffset,
      LongConsumer onCommit) {
    Batch batch = openBatch();
    if (metadata.getClusterVersion() >= Versions.V4) {
      batch.commits.addCommit(id, key, participantGroupIds, getOffset);
    } else {
      batch.records.add(new StateRecord.Commit(id, key));
    }
    batch.callbacks.add(onCommit);
  }

  /** Returns the batch that takes the next record, whose flush is scheduled. */
  private Batch openBatch() {
    Batch batch = bufferedBatches.peekLast();
    if (batch == null
        || batch.commits.isFull()
        || batch.groupIdCount >= MAX_GROUP_IDS_PER_ENTRY
        || batch.commits.getCommitCount() + batch.records.size() >= MAX_RECORDS_PER_ENTRY) {
      batch = new Batch();
      bufferedBatches.add(batch);
    }
    scheduleFlush();
    return batch;
  }

  /** Appends {@code record}; {@code onCommit} receives the index of its entry. */
  public void appendRecord(StateRecord record, LongConsumer onCommit) {
    appendRecord(record);
    bufferedBatches.getLast().callbacks.add(onCommit);
  }

  /** Appends a record that may close the open epoch of {@code producerId}. */
  public void appendEpochChange(long producerId, StateRecord record) {
    producersWithEpochChange.add(producerId);
    appendRecord(record, index -> producersWithEpochChange.remove(producerId));
  }

  /** Closes {@code epoch}, unless an uncommitted record already does. */
  public void closeEpoch(ProducerEpoch epoch) {
    long producerId = epoch.getProducerId();
    if (!hasUncommittedEpochChange(producerId)) {
      appendEpochChange(producerId, new StateRecord.CloseEpoch(producerId, epoch.getEpoch()));
    }
  }

  /** While this is true, no decision for the producer may be appended: its epoch may be closing. */
  public boolean hasUncommittedEpochChange(long producerId) {
    return !producersWithEpochChange.isEmpty() && producersWithEpochChange.contains(producerId);
  }

  /** Runs {@code task} once all records appended so far are applied, which may be immediately. */
  public void runAfterCommit(Runnable task) {
    Batch lastBatch =
        bufferedBatches.isEmpty() ? appendedBatches.peekLast() : bufferedBatches.getLast();
    if (lastBatch == null) {
      task.run();
      return;
    }
    budgets.queries().reserveBytes(RequestBudgets.QUERY_BYTES);
    lastBatch.callbacks.add(
        index -> {
          budgets.queries().releaseBytes(RequestBudgets.QUERY_BYTES);
          task.run();
        });
  }

  /** Runs {@code task} once the state is known to include all that was committed before now. */
  public void confirmLeadership(Runnable task) {
    unconfirmedTasks.add(task);
    budgets.queries().reserveBytes(RequestBudgets.QUERY_BYTES);
    scheduleFlush();
  }

  public void onEntryApplied(long index) {
    Batch batch = appendedBatches.getFirst();
    check(batch.index == index, "Applied index %d, but expected %d", index, batch.index);
    // A callback may add further callbacks to this batch.
    for (int position = 0; position < batch.callbacks.size(); position++) {
      batch.callbacks.get(position).accept(index);
    }
    appendedBatches.removeFirst();
    endRound();
  }

  private void endRound() {
    if (isRoundTimerRunning && !hasRoundInFlight()) {
      scheduleFlush();
    }
  }

  private boolean hasRoundInFlight() {
    return !appendedBatches.isEmpty() || pendingConfirmationCount > 0;
  }

  /**
   * Returns false if the round must wait, which it does only while an earlier one is in flight. So
   * a lone request is never delayed.
   */
  private boolean tryStartRound() {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos >= nextRoundNanos || !hasRoundInFlight()) {
      nextRoundNanos = nowNanos + roundIntervalNanos;
      return true;
    }
    if (!isRoundTimerRunning) {
      isRoundTimerRunning = true;
      loop.schedule(
          nextRoundNanos - nowNanos,
          () -> {
            isRoundTimerRunning = false;
            scheduleFlush();
          });
    }
    return false;
  }

  public void onTick() {
    if (bufferedBatches.isEmpty()
        && appendedBatches.isEmpty()
        && (endsWithRecords
            || getLogTimeMillis() - lastEntryLogTimeMillis >= LOG_TIME_INTERVAL_MILLIS)
        // Also on a full disk, whose space only the expiry of keys may be able to free.
        && getResolutionError() == ErrorCode.NONE) {
      bufferedBatches.add(new Batch());
    }
    if (!bufferedBatches.isEmpty() || !unconfirmedTasks.isEmpty() || metadata.isFenced()) {
      scheduleFlush();
    }
  }

  private void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      loop.runBeforeFlush(this::flushBatches);
    }
  }

  private void flushBatches() {
    flushScheduled = false;
    if (!active || !isTermCurrent()) {
      return;
    }
    if (metadata.isFenced() && !isSealed && !hold.isActive()) {
      isSealed = true;
      Batch seal = new Batch();
      seal.records.add(new StateRecord.Seal());
      appendBatch(seal);
    }
    if (isSealed) {
      return; // No read is confirmed either, since the standby may have committed more.
    }
    if ((bufferedBatches.isEmpty() && unconfirmedTasks.isEmpty()) || !tryStartRound()) {
      return;
    }

    while (!bufferedBatches.isEmpty() && !hold.isActive()) {
      appendBatch(bufferedBatches.removeFirst());
    }
    if (!unconfirmedTasks.isEmpty()) {
      List<Runnable> tasks = unconfirmedTasks;
      unconfirmedTasks = new ArrayList<>();
      pendingConfirmationCount++;
      replica.confirmLeadership(
          confirmed -> {
            pendingConfirmationCount--;
            if (confirmed && active) {
              budgets.queries().releaseBytes((long) RequestBudgets.QUERY_BYTES * tasks.size());
              tasks.forEach(Runnable::run);
              endRound();
            } else {
              // Contact with the majority may return within this term; the next tick tries again.
              unconfirmedTasks.addAll(tasks);
            }
          });
    }
  }

  private void appendBatch(Batch batch) {
    if (batch.commits.getCommitCount() > 0) {
      batch.records.add(
          0,
          batch.commits.createRecord(
              GroupIds.getShard(replica.getGroupId()), loop.getWallClockMillis()));
    }
    endsWithRecords = !batch.records.isEmpty();
    lastEntryLogTimeMillis = getLogTimeMillis();
    // A lost interval starts at this time, which must not follow a later commit.
    long wallClockMillis = peerClocks.getSlowestMillis(loop);
    if (lastEntryLogTimeMillis >= nextWallClockLogTimeMillis
        || wallClockMillis < loggedWallClockMillis) {
      loggedWallClockMillis = wallClockMillis;
      nextWallClockLogTimeMillis = lastEntryLogTimeMillis + WALL_CLOCK_INTERVAL_MILLIS;
      batch.records.add(new StateRecord.SetWallClock(wallClockMillis));
    }
    if (!hasNamedLeader && metadata.getClusterVersion() >= Versions.V5) {
      hasNamedLeader = true;
      batch.records.add(new StateRecord.NameLeader(incarnationId));
    }
    StateLogEntry entry =
        new StateLogEntry(
            lastEntryLogTimeMillis,
            lossHistory.subtractAge(lastEntryLogTimeMillis, config.getKeyLifetimeMillis()),
            lossHistory.subtractAge(lastEntryLogTimeMillis, config.getHandleLifetimeMillis()),
            batch.records);
    batch.index = replica.appendEntry(entry.encodePayload());
    appendedBatches.add(batch);
  }

  /** Returns the log time that an entry would have now. */
  public long getLogTimeMillis() {
    return startLogTimeMillis + NANOSECONDS.toMillis(loop.getMonotonicNanos() - startNanos);
  }
}
