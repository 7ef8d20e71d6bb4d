package io.verdict.client.internal;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * Converts monotonic time to each shard's log time. A sample is dated by its request, so a delayed
 * response only raises the estimate. Confined to the event loop.
 */
public final class LogTimeEstimator {
  private final long[] offsetsMillis;

  public LogTimeEstimator(int shardCount) {
    offsetsMillis = new long[shardCount];
  }

  /** Replaces even a higher estimate, because the log time stops while a shard has no leader. */
  public void recordSample(int shard, long logTimeMillis, long requestNanos) {
    offsetsMillis[shard] = logTimeMillis - NANOSECONDS.toMillis(requestNanos);
  }

  public long estimateLogTimeMillis(int shard, long monotonicNanos) {
    return offsetsMillis[shard] + NANOSECONDS.toMillis(monotonicNanos);
  }
}
