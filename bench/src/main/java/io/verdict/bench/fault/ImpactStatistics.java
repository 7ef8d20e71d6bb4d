package io.verdict.bench.fault;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.bench.report.BenchmarkReport;
import io.verdict.bench.report.FaultImpact;
import io.verdict.bench.report.LatencyStatistics;
import io.verdict.bench.workload.Workload;
import io.verdict.testkit.history.CheckoutSummary;
import io.verdict.testkit.history.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.IntCountsHistogram;

/**
 * Compares the checkout latency during and after each fault with that before the first one. Faults
 * that are scheduled from the warm-up on are part of that baseline. Thread-safe.
 */
public final class ImpactStatistics implements Consumer<CheckoutSummary> {
  private static final long SECOND_NANOS = SECONDS.toNanos(1);
  private static final int SETTLING_SECONDS = 2;

  private record Window(
      FaultOccurrence fault, Interval all, Interval bystanders, Interval recovery) {}

  private final Interval calm;
  private final List<Window> windows = new ArrayList<>();

  public ImpactStatistics(Workload workload, List<FaultOccurrence> occurrences) {
    List<FaultOccurrence> faults =
        occurrences.stream()
            .filter(
                fault -> !requireNonNull(workload.faults().get(fault.name())).start().isNegative())
            .sorted(Comparator.comparingLong(FaultOccurrence::startNanos))
            .toList();
    long loadEndNanos = workload.getLoadDuration().toNanos();
    calm = createQuietInterval(workload.warmup().toNanos(), faults, loadEndNanos);
    for (int index = 0; index < faults.size(); index++) {
      FaultOccurrence fault = faults.get(index);
      windows.add(
          new Window(
              fault,
              new Interval(fault.startNanos(), fault.endNanos()),
              new Interval(fault.startNanos(), fault.endNanos()),
              createQuietInterval(
                  fault.endNanos(), faults.subList(index + 1, faults.size()), loadEndNanos)));
    }
  }

  /** It ends a second before the next fault, which also delays the checkouts in flight. */
  private static Interval createQuietInterval(
      long startNanos, List<FaultOccurrence> faults, long loadEndNanos) {
    return new Interval(
        startNanos,
        faults.stream()
            .filter(fault -> fault.startNanos() >= startNanos)
            .mapToLong(fault -> fault.startNanos() - SECOND_NANOS)
            .min()
            .orElse(loadEndNanos));
  }

  @Override
  public void accept(CheckoutSummary checkout) {
    if (checkout.arrival().intent() != Event.Intent.COMMIT || windows.isEmpty()) {
      return;
    }
    long arrivalNanos = checkout.arrival().timeNanos();
    if (calm.containsTime(arrivalNanos)) {
      calm.addCheckout(checkout);
    }
    for (Window window : windows) {
      FaultOccurrence fault = window.fault();
      if (arrivalNanos < fault.endNanos() && checkout.getEndNanos() > fault.startNanos()) {
        window.all().addCheckout(checkout);
        if (fault.isUnaffected().test(checkout)) {
          window.bystanders().addCheckout(checkout);
        }
      } else if (window.recovery().containsTime(arrivalNanos)) {
        window.recovery().addCheckout(checkout);
      }
    }
  }

  BenchmarkReport.Latency getCalmLatency() {
    return LatencyStatistics.summarizeLatency(calm.mergeSeconds(0));
  }

  List<FaultImpact> getImpacts(LeadershipLog leadership) {
    return windows.stream()
        .map(
            window ->
                new FaultImpact(
                    window.fault().name(),
                    window.fault().description(),
                    window.fault().startNanos() / 1e9,
                    window.all().summarizePhase(),
                    window.bystanders().summarizePhase(),
                    leadership.countMoves(window.all().startNanos, window.all().endNanos),
                    window.recovery().summarizePhase(),
                    leadership.countMoves(
                        window.recovery().startNanos, window.recovery().endNanos + SECOND_NANOS)))
        .toList();
  }

  private static final class Interval {
    final long startNanos;
    final long endNanos;

    /** The first also has earlier arrivals, and the last a remaining fraction of a second. */
    private final List<AbstractHistogram> microsBySecond = new ArrayList<>();

    private final LongAdder refusalCount = new LongAdder();

    Interval(long startNanos, long endNanos) {
      this.startNanos = startNanos;
      this.endNanos = endNanos;
      do {
        microsBySecond.add(new IntCountsHistogram(2));
      } while (microsBySecond.size() < (endNanos - startNanos) / SECOND_NANOS);
    }

    boolean containsTime(long timeNanos) {
      return timeNanos >= startNanos && timeNanos < endNanos;
    }

    void addCheckout(CheckoutSummary checkout) {
      long second = Math.max(0, checkout.arrival().timeNanos() - startNanos) / SECOND_NANOS;
      AbstractHistogram histogram =
          microsBySecond.get((int) Math.min(second, microsBySecond.size() - 1));
      synchronized (histogram) {
        histogram.recordValue(LatencyStatistics.getLatencyMicros(checkout));
      }
      for (Event.Answer answer : checkout.answers()) {
        if (answer.result() == Event.Result.REFUSED) {
          refusalCount.increment();
        }
      }
    }

    AbstractHistogram mergeSeconds(int firstSecond) {
      AbstractHistogram total = new Histogram(2);
      microsBySecond.stream().skip(firstSecond).forEach(total::add);
      return total;
    }

    FaultImpact.Phase summarizePhase() {
      return new FaultImpact.Phase(
          mergeSeconds(0).getTotalCount(),
          LatencyStatistics.summarizeLatency(mergeSeconds(SETTLING_SECONDS)),
          findWorstSecond(BenchmarkReport.Latency::p50Millis),
          findWorstSecond(BenchmarkReport.Latency::p99Millis),
          findWorstSecond(BenchmarkReport.Latency::maxMillis),
          refusalCount.sum());
    }

    private double findWorstSecond(ToDoubleFunction<BenchmarkReport.Latency> getMillis) {
      return microsBySecond.stream()
          .filter(histogram -> histogram.getTotalCount() > 0)
          .map(LatencyStatistics::summarizeLatency)
          .mapToDouble(getMillis)
          .max()
          .orElse(Double.NaN);
    }
  }
}
