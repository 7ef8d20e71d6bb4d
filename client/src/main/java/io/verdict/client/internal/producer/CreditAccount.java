package io.verdict.client.internal.producer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.timing.CreditTiming;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A producer's work in flight to one destination, or to all, and its credit there. The credit is a
 * credit time's worth of the throughput that answers have shown, plus a share of the gateway's
 * pool. Work is measured in bytes, with a fixed cost per call and record. Confined to the event
 * loop, except for {@link #isRefusing} and {@link #reserveCredit}.
 */
final class CreditAccount {
  private static final double THROUGHPUT_RISE_NANOS = (double) MILLISECONDS.toNanos(500);
  private static final double MEAN_IN_FLIGHT_NANOS = (double) MILLISECONDS.toNanos(250);

  private static final double THROUGHPUT_MEMORY_NANOS = (double) MILLISECONDS.toNanos(4_000);

  /** A longer time without an answer is a stall, which says nothing about the capacity. */
  private static final long STALL_NANOS = MILLISECONDS.toNanos(300);

  /** The time in which unused credit repays a debt. */
  private static final double DEBT_NANOS = (double) MILLISECONDS.toNanos(250);

  /**
   * The throughput that can be added to the mean work in flight without a wait. It covers the
   * latency that jitter and disk stalls add at once.
   */
  private static final double HEADROOM_NANOS = (double) MILLISECONDS.toNanos(600);

  /** The same while a surge's effect is unknown, since a reduced grant takes time to arrive. */
  private static final double SURGE_HEADROOM_NANOS = (double) MILLISECONDS.toNanos(50);

  /** The pool share counts as the throughput of this time. */
  private static final double POOL_NANOS = (double) MILLISECONDS.toNanos(1_000);

  enum Scope {
    /** Limits how fast all work in flight grows, and its amount only under load. */
    TOTAL,
    DESTINATION
  }

  /** What all accounts of a producer share. */
  static final class Conditions {
    CreditTiming timing;
    long poolShareBytes;

    /** To the gateway. */
    long roundTripNanos;

    /** Whether work arrives faster than the cluster has served this producer. */
    boolean hasExcessDemand;

    /** Whether the account of all work refuses calls. */
    boolean isOverloaded;

    Conditions(CreditTiming timing, long poolShareBytes) {
      this.timing = timing;
      this.poolShareBytes = poolShareBytes;
    }
  }

  private final Scope scope;
  private long grantNanos;

  /** The grant, adjusted for the producer's demand and its own round trip. */
  private long creditNanos;

  private boolean isReduced;
  private long updateNanos;

  /** When a charge was last answered, or added as the only one. */
  private long progressNanos;

  private long answerNanos;
  private int chargeCount;
  private long inFlightBytes;
  private double meanInFlightBytes;

  // In bytes per nanosecond.
  private double recentThroughput;
  private double lastingThroughput;

  /** What a single charge above the limit has used in advance. */
  private double debtBytes;

  private double limitBytes;

  private long overloadEndNanos = Long.MIN_VALUE;

  /** The credit that is left during an overload, and otherwise the maximum. */
  private final AtomicLong availableBytes = new AtomicLong(Long.MAX_VALUE);

  private volatile boolean hasRefused;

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
      recentThroughput *= THROUGHPUT_RISE_NANOS / (THROUGHPUT_RISE_NANOS + elapsedNanos);
      lastingThroughput *= THROUGHPUT_MEMORY_NANOS / (THROUGHPUT_MEMORY_NANOS + decayNanos);
      meanInFlightBytes +=
          (inFlightBytes - meanInFlightBytes)
              * elapsedNanos
              / (MEAN_IN_FLIGHT_NANOS + elapsedNanos);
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

  long getCreditNanos() {
    return creditNanos;
  }

  long getGrantNanos() {
    return grantNanos;
  }

  void setGrantNanos(long newGrantNanos) {
    grantNanos = newGrantNanos;
  }

  /** Returns whether load has reduced the credit time by more than half. */
  boolean isReduced() {
    return isReduced;
  }

  /** Must precede {@link #hasCredit} and the methods about overloads. */
  void updateLimit(Conditions conditions, long nowNanos) {
    advanceTime(nowNanos);
    CreditTiming timing = conditions.timing;
    long poolShareBytes = conditions.poolShareBytes;
    long maxCreditNanos = timing.getMaxCreditNanos();
    long loadedNanos =
        Math.min(
            grantNanos + timing.getClientCreditNanos(conditions.roundTripNanos),
            isOverloaded()
                ? timing.getOverloadedCreditNanos(conditions.roundTripNanos)
                : maxCreditNanos);
    boolean hasUnchangedDemand =
        !conditions.hasExcessDemand && !conditions.isOverloaded && !isOverloaded();
    creditNanos = Math.max(loadedNanos, hasUnchangedDemand ? timing.getRecoveryCreditNanos() : 0);
    isReduced = creditNanos < timing.getRecoveryCreditNanos();

    double earnedBytes = getThroughput() * (double) loadedNanos;
    double poolBytes = (double) poolShareBytes * (double) loadedNanos / POOL_NANOS;
    double recoveryBytes = lastingThroughput * (double) creditNanos;
    if (scope == Scope.DESTINATION) {
      // In a general overload the total account limits the sum, so a destination may fluctuate.
      int factor = conditions.isOverloaded ? 2 : 1;
      // A loaded destination is one of several that divide the pool share.
      limitBytes =
          Math.max(factor * earnedBytes, recoveryBytes)
              + poolBytes * (double) loadedNanos / (double) maxCreditNanos;
    } else {
      double headroomNanos =
          conditions.hasExcessDemand && !conditions.isOverloaded
              ? SURGE_HEADROOM_NANOS
              : HEADROOM_NANOS;
      limitBytes =
          Math.min(
              meanInFlightBytes + getThroughput() * headroomNanos + poolShareBytes,
              Math.max(earnedBytes + poolBytes, recoveryBytes));
    }
    // A share among 10,000 producers is so small that the pause would last for minutes.
    boolean hasPaused =
        chargeCount == 0 && nowNanos - progressNanos >= timing.getMaxDebtPauseNanos();
    if (!isReduced || scope == Scope.DESTINATION || hasPaused) {
      debtBytes = 0;
    }
  }

  /** Any credit admits a charge of any size, so that every legal size gets a grant. */
  boolean hasCredit() {
    return inFlightBytes + debtBytes < limitBytes;
  }

  void addCharge(long costBytes, long nowNanos) {
    advanceTime(nowNanos);
    if (chargeCount++ == 0) {
      progressNanos = nowNanos;
    }
    inFlightBytes += costBytes;
  }

  /** Only an answer shows that the cluster can serve that much. */
  void removeCharge(long costBytes, boolean isAnswered, long nowNanos) {
    advanceTime(nowNanos);
    chargeCount--;
    inFlightBytes -= costBytes;
    if (isAnswered) {
      answerNanos = nowNanos;
      progressNanos = nowNanos;
      recentThroughput += costBytes / THROUGHPUT_RISE_NANOS;
      lastingThroughput += costBytes / THROUGHPUT_MEMORY_NANOS;
    }
  }

  boolean isStalled() {
    return updateNanos > progressNanos + STALL_NANOS;
  }

  boolean hasStalledWith(CreditAccount other) {
    return isStalled() && other.answerNanos <= progressNanos + STALL_NANOS;
  }

  /** Returns whether calls without credit are refused early. */
  boolean isOverloaded() {
    return updateNanos < overloadEndNanos;
  }

  void markOverloaded(long memoryNanos) {
    // A destination gets so few calls that its refusals have longer gaps.
    overloadEndNanos = updateNanos + (scope == Scope.DESTINATION ? 2 : 1) * memoryNanos;
  }

  /** Tells application threads what is left after {@code waitingBytes}. */
  void publishCredit(long waitingBytes, CreditTiming timing) {
    if (hasRefused) {
      hasRefused = false;
      markOverloaded(timing.getOverloadMemoryNanos());
    }
    // A longer queue would refuse calls only after their serialization and their wait. A call that
    // waits for one destination would also hold back all others.
    double queueBytes =
        scope == Scope.DESTINATION
            ? 0
            : getThroughput() * (double) timing.getOverloadWaitNanos(creditNanos) / 2;
    availableBytes.set(
        isOverloaded()
            ? (long) Math.ceil(limitBytes + queueBytes - inFlightBytes - debtBytes) - waitingBytes
            : Long.MAX_VALUE);
  }

  /** Returns whether a call must be refused now, and then prolongs the overload. */
  boolean isRefusing() {
    boolean isRefusing = availableBytes.get() <= 0;
    if (isRefusing && !hasRefused) {
      hasRefused = true;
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
