package io.verdict.testkit.simulator;

import java.time.Duration;

/**
 * A token bucket for work that is not scaled, because a node does as much of it without load. It
 * measures that rate in an idle period.
 */
final class IdleAllowance {
  /** An idle period can miss one of a timer's few runs. */
  private static final double MARGIN = 1.25;

  private double measuredNanos;
  private double capacityNanos;
  private double refillRate;
  private double availableNanos;
  private long refillTimeNanos;

  /** Turns the work that was measured in {@code idlePeriod} into the allowance. */
  void endMeasurement(Duration idlePeriod, long nowNanos) {
    capacityNanos = MARGIN * measuredNanos;
    refillRate = capacityNanos / idlePeriod.toNanos();
    availableNanos = capacityNanos;
    refillTimeNanos = nowNanos;
  }

  /** Returns the part of {@code workNanos} that keeps its real cost. */
  double consumeAllowance(double workNanos, long nowNanos, boolean isIdlePeriod) {
    if (isIdlePeriod) {
      measuredNanos += workNanos;
      return workNanos;
    }
    availableNanos =
        Math.min(availableNanos + refillRate * (nowNanos - refillTimeNanos), capacityNanos);
    refillTimeNanos = nowNanos;
    double coveredNanos = Math.min(workNanos, availableNanos);
    availableNanos -= coveredNanos;
    return coveredNanos;
  }
}
