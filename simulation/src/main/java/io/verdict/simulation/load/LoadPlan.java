package io.verdict.simulation.load;

import java.util.List;
import java.util.Set;

/**
 * A simulation under load. All counts and rates are those of the real cluster that it stands for.
 *
 * @param scale how many real checkouts, producers and partitions one simulated one stands for
 * @param valueSizes the bytes of each record of a checkout
 */
public record LoadPlan(
    Setup setup,
    int scale,
    int brokerHeapMib,
    int producerCount,
    int partitionCount,
    List<Integer> valueSizes,
    Set<Option> options,
    List<Phase> phases) {
  /** A variation of a plan. */
  public enum Option {
    /**
     * Callers submit a key to a second producer after 1 s without an answer, and stop retrying
     * after 2 s instead of 30 s.
     */
    HEDGED_CALLS,
    /**
     * An admin client resolves and looks up keys, as it does in any plan with a flood of lookups.
     */
    QUERY_PROBES,
    /** The nodes start without compiled code. */
    COLD_START,
    /** Keeps every partition, so that state per producer and partition is scaled only once. */
    UNSCALED_PARTITIONS
  }

  public LoadPlan {
    if (scale < 1 || scale > producerCount / 2) {
      throw new IllegalArgumentException(
          "The scale must be from 1 to %d, half the producers: %d"
              .formatted(producerCount / 2, scale));
    }
    if (phases.stream()
        .takeWhile(phase -> phase.kind() != Phase.Kind.PEAK)
        .anyMatch(phase -> phase.isRelativeToPeak() || phase.kind() == Phase.Kind.OVERLOAD)) {
      throw new IllegalArgumentException(
          "A peak phase must precede an overload phase, and any rate that ends in x");
    }
  }

  public LoadPlan withSetup(Setup newSetup) {
    int heapMib = newSetup.broker.heapMib();
    return new LoadPlan(
        newSetup, scale, heapMib, producerCount, partitionCount, valueSizes, options, phases);
  }

  public LoadPlan withBrokerHeap(int heapMib) {
    return new LoadPlan(
        setup, scale, heapMib, producerCount, partitionCount, valueSizes, options, phases);
  }

  public LoadPlan withScale(int newScale) {
    return new LoadPlan(
        setup, newScale, brokerHeapMib, producerCount, partitionCount, valueSizes, options, phases);
  }

  public LoadPlan withOptions(Set<Option> newOptions) {
    return new LoadPlan(
        setup, scale, brokerHeapMib, producerCount, partitionCount, valueSizes, newOptions, phases);
  }

  public LoadPlan withPhases(List<Phase> newPhases) {
    return new LoadPlan(
        setup, scale, brokerHeapMib, producerCount, partitionCount, valueSizes, options, newPhases);
  }
}
