package io.verdict.simulation;

import io.verdict.server.identity.RestoreMarker;
import io.verdict.server.recovery.backup.RestorePlan;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;

/**
 * Copies of all nodes from one stop: a backup as {@code verdict backup restore} writes it, or plain
 * ones.
 */
record ClusterCopy(Scenario scenario, List<SimulatedNode.Backup> copies) {
  /** Stops every node, and leaves them stopped. */
  static ClusterCopy copyNodes(Scenario scenario) {
    scenario.cluster.nodes.forEach(SimulatedNode::killProcess);
    return new ClusterCopy(
        scenario, scenario.cluster.nodes.stream().map(SimulatedNode::createBackup).toList());
  }

  static ClusterCopy createBackup(Scenario scenario, Instant time) throws IOException {
    return createBackup(scenario, scenario.cluster.nodes, node -> time);
  }

  /** Backs up {@code includedNodes}, each with its own clock. */
  static ClusterCopy createBackup(
      Scenario scenario,
      List<SimulatedNode> includedNodes,
      Function<SimulatedNode, Instant> getTime)
      throws IOException {
    ClusterCopy backup = copyNodes(scenario);
    RestorePlan plan = new RestorePlan();
    for (SimulatedNode node : includedNodes) {
      RestoreMarker.markCopy(backup.getCopy(node).disk(), getTime.apply(node).toEpochMilli());
      plan.addPart(backup.getCopy(node).disk());
    }
    for (SimulatedNode node : includedNodes) {
      plan.adjustDirectory(backup.getCopy(node).disk());
    }
    return backup;
  }

  /** Replaces the disks of {@code nodes}, and leaves them stopped. */
  void replaceDisks(List<SimulatedNode> nodes) {
    nodes.forEach(node -> node.restoreBackup(getCopy(node)));
    scenario.simulation.monitor.resetHistory();
  }

  private SimulatedNode.Backup getCopy(SimulatedNode node) {
    return copies.get(node.getNodeId());
  }
}
