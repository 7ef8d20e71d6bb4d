package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.verdict.client.Committed;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.LossMessage;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.NodeMessage;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.testkit.simulator.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that a restore or a recovery has separated meet again. */
class ConflictingHistoryTest {
  private final Scenario scenario = Scenario.startCluster(3, 4, 1);
  private final SimulatedCluster cluster = scenario.cluster;
  private final OutcomeClients clients = new OutcomeClients(scenario);
  private ClusterCopy backup;

  @BeforeEach
  void runAfterBackup() throws IOException {
    clients.createTopic();
    backup = ClusterCopy.createBackup(scenario, clients.getNow());
    startNodes(cluster.nodes);
    commitKey("original");
  }

  @ParameterizedTest
  @CsvSource({"6, false", "6, true", "0, false", "0, true"})
  void nodeThatMissedTheRestoreIsRefused(int nodeId, boolean startsFirst) {
    SimulatedNode lateNode = cluster.nodes.get(nodeId);
    List<Long> directoryIds = listDirectoryIds();
    lateNode.killProcess();
    backup.replaceDisks(listOtherNodes(lateNode));
    if (startsFirst) {
      startNodes(List.of(lateNode));
    }
    startNodes(listOtherNodes(lateNode));
    commitKey("restored");
    startNodes(cluster.nodes);

    assertThat(lateNode.isServing()).isFalse();
    assertThat(listDirectoryIds()).isEqualTo(directoryIds);
    assertCommitted("restored");

    lateNode.eraseDisk();
    startNodes(cluster.nodes);
    assertThat(lateNode.isServing()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void controllerThatIsDownSinceTheBackupLeadsNothing(boolean wasRestored, boolean hasEmptyPeer)
      throws IOException {
    if (wasRestored) {
      backup.replaceDisks(cluster.nodes);
      startNodes(cluster.nodes);
    }
    SimulatedNode lateNode = cluster.controllers.get(0);
    backup = ClusterCopy.createBackup(scenario, clients.getNow());
    startNodes(listOtherNodes(lateNode));
    commitKey("lost");
    backup.replaceDisks(listOtherNodes(lateNode));
    if (hasEmptyPeer) {
      // Its answer completes the late node's startup check.
      cluster.controllers.get(2).eraseDisk();
    }
    startNodes(List.of(lateNode, cluster.controllers.get(2)));
    startNodes(cluster.nodes);

    if (hasEmptyPeer) {
      assertThat(cluster.findLeader(GroupIds.METADATA)).isNull();
    } else {
      assertThat(lateNode.isServing()).isFalse();
      commitKey("restored");
    }

    backup.replaceDisks(List.of(lateNode));
    startNodes(cluster.nodes);
    assertThat(lateNode.isServing()).isTrue();
  }

  @Test
  void nodeOfAnAbandonedRestoreIsRefused() {
    List<Long> directoryIds = listDirectoryIds();
    ClusterCopy original = ClusterCopy.copyNodes(scenario);
    backup.replaceDisks(cluster.nodes);
    startNodes(cluster.nodes);
    SimulatedNode restoredNode = cluster.brokers.get(3);
    restoredNode.killProcess();
    original.replaceDisks(listOtherNodes(restoredNode));
    startNodes(cluster.nodes);

    assertThat(restoredNode.isServing()).isFalse();
    assertThat(listDirectoryIds()).isEqualTo(directoryIds);
    assertCommitted("original");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void singleRestoredNodeIsRebuilt(int nodeId) {
    SimulatedNode node = cluster.nodes.get(nodeId);
    long directoryId = node.getDirectoryId();
    backup.replaceDisks(List.of(node));
    startNodes(cluster.nodes);

    assertThat(node.isServing()).isTrue();
    assertThat(node.getDirectoryId()).isNotEqualTo(directoryId);
    assertCommitted("original");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void restoredNodesDoNotContactTheBrokersOfTheBackup(boolean hasEmptyNodes, boolean recovers)
      throws IOException {
    SimulatedNode originalBroker = cluster.brokers.get(3);
    backup.replaceDisks(cluster.nodes);
    List<Message> messages = new ArrayList<>();
    SimulatedProcess process = scenario.context.simulator.startProcess(originalBroker.getHost(), 1);
    process.setLocalIdentity(originalBroker.getProcess().getIdentity());
    assertThatCode(
            () ->
                process.listen(
                    originalBroker.config.listener(),
                    loopIndex -> (connection, message) -> messages.add(message)))
        .doesNotThrowAnyException();
    if (hasEmptyNodes) {
      cluster.controllers.get(0).eraseDisk();
      cluster.brokers.get(0).eraseDisk();
    }
    startNodes(listOtherNodes(originalBroker));
    if (recovers) {
      cluster.controllers.subList(0, 2).forEach(SimulatedNode::eraseDisk);
      new SimulatedRecovery(scenario).recoverCluster(List.of(originalBroker));
    }

    assertThat(messages).noneMatch(Message.NodeOnly.class::isInstance);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void directoriesThatARecoveryReplacedFormNoMajority(boolean wasRestored) throws IOException {
    if (wasRestored) {
      backup.replaceDisks(cluster.nodes);
      startNodes(cluster.nodes);
    }
    ClusterCopy volumes = ClusterCopy.copyNodes(scenario);
    List<SimulatedNode> replacedNodes = cluster.controllers.subList(0, 2);
    List<Long> replacedIds = listDirectoryIds().subList(0, 2);
    replacedNodes.forEach(SimulatedNode::eraseDisk);
    new SimulatedRecovery(scenario).recoverCluster();

    cluster.nodes.forEach(SimulatedNode::losePower);
    volumes.replaceDisks(replacedNodes);
    replacedNodes.forEach(node -> node.expectHalt("a recovery replaced"));
    startNodes(listOtherNodes(cluster.controllers.get(2)));

    assertThat(replacedNodes)
        .noneMatch(node -> node.isServing() && replacedIds.contains(node.getDirectoryId()));
  }

  @Test
  void runningBrokersThatMissedTheRestoreHalt() {
    List<SimulatedNode> lateNodes = cluster.brokers.subList(2, 4);
    List<SimulatedNode> restoredNodes = cluster.nodes.subList(0, 5);
    lateNodes.forEach(this::pauseLateNode);
    backup.replaceDisks(restoredNodes);
    startNodes(restoredNodes);

    lateNodes.forEach(node -> node.getProcess().resume());
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(lateNodes).noneMatch(SimulatedNode::isAlive);
    assertThat(restoredNodes).allMatch(SimulatedNode::isServing);
  }

  /** A limit of the fault model: to running brokers, a restore looks like a controller outage. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isolatedBrokersAcknowledgeWritesAfterARestoreUnlessTheyWereStopped(boolean areStopped) {
    int groupId = cluster.getMetadata().getTopic("outcomes").groupIds()[0];
    SimulatedNode leader = cluster.findLeader(groupId);
    List<SimulatedNode> lateNodes = cluster.getHosts(groupId);
    List<SimulatedNode> restoredNodes =
        cluster.nodes.stream().filter(node -> !lateNodes.contains(node)).toList();
    lateNodes.forEach(scenario.simulation.monitor::excludeNode);
    scenario.network.partitionHosts(
        lateNodes.stream().map(SimulatedNode::getHost).toList(),
        restoredNodes.stream().map(SimulatedNode::getHost).toList());
    if (areStopped) {
      lateNodes.forEach(SimulatedNode::killProcess);
    }
    backup.replaceDisks(restoredNodes);
    startNodes(cluster.nodes);

    if (areStopped) {
      assertThat(lateNodes).allMatch(SimulatedNode::isAlive).noneMatch(SimulatedNode::isServing);
    } else {
      ProduceRequestData request =
          KafkaRequests.createProduce(
              null,
              new TopicPartition("outcomes", 0),
              MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])));
      assertThat(new BlockingKafkaClient(scenario, /* isJava= */ true).callNode(leader, request))
          .isEqualTo(Errors.NONE);
    }
  }

  @Test
  void runningControllerThatMissedTheRestorePublishesNothing() {
    SimulatedNode lateNode = cluster.controllers.get(2);
    SimulatedNode emptyNode = cluster.brokers.get(3);
    // Each registration raises the metadata version.
    for (int round = 0; round < 10; round++) {
      cluster.brokers.forEach(SimulatedNode::killProcess);
      startNodes(cluster.brokers);
    }
    pauseLateNode(lateNode);
    backup.replaceDisks(listOtherNodes(lateNode));
    emptyNode.eraseDisk();
    startNodes(listOtherNodes(lateNode));
    // The subscriptions arrive before the other controllers' refusals.
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            target.equals(lateNode.getHost()) && !source.equals(emptyNode.getHost())
                ? Duration.ofMillis(300).toNanos()
                : 0);

    lateNode.getProcess().resume();
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(getMetadataVersion(emptyNode))
        .isEqualTo(getMetadataVersion(cluster.controllers.get(0)));
    assertThat(lateNode.isAlive()).isFalse();
    assertThat(listOtherNodes(lateNode)).allMatch(SimulatedNode::isServing);
  }

