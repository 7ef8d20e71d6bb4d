package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.client.Committed;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.AdminResponse;
import io.verdict.protocol.message.NodeMessage.StartupAnswer;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.AdminOperation.DrainBroker;
import io.verdict.protocol.metadata.AdminOperation.UnregisterBroker;
import io.verdict.server.runtime.LoopContext;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Founding, and empty and old disks, on whole nodes. */
class NodeIdentityTest {
  @Test
  void resumesFoundingAfterAPowerLossAtEachDiskOperation() {
    for (int operationCount = 0; operationCount < 45; operationCount++) {
      Scenario scenario = new Scenario(ClusterPlan.createDefault(3, 3, 1));
      SimulatedNode founder = scenario.cluster.controllers.get(0);
      founder.disk.crashAfterOperations(operationCount);
      scenario.waitUntil(Duration.ofSeconds(20), () -> !founder.isAlive());

      founder.startProcess();

      scenario.waitUntilReplicated();
    }
  }

  @Test
  void doesNotFoundWithoutEveryController() {
    Scenario scenario = new Scenario(ClusterPlan.createDefault(3, 3, 1));
    scenario.cluster.controllers.get(2).killProcess();
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(scenario.cluster.nodes).noneMatch(SimulatedNode::isServing);

    scenario.cluster.startNodes();

    scenario.waitUntilReplicated();
  }

  @Test
  void founderThatLosesItsDiskLeavesNoNodeInAnotherCluster() {
    Scenario scenario = new Scenario(ClusterPlan.createDefault(3, 3, 1));
    SimulatedNode founder = scenario.cluster.controllers.get(0);
    scenario.runFor(Duration.ofMillis(50));
    // The other controllers have answered the founder, but do not learn of its founding.
    scenario.network.partitionHosts(List.of("node0"), List.of("node1", "node2"));
    scenario.runFor(Duration.ofSeconds(3));

    founder.eraseDisk();
    founder.startProcess();
    scenario.network.healLinks();

    scenario.waitUntilReplicated();
    scenario.checkPromises();
  }

  /** With 3 controllers, the lost founder and the late one would even count as a majority. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void delayedAnswerOfAFounderThatLostItsDiskIsNotStored(int controllerCount) {
    Scenario scenario = new Scenario(ClusterPlan.createDefault(controllerCount, 3, 1));
    AtomicBoolean isFoundingSent = new AtomicBoolean();
    scenario.simulation.setInterceptor(
        (sourceHost, targetHost, message) -> {
          if (!(message instanceof StartupAnswer answer) || answer.founding() == null) {
            return 0;
          }
          if (!targetHost.equals("node1")) {
            return SimulatedNetwork.Interceptor.DROP;
          }
          isFoundingSent.set(true);
          return Duration.ofSeconds(1).toNanos();
        });
    scenario.waitUntil(Duration.ofSeconds(5), isFoundingSent::get);
    scenario.runFor(Duration.ofMillis(10));

    scenario.cluster.controllers.get(0).eraseDisk();
    // The first founding reaches node1 after the second one was made, and before that one does.
    scenario.simulation.setInterceptor(
        (sourceHost, targetHost, message) ->
            targetHost.equals("node1")
                    && message instanceof StartupAnswer answer
                    && answer.founding() != null
                ? Duration.ofSeconds(1).toNanos()
                : 0);
    scenario.cluster.startNodes();

    scenario.waitUntilReplicated();
    scenario.checkPromises();
  }

  @Test
  void controllerThatIsStoringAFoundingPreventsASecondOne() {
    Scenario scenario = new Scenario(ClusterPlan.createDefault(3, 3, 1));
    scenario.runFor(Duration.ofMillis(50));
    scenario.network.partitionHosts(List.of("node0"), List.of("node2"));
    scenario.cluster.controllers.get(1).disk.stallFor(Duration.ofSeconds(3));
    scenario.runFor(Duration.ofSeconds(1));

    scenario.cluster.controllers.get(0).eraseDisk();
    scenario.cluster.startNodes();
    scenario.network.healLinks();

    scenario.waitUntilReplicated();
    scenario.checkPromises();
  }

  @Test
  void wipedMajorityDoesNotFoundASecondCluster() {
    Scenario scenario = Scenario.startCluster(3, 3, 1);
    List<SimulatedNode> wipedNodes = scenario.cluster.controllers.subList(0, 2);
    scenario.network.isolateHost("node2");

    wipedNodes.forEach(SimulatedNode::eraseDisk);
    scenario.cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(20));

    assertThat(wipedNodes).noneMatch(SimulatedNode::isServing);
  }

  @Test
  void raceOldCopyIsDetectedHoweverOftenItRestarts() {
    Scenario scenario = Scenario.startCluster(3, 3, 1);
    SimulatedNode node = scenario.cluster.controllers.get(1);
    long directoryId = node.getDirectoryId();
    SimulatedNode.Backup backup = node.createBackup();
    restartNode(scenario, node);
    scenario.commitTransaction(scenario.openProducer());
    scenario.runFor(Duration.ofSeconds(1));

    scenario.network.isolateHost(node.getHost());
    node.restoreBackup(backup);
    for (int count = 0; count < 5; count++) {
      restartNode(scenario, node);
      assertThat(node.isServing()).isFalse();
    }
    scenario.network.healLinks();
    scenario.waitUntil(Duration.ofSeconds(5), node::isServing);

    assertThat(node.getDirectoryId()).isNotEqualTo(directoryId);
    assertThat(node.disk.listFiles()).anyMatch(path -> path.matches("suspect-\\w+/wal/.+"));
    scenario.checkPromises();
  }

  /** No current disk knows either copy, and the second copy has evidence against the first. */
  @Test
  void keepsItsMajorityWhenCopiesOfTwoReplacedDisksReturn() {
    checkReturnOfTwoCopies(scenario -> {});
  }

