package io.verdict.bench.report;

import io.verdict.testkit.history.CheckResult;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run. Its figures cover the measured time, and count only if the check passed.
 *
 * @param commitRate checkouts per second that became known as committed
 * @param checkoutLatency from the intended start until known as committed and delivered to every
 *     reader. A failed checkout is infinite, and intended aborts are left out
 * @param commitLatency the duration of commit calls that were not refused
 * @param answerCounts answers other than a commit call's {@code COMMITTED}, over the whole run
 * @param timeline null if no checkout was sampled
 * @param faults null if the workload has none
 * @param nodeExits one message for each node that exited by itself, which fails the run
 * @param timeSeries one entry per second of load, including the warm-up
 */
public record BenchmarkReport(
    boolean passed,
    long measuredSeconds,
    double arrivalRate,
    double commitRate,
    Outcomes outcomes,
    Latency checkoutLatency,
    Latency commitLatency,
    Cpu serverCpu,
    Cpu loadCpu,
    Map<String, Long> answerCounts,
    @Nullable Timeline timeline,
    @Nullable FaultReport faults,
    List<String> nodeExits,
    CheckResult check,
    String outputDirectory,
    List<Second> timeSeries) {

  /**
   * What became of the checkouts that arrived in the measured time.
   *
   * @param failed meant to commit, but not both known as committed and delivered
   * @param failedButCommitted those of {@code failed} that did commit
   * @param unknownAnswers commit calls that returned {@code UNKNOWN}, other than refusals
   */
  public record Outcomes(
      long committed,
      long failed,
      long failedButCommitted,
      long abortedAsIntended,
      long abandoned,
      long unknownAnswers,
      long refusals) {}

  /** Percentiles in milliseconds, which may be infinite. */
  public record Latency(
      double p50Millis, double p90Millis, double p99Millis, double p999Millis, double maxMillis) {
    String formatText() {
      return "p50 %.1f  p90 %.1f  p99 %.1f  p99.9 %.1f  max %.1f ms"
          .formatted(p50Millis, p90Millis, p99Millis, p999Millis, maxMillis);
    }
  }

  /** CPU use; NaN if it could not be measured. */
  public record Cpu(double coreCount, double microsPerTransaction) {
    String formatText() {
      return Double.isNaN(coreCount)
          ? "not measured"
          : "%.2f cores, %,.0f us per committed transaction"
              .formatted(coreCount, microsPerTransaction);
    }
  }

  /** Commits are counted in the second of their answer, the rest in the second of arrival. */
  public record Second(
      int second, long arrivals, long commits, long failed, Latency checkoutLatency) {}

  public String formatText() {
    StringBuilder text = new StringBuilder();
    text.append(
        """
        Throughput        %,.0f commits/s of %,.0f arrivals/s, over %d s
        Checkout latency  %s
        Commit latency    %s
        Checkouts         %,d committed, %,d failed (%,d of them committed), %,d aborted as intended, %,d abandoned
        Answers           %,d unknown, %,d refused
        Server CPU        %s
        Load CPU          %s
        """
            .formatted(
                commitRate,
                arrivalRate,
                measuredSeconds,
                checkoutLatency.formatText(),
                commitLatency.formatText(),
                outcomes.committed(),
                outcomes.failed(),
                outcomes.failedButCommitted(),
                outcomes.abortedAsIntended(),
                outcomes.abandoned(),
                outcomes.unknownAnswers(),
                outcomes.refusals(),
                serverCpu.formatText(),
                loadCpu.formatText()));
    if (!answerCounts.isEmpty()) {
      text.append("Other answers, including the warm-up:\n");
      answerCounts.forEach(
          (answer, count) -> text.append("  %,12d  %s\n".formatted(count, answer)));
    }
    if (timeline != null) {
      text.append(timeline.formatText());
    }
    if (faults != null) {
      text.append(faults.formatText());
    }
    nodeExits.forEach(message -> text.append("FAILED: ").append(message).append("\n"));
    return text.append(check.formatText()).toString();
  }
}