  @Test
  void retirementOfTheAbandonedHistoryDiscardsNoRestoredDirectory() {
    SimulatedNode lateNode = cluster.brokers.get(2);
    SimulatedNode emptyNode = cluster.brokers.get(3);
    NodeIdentity lateIdentity = lateNode.getProcess().getIdentity();
    NodeIdentity retired = cluster.controllers.get(0).getProcess().getIdentity();
    backup.replaceDisks(cluster.nodes);
    emptyNode.eraseDisk();
    startNodes(listOtherNodes(lateNode));

    sendAsNode(
        lateIdentity,
        emptyNode,
        new LossMessage.RetireDirectories(Map.of(retired.directoryId(), retired.incarnationId())));
    cluster.nodes.forEach(SimulatedNode::killProcess);
    startNodes(listOtherNodes(lateNode));

    assertThat(cluster.controllers.get(0).getDirectoryId()).isEqualTo(retired.directoryId());
  }

  @Test
  void runOfAClonedControllerIsNotPublished() {
    SimulatedNode broker = cluster.brokers.get(0);
    NodeIdentity original = cluster.controllers.get(0).getProcess().getIdentity();
    NodeIdentity clone =
        new NodeIdentity(
            original.clusterId(),
            original.nodeId(),
            original.directoryId(),
            original.incarnationId() + 1);

    sendAsNode(clone, broker, new NodeMessage.StartupQuery());

    assertThat(clients.sendRequest(broker, 0, new LossMessage.ConfirmRuns(List.of(), null)))
        .isInstanceOfSatisfying(
            LossMessage.RunsConfirmed.class,
            runs ->
                assertThat(runs.incarnationIdsByDirectoryId())
                    .containsEntry(original.directoryId(), original.incarnationId()));
  }

