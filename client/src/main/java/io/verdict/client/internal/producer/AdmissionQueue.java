package io.verdict.client.internal.producer;

import io.verdict.client.RefusedException;
import io.verdict.client.internal.producer.TransactionDriver.Flush;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.CreditTiming;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds flushes and keyed calls, in call order, until they have credit. A burst or a stall thus
 * refuses nothing. A keyed call that waits too long is refused before it has a transaction, and the
 * account that it waited for then refuses calls without a long wait. Confined to the event loop.
 */
public final class AdmissionQueue {
  // Together they exceed the fluctuation of Poisson arrivals.
  private static final double MAX_DEMAND_FACTOR = 1.25;
  private static final long DEMAND_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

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
  private long waitingBytes;
  private boolean isDrainScheduled;

  /** Since when entries have been waiting while the cluster was answering. */
  private long backlogStartNanos;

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
    if (!isDrainScheduled && (!entries.isEmpty() || credits.hasOverloadedAccount())) {
      isDrainScheduled = true;
      loop.runBeforeFlush(
          () -> {
            isDrainScheduled = false;
            drainEntries();
          });
    }
  }

  void drainEntries() {
    while (!entries.isEmpty() && tryFinishEntry(entries.getFirst())) {
      waitingBytes -= entries.removeFirst().computeCostBytes();
    }
    credits.publishCredits(waitingBytes);
  }

  private void addEntry(Entry entry) {
    if (entries.isEmpty()) {
      backlogStartNanos = loop.getMonotonicNanos();
    }
    entries.addLast(entry);
    long costBytes = entry.computeCostBytes();
    waitingBytes += costBytes;
    credits.recordDemand(costBytes);
    drainEntries();
  }

  private boolean tryFinishEntry(Entry entry) {
    return entry.call() != null
        ? tryFinishCall(entry.call())
        : tryAdmitFlush(Objects.requireNonNull(entry.flush()));
  }

  /** Its transaction has begun, so it is never refused. One slow destination must not hold it. */
  private boolean tryAdmitFlush(Flush flush) {
    TransactionState transaction = flush.transaction();
    if (transaction.getOutcome() == null) {
      CreditAccount shortage = credits.findShortage(transaction.id.shard(), flush.records());
      if (shortage != null && isOverloaded(shortage, flush.startNanos())) {
        credits.markOverloaded(shortage);
      } else if (shortage != null) {
        return false;
      }
      if (!credits.hasTotalCredit()) {
        return false;
      }
    }
    transaction.progress.waitingFlushCount--;
    onAdmitted.accept(flush);
    return true;
  }

  private boolean tryFinishCall(KeyedCommitCall call) {
    if (call.isDone()) {
      return true;
    }
    List<SerializedRecord> records = call.getRecords();
    CreditAccount shortage = credits.findShortage(call.shard, records);
    if (shortage == null) {
      beginCall(call);
    } else if (isOverloaded(shortage, call.startNanos)) {
      credits.markOverloaded(shortage);
      call.refuseCall(TransactionRegistry.CREDIT_REFUSAL);
    } else {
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

  /** Returns whether the oldest entry, which lacks {@code shortage}, should wait no longer. */
  private boolean isOverloaded(CreditAccount shortage, long startNanos) {
    CreditTiming timing = credits.getTiming();
    long nowNanos = loop.getMonotonicNanos();
    long waitNanos = nowNanos - startNanos;
    if (shortage.isOverloaded() || credits.isTotalOverloaded()) {
      return waitNanos >= timing.getOverloadWaitNanos(shortage.getCreditNanos());
    }
    if (waitNanos >= timing.getMaxWaitNanos(shortage.getGrantNanos())
        || (shortage.isReduced() && credits.hasSteadyDemand() && exceedsThroughput(waitNanos))) {
      return true;
    }
    if (credits.isPartOfGeneralStall(shortage)) {
      backlogStartNanos = nowNanos;
    }
    Entry newest = entries.getLast();
    return nowNanos - Math.max(backlogStartNanos, startNanos) >= timing.getStandingBacklogNanos()
        && (credits.findShortage(newest.shard(), newest.records()) == null
            || exceedsThroughput(waitNanos));
  }

  /** After a failover or a single burst the queue drains by itself, but not at a higher demand. */
  private boolean exceedsThroughput(long waitNanos) {
    long arrivalSpanNanos = entries.getLast().startNanos() - entries.getFirst().startNanos();
    long arrivedBytes = waitingBytes - entries.getFirst().computeCostBytes();
    double servedBytes = credits.estimateServedBytes(waitNanos + DEMAND_MARGIN_NANOS);
    // The standard deviation of Poisson arrivals, which matters to a producer with few calls.
    double deviationBytes =
        Math.sqrt(credits.estimateServedBytes(waitNanos) * waitingBytes / entries.size());
    return 2 * arrivalSpanNanos >= waitNanos
        && arrivedBytes > MAX_DEMAND_FACTOR * servedBytes
        && arrivedBytes > servedBytes + deviationBytes;
  }
}
