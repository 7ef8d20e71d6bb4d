package io.verdict.bench.report;

/**
 * The state of a run, about once a second. Rates cover the time since the previous one.
 *
 * @param failedCount the checkouts that have been given up so far
 * @param undeliveredCount the deliveries that committed checkouts still lack
 * @param commitP99Millis the highest p99 of a commit call among the load processes
 */
public record Progress(
    Phase phase,
    long elapsedSeconds,
    long arrivalRate,
    long commitRate,
    long pendingCount,
    long failedCount,
    long undeliveredCount,
    double commitP99Millis) {

  /** The part of the run. */
  public enum Phase {
    WARMUP,
    MEASURE,
    /** No checkout arrives any more; the pending ones are retried or resolved. */
    RESOLVE,
    DRAIN
  }

  public String formatText() {
    return "%4d s %-7s %,7d arrivals/s %,7d commits/s  commit p99 %7.1f ms  pending %,d  undelivered %,d  failed %,d"
        .formatted(
            elapsedSeconds,
            phase,
            arrivalRate,
            commitRate,
            commitP99Millis,
            pendingCount,
            undeliveredCount,
            failedCount);
  }
}
