package io.verdict.bench.report;

import io.verdict.bench.report.BenchmarkReport.Latency;
import io.verdict.bench.report.BenchmarkReport.Outcomes;
import io.verdict.bench.report.BenchmarkReport.Second;
import io.verdict.bench.workload.Workload;
import io.verdict.testkit.history.CheckoutSummary;
import io.verdict.testkit.history.Event.Answer;
import io.verdict.testkit.history.Event.Call;
import io.verdict.testkit.history.Event.Intent;
import io.verdict.testkit.history.Event.Result;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.IntCountsHistogram;

/** Derives latencies and counts from the checkouts that the checker joins; thread-safe. */
public final class LatencyStatistics implements Consumer<CheckoutSummary> {
  /** Stands for an infinite latency; no run lasts this long. */
  private static final long INFINITE_MICROS = TimeUnit.DAYS.toMicros(7);

  private final int warmupSeconds;
  private final int endSeconds;
  private final Histogram checkoutMicros = new AtomicHistogram(INFINITE_MICROS, 3);
  private final Histogram commitMicros = new AtomicHistogram(INFINITE_MICROS, 3);
  private final List<AbstractHistogram> checkoutMicrosBySecond = new ArrayList<>();
  private final AtomicLongArray arrivalsBySecond;
  private final AtomicLongArray commitsBySecond;
  private final LongAdder failedButCommitted = new LongAdder();
  private final LongAdder abortedAsIntended = new LongAdder();
  private final LongAdder abandoned = new LongAdder();
  private final LongAdder unknownAnswers = new LongAdder();
  private final LongAdder refusals = new LongAdder();

  public LatencyStatistics(Workload workload) {
    warmupSeconds = (int) workload.warmup().toSeconds();
    endSeconds = (int) workload.getLoadDuration().toSeconds();
    arrivalsBySecond = new AtomicLongArray(endSeconds);
    commitsBySecond = new AtomicLongArray(endSeconds);
    for (int second = 0; second < endSeconds; second++) {
      checkoutMicrosBySecond.add(new IntCountsHistogram(2));
    }
  }

  @Override
  public void accept(CheckoutSummary checkout) {
    long arrivalNanos = checkout.arrival().timeNanos();
    // Clock conversion can move an arrival slightly outside the run.
    int second = (int) Math.max(0, Math.min(endSeconds - 1, toSeconds(arrivalNanos)));
    arrivalsBySecond.incrementAndGet(second);
    countCommit(checkout.answers());
    boolean isFailed = checkout.completionNanos() == CheckoutSummary.NEVER;
    long micros = getLatencyMicros(checkout);
    Intent intent = checkout.arrival().intent();
    if (intent == Intent.COMMIT) {
      AbstractHistogram histogram = checkoutMicrosBySecond.get(second);
      synchronized (histogram) {
        histogram.recordValue(micros);
      }
    }
    if (second < warmupSeconds) {
      return;
    }
    switch (intent) {
      case COMMIT -> checkoutMicros.recordValue(micros);
      case ABORT -> abortedAsIntended.increment();
      case ABANDON -> abandoned.increment();
    }
    if (isFailed && checkout.committed()) {
      failedButCommitted.increment();
    }
    checkout.answers().forEach(this::countAnswer);
  }

  private void countCommit(List<Answer> answers) {
    for (Answer answer : answers) {
      if (answer.result().isCheckoutCommitted()) {
        long second = toSeconds(answer.timeNanos());
        if (second >= 0 && second < endSeconds) {
          commitsBySecond.incrementAndGet((int) second);
        }
        return;
      }
    }
  }

  private void countAnswer(Answer answer) {
    if (answer.result() == Result.REFUSED) {
      refusals.increment();
    } else if (answer.call() == Call.COMMIT) {
      commitMicros.recordValue(toMicros(answer.timeNanos() - answer.callStartNanos()));
      if (answer.result() == Result.UNKNOWN) {
        unknownAnswers.increment();
      }
    }
  }

  public double getArrivalRate() {
    return getMeasuredRate(arrivalsBySecond);
  }

  public double getCommitRate() {
    return getMeasuredRate(commitsBySecond);
  }

  public Latency getCheckoutLatency() {
    return summarizeLatency(checkoutMicros);
  }

  public Latency getCommitLatency() {
    return summarizeLatency(commitMicros);
  }

  public Outcomes getOutcomes() {
    long failed = countFailures(checkoutMicros);
    return new Outcomes(
        checkoutMicros.getTotalCount() - failed,
        failed,
        failedButCommitted.sum(),
        abortedAsIntended.sum(),
        abandoned.sum(),
        unknownAnswers.sum(),
        refusals.sum());
  }

  public List<Second> getTimeSeries() {
    List<Second> series = new ArrayList<>();
    for (int second = 0; second < endSeconds; second++) {
      AbstractHistogram histogram = checkoutMicrosBySecond.get(second);
      series.add(
          new Second(
              second,
              arrivalsBySecond.get(second),
              commitsBySecond.get(second),
              countFailures(histogram),
              summarizeLatency(histogram)));
    }
    return series;
  }

  /** Writes the time series as CSV, and the checkout latency in HdrHistogram's plotting format. */
  public void writeFiles(Path directory) throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add("second,arrivals,commits,failed,p50_millis,p99_millis,max_millis");
    for (Second entry : getTimeSeries()) {
      Latency latency = entry.checkoutLatency();
      lines.add(
          "%s,%s,%s,%s,%s,%s,%s"
              .formatted(
                  entry.second(),
                  entry.arrivals(),
                  entry.commits(),
                  entry.failed(),
                  latency.p50Millis(),
                  latency.p99Millis(),
                  latency.maxMillis()));
    }
    Files.write(directory.resolve("time-series.csv"), lines);
    try (var output =
        new PrintStream(
            directory.resolve("checkout-latency.hgrm").toFile(), StandardCharsets.UTF_8)) {
      checkoutMicros.outputPercentileDistribution(output, 1000.0);
    }
  }

  private double getMeasuredRate(AtomicLongArray countsBySecond) {
    long count = 0;
    for (int second = warmupSeconds; second < endSeconds; second++) {
      count += countsBySecond.get(second);
    }
    return (double) count / (endSeconds - warmupSeconds);
  }

  private static long countFailures(AbstractHistogram histogram) {
    return histogram.getMaxValue() >= INFINITE_MICROS
        ? histogram.getCountAtValue(INFINITE_MICROS)
        : 0;
  }

  public static long getLatencyMicros(CheckoutSummary checkout) {
    return checkout.completionNanos() == CheckoutSummary.NEVER
        ? INFINITE_MICROS
        : toMicros(checkout.completionNanos() - checkout.arrival().timeNanos());
  }

  public static Latency summarizeLatency(AbstractHistogram histogram) {
    return new Latency(
        getMillis(histogram, 50),
        getMillis(histogram, 90),
        getMillis(histogram, 99),
        getMillis(histogram, 99.9),
        getMillis(histogram, 100));
  }

  private static double getMillis(AbstractHistogram histogram, double percentile) {
    long micros = histogram.getValueAtPercentile(percentile);
    if (histogram.getTotalCount() == 0) {
      return Double.NaN;
    }
    return micros >= INFINITE_MICROS ? Double.POSITIVE_INFINITY : micros / 1000.0;
  }

  private static long toSeconds(long nanos) {
    return Math.floorDiv(nanos, TimeUnit.SECONDS.toNanos(1));
  }

  private static long toMicros(long nanos) {
    return TimeUnit.NANOSECONDS.toMicros(nanos);
  }
}