  @Test
  void keepsItsMajorityWhenCopiesReturnAfterARestartOfTheWitnesses() {
    checkReturnOfTwoCopies(NodeIdentityTest::restartWitnesses);
  }

  @Test
  void keepsItsMajorityWhenACopyReturnsToOneRestartedWitness() {
    checkReturnOfTwoCopies(
        scenario -> {
          restartWitnesses(scenario);
          scenario.cluster.nodes.get(2).killProcess();
          restartNode(scenario, scenario.cluster.nodes.get(0));
        });
  }

  /** Only node1 keeps running, and it has met only the directory's predecessor. */
  @Test
  void directoryThatJoinedDuringALinkFailureKeepsItsVotes() {
    Scenario scenario = Scenario.startCluster(3, 3, 1);
    List<SimulatedNode> controllers = scenario.cluster.controllers;
    SimulatedNode joined = controllers.get(2);
    scenario.runFor(Duration.ofSeconds(2));
    scenario.disableRouting();
    scenario.network.partitionHosts(List.of("node1"), List.of("node2"));
    joined.eraseDisk();
    joined.startProcess();
    for (int count = 0; count < 10; count++) {
      controllers
          .get(1)
          .getLoops()
          .forEach(loop -> loop.context().loop().execute(loop.raft()::deposeLeaders));
      scenario.runFor(Duration.ofSeconds(3));
    }
    long directoryId = joined.getDirectoryId();

    controllers.get(0).losePower();
    joined.losePower();
    scenario.cluster.brokers.forEach(SimulatedNode::losePower);
    scenario.network.resetConnections("node1");
    scenario.network.healLinks();
    joined.startProcess();
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(joined.getDirectoryId()).isEqualTo(directoryId);
    scenario.cluster.brokers.forEach(SimulatedNode::startProcess);
    scenario.runFor(Duration.ofSeconds(5));
    scenario.commitTransaction(scenario.openProducer());
    scenario.checkPromises();
  }

  private static void restartWitnesses(Scenario scenario) {
    scenario.cluster.nodes.stream().skip(1).forEach(node -> restartNode(scenario, node));
  }

