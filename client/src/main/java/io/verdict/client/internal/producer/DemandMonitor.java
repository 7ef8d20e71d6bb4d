package io.verdict.client.internal.producer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.timing.CreditTiming;

/**
 * Detects a <em>surge</em>, which is a rate of calls well above both the usual one and the
 * throughput. A fault lowers the throughput but raises no rate, so it is no surge. Rates are in
 * bytes per nanosecond. Confined to the event loop.
 */
final class DemandMonitor {
  private static final double SURGE_FACTOR = 1.2;
  private static final double MIN_BURST_CALLS = 1.2;

  /** One gap of Poisson arrivals in 3,000 is as long as this many usual ones. */
  private static final double MIN_PAUSE_CALLS = 8;

  private static final double RECENT_NANOS = (double) MILLISECONDS.toNanos(500);

  /**
   * A moving average that counts only the time it has observed, so it is accurate from its start.
   */
  private static final class MeanRate {
    private final double memoryNanos;
    private double sumBytes;
    private double sumNanos;

    MeanRate(long memoryMillis) {
      memoryNanos = (double) MILLISECONDS.toNanos(memoryMillis);
    }

    void addArrival(long costBytes, double elapsedNanos) {
      double factor = Math.exp(-elapsedNanos / memoryNanos);
      sumBytes = sumBytes * factor + (double) costBytes;
      sumNanos = sumNanos * factor + (1 - factor) * memoryNanos;
    }

    /** Returns 0 at first, since a first burst is no usual rate. */
    double getRate() {
      return sumNanos < RECENT_NANOS ? 0 : sumBytes / sumNanos;
    }
  }

  // The usual rate is the lower one, so it falls fast and rises slowly. Both ignore surges.
  private final MeanRate shortTermRate = new MeanRate(1_000);
  private final MeanRate longTermRate = new MeanRate(3_000);

  /** As of {@link #arrivalNanos}. It can be negative after a pause. */
  private double recentRate;

  private boolean hasArrival;
  private long surgeEndNanos = Long.MIN_VALUE;
  private long arrivalNanos;
  private long firstArrivalNanos;

  /** A burst of up to {@code poolShareBytes}, or one call, is no surge at any rate. */
  void recordArrival(
      long costBytes, double throughput, long poolShareBytes, CreditTiming timing, long nowNanos) {
    double elapsedNanos = (double) Math.max(0, nowNanos - arrivalNanos);
    recentRate = recentRate * Math.exp(-elapsedNanos / RECENT_NANOS) + costBytes / RECENT_NANOS;
    double usualRate = getExpectedRate(0);
    if (usualRate * elapsedNanos > MIN_PAUSE_CALLS * (double) costBytes) {
      // The calls that a pause has delayed arrive at once, and must only restore the usual rate.
      double pause =
          Math.min(elapsedNanos, (double) timing.getRecoveryCreditNanos()) / RECENT_NANOS;
      recentRate -= usualRate * (pause + Math.expm1(-pause));
    }
    if (!isSurging(nowNanos) && hasArrival) {
      shortTermRate.addArrival(costBytes, elapsedNanos);
      longTermRate.addArrival(costBytes, elapsedNanos);
    }
    hasArrival = true;
    double expectedRate = getExpectedRate(throughput);
    double burstBytes = Math.max((double) poolShareBytes, MIN_BURST_CALLS * (double) costBytes);
    double maxRate =
        Math.max(SURGE_FACTOR * expectedRate, expectedRate + burstBytes / RECENT_NANOS);
    surgeEndNanos =
        recentRate <= maxRate
            ? Math.min(surgeEndNanos, nowNanos)
            : nowNanos + (long) (RECENT_NANOS * Math.log(recentRate / maxRate));
    if (nowNanos - arrivalNanos > timing.getMaxCreditNanos()) {
      firstArrivalNanos = nowNanos;
    }
    arrivalNanos = nowNanos;
  }

  boolean isSurging(long nowNanos) {
    return nowNanos < surgeEndNanos;
  }

  /** Returns the highest rate that the cluster has served, or that was usual before a fault. */
  double getExpectedRate(double throughput) {
    return Math.max(Math.min(shortTermRate.getRate(), longTermRate.getRate()), throughput);
  }

  /** Returns for how long calls have been arriving without a gap above the maximum credit time. */
  long getDurationNanos() {
    return arrivalNanos - firstArrivalNanos;
  }
}
