package io.verdict.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.message.WorkRate;
import io.verdict.protocol.net.EventLoop;
import java.util.function.LongSupplier;

/**
 * The one measure of an event loop's own load. It follows neither the network nor the disk, and a
 * pause of the process is no load. Any thread may read it.
 */
public final class LoopLoad {
  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(25);
  private static final long SMOOTHING_NANOS = MILLISECONDS.toNanos(200);

  /** A loop that got a smaller fraction of a core than one in this many was paused. */
  private static final int MAX_DELAY_PER_CPU_TIME = 20;

  private final EventLoop loop;
  private final RateMeter messageMeter;
  private final RateMeter byteMeter;
  private long sampleNanos;
  private long sampleCpuNanos;
  private volatile long queueDelayNanos;
  private volatile double utilization;

  /** The smoothed rate of a counter that only the loop may read. */
  private static final class RateMeter {
    private final LongSupplier counter;
    private long sampleCount;
    volatile double ratePerSecond;

    RateMeter(LongSupplier counter) {
      this.counter = counter;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes.
    void takeSample(double intervalNanos, double weight) {
      long count = counter.getAsLong();
      ratePerSecond += weight * ((count - sampleCount) * 1e9 / intervalNanos - ratePerSecond);
      sampleCount = count;
    }
  }

  public LoopLoad(EventLoop loop, LongSupplier messageCount, LongSupplier clientBytes) {
    this.loop = loop;
    messageMeter = new RateMeter(messageCount);
    byteMeter = new RateMeter(clientBytes);
  }

  /** Must be called on the loop. Until then the load is 0. */
  public void startSampling() {
    sampleNanos = loop.getMonotonicNanos();
    sampleCpuNanos = loop.getCpuNanos();
    loop.scheduleRepeating(SAMPLE_INTERVAL_NANOS, this::takeSample);
  }

  /** Returns how long an event has recently waited for other work or for a processor. */
  public long getQueueDelayNanos() {
    return queueDelayNanos;
  }

  /**
   * Returns the fraction of a core that the loop has recently used. A saturated loop on shared
   * cores stays far below 1.
   */
  public double getUtilization() {
    return utilization;
  }

  /** Returns the work for which the loop has used that fraction. */
  public WorkRate getWorkRate() {
    return new WorkRate((long) messageMeter.ratePerSecond, (long) byteMeter.ratePerSecond);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes.
  private void takeSample() {
    long nowNanos = loop.getMonotonicNanos();
    long totalCpuNanos = loop.getCpuNanos();
    long cpuNanos = totalCpuNanos - sampleCpuNanos;
    long latenessNanos = Math.max(0, nowNanos - sampleNanos - SAMPLE_INTERVAL_NANOS);
    long delayNanos = Math.min(latenessNanos, MAX_DELAY_PER_CPU_TIME * cpuNanos);
    double intervalNanos = (double) (SAMPLE_INTERVAL_NANOS + delayNanos);
    double weight = intervalNanos / (intervalNanos + SMOOTHING_NANOS);
    queueDelayNanos += (long) (weight * (delayNanos - queueDelayNanos));
    utilization += weight * (Math.min(1, cpuNanos / intervalNanos) - utilization);
    messageMeter.takeSample(intervalNanos, weight);
    byteMeter.takeSample(intervalNanos, weight);
    sampleNanos = nowNanos;
    sampleCpuNanos = totalCpuNanos;
  }
}
