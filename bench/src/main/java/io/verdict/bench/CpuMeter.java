package io.verdict.bench;

import java.util.HashMap;
import java.util.Map;

/** Measures the average CPU use of a changing set of processes, from periodic readings. */
final class CpuMeter {
  private final Map<Long, Long> lastCpuNanos = new HashMap<>();
  private boolean hasReadings;
  private long firstTimeNanos;
  private long lastTimeNanos;
  private long usedCpuNanos;

  /** A process counts from its first reading, so a restarted one lacks its start-up time. */
  void addReadings(long timeNanos, Map<Long, Long> cpuNanosByProcess) {
    cpuNanosByProcess.forEach(
        (process, cpuNanos) -> {
          Long previousNanos = lastCpuNanos.put(process, cpuNanos);
          if (previousNanos != null) {
            usedCpuNanos += cpuNanos - previousNanos;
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
