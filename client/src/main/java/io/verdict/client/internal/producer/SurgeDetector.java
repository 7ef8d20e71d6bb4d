package io.verdict.client.internal.producer;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Compares a producer's current rate of calls with its recent mean. Not thread-safe. */
final class SurgeDetector {
  private static final double CURRENT_PERIOD_NANOS = (double) SECONDS.toNanos(2);
  private static final double MEAN_PERIOD_NANOS = (double) SECONDS.toNanos(8);

  /** Over five standard deviations of Poisson arrivals at 50 calls per second. */
  private static final double SURGE_FACTOR = 1.4;

  // Exponentially weighted calls per nanosecond.
  private double currentRate;
  private double meanRate;
  private long lastCallNanos;
  private long surgeEndNanos = Long.MIN_VALUE;

  void recordCall(long nowNanos) {
    double elapsedNanos = (double) Math.max(0, nowNanos - lastCallNanos);
    lastCallNanos = nowNanos;
    currentRate = addCall(currentRate, elapsedNanos, CURRENT_PERIOD_NANOS);
    meanRate = addCall(meanRate, elapsedNanos, MEAN_PERIOD_NANOS);
    if (currentRate > SURGE_FACTOR * meanRate) {
      surgeEndNanos = nowNanos + (long) MEAN_PERIOD_NANOS;
    }
  }

  /** Stays true for a while, because a small excess of demand builds its queue slowly. */
  boolean isSurging() {
    return lastCallNanos < surgeEndNanos;
  }

  private static double addCall(double rate, double elapsedNanos, double periodNanos) {
    return (rate * periodNanos + 1) / (periodNanos + elapsedNanos);
  }
}
