package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.Unknown;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.KeyState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The nodes that a recovery excluded start with their old disks, and reach no recovered node. */
class ExcludedMajorityTest {
  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final SimulatedCluster cluster = scenario.cluster;
  private final List<SimulatedNode> excludedNodes =
      List.of(
          cluster.controllers.get(0),
          cluster.controllers.get(1),
          cluster.brokers.get(0),
          cluster.brokers.get(1));
  private OutcomeClients clients = new OutcomeClients(scenario);
  private ClusterCopy oldDisks;

  @BeforeEach
  void loseOneCommitAndRecover() throws IOException {
    clients.createTopic();
    var producer = clients.openProducer("shop");
    // A checkpoint stores the commit index.
    scenario.runFor(Duration.ofSeconds(40));
    cluster.controllers.get(2).killProcess();
    clients.commitNewKey(producer, "lost");
    oldDisks = ClusterCopy.copyNodes(scenario);
    excludedNodes.forEach(SimulatedNode::eraseDisk);
    new SimulatedRecovery(scenario).recoverCluster();
    clients.acknowledgeLoss(clients.getLoss());
  }

  @Test
  void runningClientsGetNoAnswerFromTheOldGeneration() throws IOException {
    var producer = clients.openProducer(null);
    clients.commitNewKey(producer, "later");

    ClusterCopy recoveredDisks = startOldGeneration();

    var resolution = clients.admin.resolveKeyAsync("later");
    assertThat(clients.commitKey(producer, "later", null)).isInstanceOf(Unknown.class);
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(resolution).isNotDone();

    recoveredDisks.replaceDisks(cluster.nodes);
    cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(clients.waitFor(resolution).state()).isEqualTo(KeyState.COMMITTED);
    assertThat(clients.commitKey(producer, "later", null))
        .isInstanceOfSatisfying(
            Committed.class, committed -> assertThat(committed.duplicate()).isTrue());
  }

  @Test
  void oldGenerationAnswersNoHandleOfTheLaterOne() {
    Handle anonymousCommit = clients.commitNewKey(clients.openProducer(null), "first");
    Handle namedCommit = clients.commitNewKey(clients.openProducer("shop"), "second");
    Handle committedKey = clients.createKeyHandle("second");
    Handle closedKey = clients.createKeyHandle("lost");
    assertThat(clients.resolveHandle(closedKey)).isInstanceOf(Aborted.class);

    startOldGeneration();
    restartClients();
    clients.openProducer("shop");

    for (Handle handle : List.of(anonymousCommit, namedCommit, committedKey, closedKey)) {
      clients.assertError(clients.admin.resolveOutcomeAsync(handle), ErrorCode.OUTCOME_LOST);
    }
  }

  @Test
  void runningClientFollowsARestoreOfTheEarlierGeneration() throws IOException {
    oldDisks.replaceDisks(cluster.nodes);
    ClusterCopy.createBackup(scenario, clients.getNow()).replaceDisks(cluster.nodes);
    cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(clients.getLoss().needsAcknowledgement()).isTrue();
  }

  /** Stops every recovered node, and returns their disks. */
  private ClusterCopy startOldGeneration() {
    ClusterCopy recoveredDisks = ClusterCopy.copyNodes(scenario);
    oldDisks.replaceDisks(excludedNodes);
    excludedNodes.forEach(SimulatedNode::startProcess);
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(excludedNodes).allMatch(SimulatedNode::isServing);
    return recoveredDisks;
  }

  private void restartClients() {
    clients.killProcess();
    clients = new OutcomeClients(scenario);
  }
}
