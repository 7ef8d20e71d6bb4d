package io.verdict.server.wal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Measures the disk's queue by how long the oldest batch of each WAL frame has waited for the
 * earlier frames. Only the WAL's worker records, and any thread may read. See
 * journal/decisions/disk-queue.md.
 */
final class DiskQueueMeter {
  /** The frames that a stall has delayed start in a burst, which is shorter than this. */
  private static final long STANDING_WINDOW_NANOS = MILLISECONDS.toNanos(100);

  /** Flow control lets a queue drain at least once in this time. */
  private static final long LATENCY_WINDOW_NANOS = SECONDS.toNanos(15);

  /** A node that writes less than 1 MB/s cannot shorten the queue by writing less. */
  private static final long MAX_DELAY_NANOS_PER_BYTE = 1_000;

  private static final long SMOOTHING_NANOS = MILLISECONDS.toNanos(25);

  private final WindowedMinimum standingDelay = new WindowedMinimum(STANDING_WINDOW_NANOS);

  /** Two frames start at least one fsync apart, so this is the latency without a queue. */
  private final WindowedMinimum frameInterval = new WindowedMinimum(LATENCY_WINDOW_NANOS);

  private volatile long frameStartNanos;
  private volatile long standingDelayNanos;
  private volatile long meanDelayNanos;

  DiskQueueMeter(long nowNanos) {
    frameStartNanos = nowNanos;
  }

  /** Records a frame that starts with {@code unsyncedBytes} in it or queued behind it. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the worker writes.
  void recordFrame(long nowNanos, long waitNanos, long unsyncedBytes) {
    long intervalNanos = nowNanos - frameStartNanos;
    long delayNanos = Math.max(0, waitNanos - frameInterval.addSample(intervalNanos, nowNanos));
    standingDelayNanos =
        standingDelay.addSample(
            Math.min(delayNanos, unsyncedBytes * MAX_DELAY_NANOS_PER_BYTE), nowNanos);
    double weight = (double) intervalNanos / (double) (intervalNanos + SMOOTHING_NANOS);
    meanDelayNanos = (long) (weight * (double) delayNanos + (1 - weight) * (double) meanDelayNanos);
    frameStartNanos = nowNanos;
  }

  long getStandingDelayNanos(long nowNanos) {
    return expireDelay(standingDelayNanos, nowNanos);
  }

  long getMeanDelayNanos(long nowNanos) {
    return expireDelay(meanDelayNanos, nowNanos);
  }

  /** Returns 0 once frames start far less often than {@code delayNanos} implies. */
  private long expireDelay(long delayNanos, long nowNanos) {
    return nowNanos - frameStartNanos > STANDING_WINDOW_NANOS + 4 * delayNanos ? 0 : delayNanos;
  }

  /** The minimum of the latest samples, which span at least one window if any do. */
  private static final class WindowedMinimum {
    private final long windowNanos;
    private long windowEndNanos = Long.MIN_VALUE;
    private long previousMinimum;
    private long currentMinimum = Long.MAX_VALUE;

    WindowedMinimum(long windowNanos) {
      this.windowNanos = windowNanos;
    }

    /** Returns the minimum that includes {@code value}. */
    long addSample(long value, long nowNanos) {
      currentMinimum = Math.min(currentMinimum, value);
      if (nowNanos >= windowEndNanos) {
        previousMinimum = currentMinimum;
        currentMinimum = value;
        windowEndNanos = nowNanos + windowNanos;
      }
      return Math.min(previousMinimum, currentMinimum);
    }
  }
}
