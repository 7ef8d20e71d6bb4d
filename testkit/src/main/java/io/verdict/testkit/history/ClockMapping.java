package io.verdict.testkit.history;

/**
 * Converts one process's monotonic clock to the run's time axis.
 *
 * @param originNanos the process's clock at time 0 of the run
 * @param drift the run's nanoseconds per nanosecond of the process, minus 1
 * @param uncertaintyNanos a bound on the error of a converted time
 */
public record ClockMapping(long originNanos, double drift, long uncertaintyNanos) {
  public static final ClockMapping IDENTITY = new ClockMapping(0, 0, 0);

  public long toRunNanos(long processNanos) {
    long elapsedNanos = processNanos - originNanos;
    return elapsedNanos + (long) (elapsedNanos * drift);
  }
}
