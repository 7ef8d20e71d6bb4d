package io.verdict.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** A byte rate that halves while a resource is busy, and otherwise grows while it delays work. */
public final class AdaptiveRate {
  /** The least time between two calls of {@link #updateRate}. */
  public static final long UPDATE_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  static final double RATE_STEP = 1.1;

  /** For this many updates after the resource was busy, the rate grows by the cautious step. */
  private static final int CAUTIOUS_UPDATE_COUNT = 100;

  /** Work may start this much ahead of the rate, since a timer is not more precise. */
  private static final long BURST_NANOS = MILLISECONDS.toNanos(1);

  private final double maxBytesPerSecond;
  private final double cautiousStep;
  private double bytesPerSecond;
  private int cautiousUpdateCount;

  /** The time at which the rate has covered the started work. */
  private long paidNanos;

  private boolean hasDelayedWork;

  /**
   * @param cautiousStep the factor per update while the resource has recently been busy. It must be
   *     small if the resource shows an excess late
   */
  public AdaptiveRate(double maxBytesPerSecond, double cautiousStep, long nowNanos) {
    this.cautiousStep = cautiousStep;
    this.maxBytesPerSecond = maxBytesPerSecond;
    bytesPerSecond = maxBytesPerSecond;
    paidNanos = nowNanos;
  }

  /**
   * Adapts the rate to the resource.
   *
   * @param minRate the bytes per second on a busy resource
   * @param startRate the bytes per second to which an unused rate returns, so that new work starts
   *     slowly
   */
  public void updateRate(boolean isBusy, double minRate, double startRate) {
    cautiousUpdateCount = isBusy ? CAUTIOUS_UPDATE_COUNT : Math.max(0, cautiousUpdateCount - 1);
    double step = cautiousUpdateCount > 0 ? cautiousStep : RATE_STEP;
    double rate =
        isBusy
            ? bytesPerSecond / 2
            : hasDelayedWork
                ? bytesPerSecond * step
                : Math.max(bytesPerSecond / RATE_STEP, Math.min(bytesPerSecond * step, startRate));
    setRate(Math.max(rate, minRate));
    hasDelayedWork = false;
  }

  public void setRate(double rate) {
    bytesPerSecond = Math.min(rate, maxBytesPerSecond);
  }

  /** Returns how long the next work must wait. A wait lets the rate grow. */
  public long requestDelayNanos(long nowNanos) {
    long delayNanos = paidNanos - nowNanos;
    if (delayNanos <= BURST_NANOS) {
      return 0;
    }
    hasDelayedWork = true;
    return delayNanos;
  }

  /** Charges work that starts now. */
  public void startWork(long byteCount, long nowNanos) {
    paidNanos = Math.max(paidNanos, nowNanos);
    chargeBytes(byteCount);
  }

  /** Corrects the size of started work; {@code byteCount} may be negative. */
  public void chargeBytes(long byteCount) {
    paidNanos += (long) (byteCount * 1e9 / bytesPerSecond);
  }
}
