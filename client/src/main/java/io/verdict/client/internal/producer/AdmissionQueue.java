package io.verdict.client.internal.producer;

import io.verdict.client.RefusedException;
import io.verdict.client.internal.producer.TransactionDriver.Flush;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.CreditTiming;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Holds flushes and keyed calls until they have credit. They keep their order in each partition,
 * and flushes keep theirs among each other. Waiting costs the nodes nothing, so the backlog of a
 * burst or a fault refuses nothing while it drains. A surge or a standing backlog refuses a keyed
 * call before it has a transaction, and the account that it waited for then refuses calls without a
 * long wait. Confined to the event loop.
 */
public final class AdmissionQueue {
  // Together they exceed the fluctuation of Poisson arrivals.
  private static final double MAX_DEMAND_FACTOR = 1.25;
  private static final long DEMAND_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** A backlog drains if one period leaves at most this fraction of it. */
  private static final double MAX_REMAINING_FRACTION = 0.85;

  /** Bounds the time of a drain. More entries would block most partitions anyway. */
  private static final int MAX_SKIPPED_COUNT = 128;

  /** No partition has this group id. */
  private static final int ALL_FLUSHES = GroupIds.METADATA;

  /** Has either a {@code call} or a {@code flush}. */
  private record Entry(
      @Nullable KeyedCommitCall call,
      @Nullable Flush flush,
      int shard,
      List<SerializedRecord> records,
      long startNanos) {
    long computeCostBytes() {
      return ProducerCredits.computeCostBytes(records);
    }
  }

  private final EventLoop loop;
  private final ProducerCredits credits;
  private final Consumer<Flush> onAdmitted;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  /**
   * The oldest flushes, which have waited as long as a refused call and still lack total credit.
   * Nothing overtakes them, but they do not hide the calls that must be refused.
   */
  private final ArrayDeque<Flush> overdueFlushes = new ArrayDeque<>();

  private long waitingBytes;
  private boolean isDrainScheduled;

  /** During a drain, the oldest entries, which wait for single destinations. */
  private final ArrayDeque<Entry> skippedEntries = new ArrayDeque<>();

  /** The partitions of {@link #skippedEntries}, and {@link #ALL_FLUSHES} if one is a flush. */
  private final IntHashSet blockedGroupIds = new IntHashSet();

  /** The topics of {@link #skippedEntries}, and whether any partition of each may be affected. */
  private final Map<String, Boolean> isWhollyBlockedByTopic = new HashMap<>();

  // A period starts after the burst that began the backlog, after a stall, and after the previous
  // period.
  private long periodStartNanos;
  private long periodStartBacklogBytes;

  /**
   * Whether the work that waits or is in flight has failed to drain in the last complete period.
   */
  private boolean isBacklogStanding;

  AdmissionQueue(EventLoop loop, ProducerCredits credits, Consumer<Flush> onAdmitted) {
    this.loop = loop;
    this.credits = credits;
    this.onAdmitted = onAdmitted;
  }

  public void addFlush(Flush flush) {
    TransactionProgress progress = flush.transaction().progress;
    // Writes in flight may be waiting for this commit, and it adds none.
    if (flush.records().isEmpty() && progress.waitingFlushCount == 0) {
      onAdmitted.accept(flush);
    } else {
      progress.waitingFlushCount++;
      addEntry(
          new Entry(
              null, flush, flush.transaction().id.shard(), flush.records(), flush.startNanos()));
    }
  }

  public void addCall(KeyedCommitCall call) {
    addEntry(new Entry(call, null, call.shard, call.getRecords(), call.startNanos));
  }

  /** Calls {@link #drainEntries} once after the answers of this iteration. */
  void scheduleDrain() {
    if (!isDrainScheduled
        && (!entries.isEmpty() || !overdueFlushes.isEmpty() || credits.hasOverloadedAccount())) {
      isDrainScheduled = true;
      loop.runBeforeFlush(
          () -> {
            isDrainScheduled = false;
            drainEntries();
          });
    }
  }

