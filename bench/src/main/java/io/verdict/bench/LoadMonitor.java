package io.verdict.bench;

import io.verdict.bench.driver.ClusterAdmin;
import io.verdict.bench.load.ControlMessage.Counts;
import io.verdict.bench.report.Progress;
import io.verdict.bench.report.Progress.Phase;
import io.verdict.bench.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Follows a run second by second, until all its checkouts are final and delivered. */
final class LoadMonitor {
  /** Beyond every time limit of the promises, so that the checker can report what is missing. */
  private static final Duration COMPLETION_MARGIN = Duration.ofSeconds(30);

  private static final int CLOCK_SAMPLES_PER_SECOND = 3;

  final CpuMeter serverCpu = new CpuMeter();
  final CpuMeter loadCpu = new CpuMeter();

  private final Workload workload;
  private final ProcessGroup processes;
  private final ClusterAdmin cluster;
  private final Consumer<Progress> progressHandler;
  private final long originNanos;

  private List<Counts> counts = List.of();
  private long elapsedSeconds;
  private long countsNanos;

  LoadMonitor(
      Workload workload,
      ProcessGroup processes,
      ClusterAdmin cluster,
      Consumer<Progress> progressHandler,
      long originNanos) {
    this.workload = workload;
    this.processes = processes;
    this.cluster = cluster;
    this.progressHandler = progressHandler;
    this.originNanos = originNanos;
  }

  /** Returns when the load has ended and {@code faults} is done, or as soon as it has failed. */
  void followLoad(Future<?> faults) throws IOException, InterruptedException, ExecutionException {
    long warmupSeconds = workload.warmup().toSeconds();
    long endSeconds = workload.getLoadDuration().toSeconds();
    pollProcesses();
    while (true) {
      if (elapsedSeconds >= warmupSeconds) {
        loadCpu.addReadings(countsNanos, Map.of(0L, sumCounts(Counts::cpuNanos)));
        serverCpu.addReadings(System.nanoTime(), cluster.readCpuNanos());
      }
      if (faults.isDone()) {
        faults.get();
      }
      if (elapsedSeconds >= endSeconds) {
        break;
      }
      followSecond(elapsedSeconds < warmupSeconds ? Phase.WARMUP : Phase.MEASURE);
    }
    while (!faults.isDone()) {
      followSecond(Phase.RESOLVE);
    }
    faults.get();
  }

  void awaitOutcomes() throws IOException, InterruptedException {
    Workload.Checkouts checkouts = workload.checkouts();
    Duration timeout = checkouts.retryTimeout().plus(checkouts.thinkTime()).plus(COMPLETION_MARGIN);
    long deadlineSeconds = elapsedSeconds + timeout.toSeconds();
    while (sumCounts(Counts::runningGenerators) + sumCounts(Counts::pendingRequests) > 0
        && elapsedSeconds < deadlineSeconds) {
      followSecond(Phase.RESOLVE);
    }
  }

  /**
   * Waits for the records that the producers saw committed, rather than for the end offsets that
   * the cluster reports. Redeliveries inflate the count, so it must also have stopped changing.
   */
  void awaitDeliveries() throws IOException, InterruptedException {
    long stallSeconds =
        workload.checkouts().transactionTimeout().plus(COMPLETION_MARGIN).toSeconds();
    long lastChangeSeconds = elapsedSeconds;
    do {
      long previousCount = sumCounts(Counts::deliveredRecords);
      followSecond(Phase.DRAIN);
      if (sumCounts(Counts::deliveredRecords) != previousCount) {
        lastChangeSeconds = elapsedSeconds;
      }
    } while (elapsedSeconds - lastChangeSeconds < (countUndelivered() > 0 ? stallSeconds : 1));
  }

  private void followSecond(Phase phase) throws IOException, InterruptedException {
    long previousArrivals = sumCounts(Counts::arrivedCheckouts);
    long previousCommits = sumCounts(Counts::committedCheckouts);
    long previousNanos = countsNanos;
    elapsedSeconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - originNanos) + 1;
    pollProcesses();
    double seconds = (countsNanos - previousNanos) / 1e9;
    progressHandler.accept(
        new Progress(
            phase,
            elapsedSeconds,
            Math.round((sumCounts(Counts::arrivedCheckouts) - previousArrivals) / seconds),
            Math.round((sumCounts(Counts::committedCheckouts) - previousCommits) / seconds),
            sumCounts(Counts::pendingRequests),
            sumCounts(Counts::failedCheckouts),
            countUndelivered(),
            counts.stream().mapToLong(Counts::commitP99Micros).max().orElse(0) / 1000.0));
  }

  /** Polls at the start of the second {@link #elapsedSeconds}. */
  private void pollProcesses() throws IOException, InterruptedException {
    TimeUnit.NANOSECONDS.sleep(
        originNanos + TimeUnit.SECONDS.toNanos(elapsedSeconds) - System.nanoTime());
    countsNanos = System.nanoTime();
    counts =
        processes.sendToAll(
            link -> {
              Counts processCounts = link.readCounts();
              link.sampleClock(CLOCK_SAMPLES_PER_SECOND);
              return processCounts;
            });
  }

  private long countUndelivered() {
    long expectedCount = sumCounts(Counts::committedRecords) * workload.consumers().readerCount();
    return Math.max(0, expectedCount - sumCounts(Counts::deliveredRecords));
  }

  private long sumCounts(ToLongFunction<Counts> component) {
    return counts.stream().mapToLong(component).sum();
  }
}
