package io.verdict.simulation;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.verdict.server.backup.archive.AsyncArchive;
import io.verdict.server.backup.archive.ChainReader;
import io.verdict.server.backup.archive.Manifest;
import io.verdict.server.backup.archive.ObjectStore;
import io.verdict.server.backup.call.Steps;
import io.verdict.server.backup.restore.MetadataReader;
import io.verdict.server.backup.restore.NodeRestorer;
import io.verdict.testkit.simulator.SimulatedDisk;
import io.verdict.testkit.simulator.SimulatedKeyValueStores;
import io.verdict.testkit.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Restores the points of an online backup, as {@code verdict backup restore} does. */
final class RestoredBackup {
  private RestoredBackup() {}

  /**
   * Returns a new simulation, later than {@code original}, in which the cluster of {@code point}
   * has all its replicas.
   */
  static Scenario startCopy(
      RunContext original, ClusterPlan plan, ObjectStore store, Manifest point) {
    Scenario scenario = createStoppedScenario(original, plan);
    replaceCluster(scenario, store, point);
    return scenario;
  }

  static Scenario createStoppedScenario(RunContext original, ClusterPlan plan) {
    Scenario scenario = new Scenario(plan);
    scenario.cluster.nodes.forEach(SimulatedNode::killProcess);
    scenario.runFor(Duration.ofNanos(original.getNowNanos()).plusSeconds(1));
    return scenario;
  }

  static void replaceCluster(Scenario scenario, ObjectStore store, Manifest point) {
    scenario.cluster.nodes.forEach(SimulatedNode::eraseDisk);
    // A broker that registered after the cut starts empty.
    List<Integer> brokerIds =
        runProcess(
                scenario,
                process ->
                    new MetadataReader(createArchive(process, store))
                        .readCluster(point, /* isLossless= */ false))
            .listBrokerIds();
    scenario.cluster.nodes.stream()
        .filter(node -> node.isController() || brokerIds.contains(node.getNodeId()))
        .forEach(node -> restoreNode(scenario, store, point, node));
    startNodes(scenario);
  }

  static void startNodes(Scenario scenario) {
    scenario.simulation.monitor.resetHistory();
    scenario.cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(3));
    scenario.waitUntilReplicated();
  }

  /** The power fails directly after the restore. */
  static void restoreNode(
      Scenario scenario, ObjectStore store, Manifest point, SimulatedNode node) {
    restoreNode(scenario, store, point, node, new SimulatedDisk(scenario.context.simulator));
  }

  static void restoreNode(
      Scenario scenario,
      ObjectStore store,
      Manifest point,
      SimulatedNode node,
      SimulatedDisk disk) {
    RunContext context = scenario.context;
    SimulatedKeyValueStores stores = new SimulatedKeyValueStores(context.random, context.simulator);
    runProcess(
        scenario,
        process -> {
          process.attachDisk(disk);
          AsyncArchive archive = createArchive(process, store);
          var target =
              new NodeRestorer.Target(
                  node.getNodeId(),
                  disk,
                  stores,
                  scenario.cluster.plan.components().storage(),
                  process.getLoops().get(0),
                  process,
                  readBytes -> {});
          return NodeRestorer.restoreNode(archive, point, target);
        });
    node.restoreBackup(new SimulatedNode.Backup(disk, Map.of(0L, stores)));
  }

  /** Reads every piece, as {@code verdict backup verify} does. */
  static void verifyPoint(Scenario scenario, ObjectStore store, Manifest point) {
    runProcess(
        scenario,
        process ->
            ChainReader.readAllGroups(createArchive(process, store), point)
                .readPieces(piece -> Steps.completeNow()));
  }

  static void readGroups(Scenario scenario, ObjectStore store, Manifest point, int[] groupIds) {
    runProcess(
        scenario,
        process ->
            new ChainReader(
                    createArchive(process, store),
                    point,
                    Maps.toMap(Ints.asList(groupIds), groupId -> -1L))
                .readPieces(piece -> Steps.completeNow()));
  }

  static AsyncArchive createArchive(SimulatedProcess process, ObjectStore store) {
    return new AsyncArchive(process.getLoops().get(0), process, store);
  }

  private static <T> T runProcess(
      Scenario scenario, Function<SimulatedProcess, CompletableFuture<T>> action) {
    SimulatedProcess process = scenario.context.simulator.startProcess("restore", 1);
    CompletableFuture<T> result =
        Steps.completeNow()
            .thenComposeAsync(unused -> action.apply(process), process.getLoops().get(0));
    scenario.waitUntil(Duration.ofSeconds(60), result::isDone);
    process.losePower();
    return result.join();
  }
}
