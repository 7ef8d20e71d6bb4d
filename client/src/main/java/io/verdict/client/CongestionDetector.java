package io.verdict.client;

import java.util.concurrent.TimeUnit;

/**
 * Detects that a producer's commit calls are queueing, wherever the bottleneck is. By Little's law,
 * more calls in progress than complete in {@link #MAX_DELAY_NANOS} take longer than that on
 * average, so admitting another would only lengthen the queue. See journal/overload.md.
 */
final class CongestionDetector {
  /** Above the mean latency under faults, or a slow cluster would be throttled as a full one. */
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

  /** Lets the rate recover after an outage, in which nothing completes. */
  private static final int MIN_CALL_COUNT = 64;

  /** Decays exponentially, so it estimates the completions per {@link #MAX_DELAY_NANOS}. */
  private double completionCount;

  private long updateNanos;

  void recordCompletion(long nowNanos) {
    completionCount = getCompletionCount(nowNanos) + 1;
    updateNanos = nowNanos;
  }

  /** A burst is not congestion until its oldest call has waited too. */
  boolean isCongested(int callCount, long oldestStartNanos, long nowNanos) {
    return nowNanos - oldestStartNanos > MAX_DELAY_NANOS
        && callCount >= Math.max(MIN_CALL_COUNT, getCompletionCount(nowNanos));
  }

  private double getCompletionCount(long nowNanos) {
    return completionCount * StrictMath.exp((double) (updateNanos - nowNanos) / MAX_DELAY_NANOS);
  }
}
