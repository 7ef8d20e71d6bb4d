package io.verdict.client;

import io.verdict.protocol.timing.ClientTiming;
import io.verdict.protocol.timing.Timing;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Limits a producer's concurrent commit calls to each destination that has a standing queue. A
 * destination is a shard, or one event loop of a broker. The others have no limit, so a stall or a
 * failover refuses nothing. See journal/overload.md. The registry's lock guards it.
 */
final class AdmissionController {
  static final int[] NO_DESTINATIONS = {};

  /** The baseline averages over this many standing-queue periods, so an onset hardly moves it. */
  private static final int BASELINE_PERIODS = 10;

  /** The most by which one response moves a limit. A larger step oscillates. */
  private static final double MAX_LIMIT_STEP = 0.5;

  private static final double ATTRIBUTION_FRACTION = 0.7;
  private static final int MIN_SLOW_RESPONSE_COUNT = 8;
  private static final int MEAN_SAMPLE_COUNT = 8;
  private static final int MIN_LIMIT = 2;
  private static final int RESTART_LIMIT = 8;

  /** A limit ends when it has refused nothing for this many standing-queue periods. */
  private static final int LIMIT_LIFETIME_PERIODS = 3;

  private static final class Window {
    int callCount;
    long meanResponseNanos;

    /** The slow responses attributed to it since its mean rose above the threshold. */
    int slowResponseCount;

    long firstSlowResponseNanos;
    double limit;
    long limitExpiryNanos;
  }

  private final Int2ObjectHashMap<Window> windows = new Int2ObjectHashMap<>();
  private final List<Window> limitedBrokerWindows = new ArrayList<>();
  private ClientTiming timing = new ClientTiming(Timing.DEFAULT);

  /** The usual response time. Below a fixed target, a slow network would drive every limit down. */
  private double baselineNanos;

  private long lastResponseNanos;

  /** Consecutive responses above the target at the lowest limit, which shows a new baseline. */
  private int irreducibleResponseCount;

  static int getShardDestination(int shard) {
    return -1 - shard;
  }

  void setTiming(ClientTiming newTiming) {
    timing = newTiming;
  }

  /** Returns whether {@code destination} is at its limit, which the caller must then enforce. */
  boolean isSaturated(int destination, long nowNanos) {
    Window window = windows.get(destination);
    return window != null && isFull(window, nowNanos);
  }

  /** As {@link #isSaturated}, for a transaction whose partitions are not known yet. */
  boolean isAnyBrokerSaturated(long nowNanos) {
    return hasBrokerLimit(nowNanos)
        && limitedBrokerWindows.stream().anyMatch(window -> isFull(window, nowNanos));
  }

  boolean hasBrokerLimit(long nowNanos) {
    if (!limitedBrokerWindows.isEmpty()) {
      limitedBrokerWindows.removeIf(window -> nowNanos >= window.limitExpiryNanos);
    }
    return !limitedBrokerWindows.isEmpty();
  }

  void addCall(int destination) {
    getWindow(destination).callCount++;
  }

  void removeCall(int[] destinations) {
    for (int destination : destinations) {
      getWindow(destination).callCount--;
    }
  }

  /**
   * Records how long a call waited for its slowest response. One answer covers all its
   * destinations, so a slow one is attributed to those with nearly the highest mean.
   */
  void recordResponse(int[] destinations, long responseNanos, long nowNanos) {
    updateBaseline(destinations, responseNanos, nowNanos);
    double thresholdNanos = baselineNanos + timing.getQueueingThresholdNanos();

    long highestMeanNanos = 0;
    for (int destination : destinations) {
      Window window = getWindow(destination);
      window.meanResponseNanos += (responseNanos - window.meanResponseNanos) / MEAN_SAMPLE_COUNT;
      if (window.meanResponseNanos <= thresholdNanos) {
        window.slowResponseCount = 0;
      }
      if (nowNanos < window.limitExpiryNanos) {
        adjustLimit(window, responseNanos);
      }
      highestMeanNanos = Math.max(highestMeanNanos, window.meanResponseNanos);
    }
    if (responseNanos > thresholdNanos) {
      double minMeanNanos = Math.max(thresholdNanos, ATTRIBUTION_FRACTION * highestMeanNanos);
      for (int destination : destinations) {
        if (getWindow(destination).meanResponseNanos > minMeanNanos) {
          recordSlowResponse(destination, responseNanos, nowNanos);
        }
      }
    }
  }

