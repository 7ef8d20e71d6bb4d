package io.verdict.protocol.net;

/**
 * Chooses the minimum interval between iterations.
 *
 * <p>Wake-ups, small writes and cold caches cost far more than the messages they carry, so a busy
 * loop lets events accumulate: briefly while processors are free, and longer the more its thread
 * has to wait for one. A lightly loaded loop does not wait. See
 * journal/decisions/event-loop-pacing.md.
 */
public final class LoopPacer {
  /** Interrupting a shorter wait for an urgent task costs more packets than it saves time. */
  public static final long MAX_URGENT_DELAY_NANOS = 2_500_000;

  private static final long WINDOW_NANOS = 50_000_000;

  // Without contention, the interval rises linearly between two event rates.
  private static final double MIN_PACED_EVENTS_PER_SECOND = 4_000;
  private static final double FULLY_PACED_EVENTS_PER_SECOND = 10_000;
  private static final long UNCONTENDED_INTERVAL_NANOS = 500_000;

  /** Below this rate an interval would merge too few events to save anything. */
  private static final double MIN_CONTENDED_EVENTS_PER_SECOND = 400;

  /** The wake-up delay of a thread that finds a free processor. */
  private static final long UNCONTENDED_DELAY_NANOS = 150_000;

  /** A longer delay is a pause of the whole process, not contention. */
  private static final long MAX_DELAY_NANOS = 8_000_000;

  private static final int INTERVAL_PER_DELAY = 15;

  private final long maxIntervalNanos;
  private long windowStartNanos;
  private long windowEventCount;
  private long windowDelayNanos;
  private int windowDelayCount;
  private boolean isBusy;
  private double meanDelayNanos;
  private long loadIntervalNanos;
  private long intervalNanos;

  public LoopPacer(long maxIntervalNanos) {
    this.maxIntervalNanos = maxIntervalNanos;
  }

  /** Returns the part of the interval that is due to the event rate, and not to contention. */
  public long getLoadIntervalNanos() {
    return loadIntervalNanos;
  }

  /** Returns how long to wait after an iteration. A wait of 1 ns only samples the wake-up delay. */
  public long getWaitNanos(long iterationNanos) {
    return Math.max(intervalNanos - iterationNanos, isBusy && windowDelayCount == 0 ? 1 : 0);
  }

  /** Records by how much a wait took longer than requested. */
  public void recordWakeUpDelay(long delayNanos) {

    windowDelayNanos += Math.max(0, Math.min(delayNanos, MAX_DELAY_NANOS));
    windowDelayCount++;
  }

  public void recordEvents(int eventCount, long nowNanos) {
    windowEventCount += eventCount;
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      updateInterval(windowEventCount * 1e9 / elapsedNanos);
      windowStartNanos = nowNanos;
      windowEventCount = 0;
      windowDelayNanos = 0;
      windowDelayCount = 0;
    }
  }

  private void updateInterval(double eventsPerSecond) {
    isBusy = eventsPerSecond >= MIN_CONTENDED_EVENTS_PER_SECOND;
    meanDelayNanos +=
        ((double) windowDelayNanos / Math.max(1, windowDelayCount) - meanDelayNanos) / 16;
    double load =
        (eventsPerSecond - MIN_PACED_EVENTS_PER_SECOND)
            / (FULLY_PACED_EVENTS_PER_SECOND - MIN_PACED_EVENTS_PER_SECOND);
    loadIntervalNanos =
        Math.min(
            (long) (UNCONTENDED_INTERVAL_NANOS * Math.max(0, Math.min(1, load))), maxIntervalNanos);
    double targetNanos =
        loadIntervalNanos
            + INTERVAL_PER_DELAY * Math.max(0, meanDelayNanos - UNCONTENDED_DELAY_NANOS);
    intervalNanos = isBusy ? Math.min((long) targetNanos, maxIntervalNanos) : 0;
  }
}
