package io.verdict.bench.fault;

import io.verdict.bench.report.FaultReport;
import io.verdict.testkit.history.CheckoutSummary;
import io.verdict.testkit.history.Event;
import io.verdict.testkit.history.Event.Answer;
import io.verdict.testkit.history.Event.Call;
import io.verdict.testkit.history.Event.Intent;
import io.verdict.testkit.history.Event.Result;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Relates the checkouts that the checker joins to the faults that overlap them; thread-safe. */
public final class FaultStatistics implements Consumer<CheckoutSummary> {
  private static final long NONE = FaultOccurrence.NOT_MEASURED;

  private final List<Window> windows;

  public FaultStatistics(List<FaultOccurrence> occurrences) {
    windows =
        occurrences.stream()
            .sorted(Comparator.comparingLong(FaultOccurrence::startNanos))
            .map(Window::new)
            .toList();
  }

  @Override
  public void accept(CheckoutSummary checkout) {
    for (Window window : windows) {
      if (window.fault.startNanos() > checkout.getEndNanos()) {
        return;
      }
      if (checkout.arrival().timeNanos() <= window.fault.endNanos()) {
        window.addCheckout(checkout);
      }
    }
  }

  List<FaultReport.Effect> getEffects() {
    Map<String, List<Window>> windowsByName =
        windows.stream()
            .collect(
                Collectors.groupingBy(
                    window -> window.fault.name(), LinkedHashMap::new, Collectors.toList()));
    return windowsByName.entrySet().stream()
        .map(entry -> summarizeWindows(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static FaultReport.Effect summarizeWindows(String name, List<Window> windows) {
    return new FaultReport.Effect(
        name,
        windows.stream().map(Window::describeOccurrence).toList(),
        getMaxMillis(windows, window -> window.longestCheckout.get()),
        getMaxMillis(windows, window -> window.readerRelease.get()),
        getMaxMillis(windows, window -> window.hasRefusal() ? window.firstRefusal.get() : NONE),
        getMaxMillis(windows, window -> window.hasRefusal() ? window.lastAdmission.get() : NONE),
        getMaxMillis(windows, window -> window.getRefusalNanos(50)),
        getMaxMillis(windows, window -> window.getRefusalNanos(99)),
        getMaxMillis(windows, window -> window.getRefusalNanos(99.9)),
        getMaxMillis(windows, window -> window.longestRefusal.get()),
        windows.stream().mapToLong(window -> window.pendingCallCount.sum()).max().orElse(0),
        getMaxMillis(windows, window -> window.lastAnswer.get()),
        getMaxMillis(windows, window -> window.fault.electionNanos()));
  }

  private static @Nullable Double getMaxMillis(
      List<Window> windows, ToLongFunction<Window> getNanos) {
    long nanos = windows.stream().mapToLong(getNanos).max().orElse(NONE);
    if (nanos == NONE) {
      return null;
    }
    return nanos == CheckoutSummary.NEVER ? Double.POSITIVE_INFINITY : nanos / 1e6;
  }

  /** The figures of one occurrence, in nanoseconds. */
  private static final class Window {
    final FaultOccurrence fault;
    final LongAccumulator longestCheckout = new LongAccumulator(Math::max, NONE);
    final LongAccumulator readerRelease = new LongAccumulator(Math::max, NONE);
    final LongAccumulator firstRefusal = new LongAccumulator(Math::min, Long.MAX_VALUE);
    final LongAccumulator lastAdmission = new LongAccumulator(Math::max, NONE);
    final LongAccumulator longestRefusal = new LongAccumulator(Math::max, NONE);
    final LongAccumulator lastAnswer = new LongAccumulator(Math::max, NONE);
    final Histogram refusalNanos = new ConcurrentHistogram(2);
    final LongAdder pendingCallCount = new LongAdder();

    Window(FaultOccurrence fault) {
      this.fault = fault;
    }

    boolean hasRefusal() {
      return longestRefusal.get() != NONE;
    }

    long getRefusalNanos(double percentile) {
      return hasRefusal()
          ? Math.min(refusalNanos.getValueAtPercentile(percentile), longestRefusal.get())
          : NONE;
    }

    String describeOccurrence() {
      return "at %.1f s: %s".formatted(fault.startNanos() / 1e9, fault.description());
    }

    void addCheckout(CheckoutSummary checkout) {
      if (checkout.arrival().intent() == Intent.COMMIT) {
        longestCheckout.accumulate(getCompletionDelay(checkout, checkout.arrival().timeNanos()));
      }
      if (fault.probeCheckoutId() == Event.NO_CHECKOUT) {
        checkout.answers().forEach(this::addAnswer);
      } else if (checkout.arrival().checkoutId() == fault.probeCheckoutId()) {
        readerRelease.accumulate(getCompletionDelay(checkout, fault.startNanos()));
      }
    }

    private void addAnswer(Answer answer) {
      long callStartNanos = answer.callStartNanos();
      boolean isDuringFault =
          callStartNanos >= fault.startNanos() && callStartNanos < fault.dueEndNanos();
      if (answer.result() == Result.REFUSED) {
        if (isDuringFault) {
          firstRefusal.accumulate(answer.timeNanos() - fault.startNanos());
          longestRefusal.accumulate(answer.timeNanos() - callStartNanos);
          refusalNanos.recordValue(Math.max(0, answer.timeNanos() - callStartNanos));
        }
        return;
      }
      if (isDuringFault && answer.call() == Call.COMMIT) {
        lastAdmission.accumulate(callStartNanos - fault.startNanos());
      }
      if (callStartNanos <= fault.endNanos()
          && answer.timeNanos() > fault.endNanos()
          && (answer.call() == Call.COMMIT
              || answer.call() == Call.RESOLVE
              || answer.call() == Call.RESOLVE_KEY)) {
        pendingCallCount.increment();
        lastAnswer.accumulate(answer.timeNanos() - fault.endNanos());
      }
    }

    private static long getCompletionDelay(CheckoutSummary checkout, long startNanos) {
      return checkout.completionNanos() == CheckoutSummary.NEVER
          ? CheckoutSummary.NEVER
          : checkout.completionNanos() - startNanos;
    }
  }
}
