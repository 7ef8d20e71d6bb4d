package io.verdict.client.internal.producer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The time from a commit's first write to its answer, both lately and without an overload. A credit
 * time below the latter would reduce the throughput although the cluster can serve it. Confined to
 * the event loop.
 */
final class LatencyMonitor {
  /** Weights follow the time, so that the many answers after a stall count as one. */
  private static final double UNLOADED_NANOS = (double) MILLISECONDS.toNanos(1_000);

  private static final double MAX_SAMPLE_WEIGHT = 0.125;
  private static final double MIN_TOTAL_WEIGHT = 0.9;

  private long recentNanos;
  private long lowestNanos = Long.MAX_VALUE;
  private long unloadedNanos;
  private long sampleNanos;

  /** The part of {@link #unloadedNanos} that comes from samples, and not from its initial 0. */
  private double totalWeight;

  void recordLatency(long latencyNanos, long nowNanos) {
    recentNanos += (latencyNanos - recentNanos) / 2;
    lowestNanos = Math.min(lowestNanos, latencyNanos);
    sampleNanos = nowNanos;
  }

  /** Takes the latency of a commit at the usual demand, before its {@link #recordLatency}. */
  void recordUsualLatency(long latencyNanos, long nowNanos) {
    double weight =
        Math.min(MAX_SAMPLE_WEIGHT, Math.max(0, nowNanos - sampleNanos) / UNLOADED_NANOS);
    totalWeight += weight * (1 - totalWeight);
    unloadedNanos += (long) (weight * (latencyNanos - unloadedNanos));
  }

  boolean hasUsualLatency() {
    return totalWeight >= MIN_TOTAL_WEIGHT;
  }

  long getLowestNanos() {
    return lowestNanos;
  }

  long getRecentNanos() {
    return recentNanos;
  }

  long getUnloadedNanos() {
    return unloadedNanos;
  }
}