  void drainEntries() {
    drainOverdueFlushes();
    while (!entries.isEmpty()) {
      Entry entry = entries.getFirst();
      if (canOvertakeSkippedEntries(entry) && tryFinishEntry(entry)) {
        waitingBytes -= entries.removeFirst().computeCostBytes();
      } else if (!trySkipEntry(entry)) {
        break;
      }
    }
    while (!skippedEntries.isEmpty()) {
      entries.addFirst(skippedEntries.removeLast());
    }
    blockedGroupIds.clear();
    isWhollyBlockedByTopic.clear();
    credits.publishCredits(waitingBytes);
  }

  private void drainOverdueFlushes() {
    while (!overdueFlushes.isEmpty()) {
      if (overdueFlushes.getFirst().transaction().getOutcome() == null
          && !credits.hasTotalCredit()) {
        credits.markOverloaded(credits.getTotalAccount());
        return;
      }
      Flush flush = overdueFlushes.removeFirst();
      waitingBytes -= ProducerCredits.computeCostBytes(flush.records());
      admitFlush(flush);
    }
  }

  private @Nullable CreditAccount findShortage(int shard, List<SerializedRecord> records) {
    return overdueFlushes.isEmpty()
        ? credits.findShortage(shard, records)
        : credits.getTotalAccount();
  }

  private boolean canOvertakeSkippedEntries(Entry entry) {
    if (skippedEntries.isEmpty()) {
      return true;
    }
    for (SerializedRecord record : entry.records()) {
      Boolean isWhollyBlocked = isWhollyBlockedByTopic.get(record.topic());
      if (isWhollyBlocked != null) {
        int groupId = credits.findGroupId(record);
        if (isWhollyBlocked || groupId < 0 || blockedGroupIds.contains(groupId)) {
          return false;
        }
      }
    }
    return entry.flush() == null || !blockedGroupIds.contains(ALL_FLUSHES);
  }

  /** Returns false if no later entry can overtake {@code entry}, which is the first one. */
  private boolean trySkipEntry(Entry entry) {
    if (entries.size() == 1
        || skippedEntries.size() == MAX_SKIPPED_COUNT
        || !overdueFlushes.isEmpty()
        || !credits.canAdmitAnyCall()) {
      return false;
    }
    for (SerializedRecord record : entry.records()) {
      int groupId = credits.findGroupId(record);
      isWhollyBlockedByTopic.merge(record.topic(), groupId < 0, Boolean::logicalOr);
      if (groupId >= 0) {
        blockedGroupIds.add(groupId);
      }
    }
    if (entry.flush() != null) {
      blockedGroupIds.add(ALL_FLUSHES);
    }
    skippedEntries.addLast(entries.removeFirst());
    return true;
  }

  private void addEntry(Entry entry) {
    boolean wasEmpty = entries.isEmpty();
    entries.addLast(entry);
    long costBytes = entry.computeCostBytes();
    waitingBytes += costBytes;
    credits.recordDemand(costBytes);
    if (getSpanNanos() < DEMAND_MARGIN_NANOS) {
      startPeriod(/* isStanding= */ false);
    }
    if (wasEmpty) {
      drainEntries();
    } else {
      scheduleDrain();
    }
  }

  private boolean tryFinishEntry(Entry entry) {
    return entry.call() != null
        ? tryFinishCall(entry.call())
        : tryAdmitFlush(Objects.requireNonNull(entry.flush()));
  }

  /** Its transaction has begun, so it is never refused. One slow destination must not hold it. */
  private boolean tryAdmitFlush(Flush flush) {
    TransactionState transaction = flush.transaction();
    CreditAccount shortage =
        transaction.getOutcome() == null
            ? findShortage(transaction.id.shard(), flush.records())
            : null;
    if (shortage != null) {
      if (!isOverloaded(shortage, flush.startNanos())) {
        credits.markBacklog(shortage);
        return false;
      }
      credits.markOverloaded(shortage);
    }
    if (!overdueFlushes.isEmpty() || (shortage != null && !credits.hasTotalCredit())) {
      overdueFlushes.addLast(flush);
      waitingBytes += ProducerCredits.computeCostBytes(flush.records());
    } else {
      admitFlush(flush);
    }
    return true;
  }

