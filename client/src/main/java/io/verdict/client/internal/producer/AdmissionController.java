package io.verdict.client.internal.producer;

import io.verdict.protocol.timing.ClientTiming;
import io.verdict.protocol.timing.Timing;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Limits a producer's concurrent commit calls while they wait in a standing queue. If most calls
 * are slow, one limit covers the producer. Otherwise only the slow destination has one: a shard, or
 * one event loop of a broker. Without a standing queue there is no limit, so a brief stall or a
 * failover refuses nothing. See journal/decisions/overload.md. The registry's lock guards it.
 */
final class AdmissionController {
  static final int[] NO_DESTINATIONS = {};

  /** The most by which a response moves a limit towards the target. A larger step oscillates. */
  private static final double MAX_LIMIT_STEP = 0.5;

  /** What each slow response takes from the producer's limit, so that they stay rare. */
  private static final double TAIL_PENALTY = 4;

  private static final double ATTRIBUTION_FRACTION = 0.7;
  private static final int MIN_SLOW_RESPONSE_COUNT = 8;
  private static final int MEAN_SAMPLE_COUNT = 8;
  private static final int MIN_DESTINATION_LIMIT = 2;

  /** Where every call is slow the cause may be no queue, such as the network or cold code. */
  private static final int MIN_PRODUCER_LIMIT = 64;

  private static final int RESTART_LIMIT = 8;

  /** A limit ends when it has refused nothing for this many standing-queue periods. */
  private static final int LIMIT_LIFETIME_PERIODS = 3;

  private static final class Window {
    final int minLimit;
    int callCount;
    long meanNanos;

    /** The slow responses attributed to it since it was last fast. */
    int slowResponseCount;

    long firstSlowResponseNanos;
    double limit;
    long limitExpiryNanos = Long.MIN_VALUE;
    long pauseEndNanos = Long.MIN_VALUE;

    Window(int minLimit) {
      this.minLimit = minLimit;
    }

    void updateMean(long sampleNanos, long maxFastMeanNanos) {
      meanNanos += (sampleNanos - meanNanos) / MEAN_SAMPLE_COUNT;
      if (meanNanos <= maxFastMeanNanos) {
        slowResponseCount = 0;
      }
    }

    boolean isLimited(long nowNanos) {
      return nowNanos < limitExpiryNanos;
    }
  }

  private final Window producerWindow = new Window(MIN_PRODUCER_LIMIT);
  private final Int2ObjectHashMap<Window> windows = new Int2ObjectHashMap<>();
  private final List<Window> limitedBrokerWindows = new ArrayList<>();
  private final SurgeDetector surges = new SurgeDetector();
  private ClientTiming timing = new ClientTiming(Timing.DEFAULT);

  /** The latest expiry of any limit. */
  private long limitExpiryNanos = Long.MIN_VALUE;

  /** Until then a queue is taken for a temporary loss of capacity, and may be longer. */
  private long slowdownDeadlineNanos = Long.MIN_VALUE;

  /** When a call last ended with a response, or began as the only one. */
  private long progressNanos;

  private long minResponseNanos;
  private long previousMinResponseNanos;
  private long intervalEndNanos = Long.MIN_VALUE;

  static int getShardDestination(int shard) {
    return -1 - shard;
  }

  void setTiming(ClientTiming newTiming) {
    timing = newTiming;
  }

  /** Returns whether the whole producer is at its limit, which the caller must then enforce. */
  boolean isProducerSaturated(long nowNanos) {
    return isFull(producerWindow, nowNanos);
  }

  /** Returns whether {@code destination} is at its limit, which the caller must then enforce. */
  boolean isSaturated(int destination, long nowNanos) {
    Window window = windows.get(destination);
    return window != null && (nowNanos < window.pauseEndNanos || isFull(window, nowNanos));
  }

  /** As {@link #isSaturated}, for a transaction whose partitions are not known yet. */
  boolean isAnyBrokerSaturated(long nowNanos) {
    return hasBrokerLimit(nowNanos)
        && limitedBrokerWindows.stream().anyMatch(window -> isFull(window, nowNanos));
  }

  boolean hasBrokerLimit(long nowNanos) {
    if (!limitedBrokerWindows.isEmpty()) {
      limitedBrokerWindows.removeIf(window -> !window.isLimited(nowNanos));
    }
    return !limitedBrokerWindows.isEmpty();
  }

  void addCall(long nowNanos) {
    if (producerWindow.callCount++ == 0) {
      progressNanos = nowNanos;
    } else if (nowNanos - progressNanos > timing.getMaxStallNanos()) {
      startLimit(producerWindow, MIN_PRODUCER_LIMIT, nowNanos);
    }
    surges.recordCall(nowNanos);
    // Under a limit, the admitted calls no longer show the demand.
    if (nowNanos >= limitExpiryNanos) {
      slowdownDeadlineNanos =
          surges.isSurging() ? nowNanos : nowNanos + timing.getMaxSlowdownNanos();
    }
  }

  void addDestination(int destination) {
    getWindow(destination).callCount++;
  }

  void removeCall(int[] destinations) {
    producerWindow.callCount--;
    for (int destination : destinations) {
      getWindow(destination).callCount--;
    }
  }