  private static void checkReturnOfTwoCopies(Consumer<Scenario> beforeFirstReturn) {
    Scenario scenario = Scenario.startClusterWithTinyStorage();
    List<SimulatedNode> nodes = scenario.cluster.nodes;
    SimulatedNode.Backup firstBackup = nodes.get(0).createBackup();
    scenario.commitTransaction(scenario.openProducer());
    scenario.runFor(Duration.ofSeconds(2));
    SimulatedNode.Backup secondBackup = nodes.get(1).createBackup();
    for (SimulatedNode node : nodes) {
      node.eraseDisk();
      commitAfterRebuild(scenario);
    }

    nodes.get(0).expectHalt("old copy");
    nodes.get(0).restoreBackup(firstBackup);
    beforeFirstReturn.accept(scenario);
    commitAfterRebuild(scenario);
    nodes.get(1).restoreBackup(secondBackup);
    nodes.get(1).startProcess();
    scenario.runFor(Duration.ofSeconds(5));

    var actual = nodes.get(0).isAlive();
    assertAll(() -> assertThat(actual).as("%s", scenario.context.getCounters()).isTrue());
    commitAfterRebuild(scenario);
    scenario.checkPromises();
  }

  private static void commitAfterRebuild(Scenario scenario) {
    scenario.waitUntil(
        Duration.ofSeconds(20),
        () -> {
          scenario.cluster.startNodes();
          return scenario.cluster.nodes.stream().allMatch(SimulatedNode::isServing)
              && scenario.cluster.isFullyReplicated();
        });
    scenario.runFor(Duration.ofSeconds(3));
    scenario.commitTransaction(scenario.openProducer());
  }

  private static void restartNode(Scenario scenario, SimulatedNode node) {
    node.killProcess();
    node.startProcess();
    scenario.runFor(Duration.ofSeconds(2));
  }

  @Test
  void raceAllNodesRestartAtOnceWithRecycledWalFiles() {
    Scenario scenario = Scenario.startClusterWithTinyStorage();
    List<Long> directoryIds = listDirectoryIds(scenario);

    for (int round = 0; round < 3; round++) {
      SimulatedProducer producer = scenario.openProducer();
      for (int count = 0; count < 200; count++) {
        scenario.commitTransaction(producer);
      }
      scenario.cluster.nodes.forEach(SimulatedNode::losePower);
      scenario.cluster.startNodes();
      scenario.waitUntil(Duration.ofSeconds(5), scenario.cluster::isFullyReplicated);
    }

    assertThat(scenario.cluster.nodes.get(0).disk.listFiles())
        .as("the first WAL file was recycled")
        .noneMatch(path -> path.matches("wal/0*[01]\\.wal"));
    assertThat(listDirectoryIds(scenario)).isEqualTo(directoryIds);
    scenario.checkPromises();
  }

