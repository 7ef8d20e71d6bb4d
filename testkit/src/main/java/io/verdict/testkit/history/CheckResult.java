package io.verdict.testkit.history;

import java.util.List;

/**
 * The result of a history check, with the amount of evidence behind it.
 *
 * @param committedCount the number of committed transactions, each verified for every reader
 * @param clockUncertaintyNanos events closer in time than this were treated as concurrent
 */
public record CheckResult(
    long eventCount,
    long checkoutCount,
    long committedCount,
    long deliveryCount,
    long clockUncertaintyNanos,
    List<Finding> findings) {

  /** All violations of one kind, and descriptions of the first few. */
  public record Finding(Violation violation, long count, List<String> examples) {}

  public boolean isPassed() {
    return findings.isEmpty();
  }

  public String formatText() {
    StringBuilder text =
        new StringBuilder(
            "History check %s: %,d checkouts, %,d committed transactions, %,d deliveries"
                .formatted(
                    isPassed() ? "passed" : "FAILED",
                    checkoutCount,
                    committedCount,
                    deliveryCount));
    for (Finding finding : findings) {
      int promise = finding.violation().getPromise();
      text.append(
          "\n  %s%s: %,d"
              .formatted(
                  finding.violation(),
                  promise == 0 ? "" : " (promise " + promise + ")",
                  finding.count()));
      finding.examples().forEach(example -> text.append("\n    ").append(example));
    }
    return text.toString();
  }
}
