package io.verdict.testkit.workload;

import java.util.HashMap;
import java.util.Map;

/** Measures the average CPU use of a changing set of processes, from periodic readings. */
final class CpuMeter {
  private final Map<Long, Long> lastCpuNanos = new HashMap<>();
  private boolean hasReadings;
  private long firstTimeNanos;
  private long lastTimeNanos;
  private long usedCpuNanos;

  /** A process that is first seen after the first reading counts from its start. */
  void addReadings(long timeNanos, Map<Long, Long> cpuNanosByProcess) {
    cpuNanosByProcess.forEach(
        (process, cpuNanos) -> {
          Long previousNanos = lastCpuNanos.put(process, cpuNanos);
          if (hasReadings) {
            usedCpuNanos += cpuNanos - (previousNanos == null ? 0 : previousNanos);
          }
        });
    if (!hasReadings) {
      hasReadings = true;
      firstTimeNanos = timeNanos;
    }
    lastTimeNanos = timeNanos;
  }

  /** Returns the average number of busy cores, or NaN without two readings. */
  double getCoreCount() {
    return lastCpuNanos.isEmpty()
        ? Double.NaN
        : (double) usedCpuNanos / (lastTimeNanos - firstTimeNanos);
  }
}
