package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.AuditMessage;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.testkit.simulator.SimulatedNetwork;
import io.verdict.testkit.simulator.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One controller holds a commit that the others have overwritten, and then leads after a loss. */
@ParameterizedClass
@ValueSource(ints = {Versions.V3, Versions.V4})
class UnprovenTailTest {
  private static final String KEY = "cancelled";

  @Parameter int maxClusterVersion;

  private Scenario scenario;
  private SimulatedCluster cluster;
  private OutcomeClients clients;
  private int groupId;
  private SimulatedNode tailHolder;
  private List<SimulatedNode> otherControllers;
  private TransactionHandle kept;
  private TransactionHandle cancelled;

  @BeforeEach
  void appendCommitOnOneController() {
    scenario =
        Scenario.startCluster(
            Scenario.limitClusterVersion(ClusterPlan.createDefault(3, 3, 1), maxClusterVersion));
    cluster = scenario.cluster;
    clients = new OutcomeClients(scenario);
    clients.createTopic();
    SimulatedProcess process = scenario.context.simulator.startProcess("producer", 1);
    var producer =
        clients.waitFor(
            VerdictProducer.openAsync(
                cluster.createClientConfig(),
                new StringSerializer(),
                new StringSerializer(),
                process.getLoops().get(0)));
    kept = clients.commitNewKey(producer, "kept");
    scenario.runFor(Duration.ofSeconds(3));
    Transaction transaction = producer.beginTransaction(KEY, null);
    producer.sendRecord(transaction, new ProducerRecord<>("outcomes", KEY));
    clients.waitFor(producer.flushTransactionAsync(transaction));
    cancelled = transaction.getHandle();
    groupId = GroupIds.getShardGroupId(cancelled.transactionId().shard());
    tailHolder = cluster.findLeader(groupId);
    otherControllers =
        cluster.controllers.stream().filter(node -> !node.equals(tailHolder)).toList();
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof RaftMessage.Append append && append.groupId() == groupId
                ? SimulatedNetwork.Interceptor.DROP
                : 0);
    var commit = producer.commitTransactionAsync(transaction);
    scenario.runFor(Duration.ofMillis(50));
    assertThat(commit).isNotDone();
    process.kill();
    cluster.nodes.forEach(SimulatedNode::killProcess);
    scenario.simulation.setInterceptor((source, target, message) -> 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoreChangesNoAnswer(boolean isComplete) throws IOException {
    List<SimulatedNode> nodes = new ArrayList<>(cluster.nodes);
    if (!isComplete) {
      nodes.remove(otherControllers.get(0));
    }
    ClusterCopy backup = ClusterCopy.createBackup(scenario, nodes, node -> clients.getNow());
    cancelWithoutTailHolder();

    otherControllers.get(0).eraseDisk();
    backup.replaceDisks(nodes);
    nodes.remove(otherControllers.get(0));
    nodes.forEach(SimulatedNode::startProcess);
    scenario.runFor(Duration.ofSeconds(5));

    assertAnswersAreStable();
    if (isComplete) {
      assertThat(clients.getLoggedState(cancelled)).isEqualTo(AuditMessage.State.ABORTED);
    }
  }

  @Test
  void recoveryChangesNoAnswer() throws IOException {
    cancelWithoutTailHolder();

    otherControllers.forEach(SimulatedNode::eraseDisk);
    new SimulatedRecovery(scenario).recoverCluster();

    assertAnswersAreStable();
    clients.assertWithheld(
        clients.openProducer(null), KEY, clients.getNow(), ErrorCode.OUTCOME_LOST);
  }

  @Test
  void recoveryDeliversNoAbortedRecord() throws IOException {
    cancelWithoutTailHolder();
    otherControllers.forEach(SimulatedNode::eraseDisk);

    assertThat(new SimulatedRecovery(scenario).recoverCluster().undeliveredBatches())
        .singleElement()
        .satisfies(
            batch -> {
              assertThat(batch.handle()).isEqualTo(cancelled.toString());
              assertThat(batch.idempotencyKey()).isEqualTo(KEY);
              assertThat(batch.topic()).isEqualTo("outcomes");
              assertThat(batch.baseOffset()).isEqualTo(1);
            });

    assertOnlyKeptRecordIsDelivered();
  }

  /** The shard must still withdraw the commit after it has restarted from a snapshot. */
  @Test
  void recoveryDeliversNoAbortedRecordToALateBroker() throws IOException {
    cancelWithoutTailHolder();
    otherControllers.forEach(SimulatedNode::eraseDisk);
    new SimulatedRecovery(scenario).applyPlan(List.of());
    cluster.controllers.forEach(SimulatedNode::startProcess);
    scenario.runFor(Duration.ofSeconds(40));
    cluster.controllers.forEach(SimulatedNode::killProcess);

    assertOnlyKeptRecordIsDelivered();
  }

  /** The tail holder leads, because the other restored controller's log is shorter. */
  @Test
  void restoreWithoutAControllerDeliversNoAbortedRecord() throws IOException {
    List<SimulatedNode> nodes = new ArrayList<>(cluster.nodes);
    nodes.remove(otherControllers.get(0));
    ClusterCopy backup = ClusterCopy.createBackup(scenario, nodes, node -> clients.getNow());
    cancelWithoutTailHolder();
    otherControllers.get(0).eraseDisk();

    backup.replaceDisks(nodes);

    assertOnlyKeptRecordIsDelivered();
    assertThat(cluster.getMetadata().getClusterVersion()).isEqualTo(Versions.V4);
  }

  private void assertOnlyKeptRecordIsDelivered() {
    cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(20));
    int partitionId = cluster.getMetadata().getTopic("outcomes").groupIds()[0];
    assertThat(cluster.findLeader(partitionId).findPartition(partitionId).listOpenTransactions(1))
        .isEmpty();
    assertThat(clients.countRecords(partitionId)).as("delivered records").isEqualTo(1);
    assertThat(clients.getLoggedState(cancelled)).isEqualTo(AuditMessage.State.ABORTED);
  }

  private void cancelWithoutTailHolder() {
    otherControllers.forEach(SimulatedNode::startProcess);
    assertThat(clients.resolveHandle(cancelled)).isInstanceOf(Aborted.class);
    assertThat(clients.waitFor(clients.admin.resolveKeyAsync(KEY)).state())
        .isEqualTo(KeyState.CLOSED);
  }

  /** The second round reads the loss from snapshots. */
  private void assertAnswersAreStable() {
    for (int round = 0; round < 2; round++) {
      clients.assertError(clients.admin.resolveOutcomeAsync(cancelled), ErrorCode.OUTCOME_LOST);
      clients.assertError(clients.admin.resolveKeyAsync(KEY), ErrorCode.OUTCOME_LOST);
      assertThat(clients.resolveHandle(kept)).isInstanceOf(Committed.class);
      scenario.runFor(Duration.ofSeconds(40));
      cluster.nodes.forEach(SimulatedNode::killProcess);
      cluster.startNodes();
      scenario.runFor(Duration.ofSeconds(5));
    }
  }
}
