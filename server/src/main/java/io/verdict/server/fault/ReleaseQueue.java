package io.verdict.server.fault;

import io.verdict.protocol.net.EventLoop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** Releases the held traffic of all of one event loop's channels with a single timer. */
final class ReleaseQueue {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private record Entry(long dueNanos, Runnable release) {}

  /** The memory of the received bytes that the loop's channels hold. */
  long heldInboundBytes;

  private final EventLoop loop;
  private final Queue<Entry> entries =
      new PriorityQueue<>(Comparator.comparingLong(Entry::dueNanos));
  private boolean tickScheduled;

  ReleaseQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the latest due time that a tick at present serves; times round to the nearest tick. */
  long getReleaseHorizonNanos() {
    return loop.getMonotonicNanos() + TICK_NANOS / 2;
  }

  void scheduleRelease(long dueNanos, Runnable release) {
    entries.add(new Entry(dueNanos, release));
    if (!tickScheduled) {
      tickScheduled = true;
      loop.schedule(TICK_NANOS, this::runTick);
    }
  }

  private void runTick() {
    long horizonNanos = getReleaseHorizonNanos();
    while (!entries.isEmpty() && entries.element().dueNanos() <= horizonNanos) {
      entries.remove().release().run();
    }
    tickScheduled = !entries.isEmpty();
    if (tickScheduled) {
      loop.schedule(TICK_NANOS, this::runTick);
    }
  }
}
