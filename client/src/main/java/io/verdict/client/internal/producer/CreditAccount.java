package io.verdict.client.internal.producer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.timing.CreditTiming;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A producer's work in flight to one destination, or to all, and its credit there. The credit is a
 * credit time's worth of the throughput that answers have shown, plus a share of the gateway's
 * pool. Work is measured in bytes, with a fixed cost per call and record. Confined to the event
 * loop, except for {@link #isRefusing} and {@link #reserveCredit}.
 */
final class CreditAccount {
  private static final double THROUGHPUT_RISE_NANOS = (double) MILLISECONDS.toNanos(500);
  private static final double THROUGHPUT_MEMORY_NANOS = (double) MILLISECONDS.toNanos(4_000);

  /** A longer time without an answer is a stall, which says nothing about the capacity. */
  private static final long STALL_NANOS = MILLISECONDS.toNanos(300);

  /** The time in which unused credit repays a debt. */
  private static final double DEBT_NANOS = (double) MILLISECONDS.toNanos(250);

  /**
   * While few calls are refused, the demand is near the capacity. Larger batches then end the
   * refusals, so the credit time rises with the admitted fraction of the calls.
   */
  private static final double CREDIT_FACTOR_PER_ADMITTED_FRACTION = 6;

  private static final double MAX_CREDIT_FACTOR = 3;

  /** Below it, the demand is far above the capacity. */
  private static final double SEVERE_ADMITTED_FRACTION = 0.1;

  /** What a backlog adds to a shard's grant. More would let elections outlast the leases. */
  private static final double SHARD_DRAIN_FACTOR = 2;

  /** The pool share counts as the throughput of this time. */
  private static final double POOL_NANOS = (double) MILLISECONDS.toNanos(1_000);

  enum Scope {
    TOTAL,
    DESTINATION
  }

  /** What all accounts of a producer share. */
  static final class Conditions {
    CreditTiming timing;
    long poolShareBytes;

    /** To the gateway. */
    long roundTripNanos;

    /** What covers the latency without load. No grant lowers a credit time below it. */
    long pathCreditNanos;

    /** The highest credit time of all work, which is low at the onset of a surge. */
    long maxTotalCreditNanos = Long.MAX_VALUE;

    /** See {@link DemandMonitor}. */
    boolean isSurging;

    /**
     * The part of the throughput that was usual before the overload. Only that part earns extra
     * credit, or a producer with few refusals would take ever more of the others' share.
     */
    double usualFraction = 1;

    /** Whether a surge or an overload has begun recently. */
    boolean isAtOnset;

    /** Whether the account of all work refuses calls. */
    boolean isOverloaded;

    Conditions(CreditTiming timing, long poolShareBytes) {
      this.timing = timing;
      this.poolShareBytes = poolShareBytes;
    }
  }

  private final Scope scope;
  private long grantNanos;

  /** It limits what a backlog adds to the grant, since a shard's long queue delays its leases. */
  private long shardGrantNanos = Long.MAX_VALUE;

  /** The grant, adjusted for the producer's demand and its unloaded latency. */
  private long creditNanos;

  private boolean isReduced;

  /** Whether the credit must cover a further charge, instead of only a part of it. */
  private boolean isStrict;

  /** Until then, calls count as waiting for this account's credit. */
  private long backlogEndNanos = Long.MIN_VALUE;

  private long updateNanos;

  /** When a charge was last answered, or added as the only one. */
  private long progressNanos;

  private long answerNanos;
  private int chargeCount;

  /** The charges that only a decision removes. */
  private int commitCount;

  private long inFlightBytes;

  // They decay like the recent throughput.
  private double recentChargeCount;
  private double recentRefusalCount;

  // In bytes per nanosecond.
  private double recentThroughput;
  private double lastingThroughput;

  /** What a single charge above the limit has used in advance. */
  private double debtBytes;

  private double limitBytes;

  private long overloadEndNanos = Long.MIN_VALUE;

  /** The credit that is left during an overload, and otherwise the maximum. */
  private final AtomicLong availableBytes = new AtomicLong(Long.MAX_VALUE);

  /** The refusals of application threads since {@link #publishCredit}. */
  private final AtomicInteger newRefusalCount = new AtomicInteger();

  CreditAccount(Scope scope, long grantNanos, long nowNanos) {
    this.scope = scope;
    this.grantNanos = grantNanos;
    updateNanos = nowNanos;
  }

  private void advanceTime(long nowNanos) {
    double elapsedNanos = (double) (nowNanos - updateNanos);
    if (elapsedNanos > 0) {
      long decayEndNanos =
          chargeCount == 0 ? nowNanos : Math.min(nowNanos, progressNanos + STALL_NANOS);
      double decayNanos = (double) Math.max(0, decayEndNanos - updateNanos);
      updateNanos = nowNanos;
      double recentFactor = THROUGHPUT_RISE_NANOS / (THROUGHPUT_RISE_NANOS + elapsedNanos);
      recentThroughput *= recentFactor;
      recentChargeCount *= recentFactor;
      recentRefusalCount *= recentFactor;
      lastingThroughput *= THROUGHPUT_MEMORY_NANOS / (THROUGHPUT_MEMORY_NANOS + decayNanos);
      if (chargeCount == 1 || inFlightBytes < limitBytes) {
        debtBytes =
            Math.max(0, debtBytes + (inFlightBytes - limitBytes) * elapsedNanos / DEBT_NANOS);
      }
    }
  }

  /** Returns the bytes per nanosecond that were answered. It rises fast, and falls slowly. */
  double getThroughput() {
    return Math.max(recentThroughput, lastingThroughput);
  }

  /** Returns a measure of this account's part of the producer's work. */
  double getWeight() {
    return getThroughput() + inFlightBytes / THROUGHPUT_MEMORY_NANOS;
  }

  long getInFlightBytes() {
    return inFlightBytes;
  }

  long getCreditNanos() {
    return creditNanos;
  }

  long getGrantNanos() {
    return grantNanos;
  }

  void setGrantNanos(long newGrantNanos) {
    grantNanos = newGrantNanos;
  }

  void setShardGrantNanos(long newGrantNanos) {
    shardGrantNanos = newGrantNanos;
  }

  /** Returns whether load has reduced the credit time by more than half. */
  boolean isReduced() {
    return isReduced;
  }

  /** Must precede {@link #hasCredit} and the methods about overloads. */
  void updateLimit(Conditions conditions, long nowNanos) {
    advanceTime(nowNanos);
    CreditTiming timing = conditions.timing;
    boolean hasUsualDemand = !conditions.isSurging && !conditions.isOverloaded && !isOverloaded();
    boolean hasBacklog = nowNanos < backlogEndNanos && grantNanos < timing.getRecoveryCreditNanos();
    long loadedNanos =
        computeLoadedCreditNanos(conditions, /* isDraining= */ hasUsualDemand && hasBacklog);
    // Once calls wait anyway, the backlog belongs in the producer, where it costs the nodes
    // nothing.
    creditNanos =
        hasUsualDemand && !hasBacklog
            ? Math.max(loadedNanos, timing.getRecoveryCreditNanos())
            : loadedNanos;
    isReduced = creditNanos < timing.getRecoveryCreditNanos();
    // One call can double a small producer's work. But if it never got a second one, its
    // throughput could not earn the credit for it.
    boolean isSevere = isOverloaded() && getAdmittedFraction() < SEVERE_ADMITTED_FRACTION;
    isStrict = scope == Scope.TOTAL && (conditions.isAtOnset || (isSevere && chargeCount > 1));

    double earnedBytes = getThroughput() * (double) loadedNanos;
    double poolBytes = (double) conditions.poolShareBytes * (double) loadedNanos / POOL_NANOS;
    double recoveryBytes = lastingThroughput * (double) creditNanos;
    if (scope == Scope.DESTINATION) {
      // In a general overload the total account limits the sum, so a destination may fluctuate.
      int factor = conditions.isOverloaded ? 2 : 1;
      // A loaded destination is one of several that divide the pool share.
      limitBytes =
          Math.max(factor * earnedBytes, recoveryBytes)
              + poolBytes * (double) loadedNanos / (double) timing.getMaxCreditNanos();
    } else {
      limitBytes = Math.max(earnedBytes + poolBytes, recoveryBytes);
    }
    // A share among 10,000 producers is so small that the pause would last for minutes.
    boolean hasPaused =
        chargeCount == 0 && nowNanos - progressNanos >= timing.getMaxDebtPauseNanos();
    if (!isReduced || scope == Scope.DESTINATION || hasPaused) {
      debtBytes = 0;
    }
  }

  private long computeLoadedCreditNanos(Conditions conditions, boolean isDraining) {
    CreditTiming timing = conditions.timing;
    long loadedNanos = grantNanos;
    long maxNanos = timing.getMaxCreditNanos();
    if (isOverloaded()) {
      loadedNanos = (long) (loadedNanos * getCreditFactor(conditions));
      maxNanos = timing.getOverloadedCreditNanos(conditions.roundTripNanos);
      loadedNanos = Math.min(loadedNanos, Math.max(grantNanos, shardGrantNanos));
    } else if (isDraining) {
      // No caller retries yet, so the throughput matters more than the latency.
      long drainNanos = timing.getOverloadedCreditNanos(conditions.roundTripNanos);
      loadedNanos =
          Math.max(
              loadedNanos, Math.min(drainNanos, (long) (SHARD_DRAIN_FACTOR * shardGrantNanos)));
    }
    if (scope == Scope.TOTAL) {
      maxNanos = Math.min(maxNanos, conditions.maxTotalCreditNanos);
    }
    return Math.min(Math.max(loadedNanos, conditions.pathCreditNanos), maxNanos);
  }

  private double getAdmittedFraction() {
    return recentChargeCount / (recentChargeCount + recentRefusalCount + 1);
  }

  private double getCreditFactor(Conditions conditions) {
    double factor = CREDIT_FACTOR_PER_ADMITTED_FRACTION * getAdmittedFraction();
    return Math.max(1, Math.min(factor, MAX_CREDIT_FACTOR) * conditions.usualFraction);
  }

  /** Any credit admits one charge of any size, so that every legal size gets a grant. */
  boolean hasCredit() {
    return getFreeBytes() > 0;
  }

  private double getFreeBytes() {
    double nextBytes = isStrict ? (double) inFlightBytes / Math.max(1, chargeCount) : 0;
    return limitBytes - inFlightBytes - debtBytes - nextBytes;
  }

  void addCharge(long costBytes, boolean isCommit, long nowNanos) {
    advanceTime(nowNanos);
    if (chargeCount++ == 0) {
      progressNanos = nowNanos;
    }
    commitCount += isCommit ? 1 : 0;
    recentChargeCount++;
    inFlightBytes += costBytes;
  }

  /** Only a success shows that the cluster can serve that much. */
  void removeCharge(long costBytes, boolean isCommit, boolean isServed, long nowNanos) {
    advanceTime(nowNanos);
    chargeCount--;
    commitCount -= isCommit ? 1 : 0;
    inFlightBytes -= costBytes;
    if (isServed) {
      // Brokers acknowledge flushes during a stall of the shards too.
      if (isCommit || commitCount == 0) {
        answerNanos = nowNanos;
        progressNanos = nowNanos;
      }
      recentThroughput += costBytes / THROUGHPUT_RISE_NANOS;
      lastingThroughput += costBytes / THROUGHPUT_MEMORY_NANOS;
    }
  }

  void markBacklog(long memoryNanos) {
    backlogEndNanos = Math.max(backlogEndNanos, updateNanos + memoryNanos);
  }

  void raiseThroughput(double bytesPerNano) {
    lastingThroughput = Math.max(lastingThroughput, bytesPerNano);
  }

  boolean isStalled() {
    return updateNanos > progressNanos + STALL_NANOS;
  }

  boolean hasStalledWith(CreditAccount other, long durationNanos) {
    return updateNanos >= progressNanos + durationNanos
        && other.answerNanos <= progressNanos + STALL_NANOS;
  }

  /** Returns whether calls without credit are refused early. */
  boolean isOverloaded() {
    return updateNanos < overloadEndNanos;
  }

  void markOverloaded(long memoryNanos) {
    // A destination gets so few calls that its refusals have longer gaps.
    overloadEndNanos = updateNanos + (scope == Scope.DESTINATION ? 2 : 1) * memoryNanos;
    backlogEndNanos = overloadEndNanos + memoryNanos;
  }

  void addRefusals(int refusalCount) {
    recentRefusalCount += refusalCount;
  }

  /**
   * Tells application threads what is left after {@code waitingBytes}, and returns the number of
   * their refusals since the last call.
   */
  int publishCredit(long waitingBytes, CreditTiming timing) {
    int refusalCount = newRefusalCount.getAndSet(0);
    if (refusalCount > 0) {
      markOverloaded(timing.getOverloadMemoryNanos());
    }
    // A longer queue would refuse calls only after their serialization and their wait. A call that
    // waits for one destination would also hold back later ones for its other partitions.
    double queueBytes =
        scope == Scope.DESTINATION || updateNanos - progressNanos > creditNanos / 2
            ? 0
            : getThroughput() * (double) timing.getOverloadWaitNanos(creditNanos) / 2;
    availableBytes.set(
        isOverloaded()
            ? (long) Math.ceil(getFreeBytes() + queueBytes) - waitingBytes
            : Long.MAX_VALUE);
    return refusalCount;
  }

  /** Returns whether a call must be refused now, and then prolongs the overload. */
  boolean isRefusing() {
    boolean isRefusing = availableBytes.get() <= 0;
    if (isRefusing) {
      newRefusalCount.incrementAndGet();
    }
    return isRefusing;
  }

  /**
   * Lets {@link #isRefusing} see a call before the event loop does. It must not overwrite the end
   * of an overload, which is published only once.
   */
  void reserveCredit(long costBytes) {
    if (availableBytes.get() != Long.MAX_VALUE) {
      availableBytes.addAndGet(-costBytes);
    }
  }
}
