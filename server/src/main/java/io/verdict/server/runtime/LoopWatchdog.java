package io.verdict.server.runtime;

import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.NodeTiming;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Lets each event loop of a node notice that another one has stalled. It counts ticks rather than
 * time, so a pause of the whole process is no stall. It is thread-safe.
 */
public final class LoopWatchdog {
  private final long tickNanos;
  private final int loopCount;

  /** At {@code observer * loopCount + observed}: the observer's ticks since the other's last. */
  private final AtomicLongArray missedTickCounts;

  public LoopWatchdog(List<EventLoop> loops, NodeTiming timing) {
    tickNanos = timing.getWatchdogTickNanos();
    loopCount = loops.size();
    missedTickCounts = new AtomicLongArray(loopCount * loopCount);
    for (int index = 0; index < loopCount && loopCount > 1; index++) {
      int loopIndex = index;
      EventLoop loop = loops.get(loopIndex);
      loop.execute(() -> loop.scheduleRepeating(tickNanos, () -> recordTick(loopIndex)));
    }
  }

  /** Returns the longest time for which another loop has not run while {@code loopIndex} has. */
  public long getStallNanos(int loopIndex) {
    long maxNanos = 0;
    for (int observed = 0; observed < loopCount; observed++) {
      maxNanos = Math.max(maxNanos, getStallNanos(loopIndex, observed));
    }
    return maxNanos;
  }

  /** Returns the time for which {@code observedIndex} has not run while {@code loopIndex} has. */
  public long getStallNanos(int loopIndex, int observedIndex) {
    return missedTickCounts.get(loopIndex * loopCount + observedIndex) * tickNanos;
  }

  private void recordTick(int loopIndex) {
    for (int other = 0; other < loopCount; other++) {
      missedTickCounts.incrementAndGet(loopIndex * loopCount + other);
      missedTickCounts.set(other * loopCount + loopIndex, 0);
    }
  }
}
