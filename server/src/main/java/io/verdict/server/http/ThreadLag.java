package io.verdict.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.util.Arrays;

/** Bounds how long a request has waited in its socket for one HTTP thread. Confined to it. */
final class ThreadLag {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(100);

  /** A new connection is accepted, registered and read in successive iterations. */
  private static final int TICK_COUNT = 3;

  private final EventExecutor executor;
  private final long[] tickNanos = new long[TICK_COUNT];
  private int oldestIndex;

  @SuppressWarnings("FutureReturnValueIgnored") // It runs until the thread ends.
  ThreadLag(EventExecutor executor) {
    this.executor = executor;
    Arrays.fill(tickNanos, executor.ticker().nanoTime());
    executor.scheduleWithFixedDelay(this::recordTick, TICK_NANOS, TICK_NANOS, NANOSECONDS);
  }

  /** Returns the total lateness of the latest ticks and of the next one. */
  long getLagNanos() {
    return Math.max(
        0, executor.ticker().nanoTime() - tickNanos[oldestIndex] - TICK_COUNT * TICK_NANOS);
  }

  private void recordTick() {
    tickNanos[oldestIndex] = executor.ticker().nanoTime();
    oldestIndex = (oldestIndex + 1) % TICK_COUNT;
  }
}
