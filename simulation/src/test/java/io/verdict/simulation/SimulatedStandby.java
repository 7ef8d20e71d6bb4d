package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import io.verdict.protocol.net.EventLoop;
import io.verdict.server.backup.archive.Manifest;
import io.verdict.server.backup.archive.ObjectStore;
import io.verdict.server.backup.archive.Promotion;
import io.verdict.server.backup.call.Steps;
import io.verdict.server.backup.restore.NodeRestorer;
import io.verdict.server.backup.restore.RestoredCluster;
import io.verdict.server.backup.restore.StandbyNode;
import io.verdict.server.identity.RestoreInProgress;
import io.verdict.testkit.simulator.SimulatedDisk;
import io.verdict.testkit.simulator.SimulatedKeyValueStores;
import io.verdict.testkit.simulator.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A process of {@code verdict backup follow} for each node of {@code primary}, under a supervisor.
 */
final class SimulatedStandby {
  final Map<Integer, Follower> followers = new TreeMap<>();

  /** Without it, the nodes' reads of data objects fail. */
  boolean readsData = true;

  private final RunContext context;
  private final SimulatedCluster primary;
  private final ObjectStore store;
  private final ObjectStore operatorStore;
  private final String name;

  final class Follower implements StandbyNode.Listener {
    final SimulatedDisk disk = new SimulatedDisk(context.simulator);
    final SimulatedKeyValueStores stores = new SimulatedKeyValueStores(context.random);
    SimulatedProcess process;
    CompletableFuture<RestoredCluster> result;
    Manifest appliedPoint;

    /** It may have lost power between its last write and its exit. */
    boolean isComplete() {
      return disk.exists("identity") && !disk.exists(RestoreInProgress.FILE.path());
    }

    @Override
    public void onApplied(Manifest point) {
      appliedPoint = point;
    }

    @Override
    public void onFailure(String detail) {}
  }

  SimulatedStandby(RunContext context, SimulatedCluster primary, ObjectStore store, String name) {
    this.context = context;
    this.primary = primary;
    this.store =
        MemoryArchiveStore.interceptCalls(
            store,
            (methodName, objectName) -> {
              if (!readsData && methodName.equals("getRange")) {
                throw new IOException("The request was lost");
              }
            });
    operatorStore = store;
    this.name = name;
    primary.nodes.forEach(node -> followers.put(node.getNodeId(), new Follower()));
  }

  /** Starts the processes that have crashed, or have failed for a cause that can pass. */
  void startNodes() {
    followers.forEach(
        (nodeId, follower) -> {
          if (follower.result != null && follower.result.isCompletedExceptionally()) {
            assertThat(
                    follower
                        .result
                        .handle((unused, failure) -> Throwables.getStackTraceAsString(failure))
                        .join())
                .containsAnyOf("no restore point", "have expired", "was lost");
            follower.process.kill();
          }
          if ((follower.process == null || !follower.process.isAlive()) && !follower.isComplete()) {
            startNode(nodeId, follower);
          }
        });
  }

  private void startNode(int nodeId, Follower follower) {
    SimulatedProcess process = context.simulator.startProcess(name + nodeId, 1);
    process.attachDisk(follower.disk);
    EventLoop loop = process.getLoops().get(0);
    var target =
        new NodeRestorer.Target(
            nodeId,
            follower.disk,
            follower.stores,
            primary.plan.components().storage(),
            loop,
            process,
            readBytes -> {});
    follower.process = process;
    follower.result =
        Steps.completeNow()
            .thenComposeAsync(
                unused ->
                    new StandbyNode(
                            RestoredBackup.createArchive(process, store), target, name, follower)
                        .followArchive(),
                loop);
  }

  void crashNode(SimulatedNode node) {
    Follower follower = followers.get(node.getNodeId());
    if (follower.process != null) {
      follower.process.losePower();
    }
  }

  Promotion promoteStandby(boolean isPlanned) {
    CompletableFuture<Promotion> promotion =
        new SimulatedArchiver(context, primary, operatorStore, "operator")
            .startPromotion(name, isPlanned);
    context.waitUntil("the promotion is stored", Duration.ofMinutes(1), promotion::isDone);
    return promotion.join();
  }

  /** Waits for the promotion, and returns a new simulation with the standby's cluster. */
  Scenario startCluster() {
    waitForPromotion();
    Scenario scenario = RestoredBackup.createStoppedScenario(context, primary.plan);
    replaceCluster(scenario);
    return scenario;
  }

  void waitForPromotion() {
    context.waitUntil(
        "the standby's nodes are complete",
        Duration.ofMinutes(1),
        () -> {
          startNodes();
          return followers.values().stream().allMatch(Follower::isComplete);
        });
    context.simulator.runFor(Duration.ofMillis(200));
    primary.nodes.forEach(this::crashNode);
  }

  void replaceCluster(Scenario scenario) {
    followers.forEach(
        (nodeId, follower) ->
            scenario
                .cluster
                .nodes
                .get(nodeId)
                .restoreBackup(
                    new SimulatedNode.Backup(follower.disk, Map.of(0L, follower.stores))));
    RestoredBackup.startNodes(scenario);
  }
}
