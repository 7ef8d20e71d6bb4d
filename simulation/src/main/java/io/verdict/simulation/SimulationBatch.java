package io.verdict.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Runs a range of seeds on several threads, and sums up their results. */
public final class SimulationBatch {
  private final Consumer<SimulationResult> failureListener;
  private final List<Failure> failures = new ArrayList<>();
  private final Map<String, Long> counters = new TreeMap<>();
  private long seedCount;
  private long committedCount;
  private double simulatedSeconds;
  private long traceHashSum;
  private volatile boolean hasFailed;

  /** A seed that failed. */
  public record Failure(long seed, String message) {}

  /** The totals of all seeds that ran; {@code failures} are sorted by seed. */
  public record Summary(
      long seedCount,
      double simulatedHours,
      long committedCount,
      String traceHash,
      List<Failure> failures,
      Map<String, Long> counters) {}

  private SimulationBatch(Consumer<SimulationResult> failureListener) {
    this.failureListener = failureListener;
  }

  /**
   * Runs {@code seedCount} seeds from {@code firstSeed} on.
   *
   * @param stopsAtFailure whether no further seed starts after a failure. All seeds below the
   *     lowest failed one have then still run
   * @param failureListener is called at once, by one thread at a time
   */
  public static Summary runSeeds(
      long firstSeed,
      long seedCount,
      int threadCount,
      boolean stopsAtFailure,
      Consumer<SimulationResult> failureListener)
      throws InterruptedException {
    SimulationBatch batch = new SimulationBatch(failureListener);
    AtomicLong nextIndex = new AtomicLong();
    Callable<Boolean> worker =
        () -> {
          for (long index;
              !(stopsAtFailure && batch.hasFailed)
                  && (index = nextIndex.getAndIncrement()) < seedCount; ) {
            batch.addResult(ClusterSimulation.runSeed(firstSeed + index, null, false));
          }
          return true;
        };
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    try {
      for (Future<Boolean> future : executor.invokeAll(Collections.nCopies(threadCount, worker))) {
        future.get();
      }
    } catch (ExecutionException failure) {
      throw new IllegalStateException("A simulation thread failed", failure.getCause());
    } finally {
      executor.shutdownNow();
    }
    return batch.createSummary();
  }

  private synchronized void addResult(SimulationResult result) {
    seedCount++;
    traceHashSum += Long.parseUnsignedLong(result.traceHash(), 16);
    committedCount += result.committedCount();
    simulatedSeconds += result.simulatedSeconds();
    result.counters().forEach((name, count) -> counters.merge(name, count, Long::sum));
    if (result.failure() != null) {
      hasFailed = true;
      failures.add(new Failure(result.seed(), result.failure()));
      failureListener.accept(result);
    }
  }

  private synchronized Summary createSummary() {
    failures.sort(Comparator.comparingLong(Failure::seed));
    return new Summary(
        seedCount,
        simulatedSeconds / 3_600,
        committedCount,
        Long.toHexString(traceHashSum),
        failures,
        counters);
  }
}