  @Test
  void controllersAtOtherAddressesHaltNoNode() {
    SimulatedNode broker = cluster.brokers.get(0);
    for (SimulatedNode controller : cluster.controllers) {
      sendAsNode(controller.getProcess().getIdentity(), broker, new LossMessage.HistoryConflict());
    }

    assertThat(broker.isServing()).isTrue();
  }

  /** Sends from a host that is no part of the cluster. */
  private void sendAsNode(NodeIdentity identity, SimulatedNode target, Message message) {
    SimulatedProcess process = scenario.context.simulator.startProcess("other-host", 1);
    process.setLocalIdentity(identity);
    var loop = process.getLoops().get(0);
    loop.execute(
        () ->
            loop.connect(target.config.listener(), 0, (connection, response) -> {}).send(message));
    scenario.runFor(Duration.ofSeconds(2));
    process.kill();
  }

  private void pauseLateNode(SimulatedNode node) {
    node.expectHalt("not from the same restore");
    scenario.simulation.monitor.excludeNode(node);
    node.getProcess().pause();
  }

  private static long getMetadataVersion(SimulatedNode node) {
    return node.getLoops().get(0).context().cluster().getMetadata().getVersion();
  }

  private void commitKey(String key) {
    var producer = clients.openProducer(null);
    assertThat(clients.commitKey(producer, key, clients.getNow())).isInstanceOf(Committed.class);
    clients.waitFor(producer.closeAsync());
    scenario.runFor(Duration.ofSeconds(2));
  }

  private void assertCommitted(String key) {
    assertThat(clients.waitFor(clients.admin.lookupKeyAsync(key)).state())
        .isEqualTo(KeyState.COMMITTED);
  }

  private List<SimulatedNode> listOtherNodes(SimulatedNode excluded) {
    return cluster.nodes.stream().filter(node -> !node.equals(excluded)).toList();
  }

  private List<Long> listDirectoryIds() {
    return cluster.nodes.stream().map(SimulatedNode::getDirectoryId).toList();
  }

  private void startNodes(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::startProcess);
    scenario.runFor(Duration.ofSeconds(10));
  }
}
