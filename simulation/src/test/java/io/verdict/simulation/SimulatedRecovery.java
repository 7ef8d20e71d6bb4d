package io.verdict.simulation;

import io.verdict.server.identity.DirectoryIdentity;
import io.verdict.server.recovery.LocalRecovery;
import io.verdict.server.recovery.plan.Findings;
import io.verdict.server.recovery.plan.RecoveryPlan;
import io.verdict.testkit.simulator.SimulatedDisk;
import io.verdict.testkit.simulator.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The runbook of {@code verdict recover} on a scenario's cluster. */
record SimulatedRecovery(Scenario scenario) {
  /**
   * Stops every node and inspects its data directory, except for {@code absentNodes}. Only the
   * nodes without one are excluded.
   */
  RecoveryPlan createPlan(List<SimulatedNode> absentNodes) throws IOException {
    return createPlan(createProcedure(absentNodes, false));
  }

  RecoveryPlan createPlan() throws IOException {
    return createPlan(List.of());
  }

  /** Excludes {@code excludedNodes} too, and leaves the other nodes stopped. */
  RecoveryPlan applyPlan(List<SimulatedNode> excludedNodes) throws IOException {
    LocalRecovery procedure = createProcedure(excludedNodes, true);
    RecoveryPlan plan = createPlan(procedure);
    procedure.applyPlan(plan);
    scenario.simulation.monitor.resetHistory();
    return plan;
  }

  /** Starts every node afterwards, except {@code excludedNodes}. */
  Findings recoverCluster(List<SimulatedNode> excludedNodes) throws IOException {
    RecoveryPlan plan = applyPlan(excludedNodes);
    scenario.cluster.nodes.stream()
        .filter(node -> !excludedNodes.contains(node))
        .forEach(SimulatedNode::startProcess);
    scenario.runFor(Duration.ofSeconds(10));
    return plan.findings();
  }

  /** Recovers with the data directory of {@code broker}, and starts every node. */
  Findings importBroker(SimulatedNode broker) throws IOException {
    LocalRecovery inspected = createProcedure(List.of(), false);
    var procedure =
        new LocalRecovery(
            inspected.disks(), inspected.excludedNodeIds(), Set.of(broker.getNodeId()));
    RecoveryPlan plan = createPlan(procedure);
    procedure.applyPlan(plan);
    scenario.simulation.monitor.resetHistory();
    scenario.cluster.startNodes();
    return plan.findings();
  }

  Findings recoverCluster() throws IOException {
    return recoverCluster(List.of());
  }

  private RecoveryPlan createPlan(LocalRecovery procedure) throws IOException {
    SimulatedProcess operator = scenario.context.simulator.startProcess("operator", 1);
    long wallClockMillis = operator.getLoops().get(0).getWallClockMillis();
    operator.kill();
    return procedure.createPlan(wallClockMillis, scenario.context.random);
  }

  private LocalRecovery createProcedure(
      List<SimulatedNode> absentNodes, boolean excludesAbsentNodes) {
    List<SimulatedDisk> disks = new ArrayList<>();
    Set<Integer> excludedNodeIds = new TreeSet<>();
    for (SimulatedNode node : scenario.cluster.nodes) {
      if (!absentNodes.contains(node)) {
        node.killProcess();
      }
      if (!node.disk.exists(DirectoryIdentity.FILE.path())
          || (excludesAbsentNodes && absentNodes.contains(node))) {
        excludedNodeIds.add(node.getNodeId());
      } else if (!absentNodes.contains(node)) {
        disks.add(node.disk);
      }
    }
    return new LocalRecovery(disks, excludedNodeIds);
  }
}
