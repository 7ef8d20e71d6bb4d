package io.verdict.protocol.netty;

/**
 * Chooses the minimum interval between iterations from the recent event rate.
 *
 * <p>Wake-ups and small writes cost far more than the messages they carry, so a busy loop lets
 * events accumulate. A lightly loaded loop does not wait. See journal/event-loop-pacing.md.
 */
final class LoopPacer {
  private static final long WINDOW_NANOS = 50_000_000;
  private static final double MIN_PACED_EVENTS_PER_SECOND = 4_000;
  private static final double FULLY_PACED_EVENTS_PER_SECOND = 10_000;

  private final long maxIntervalNanos;
  private long windowStartNanos;
  private long windowEventCount;
  private long intervalNanos;

  LoopPacer(long maxIntervalNanos, long nowNanos) {
    this.maxIntervalNanos = maxIntervalNanos;
    this.windowStartNanos = nowNanos;
  }

  long getIntervalNanos() {
    return intervalNanos;
  }

  void recordEvents(int eventCount, long nowNanos) {
    windowEventCount += eventCount;
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      double eventsPerSecond = windowEventCount * 1e9 / elapsedNanos;
      double load =
          (eventsPerSecond - MIN_PACED_EVENTS_PER_SECOND)
              / (FULLY_PACED_EVENTS_PER_SECOND - MIN_PACED_EVENTS_PER_SECOND);
      long targetNanos = (long) (maxIntervalNanos * Math.max(0, Math.min(1, load)));
      // Pacing lowers the rate of a closed-loop client. Rising in steps keeps it from oscillating.
      intervalNanos = Math.min(targetNanos, intervalNanos + maxIntervalNanos / 16);
      windowStartNanos = nowNanos;
      windowEventCount = 0;
    }
  }
}
