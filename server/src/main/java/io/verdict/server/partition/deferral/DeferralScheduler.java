package io.verdict.server.partition.deferral;

import com.google.common.primitives.Longs;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.TransactionTiming;
import io.verdict.server.partition.BrokerConfig;
import io.verdict.server.runtime.DeferralEvent;
import io.verdict.server.runtime.EnumCounter;
import io.verdict.server.runtime.LoopContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides when the blockers on one event loop are deferred, and polls the partitions that have any.
 */
public final class DeferralScheduler {
  /**
   * A deferral takes about as long as a normal transaction stays open, so less would gain nothing.
   */
  private static final int OPEN_TIME_FACTOR = 3;

  /** A transaction stays open for two or three replication rounds, however slow those are. */
  private static final int REPLICATION_TIME_FACTOR = 8;

  /**
   * With the burst, this bounds the additional writes when an overload makes many transactions
   * slow.
   */
  private static final double DEFERRALS_PER_WRITE = 0.1;

  private static final int MAX_BURST_COUNT = 4_096;

  /** Every held write causes a read of all its partition's blockers, so their number is limited. */
  private static final int MAX_BLOCKERS_PER_CLUSTER = 16_384;

  private static final int MIN_BLOCKERS_PER_LOOP = 64;
  private static final int POLLS_PER_DELAY = 4;
  private static final long MIN_POLL_INTERVAL_NANOS = 1_000_000;
  private static final long MAX_POLL_INTERVAL_NANOS = 25_000_000;

  public final DecisionReadSender decisionReadSender;
  private final EventLoop loop;
  private final ClusterView cluster;
  private final EnumCounter<DeferralEvent> events;
  private final int loopCount;
  private final int delayPercent;
  private final MedianEstimate openTime = new MedianEstimate();
  private final MedianEstimate replicationTime = new MedianEstimate();
  private List<PartitionDeferrals> polledPartitions = new ArrayList<>();
  private double availableCount = MAX_BURST_COUNT;
  private int blockerCount;

  /** Moves a fixed ratio towards each sample, so that outliers weigh no more than other samples. */
  private static final class MedianEstimate {
    private static final int MIN_STEP_DIVISOR = 4;
    private static final int MAX_STEP_DIVISOR = 64;

    /** Rare samples move it further, so that it follows a load of few transactions as fast. */
    private static final long RESPONSE_NANOS = 100_000_000;

    long nanos = 5_000_000;
    private long updateNanos;

    void addSample(long sampleNanos, long nowNanos) {
      long divisor =
          Longs.constrainToRange(
              RESPONSE_NANOS / Math.max(1, nowNanos - updateNanos),
              MIN_STEP_DIVISOR,
              MAX_STEP_DIVISOR);
      updateNanos = nowNanos;
      nanos += Long.signum(sampleNanos - nanos) * (nanos / divisor + 1);
    }
  }

  public DeferralScheduler(LoopContext context, BrokerConfig config) {
    this.loop = context.loop();
    this.cluster = context.cluster();
    this.events = context.metrics().deferralEvents();
    this.loopCount = context.loopCount();
    this.delayPercent = config.deferralDelayPercent();
    this.decisionReadSender = new DecisionReadSender(context, this::getReadIntervalNanos);
  }

  TransactionTiming getTiming() {
    return new TransactionTiming(cluster.getTiming());
  }

  boolean isEnabled() {
    return delayPercent != BrokerConfig.NO_DEFERRAL;
  }

  void recordOpenTime(long durationNanos) {
    openTime.addSample(durationNanos, loop.getMonotonicNanos());
  }

  public void recordWrite(long replicationNanos) {
    replicationTime.addSample(replicationNanos, loop.getMonotonicNanos());
    availableCount = Math.min(availableCount + DEFERRALS_PER_WRITE, MAX_BURST_COUNT);
  }

  void recordEvent(DeferralEvent event) {
    events.incrementCount(event);
  }

  /**
   * Returns whether the rate limit admits the deferral of {@code transactionCount} transactions.
   */
  boolean canAcquireDeferrals(int transactionCount) {
    return availableCount >= transactionCount;
  }

  boolean acquireDeferrals(int transactionCount) {
    boolean isAdmitted = canAcquireDeferrals(transactionCount);
    if (isAdmitted) {
      availableCount -= transactionCount;
    }
    return isAdmitted;
  }

  /** Counts the transactions that are deferred or proposed; {@code delta} may be negative. */
  void addBlockerCount(int delta) {
    blockerCount += delta;
  }

  /**
   * Returns how many more transactions may be deferred, which is negative after a takeover of many.
   */
  int getFreeBlockerCount() {
    int share = MAX_BLOCKERS_PER_CLUSTER / (cluster.getMetadata().getBrokers().size() * loopCount);
    return Math.max(share, MIN_BLOCKERS_PER_LOOP) - blockerCount;
  }

  long getDecisionReadTimeoutNanos() {
    return Math.max(getTiming().getDecisionReadTimeoutNanos(), getSlowTransactionNanos());
  }

  /** Returns the age from which a transaction that blocks a reader is deferred. */
  long getDelayNanos() {
    TransactionTiming timing = getTiming();
    long delayNanos = getSlowTransactionNanos();
    if (delayNanos > timing.getMaxUsefulDeferralDelayNanos()) {
      delayNanos = Math.max(delayNanos, timing.getHoldTimeoutNanos());
    }
    return delayNanos * delayPercent / 100;
  }

  /** Returns how long a read may be unanswered or inconclusive before the next one is sent. */
  long getReadIntervalNanos() {
    return getSlowTransactionNanos() / 2;
  }

  private long getSlowTransactionNanos() {
    TransactionTiming timing = getTiming();
    long maxNanos =
        Math.max(
            timing.getMaxDeferralDelayNanos(), REPLICATION_TIME_FACTOR * replicationTime.nanos);
    return Math.max(
        timing.getMinDeferralDelayNanos(), Math.min(OPEN_TIME_FACTOR * openTime.nanos, maxNanos));
  }

  /** Calls {@link PartitionDeferrals#runPoll} once, soon. */
  void schedulePoll(PartitionDeferrals partition) {
    if (polledPartitions.isEmpty()) {
      loop.schedule(
          Longs.constrainToRange(
              getDelayNanos() / POLLS_PER_DELAY, MIN_POLL_INTERVAL_NANOS, MAX_POLL_INTERVAL_NANOS),
          this::runPolls);
    }
    polledPartitions.add(partition);
  }

  private void runPolls() {
    List<PartitionDeferrals> partitions = polledPartitions;
    polledPartitions = new ArrayList<>();
    partitions.forEach(PartitionDeferrals::runPoll);
  }
}
