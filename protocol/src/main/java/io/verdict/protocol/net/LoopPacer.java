package io.verdict.protocol.net;

/**
 * Chooses the minimum interval between iterations, and between the ticks for which writes wait.
 *
 * <p>Wake-ups, small writes and cold caches cost far more than the messages they carry, so a busy
 * loop lets events accumulate: briefly while processors are free, and longer the more its thread
 * has to wait for one. A lightly loaded loop does not wait. With ticks, events arrive in batches,
 * so iterations wait less. See journal/decisions/event-loop-pacing.md and write-ticks.md.
 */
public final class LoopPacer {
  /** Interrupting a shorter wait for an urgent task costs more packets than it saves time. */
  public static final long MAX_URGENT_DELAY_NANOS = 2_500_000;

  private static final long WINDOW_NANOS = 50_000_000;
  private static final long ARRIVAL_SMOOTHING_NANOS = 200_000_000;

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

  // Ticks double between these limits, so each longer tick coincides with a shorter one.
  private static final long MIN_TICK_NANOS = 4_000_000;
  private static final long MAX_TICK_NANOS = 16_000_000;

  private static final double MIN_TICKED_ARRIVALS_PER_SECOND = 1_500;
  private static final double MIN_CONTENDED_ARRIVALS_PER_SECOND = 500;

  /** Contention lengthens a tick only until it collects this many arrivals. */
  private static final int SUFFICIENT_ARRIVALS_PER_TICK = 24;

  private static final int TICK_PER_DELAY = 240;

  /** A commit takes four round trips, so such a tick adds about a sixth to it. */
  private static final double TICK_PER_ROUND_TRIP = 4.0 / 3;

  private static final int ROUND_TRIP_SAMPLE_COUNT = 64;
  private static final int ITERATIONS_PER_TICK = 16;
  private static final long MIN_TICKED_INTERVAL_NANOS = 400_000;
  private static final long MAX_BURST_DELAY_NANOS = 250_000;
  private static final int INTERVAL_PER_BURST_DELAY = 4;

  /** A tick shortens only if its causes have fallen by this factor, so that it is stable. */
  private static final double TICK_HYSTERESIS = 1.25;

  private final long maxIntervalNanos;
  private long windowStartNanos;
  private long windowEventCount;
  private long windowArrivalCount;
  private long windowDelayNanos;
  private int windowDelayCount;
  private boolean isBusy;
  private double meanDelayNanos;
  private double arrivalsPerSecond;
  private double meanRoundTripNanos;
  private long tickNanos;
  private long loadIntervalNanos;
  private long intervalNanos;

  public LoopPacer(long maxIntervalNanos) {
    this.maxIntervalNanos = maxIntervalNanos;
  }

  /** Returns the part of the interval that is due to the event rate. With ticks it is 0. */
  public long getLoadIntervalNanos() {
    return loadIntervalNanos;
  }

  /** Returns the interval between ticks, or 0 if requests do not wait for any. */
  public long getTickNanos() {
    return tickNanos;
  }

  /** Returns the time from {@code wallClockNanos} to the next tick, or 0 without ticks. */
  public long getTickDelayNanos(long wallClockNanos) {
    return tickNanos == 0 ? 0 : tickNanos - Math.floorMod(wallClockNanos, tickNanos);
  }

  /** Counts a request that could wait for a tick. */
  public void recordArrival() {
    windowArrivalCount++;
  }

  /**
   * Records a round trip to another node. Where packets are scarce, they wait in the network and
   * not for this loop's processor.
   */
  public void recordRoundTrip(long durationNanos) {
    // One paused node must not lengthen the ticks.
    long boundedNanos = Math.min(durationNanos, 2 * MAX_TICK_NANOS);
    meanRoundTripNanos += (boundedNanos - meanRoundTripNanos) / ROUND_TRIP_SAMPLE_COUNT;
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
      double weight = (double) elapsedNanos / (elapsedNanos + ARRIVAL_SMOOTHING_NANOS);
      arrivalsPerSecond += weight * (windowArrivalCount * 1e9 / elapsedNanos - arrivalsPerSecond);
      updateInterval(windowEventCount * 1e9 / elapsedNanos);
      windowArrivalCount = 0;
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
    double excessDelayNanos = Math.max(0, meanDelayNanos - UNCONTENDED_DELAY_NANOS);
    tickNanos = maxIntervalNanos == 0 ? 0 : selectTickNanos(excessDelayNanos);
    double load =
        (eventsPerSecond - MIN_PACED_EVENTS_PER_SECOND)
            / (FULLY_PACED_EVENTS_PER_SECOND - MIN_PACED_EVENTS_PER_SECOND);
    loadIntervalNanos =
        tickNanos > 0
            ? 0
            : Math.min(
                (long) (UNCONTENDED_INTERVAL_NANOS * Math.max(0, Math.min(1, load))),
                maxIntervalNanos);
    double targetNanos =
        tickNanos > 0
            ? computeTickedIntervalNanos(tickNanos, excessDelayNanos)
            : loadIntervalNanos + INTERVAL_PER_DELAY * excessDelayNanos;
    intervalNanos = isBusy ? Math.min((long) targetNanos, maxIntervalNanos) : 0;
  }

  /** All loops wake at a tick, so only a long delay shows that processors are scarce. */
  private static double computeTickedIntervalNanos(long tickNanos, double excessDelayNanos) {
    double burstDelayNanos = Math.min(excessDelayNanos, MAX_BURST_DELAY_NANOS);
    return Math.max(MIN_TICKED_INTERVAL_NANOS, tickNanos / ITERATIONS_PER_TICK)
        + INTERVAL_PER_BURST_DELAY * burstDelayNanos
        + INTERVAL_PER_DELAY * (excessDelayNanos - burstDelayNanos);
  }

  private long selectTickNanos(double excessDelayNanos) {
    double maxContendedNanos =
        Math.max(TICK_PER_DELAY * excessDelayNanos, TICK_PER_ROUND_TRIP * meanRoundTripNanos);
    long selectedNanos = 0;
    for (long nanos = MIN_TICK_NANOS; nanos <= MAX_TICK_NANOS; nanos *= 2) {
      double margin = nanos <= tickNanos ? TICK_HYSTERESIS : 1;
      boolean isContended = maxContendedNanos * margin > nanos;
      boolean isJustified =
          selectedNanos == 0
              ? arrivalsPerSecond * margin
                  >= (isContended
                      ? MIN_CONTENDED_ARRIVALS_PER_SECOND
                      : MIN_TICKED_ARRIVALS_PER_SECOND)
              : isContended
                  && arrivalsPerSecond * selectedNanos / 1e9
                      < SUFFICIENT_ARRIVALS_PER_TICK * margin;
      if (!isJustified) {
        break;
      }
      selectedNanos = nanos;
    }
    if (selectedNanos == 0) {
      return 0;
    }
    // Such iterations merge as much as the tick, which would only delay writes by one more of them.
    double tickedNanos =
        Math.min(
            computeTickedIntervalNanos(selectedNanos, excessDelayNanos), (double) maxIntervalNanos);
    return 2 * tickedNanos > selectedNanos ? 0 : selectedNanos;
  }
}
