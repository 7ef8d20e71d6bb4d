package io.verdict.protocol.netty;

import io.verdict.protocol.net.Clock;

/**
 * Monotonic time that stops while a loop is not running. The loop ticks it at least once per {@link
 * #TICK_INTERVAL_NANOS}, so a much longer gap is a pause. Any thread may read it.
 */
final class ActiveClock {
  static final long TICK_INTERVAL_NANOS = Clock.MAX_ACTIVE_GAP_NANOS / 2;

  private record Tick(long monotonicNanos, long activeNanos) {}

  private volatile Tick lastTick;

  ActiveClock(long monotonicNanos) {
    lastTick = new Tick(monotonicNanos, monotonicNanos);
  }

  void recordTick(long monotonicNanos) {
    lastTick = new Tick(monotonicNanos, getActiveNanos(monotonicNanos));
  }

  long getActiveNanos(long monotonicNanos) {
    Tick tick = lastTick;
    return tick.activeNanos
        + Math.min(monotonicNanos - tick.monotonicNanos, Clock.MAX_ACTIVE_GAP_NANOS);
  }
}
