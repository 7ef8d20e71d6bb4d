package io.verdict.client;

import java.util.concurrent.TimeUnit;

/**
 * Limits a producer's concurrent commit calls while its requests wait in a standing queue, wherever
 * that is, and after an outage. Otherwise there is no limit. See journal/overload.md.
 *
 * <p>The signal is the response time of single requests, not the duration of calls, which jitter
 * and elections lengthen on idle servers too. It is evaluated in rounds.
 */
final class AdmissionWindow {
  /** Above a replicated write's response time with a disk stall and the jitter of a storm. */
  private static final long TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A round is congested above this mean excess, which one saturated broker of many causes. */
  private static final long MAX_MEAN_EXCESS_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long SEVERE_MEAN_EXCESS_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MIN_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final int MIN_ROUND_EVENT_COUNT = 32;

  /** The late responses of a stall arrive together, so they fall into two rounds at most. */
  private static final int STANDING_QUEUE_ROUND_COUNT = 3;

  /** The limit is removed when it has neither been lowered nor refused a call for this long. */
  private static final long LIMIT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final int MIN_LIMIT = 8;
  private static final int RESTART_LIMIT = 16;
  private static final double DECREASE_FACTOR = 0.85;
  private static final double SEVERE_DECREASE_FACTOR = 0.6;

  /** Multiplied by the number of consecutive uncongested rounds. */
  private static final double INCREASE_FRACTION = 0.04;

  private double limit;
  private long limitExpiryNanos;
  private long restartNanos;
  private boolean isSlowStart;
  private int congestedRoundCount;
  private int uncongestedRoundCount;
  private Round round = new Round(0);

  private static final class Round {
    final long startNanos;
    long excessNanos;
    int responseCount;
    int failureCount;
    int maxCallCount;

    Round(long startNanos) {
      this.startNanos = startNanos;
    }

    boolean exceeds(long meanExcessNanos) {
      return excessNanos > meanExcessNanos * responseCount;
    }
  }

  /** Returns whether a call may start beside {@code callCount} others. */
  boolean admitCall(int callCount, long nowNanos) {
    if (nowNanos >= limitExpiryNanos || callCount < limit) {
      return true;
    }
    limitExpiryNanos = nowNanos + LIMIT_LIFETIME_NANOS;
    return false;
  }

  /**
   * Records the response to a request that has had the same destination since {@code sendNanos}.
   */
  void recordResponse(long sendNanos, int callCount, long nowNanos) {
    if (sendNanos >= restartNanos) {
      advanceRound(nowNanos);
      round.responseCount++;
      round.maxCallCount = Math.max(round.maxCallCount, callCount);
      round.excessNanos += Math.max(0, nowNanos - sendNanos - TARGET_NANOS);
    }
  }

  /** Records a call with a final outcome. In a slow start, that doubles the limit per call time. */
  void recordSuccess(long startNanos) {
    if (isSlowStart && startNanos >= restartNanos && !round.exceeds(MAX_MEAN_EXCESS_NANOS)) {
      limit++;
    }
  }

  /** Records a call that has timed out, or found a partition without a quorum. */
  void recordFailure(long nowNanos) {
    advanceRound(nowNanos);
    round.failureCount++;
  }

  /**
   * Begins a slow start, so that the application's backlog of an outage is not admitted at once.
   */
  void restartWindow(long nowNanos) {
    limit = RESTART_LIMIT;
    limitExpiryNanos = nowNanos + LIMIT_LIFETIME_NANOS;
    restartNanos = nowNanos;
    isSlowStart = true;
    congestedRoundCount = 0;
    uncongestedRoundCount = 0;
    round = new Round(nowNanos);
  }

  private void advanceRound(long nowNanos) {
    Round ended = round;
    if (nowNanos - ended.startNanos < MIN_ROUND_NANOS
        || ended.responseCount + ended.failureCount < MIN_ROUND_EVENT_COUNT) {
      return;
    }
    round = new Round(nowNanos);
    boolean isLimited = nowNanos < limitExpiryNanos;
    if (ended.failureCount > ended.responseCount) {
      restartWindow(nowNanos);
    } else if (!ended.exceeds(MAX_MEAN_EXCESS_NANOS)) {
      congestedRoundCount = 0;
      if (isLimited) {
        limit *= 1 + INCREASE_FRACTION * ++uncongestedRoundCount;
      }
    } else if (++congestedRoundCount >= STANDING_QUEUE_ROUND_COUNT || isLimited) {
      // Until the calls have fallen to the limit, the previous decrease has had no effect.
      if (!isLimited || ended.maxCallCount < limit + 1) {
        double factor =
            ended.exceeds(SEVERE_MEAN_EXCESS_NANOS) ? SEVERE_DECREASE_FACTOR : DECREASE_FACTOR;
        double usedLimit = isLimited ? Math.min(limit, ended.maxCallCount) : ended.maxCallCount;
        limit = Math.max(MIN_LIMIT, factor * usedLimit);
      }
      limitExpiryNanos = nowNanos + LIMIT_LIFETIME_NANOS;
      isSlowStart = false;
      uncongestedRoundCount = 0;
    }
  }
}
