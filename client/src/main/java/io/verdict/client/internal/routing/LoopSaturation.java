package io.verdict.client.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.net.EventLoop;

/**
 * Selects the producers of a shared event loop that must save it CPU time: more of them while it is
 * saturated, and fewer once it has spare time. Confined to that loop.
 */
final class LoopSaturation {
  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
  private static final double MAX_UTILIZATION = 0.8;
  private static final double MIN_UTILIZATION = 0.6;

  /** Each sample selects or releases at most one class of producers. */
  private static final int CLASS_COUNT = 4;

  private final EventLoop loop;
  private long producerCount;
  private int selectedClassCount;
  private long sampleNanos;
  private long sampleCpuNanos;

  LoopSaturation(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the new producer's class index. */
  int addProducer() {
    return (int) (producerCount++ % CLASS_COUNT);
  }

  boolean isSelected(int classIndex, long nowNanos) {
    // A lone producer is spared the loading of the JDK's management classes.
    if (producerCount > 1 && nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
      sampleUtilization(nowNanos);
    }
    return classIndex < selectedClassCount;
  }

  private void sampleUtilization(long nowNanos) {
    long cpuNanos = loop.getCpuNanos();
    double utilization = (double) (cpuNanos - sampleCpuNanos) / (double) (nowNanos - sampleNanos);
    if (utilization > MAX_UTILIZATION) {
      selectedClassCount = Math.min(selectedClassCount + 1, CLASS_COUNT);
    } else if (utilization < MIN_UTILIZATION) {
      selectedClassCount = Math.max(selectedClassCount - 1, 0);
    }
    sampleNanos = nowNanos;
    sampleCpuNanos = cpuNanos;
  }
}
