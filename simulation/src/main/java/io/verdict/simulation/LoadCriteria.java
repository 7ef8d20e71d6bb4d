package io.verdict.simulation;

import static io.verdict.simulation.LoadStatistics.computePercentile;
import static io.verdict.simulation.LoadStatistics.sumValues;
import static io.verdict.simulation.load.Phase.RECOVERY_SECONDS;

import com.google.errorprone.annotations.FormatMethod;
import io.verdict.simulation.LoadStatistics.Interval;
import io.verdict.simulation.load.LoadResult.Criterion;
import io.verdict.simulation.load.LoadResult.Failure;
import io.verdict.simulation.load.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Checks each phase against the criteria of its {@link Phase.Kind}. */
final class LoadCriteria {
  private static final double MIN_GOODPUT_FRACTION = 0.9;
  private static final long MAX_OVERLOAD_COMMIT_NANOS = 500_000_000;
  private static final long MAX_STEADY_CHECKOUT_NANOS = 1_000_000_000;
  private static final long MAX_PROBE_NANOS = 1_000_000_000;

  /** A checkout p99 below this is normal, however low the steady phase's was. */
  private static final long MIN_RECOVERED_CHECKOUT_NANOS = 200_000_000;

  private static final Set<Phase.Kind> CALM_KINDS = Set.of(Phase.Kind.STEADY, Phase.Kind.RECOVERY);
  private static final Set<Phase.Kind> TRIGGER_KINDS =
      Set.of(Phase.Kind.OVERLOAD, Phase.Kind.STALL, Phase.Kind.STORM, Phase.Kind.FAILURES);

  private final List<Failure> failures = new ArrayList<>();
  private final int scale;
  private double peakRate;
  private long recoveredCheckoutNanos = MAX_STEADY_CHECKOUT_NANOS;
  private String phaseName = "";

  private LoadCriteria(int scale) {
    this.scale = scale;
  }

  /** Checks the phases as far as {@code intervals} cover them. */
  static List<Failure> checkPhases(List<Phase> phases, List<Interval> intervals, int scale) {
    LoadCriteria criteria = new LoadCriteria(scale);
    int startIndex = 0;
    for (int index = 0; index < phases.size(); index++) {
      Phase phase = phases.get(index);
      int endIndex = Math.min(startIndex + phase.seconds(), intervals.size());
      // The checkouts of the last second can still be in flight when a trigger begins.
      boolean omitsLastSecond =
          CALM_KINDS.contains(phase.kind())
              && index + 1 < phases.size()
              && TRIGGER_KINDS.contains(phases.get(index + 1).kind());
      int checkedEndIndex = omitsLastSecond ? endIndex - 1 : endIndex;
      if (checkedEndIndex > startIndex) {
        criteria.phaseName = "Seconds %d to %d".formatted(startIndex + 1, checkedEndIndex);
        criteria.checkPhase(phase.kind(), intervals.subList(startIndex, checkedEndIndex));
      }
      startIndex = endIndex;
    }
    return criteria.failures;
  }

  /** Returns the commits per second of the second half of a {@link Phase.Kind#PEAK} phase. */
  static double computePeakRate(List<Interval> range) {
    return computeGoodput(range.subList(range.size() / 2, range.size()));
  }

  private static double computeGoodput(List<Interval> range) {
    return (double) sumValues(range, second -> second.commitLatencies.size()) / range.size();
  }

  private void checkPhase(Phase.Kind kind, List<Interval> range) {
    switch (kind) {
      case PEAK -> checkPeak(range);
      case STEADY -> checkSteadyLoad(range);
      case LOOKUPS -> {
        checkSteadyLoad(range);
        checkProbes(range);
      }
      case OVERLOAD -> checkOverload(range);
      case STORM, FAILURES -> checkFaults(range);
      case RECOVERY ->
          checkRecovery(range.subList(Math.min(RECOVERY_SECONDS, range.size()), range.size()));
      case RAMP, STALL -> {}
    }
  }

  private void checkPeak(List<Interval> range) {
    peakRate = computePeakRate(range);
    if (peakRate == 0) {
      addFailure(Criterion.GOODPUT, "nothing commits in a closed loop");
    }
  }