  /** Starts from a low limit, so that the backlog of a shard's outage is not admitted at once. */
  void restartShard(int shard, long nowNanos) {
    Window window = getWindow(getShardDestination(shard));
    window.limit = RESTART_LIMIT;
    renewLimit(window, nowNanos);
  }

  /** Ignores the queue that a limit maintains, or the target would keep rising. */
  private void updateBaseline(int[] destinations, long responseNanos, long nowNanos) {
    long periodNanos = timing.getStandingQueueNanos();
    double elapsedNanos = Math.min(nowNanos - lastResponseNanos, periodNanos);
    lastResponseNanos = nowNanos;
    boolean isLimited = false;
    boolean isAtMinimum = false;
    for (int destination : destinations) {
      Window window = getWindow(destination);
      if (nowNanos < window.limitExpiryNanos) {
        isLimited = true;
        isAtMinimum |= window.callCount <= MIN_LIMIT + 1 && window.limit < MIN_LIMIT + 1;
      }
    }
    double sampleNanos = (double) Math.min(responseNanos, timing.getMaxUnqueuedCommitNanos());
    if (!isLimited) {
      baselineNanos +=
          (sampleNanos - baselineNanos) * elapsedNanos / (BASELINE_PERIODS * periodNanos);
    }
    if (responseNanos <= getTargetNanos()) {
      irreducibleResponseCount = 0;
    } else if (isAtMinimum && ++irreducibleResponseCount >= MIN_SLOW_RESPONSE_COUNT) {
      baselineNanos = Math.max(baselineNanos, sampleNanos);
    }
  }

  private Window getWindow(int destination) {
    return windows.computeIfAbsent(destination, (int unused) -> new Window());
  }

  private boolean isFull(Window window, long nowNanos) {
    boolean isFull = nowNanos < window.limitExpiryNanos && window.callCount >= window.limit;
    if (isFull) {
      renewLimit(window, nowNanos);
    }
    return isFull;
  }

  private void renewLimit(Window window, long nowNanos) {
    window.limitExpiryNanos = nowNanos + LIMIT_LIFETIME_PERIODS * timing.getStandingQueueNanos();
  }

  private void adjustLimit(Window window, long responseNanos) {
    double step = MAX_LIMIT_STEP * Math.max(-1, 1 - responseNanos / getTargetNanos());
    // Until the calls have fallen to the limit, the previous decrease has had no effect.
    if (step > 0 || window.callCount <= window.limit + 1) {
      window.limit = Math.max(MIN_LIMIT, window.limit + step);
    }
  }

  /** The late responses of a stall arrive together, but those of a standing queue keep arriving. */
  private void recordSlowResponse(int destination, long responseNanos, long nowNanos) {
    Window window = getWindow(destination);
    if (window.slowResponseCount++ == 0) {
      window.firstSlowResponseNanos = nowNanos;
    }
    if (nowNanos >= window.limitExpiryNanos
        && window.slowResponseCount >= MIN_SLOW_RESPONSE_COUNT
        && nowNanos - window.firstSlowResponseNanos >= timing.getStandingQueueNanos()) {
      window.limit = Math.max(MIN_LIMIT, window.callCount * getTargetNanos() / responseNanos);
      renewLimit(window, nowNanos);
      if (destination >= 0 && !limitedBrokerWindows.contains(window)) {
        limitedBrokerWindows.add(window);
      }
    }
  }

  private double getTargetNanos() {
    return baselineNanos + timing.getTargetQueueingNanos();
  }
}
