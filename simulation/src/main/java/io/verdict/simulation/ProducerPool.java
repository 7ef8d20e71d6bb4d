package io.verdict.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one working instance per slot. Replaced instances keep getting work for a while, as zombies
 * do.
 */
final class ProducerPool {
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(250);

  private final RunContext context;
  private final SimulatedCluster cluster;
  private final int slotCount;
  private final List<SimulatedProducer> producers = new ArrayList<>();
  private final Map<Integer, SimulatedProducer> latestBySlot = new TreeMap<>();
  private int createdCount;
  private boolean isStopped;

  ProducerPool(RunContext context, SimulatedCluster cluster, int slotCount) {
    this.context = context;
    this.cluster = cluster;
    this.slotCount = slotCount;
    context.scheduleRepeating(MAINTENANCE_INTERVAL, this::replaceRetiredProducers);
  }

  List<SimulatedProducer> getProducers() {
    return producers;
  }

  /** Prefers some instances strongly, so that others stay idle long enough to be closed. */
  @Nullable SimulatedProducer drawOpenProducer() {
    List<SimulatedProducer> open = producers.stream().filter(SimulatedProducer::isOpen).toList();
    if (open.isEmpty()) {
      return null;
    }
    int candidateCount = context.drawEvent(0.03) ? open.size() : open.size() / 2 + 1;
    return open.get(context.random.nextInt(candidateCount));
  }

  /** Opens another instance of a random slot, while the previous one keeps running. */
  void openReplacement() {
    openProducer(context.random.nextInt(slotCount));
  }

  void stopProducers() {
    isStopped = true;
    producers.forEach(SimulatedProducer::killProcess);
  }

  private void replaceRetiredProducers() {
    producers.removeIf(producer -> !producer.process.isAlive());
    for (int slot = 0; slot < slotCount && !isStopped; slot++) {
      SimulatedProducer latest = latestBySlot.get(slot);
      if (latest == null || latest.isRetired()) {
        openProducer(slot);
      }
    }
  }

  private void openProducer(int slot) {
    Map<String, Object> config = cluster.createClientConfig();
    config.put("max.in.flight.transactions", context.drawElement(List.of(4, 1_000, 1_000)));
    config.put("commit.timeout.ms", context.drawElement(List.of(300, 2_000, 9_500, 9_500)));
    SimulatedProducer producer =
        new SimulatedProducer(
            context,
            config,
            createdCount++,
            // Every third slot has no transactional id.
            slot % 3 == 2 ? -1 : slot,
            context.drawElement(List.of(1_000, 3_000, 10_000)));
    producer.process.setClockRate(context.random.nextDouble(0.99, 1.01));
    producers.add(producer);
    SimulatedProducer previous = latestBySlot.put(slot, producer);
    if (previous != null) {
      context.simulator.schedule(context.drawDuration(500, 15_000), previous::killProcess);
    }
  }
}