  private static List<Long> listDirectoryIds(Scenario scenario) {
    return scenario.cluster.nodes.stream().map(SimulatedNode::getDirectoryId).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void raceControllerWithoutItsDataFormsNoMajorityWithALaggingOne(boolean isWiped) {
    Scenario scenario = Scenario.startCluster(3, 3, 1);
    SimulatedNode nodeA = scenario.cluster.controllers.get(0);
    SimulatedNode nodeB = scenario.cluster.controllers.get(1);
    SimulatedNode nodeC = scenario.cluster.controllers.get(2);
    SimulatedProducer producer = scenario.openProducer();
    scenario.runFor(Duration.ofSeconds(1));
    scenario.network.isolateHost(nodeB.getHost());
    SimulatedNode.Backup backup = nodeC.createBackup();
    scenario.runFor(Duration.ofSeconds(3));
    CheckoutAttempt committed = scenario.commitTransaction(producer);
    // Only the brokers are left as witnesses of C.
    scenario.runFor(Duration.ofSeconds(1));

    nodeA.killProcess();
    if (isWiped) {
      nodeC.eraseDisk();
    } else {
      nodeC.restoreBackup(backup);
    }
    nodeC.startProcess();
    // Drops the appends that the isolation has held back, which would let B catch up.
    scenario.network.resetConnections(nodeB.getHost());
    scenario.network.healLinks();
    var outcome = scenario.resolveHandle(committed);
    scenario.runFor(Duration.ofSeconds(15));
    assertThat(nodeC.isServing()).isTrue();
    assertThat(outcome).isNotDone();

    nodeA.startProcess();
    scenario.waitUntil(Duration.ofSeconds(5), outcome::isDone);
    assertThat(outcome.join()).isInstanceOf(Committed.class);
    scenario.checkPromises();
  }

  @Test
  void stopsQueryingAnUnregisteredBrokerAtStart() {
    Scenario scenario = Scenario.startCluster(3, 4, 1);
    SimulatedNode node = scenario.cluster.controllers.get(0);
    SimulatedNode broker = scenario.cluster.brokers.get(3);
    int brokerId = broker.getNodeId();
    scenario.runFor(Duration.ofSeconds(2));
    broker.killProcess();
    performOperation(scenario, new DrainBroker(brokerId, true));
    scenario.runFor(Duration.ofSeconds(20));
    performOperation(scenario, new UnregisterBroker(brokerId));
    scenario.runFor(Duration.ofSeconds(2));
    // A query to an unreachable host would delay the start by the witness timeout of 1 s.
    scenario.network.isolateHost(broker.getHost());

    node.killProcess();
    node.startProcess();
    scenario.runFor(Duration.ofMillis(800));

    assertThat(node.isServing()).isTrue();
  }

  private static void performOperation(Scenario scenario, AdminOperation operation) {
    LoopContext context = scenario.cluster.controllers.get(0).getLoops().get(0).context();
    CompletableFuture<AdminResponse> response = new CompletableFuture<>();
    Duration timeout = Duration.ofSeconds(5);
    context
        .loop()
        .execute(
            () ->
                context
                    .cluster()
                    .sendAdminRequest(operation, false, timeout.toNanos(), response::complete));
    scenario.waitUntil(timeout, response::isDone);
    assertThat(response.join().error()).as(response.join().detail()).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void deletedLogsAreDetectedWithoutAWitness() throws IOException {
    Scenario scenario = Scenario.startCluster(1, 3, 1);
    scenario.commitTransaction(scenario.openProducer());
    SimulatedNode node = scenario.cluster.controllers.get(0);
    long directoryId = node.getDirectoryId();
    scenario.cluster.nodes.forEach(SimulatedNode::killProcess);
    for (String name : List.of("wal", "checkpoint", "segments")) {
      if (node.disk.exists(name)) {
        node.disk.rename(name, "deleted-" + name);
      }
    }

    node.startProcess();
    scenario.waitUntil(Duration.ofSeconds(5), node::isServing);
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(node.getDirectoryId()).isNotEqualTo(directoryId);
    assertThat(scenario.cluster.findLeader(GroupIds.getShardGroupId(0))).isNull();
  }

  @Test
  void haltsAnOldCopyWhenItsOnlyWitnessAnswersLate() {
    Scenario scenario = Scenario.startCluster(5, 3, 1);
    SimulatedNode node = scenario.cluster.controllers.get(4);
    long directoryId = node.getDirectoryId();
    scenario.runFor(Duration.ofSeconds(1));
    scenario.disableRouting();
    scenario.network.partitionHosts(
        List.of("node4"), List.of("node0", "node2", "node3", "node5", "node6", "node7"));
    SimulatedNode.Backup backup = node.createBackup();
    scenario.runFor(Duration.ofSeconds(10));
    node.restoreBackup(backup);
    // Drops the position reports that the partition has held back.
    scenario.cluster.nodes.forEach(other -> scenario.network.resetConnections(other.getHost()));
    scenario.network.healLinks();
    scenario.network.isolateHost("node1");
    node.startProcess();
    scenario.waitUntil(Duration.ofSeconds(5), node::isServing);
    assertThat(node.getDirectoryId()).isEqualTo(directoryId);

    node.expectHalt("old copy");
    scenario.network.healLinks();
    scenario.waitUntil(Duration.ofSeconds(10), () -> !node.isAlive());

    node.startProcess();
    scenario.waitUntil(Duration.ofSeconds(5), node::isServing);
    assertThat(node.getDirectoryId()).isNotEqualTo(directoryId);
  }
}
