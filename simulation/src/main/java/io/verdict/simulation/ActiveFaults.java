package io.verdict.simulation;

import io.verdict.testkit.history.Event.Disruption;
import io.verdict.testkit.history.Event.QuorumLoss;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The faults in effect. It tells the history when they may have cost a quorum. */
final class ActiveFaults {
  private static final Duration UPDATE_INTERVAL = Duration.ofMillis(20);

  private static final long NONE = -1;

  private final RunContext context;
  private final SimulatedCluster cluster;
  private final List<Fault> faults = new ArrayList<>();
  private int nextFaultId;
  private long disruptionStartNanos = NONE;
  private long quorumLossStartNanos = NONE;

  /**
   * One fault.
   *
   * @param id keeps the timer of an ended fault from ending an equal one
   * @param impairedNodes the nodes without which the others work normally
   * @param apply is repeated after the links are healed because another fault has ended
   */
  private record Fault(int id, List<SimulatedNode> impairedNodes, Runnable apply, Runnable undo) {}

  ActiveFaults(RunContext context, SimulatedCluster cluster) {
    this.context = context;
    this.cluster = cluster;
    context.scheduleRepeating(UPDATE_INTERVAL, this::updateHistory);
  }

  /** Runs {@code undo} after {@code duration}, or when all faults end. */
  void addFault(Duration duration, List<SimulatedNode> impairedNodes, Runnable undo) {
    startFault(duration, new Fault(nextFaultId++, impairedNodes, () -> {}, undo));
  }

  void addLinkFault(Duration duration, List<SimulatedNode> impairedNodes, Runnable apply) {
    startFault(duration, new Fault(nextFaultId++, impairedNodes, apply, () -> {}));
  }

  /** Adds a fault that may delay any message. */
  void addDelayFault(Duration duration, Runnable undo) {
    startFault(duration, new Fault(nextFaultId++, cluster.nodes, () -> {}, undo));
  }

  private void startFault(Duration duration, Fault fault) {
    context.writeTrace("  for %s, impairing %s", duration, fault.impairedNodes());
    faults.add(fault);
    fault.apply().run();
    context.simulator.schedule(duration, () -> endFault(fault));
  }

  void endAllFaults() {
    while (!faults.isEmpty()) {
      endFault(faults.get(0));
    }
  }

  private void endFault(Fault fault) {
    if (faults.remove(fault)) {
      fault.undo().run();
      context.simulator.getNetwork().healLinks();
      faults.forEach(remaining -> remaining.apply().run());
    }
  }

  /** Extends the recorded intervals to the present; {@link #endIntervals} completes them. */
  void updateHistory() {
    long nowNanos = context.createTimestamp();
    int toleratedCount = (cluster.controllers.size() - 1) / 2;
    boolean isDisrupted =
        countImpaired(cluster.controllers) > toleratedCount
            || countImpaired(cluster.brokers) > (SimulatedCluster.REPLICATION_FACTOR - 1) / 2;
    if (!isDisrupted) {
      endDisruption();
    } else if (disruptionStartNanos == NONE) {
      disruptionStartNanos = Math.max(0, nowNanos - UPDATE_INTERVAL.toNanos());
    }
    if (cluster.controllers.stream().filter(this::wasDownSinceUpdate).count() <= toleratedCount) {
      endQuorumLoss();
    } else if (quorumLossStartNanos == NONE) {
      quorumLossStartNanos = nowNanos;
    }
  }

  private boolean wasDownSinceUpdate(SimulatedNode node) {
    return !node.isAlive()
        && context.getNowNanos() - node.getStartNanos() > UPDATE_INTERVAL.toNanos();
  }

  void endIntervals() {
    endDisruption();
    endQuorumLoss();
  }

  private void endDisruption() {
    if (disruptionStartNanos != NONE) {
      context.recordEvent(new Disruption(disruptionStartNanos, context.createTimestamp()));
      disruptionStartNanos = NONE;
    }
  }

  /** The loss is certain only up to the previous update. */
  private void endQuorumLoss() {
    long endNanos = context.getNowNanos() - UPDATE_INTERVAL.toNanos();
    if (quorumLossStartNanos != NONE && endNanos > quorumLossStartNanos) {
      context.recordEvent(new QuorumLoss(quorumLossStartNanos, endNanos));
    }
    quorumLossStartNanos = NONE;
  }

  private int countImpaired(List<SimulatedNode> nodes) {
    int impairedCount = 0;
    for (SimulatedNode node : nodes) {
      if (!node.isServing()
          || node.equals(cluster.damagedNode)
          || faults.stream().anyMatch(fault -> fault.impairedNodes().contains(node))) {
        impairedCount++;
      }
    }
    return impairedCount;
  }
}