  private void admitFlush(Flush flush) {
    flush.transaction().progress.waitingFlushCount--;
    onAdmitted.accept(flush);
  }

  private boolean tryFinishCall(KeyedCommitCall call) {
    if (call.isDone()) {
      return true;
    }
    List<SerializedRecord> records = call.getRecords();
    CreditAccount shortage = findShortage(call.shard, records);
    if (shortage == null) {
      beginCall(call);
    } else if (isOverloaded(shortage, call.startNanos)) {
      credits.markOverloaded(shortage);
      credits.countRefusals(shortage, 1);
      call.refuseCall(TransactionRegistry.CREDIT_REFUSAL);
    } else {
      credits.markBacklog(shortage);
      return false;
    }
    return true;
  }

  private void beginCall(KeyedCommitCall call) {
    long nowNanos = loop.getMonotonicNanos();
    try {
      onAdmitted.accept(
          new Flush(call.beginAttempt(nowNanos), call.getRecords(), true, null, nowNanos));
    } catch (RefusedException refusal) {
      call.refuseCall(refusal);
    }
  }

  /** Returns whether an entry that lacks {@code shortage} should wait no longer. */
  private boolean isOverloaded(CreditAccount shortage, long startNanos) {
    CreditTiming timing = credits.getTiming();
    long nowNanos = loop.getMonotonicNanos();
    long waitNanos = nowNanos - startNanos;
    if (shortage.isOverloaded() || credits.isTotalOverloaded()) {
      return waitNanos >= timing.getOverloadWaitNanos(shortage.getCreditNanos());
    }
    if (waitNanos >= timing.getMaxWaitNanos()
        || (credits.isSaturated(shortage) && credits.hasSteadyDemand() && holdsSurge(waitNanos))) {
      return true;
    }
    if (credits.isPartOfGeneralStall(shortage) || credits.isGrowing(shortage)) {
      startPeriod(/* isStanding= */ false);
    } else if (nowNanos - periodStartNanos >= timing.getStandingBacklogNanos()) {
      startPeriod(getBacklogBytes() > MAX_REMAINING_FRACTION * periodStartBacklogBytes);
    }
    return isBacklogStanding && waitNanos >= timing.getStandingBacklogNanos();
  }

  private void startPeriod(boolean isStanding) {
    periodStartNanos = loop.getMonotonicNanos();
    periodStartBacklogBytes = getBacklogBytes();
    isBacklogStanding = isStanding;
  }

  private long getSpanNanos() {
    return entries.getLast().startNanos() - entries.getFirst().startNanos();
  }

  private long getBacklogBytes() {
    return waitingBytes + credits.getInFlightBytes();
  }

  /**
   * Returns whether entries have kept arriving at the rate of a surge during the oldest one's
   * {@code waitNanos}. A single burst drains by itself.
   */
  private boolean holdsSurge(long waitNanos) {
    if (!skippedEntries.isEmpty() || !credits.isSurging()) {
      return false;
    }
    long arrivalSpanNanos = getSpanNanos();
    long arrivedBytes = waitingBytes - entries.getFirst().computeCostBytes();
    double expectedBytes = credits.estimateExpectedBytes(waitNanos + DEMAND_MARGIN_NANOS);
    // The standard deviation of Poisson arrivals, which matters to a producer with few calls.
    double deviationBytes =
        Math.sqrt(credits.estimateExpectedBytes(waitNanos) * waitingBytes / entries.size());
    return 2 * arrivalSpanNanos >= waitNanos
        && arrivedBytes > MAX_DEMAND_FACTOR * expectedBytes
        && arrivedBytes > expectedBytes + deviationBytes;
  }
}
