package io.verdict.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.Message;
import io.verdict.protocol.metadata.ClusterDescription.Controller;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.server.node.NodeConfig;
import io.verdict.testkit.simulator.SimulatedProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Data directories start at other addresses, as a moved cluster or as a clone. */
class RelocationTest {
  private final Scenario scenario = Scenario.startCluster(3, 4, 4);
  private final SimulatedCluster cluster = scenario.cluster;
  private final int originalPort = cluster.nodes.get(0).config.listener().port();
  private final int otherPort = originalPort + 1;
  private final List<Message> messages = new ArrayList<>();

  @BeforeEach
  void storeWitnesses() {
    scenario.runFor(ofSeconds(5));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void cloneDoesNotContactAnOriginalBroker(boolean hasEmptyNode, boolean isFromEarlierRelease)
      throws IOException {
    SimulatedNode originalBroker = cluster.brokers.get(3);
    cluster.nodes.forEach(SimulatedNode::killProcess);
    listenAsOriginal(originalBroker);
    if (hasEmptyNode) {
      cluster.brokers.get(0).eraseDisk();
    }

    for (SimulatedNode node : cluster.nodes) {
      if (isFromEarlierRelease) {
        node.disk.delete("location");
      }
      if (node != originalBroker) {
        restartNode(node, otherPort, otherPort);
      }
    }
    scenario.runFor(ofSeconds(30));

    assertThat(cluster.nodes).filteredOn(SimulatedNode::isServing).hasSize(6);
    assertThat(messages).noneMatch(Message.NodeOnly.class::isInstance);
  }

  @Test
  void completeCloneDoesNotContactTheOriginalBrokers() throws IOException {
    cluster.nodes.forEach(SimulatedNode::killProcess);
    for (SimulatedNode broker : cluster.brokers) {
      listenAsOriginal(broker);
      restartNode(broker, new Address(broker.getHost() + "-clone", otherPort), otherPort);
    }
    cluster.controllers.forEach(node -> restartNode(node, otherPort, otherPort));

    assertReplication();
    assertThat(messages).noneMatch(Message.NodeOnly.class::isInstance);
  }

  /** The HTTP service's clients take their exclusions from the same predicate. */
  @Test
  void restartedNodeThatNeverMetAnOriginalBrokerDoesNotContactIt() throws IOException {
    SimulatedNode originalBroker = cluster.brokers.get(3);
    SimulatedNode emptyBroker = cluster.brokers.get(0);
    cluster.nodes.forEach(SimulatedNode::killProcess);
    listenAsOriginal(originalBroker);
    emptyBroker.eraseDisk();
    cluster.nodes.stream()
        .filter(node -> !node.equals(originalBroker))
        .forEach(node -> restartNode(node, otherPort, otherPort));
    scenario.runFor(ofSeconds(10));
    restartNode(emptyBroker, otherPort, otherPort);
    scenario.runFor(ofSeconds(10));

    var context = emptyBroker.getLoops().get(0).context();
    context.loop().execute(() -> context.cluster().getConnection(originalBroker.getNodeId(), 0));
    scenario.runFor(ofSeconds(5));

    assertThat(messages).noneMatch(Message.NodeOnly.class::isInstance);
  }

  @Test
  void movedNodesReachBrokersThatKeptTheirAddresses() {
    List<SimulatedNode> unmovedBrokers = cluster.brokers.subList(0, 2);
    for (SimulatedNode node : cluster.nodes) {
      restartNode(node, unmovedBrokers.contains(node) ? originalPort : otherPort, otherPort);
    }

    assertReplication();
  }

  @Test
  void clusterReturnsToItsFormerAddresses() {
    // The two pairs of brokers do not learn each other's new addresses.
    for (int index = 0; index < 4; index += 2) {
      cluster.nodes.forEach(SimulatedNode::killProcess);
      cluster.controllers.forEach(node -> restartNode(node, otherPort, otherPort));
      cluster
          .brokers
          .subList(index, index + 2)
          .forEach(node -> restartNode(node, otherPort, otherPort));
      scenario.runFor(ofSeconds(10));
    }
    cluster.nodes.forEach(node -> restartNode(node, originalPort, originalPort));

    assertReplication();
  }

  @Test
  void brokersReturnToTheirFormerAddressesWithoutTheControllers() {
    cluster.nodes.forEach(node -> restartNode(node, otherPort, otherPort));
    assertReplication();

    cluster.brokers.forEach(node -> restartNode(node, originalPort, otherPort));

    assertReplication();
  }

  /** A controller that has just changed its address takes every run for a former one. */
  @Test
  void brokerThatStartsWithMovedControllersReachesRunningBrokers() {
    SimulatedNode startingBroker = cluster.brokers.get(0);
    cluster.controllers.forEach(node -> restartNode(node, otherPort, otherPort));
    restartNode(startingBroker, originalPort, otherPort);
    scenario.runFor(ofSeconds(10));

    var context = startingBroker.getLoops().get(0).context();
    List<Connection> connections = new ArrayList<>();
    context
        .loop()
        .execute(
            () ->
                connections.add(
                    context.cluster().getConnection(cluster.brokers.get(1).getNodeId(), 0)));
    scenario.runFor(ofSeconds(1));

    assertThat(connections).singleElement().isNotNull();
  }

  /** Only the other replacement runs, which has never met the returning directory. */
  @Test
  void movedClusterRejectsADirectoryThatARecoveryExcluded() throws IOException {
    cluster.nodes.forEach(node -> restartNode(node, otherPort, otherPort));
    assertReplication();
    SimulatedNode returning = cluster.controllers.get(0);
    SimulatedNode.Backup retiredDisk = returning.createBackup();
    cluster.controllers.subList(0, 2).forEach(SimulatedNode::eraseDisk);
    new SimulatedRecovery(scenario).recoverCluster();

    cluster.nodes.forEach(SimulatedNode::killProcess);
    returning.restoreBackup(retiredDisk);
    returning.expectHalt("a recovery replaced");
    cluster.controllers.subList(0, 2).forEach(SimulatedNode::startProcess);
    scenario.runFor(ofSeconds(10));

    assertThat(returning.isAlive()).isFalse();
    assertThat(returning.disk.listFiles()).noneMatch(path -> path.startsWith("suspect-"));
  }

  private void listenAsOriginal(SimulatedNode node) throws IOException {
    SimulatedProcess process = scenario.context.simulator.startProcess(node.getHost(), 1);
    process.setLocalIdentity(node.getProcess().getIdentity());
    process.listen(
        node.config.listener(), loopIndex -> (connection, message) -> messages.add(message));
  }

  private void assertReplication() {
    scenario.runFor(ofSeconds(30));
    scenario.waitUntilReplicated();
  }

  private static void restartNode(SimulatedNode node, int port, int controllerPort) {
    restartNode(node, new Address(node.getHost(), port), controllerPort);
  }

  private static void restartNode(SimulatedNode node, Address address, int controllerPort) {
    node.killProcess();
    NodeConfig config = node.config;
    List<Controller> controllers =
        config.controllers().stream()
            .map(
                controller ->
                    new Controller(
                        controller.nodeId(),
                        new Address(controller.address().host(), controllerPort)))
            .toList();
    node.config =
        new NodeConfig(
            config.nodeId(),
            config.roles(),
            controllers,
            address,
            address,
            config.rack(),
            config.shardCount(),
            config.timing());
    node.startProcess();
  }
}