  /**
   * Records how long a call waited for its slowest response. Its destinations are judged only by
   * the excess over the producer's fastest calls, since no limit of theirs removes a delay that all
   * calls share. A slow response is attributed to those with nearly the highest mean.
   */
  void recordResponse(int[] destinations, long responseNanos, long nowNanos) {
    progressNanos = nowNanos;
    long targetNanos = getTargetNanos(nowNanos);
    long thresholdNanos = targetNanos + timing.base().getDiskStallNanos();
    adjustLimit(producerWindow, responseNanos, nowNanos);
    // With this bound, the mean exceeds the target only if most calls are slow.
    producerWindow.updateMean(Math.min(responseNanos, 2 * targetNanos), targetNanos);
    if (responseNanos > thresholdNanos) {
      moveLimit(producerWindow, -TAIL_PENALTY);
      recordSlowResponse(producerWindow, nowNanos);
    }

    long excessNanos = responseNanos - updateMinResponse(responseNanos, nowNanos);
    long highestMeanNanos = 0;
    for (int destination : destinations) {
      Window window = getWindow(destination);
      window.updateMean(excessNanos, thresholdNanos);
      adjustLimit(window, excessNanos, nowNanos);
      highestMeanNanos = Math.max(highestMeanNanos, window.meanNanos);
    }
    if (excessNanos <= thresholdNanos) {
      return;
    }
    long minMeanNanos = Math.max(thresholdNanos, (long) (ATTRIBUTION_FRACTION * highestMeanNanos));
    for (int destination : destinations) {
      Window window = getWindow(destination);
      if (window.meanNanos > minMeanNanos) {
        recordSlowResponse(window, nowNanos);
        if (destination >= 0
            && window.isLimited(nowNanos)
            && !limitedBrokerWindows.contains(window)) {
          limitedBrokerWindows.add(window);
        }
      }
    }
  }

  /** Starts from low limits, so that the backlog of a shard's outage is not admitted at once. */
  void restartShard(int shard, long nowNanos) {
    startLimit(getWindow(getShardDestination(shard)), RESTART_LIMIT, nowNanos);
    startLimit(producerWindow, 2.0 * producerWindow.callCount, nowNanos);
  }

  /** Admits nothing on a shard until {@code endNanos}, because a broker has reported a backlog. */
  void pauseShard(int shard, long endNanos) {
    Window window = getWindow(getShardDestination(shard));
    window.pauseEndNanos = Math.max(window.pauseEndNanos, endNanos);
  }

  /** Returns the shortest response time of the current and the previous interval. */
  private long updateMinResponse(long responseNanos, long nowNanos) {
    if (nowNanos >= intervalEndNanos) {
      intervalEndNanos = nowNanos + timing.getStandingQueueNanos() / 4;
      previousMinResponseNanos = minResponseNanos;
      minResponseNanos = responseNanos;
    }
    minResponseNanos = Math.min(minResponseNanos, responseNanos);
    return Math.min(minResponseNanos, previousMinResponseNanos);
  }

  private void startLimit(Window window, double limit, long nowNanos) {
    window.limit = Math.max(window.minLimit, limit);
    renewLimit(window, nowNanos);
  }

  private Window getWindow(int destination) {
    return windows.computeIfAbsent(destination, (int unused) -> new Window(MIN_DESTINATION_LIMIT));
  }

  private boolean isFull(Window window, long nowNanos) {
    boolean isFull = window.isLimited(nowNanos) && window.callCount >= window.limit;
    if (isFull) {
      renewLimit(window, nowNanos);
    }
    return isFull;
  }

  private void renewLimit(Window window, long nowNanos) {
    limitExpiryNanos = nowNanos + LIMIT_LIFETIME_PERIODS * timing.getStandingQueueNanos();
    window.limitExpiryNanos = limitExpiryNanos;
  }

  private void adjustLimit(Window window, long responseNanos, long nowNanos) {
    if (!window.isLimited(nowNanos)) {
      return;
    }
    double step =
        MAX_LIMIT_STEP * Math.max(-1, 1 - (double) responseNanos / getTargetNanos(nowNanos));
    moveLimit(window, step);
  }

  private static void moveLimit(Window window, double step) {
    // Until the calls have fallen to the limit, the previous decrease has had no effect.
    if (step > 0 || window.callCount <= window.limit + 1) {
      window.limit = Math.max(window.minLimit, window.limit + step);
    }
  }

  /** The late responses of a stall arrive together, but those of a standing queue keep arriving. */
  private void recordSlowResponse(Window window, long nowNanos) {
    if (window.slowResponseCount++ == 0) {
      window.firstSlowResponseNanos = nowNanos;
    }
    if (!window.isLimited(nowNanos)
        && hasBeenSlowFor(window, timing.getStandingQueueNanos(), nowNanos)) {
      // By Little's law, this many calls complete within the target.
      double responseRate =
          (double) window.slowResponseCount / (nowNanos - window.firstSlowResponseNanos);
      startLimit(window, responseRate * getTargetNanos(nowNanos), nowNanos);
    }
  }

  private static boolean hasBeenSlowFor(Window window, long durationNanos, long nowNanos) {
    return window.slowResponseCount >= MIN_SLOW_RESPONSE_COUNT
        && nowNanos - window.firstSlowResponseNanos >= durationNanos;
  }

  private long getTargetNanos(long nowNanos) {
    return nowNanos < slowdownDeadlineNanos
        ? timing.getSlowdownTargetNanos()
        : timing.getOverloadTargetNanos();
  }
}
