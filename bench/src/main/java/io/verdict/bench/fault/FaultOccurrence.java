package io.verdict.bench.fault;

import static io.verdict.bench.fault.FaultOccurrence.NOT_MEASURED;

import io.verdict.testkit.history.CheckoutSummary;
import io.verdict.testkit.history.Event;
import java.util.function.Predicate;

/**
 * One injection of a scheduled fault, in the history's time.
 *
 * @param name the fault's name in the workload
 * @param description what was done, and to which nodes
 * @param dueEndNanos when the fault was due to end
 * @param endNanos when it ended; for killed or paused nodes, when the first one served again
 * @param electionNanos after a handover, the time from its end until every group had a new leader
 * @param probeCheckoutId the checkout that followed a hanging transaction in its partitions, or
 *     {@link Event#NO_CHECKOUT}
 * @param isUnaffected selects the checkouts that use nothing that the fault impairs
 */
public record FaultOccurrence(
    String name,
    String description,
    long startNanos,
    long dueEndNanos,
    long endNanos,
    long electionNanos,
    long probeCheckoutId,
    Predicate<CheckoutSummary> isUnaffected) {
  static final long NOT_MEASURED = -1;

  FaultOccurrence(
      String name,
      String description,
      long startNanos,
      long endNanos,
      Predicate<CheckoutSummary> isUnaffected) {
    this(
        name,
        description,
        startNanos,
        endNanos,
        endNanos,
        NOT_MEASURED,
        Event.NO_CHECKOUT,
        isUnaffected);
  }
}