  private void checkSteadyLoad(List<Interval> range) {
    long failedCount = countFailedCheckouts(range);
    long p99Nanos = computePercentile(range, second -> second.checkoutLatencies, 99);
    if (failedCount > 0) {
      addFailure(
          Criterion.FAILED_CHECKOUT,
          "%d of %d checkouts failed",
          failedCount * scale,
          sumValues(range, second -> second.checkoutLatencies.size()) * scale);
    }
    if (p99Nanos > MAX_STEADY_CHECKOUT_NANOS) {
      addFailure(Criterion.LATENCY, "checkout p99 is %s, above 1000 ms", formatLatency(p99Nanos));
    } else {
      recoveredCheckoutNanos = Math.max(2 * p99Nanos, MIN_RECOVERED_CHECKOUT_NANOS);
    }
    checkUnknownOutcomes(range);
    checkElections(range);
  }

  private void checkOverload(List<Interval> range) {
    double fraction = computeGoodput(range) / peakRate;
    if (fraction < MIN_GOODPUT_FRACTION) {
      addFailure(
          Criterion.GOODPUT, "goodput is %d%% of the peak, below 90%%", (int) (100 * fraction));
    }
    long p99Nanos = computePercentile(range, second -> second.commitLatencies, 99);
    if (p99Nanos > MAX_OVERLOAD_COMMIT_NANOS) {
      addFailure(Criterion.LATENCY, "commit p99 is %s, above 500 ms", formatLatency(p99Nanos));
    }
    checkUnknownOutcomes(range);
    checkElections(range);
    checkProbes(range);
  }

  private void checkProbes(List<Interval> range) {
    long resolutionNanos = computePercentile(range, second -> second.resolutionLatencies, 100);
    long lookupNanos = computePercentile(range, second -> second.lookupLatencies, 100);
    if (Math.max(resolutionNanos, lookupNanos) > MAX_PROBE_NANOS) {
      addFailure(
          Criterion.STARVATION,
          "the longest resolution took %s and the longest lookup %s; the limit is 1000 ms",
          formatLatency(resolutionNanos),
          formatLatency(lookupNanos));
    }
  }

  private void checkFaults(List<Interval> range) {
    long refusedCount = sumValues(range, second -> second.refusedCount);
    if (refusedCount > 0) {
      addFailure(Criterion.REFUSAL, "%d calls were refused", refusedCount * scale);
    }
    checkUnknownOutcomes(range);
  }

  private void checkRecovery(List<Interval> range) {
    long failedCount = countFailedCheckouts(range);
    long p99Nanos = computePercentile(range, second -> second.checkoutLatencies, 99);
    if (failedCount > 0 || p99Nanos > recoveredCheckoutNanos) {
      addFailure(
          Criterion.RECOVERY,
          "after the first %d s, %d checkouts failed and checkout p99 is %s; the limit is %s",
          RECOVERY_SECONDS,
          failedCount * scale,
          formatLatency(p99Nanos),
          formatLatency(recoveredCheckoutNanos));
    }
  }

  private void checkUnknownOutcomes(List<Interval> range) {
    long unknownCount = sumValues(range, second -> second.unknownCount);
    if (unknownCount > 0) {
      addFailure(Criterion.UNKNOWN_OUTCOME, "%d calls ended as UNKNOWN", unknownCount * scale);
    }
  }

  private void checkElections(List<Interval> range) {
    long electionCount = sumValues(range, second -> second.electionCount);
    if (electionCount > 0) {
      addFailure(Criterion.ELECTION, "%d elections happened without a fault", electionCount);
    }
  }

  private static long countFailedCheckouts(List<Interval> range) {
    return sumValues(
        range,
        second ->
            second.checkoutLatencies.longStream().filter(n -> n == LoadStatistics.FAILED).count());
  }

  private static String formatLatency(long nanos) {
    return nanos == LoadStatistics.FAILED ? "infinite" : nanos / 1_000_000 + " ms";
  }

  @FormatMethod
  private void addFailure(Criterion criterion, String format, Object... arguments) {
    failures.add(new Failure(criterion, phaseName + ": " + format.formatted(arguments)));
  }
}
