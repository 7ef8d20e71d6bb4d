package io.verdict.server.raft.core;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/** Shows whether a group's log has recently grown fast enough to explain a slow leader. */
final class GroupLoad {
  /** A few hundred commits per second. */
  private static final long IDLE_BYTES_PER_SECOND = 8 << 10;

  private static final long SAMPLE_SECONDS = 2;

  private final long memoryNanos;
  private long sampleNanos;
  private long sampleBytes;
  private long idleStartNanos = Long.MIN_VALUE;

  /** A load counts for {@code memoryNanos}, because an overloaded leader appends little. */
  GroupLoad(long memoryNanos, long nowNanos) {
    this.memoryNanos = memoryNanos;
    sampleNanos = nowNanos;
  }

  void recordAppendedBytes(long totalBytes, long nowNanos) {
    long seconds = NANOSECONDS.toSeconds(nowNanos - sampleNanos);
    if (totalBytes - sampleBytes >= IDLE_BYTES_PER_SECOND * Math.max(seconds, SAMPLE_SECONDS)) {
      idleStartNanos = nowNanos + memoryNanos;
    }
    if (seconds >= SAMPLE_SECONDS) {
      sampleNanos = nowNanos;
      sampleBytes = totalBytes;
    }
  }

  boolean isIdle(long nowNanos) {
    return nowNanos >= idleStartNanos;
  }
}
