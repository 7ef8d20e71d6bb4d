package io.verdict.server.runtime;

import io.verdict.protocol.net.Clock;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The wall clocks that other nodes have reported. A report's delay makes its clock seem slower. */
public final class PeerClocks {
  private static final long NO_OFFSET = Long.MAX_VALUE;

  /** From this node's monotonic clock, so that a step of its wall clock changes none. */
  private final Map<Integer, Long> offsetMillisByNodeId = new HashMap<>();

  private volatile long minOffsetMillis = NO_OFFSET;

  public synchronized void recordClock(int nodeId, long wallClockMillis, Clock clock) {
    offsetMillisByNodeId.put(nodeId, wallClockMillis - getMonotonicMillis(clock));
    updateMinOffset();
  }

  public synchronized void removeNode(int nodeId) {
    offsetMillisByNodeId.remove(nodeId);
    updateMinOffset();
  }

  /** Returns a time that is in the future only if the clock of every known node is fast. */
  public long getSlowestMillis(Clock clock) {
    long offsetMillis = minOffsetMillis;
    long ownMillis = clock.getWallClockMillis();
    return offsetMillis == NO_OFFSET
        ? ownMillis
        : Math.min(ownMillis, getMonotonicMillis(clock) + offsetMillis);
  }

  private void updateMinOffset() {
    minOffsetMillis =
        offsetMillisByNodeId.isEmpty() ? NO_OFFSET : Collections.min(offsetMillisByNodeId.values());
  }

  private static long getMonotonicMillis(Clock clock) {
    return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
  }
}
