package io.verdict.simulation;

import io.verdict.simulation.load.Phase;
import io.verdict.testkit.simulator.DiskOperation;
import java.time.Duration;
import java.util.List;

/** Injects the faults of each {@link Phase}. Their sizes are those of workloads/failures. */
final class LoadFaults {
  private static final Duration MAX_MESSAGE_DELAY = Duration.ofMillis(50);
  private static final Duration DISK_STALL = Duration.ofMillis(300);
  private static final Duration MEAN_DISK_STALL_INTERVAL = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofSeconds(5);
  private static final int PAUSE_INTERVAL_SECONDS = 10;

  private final RunContext context;
  private final SimulatedCluster cluster;
  private long stormEndNanos;

  LoadFaults(RunContext context, SimulatedCluster cluster) {
    this.context = context;
    this.cluster = cluster;
  }

  void startPhase(Phase phase) {
    Duration duration = Duration.ofSeconds(phase.seconds());
    switch (phase.kind()) {
      case STALL -> cluster.nodes.forEach(node -> node.getProcess().pauseFor(duration));
      case STORM -> startStorm(duration);
      case FAILURES -> {
        startStorm(duration);
        schedulePauses(phase.seconds());
      }
      case RAMP, PEAK, STEADY, OVERLOAD, LOOKUPS, RECOVERY -> {}
    }
  }

  long drawMessageDelayNanos() {
    return context.getNowNanos() < stormEndNanos
        ? context.random.nextLong(MAX_MESSAGE_DELAY.toNanos())
        : 0;
  }

  private void startStorm(Duration duration) {
    stormEndNanos = context.getNowNanos() + duration.toNanos();
    double meanNanos = (double) MEAN_DISK_STALL_INTERVAL.toNanos();
    for (SimulatedNode node : cluster.nodes) {
      for (double delayNanos = context.drawExponential(meanNanos);
          delayNanos < duration.toNanos();
          delayNanos += context.drawExponential(meanNanos)) {
        context.simulator.schedule(
            (long) delayNanos, () -> node.disk.stallOperation(DiskOperation.SYNC, DISK_STALL));
      }
    }
  }

  private void schedulePauses(int phaseSeconds) {
    for (int index = 0; index * PAUSE_INTERVAL_SECONDS < phaseSeconds; index++) {
      List<SimulatedNode> candidates = index % 2 == 0 ? cluster.controllers : cluster.brokers;
      SimulatedNode node = context.drawElement(candidates);
      context.simulator.schedule(
          Duration.ofSeconds((long) index * PAUSE_INTERVAL_SECONDS),
          () -> node.getProcess().pauseFor(PAUSE));
    }
  }
}
