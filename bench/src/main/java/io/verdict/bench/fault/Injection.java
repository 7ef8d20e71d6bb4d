package io.verdict.bench.fault;

import io.verdict.bench.workload.FaultSpec;
import io.verdict.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * One planned occurrence of a fault, in the history's time. The plan depends only on the workload,
 * so every process of a run derives the same one.
 *
 * @param random for the draws that remain, such as the target
 */
public record Injection(
    String name,
    FaultSpec spec,
    FaultSpec.Action action,
    long startNanos,
    long durationNanos,
    Random random) {
  /** Returns the injections of {@code workload}, in the order of their start. */
  public static List<Injection> planInjections(Workload workload) {
    long loadEndNanos = workload.getLoadDuration().toNanos();
    List<Injection> injections = new ArrayList<>();
    for (Map.Entry<String, FaultSpec> entry : workload.faults().entrySet()) {
      FaultSpec spec = entry.getValue();
      Random seeds = new Random(((long) workload.seed() << 32) ^ entry.getKey().hashCode());
      long periodNanos = spec.period().isZero() ? loadEndNanos : spec.period().toNanos();
      for (long startNanos = Math.max(0, workload.warmup().plus(spec.start()).toNanos());
          startNanos < loadEndNanos;
          startNanos += periodNanos) {
        Random random = new Random(seeds.nextLong());
        long durationNanos =
            spec.duration().isZero()
                ? Math.min(loadEndNanos - startNanos, periodNanos)
                : spec.duration().toNanos();
        injections.add(
            new Injection(
                entry.getKey(), spec, spec.drawAction(random), startNanos, durationNanos, random));
      }
    }
    injections.sort(Comparator.comparingLong(Injection::startNanos));
    return injections;
  }

  public long getEndNanos() {
    return startNanos + durationNanos;
  }
}
