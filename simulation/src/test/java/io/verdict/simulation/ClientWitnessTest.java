package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.client.Aborted;
import io.verdict.client.ClusterLoss;
import io.verdict.client.Committed;
import io.verdict.client.Transaction;
import io.verdict.client.Unknown;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.LossMessage;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.transaction.Handle;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Every node returns to a plain copy, which only a client can notice. */
class ClientWitnessTest {
  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final SimulatedCluster cluster = scenario.cluster;
  private final OutcomeClients clients = new OutcomeClients(scenario);

  @BeforeEach
  void createTopic() {
    clients.createTopic();
  }

  @Test
  void runningClientGetsNoContradictingAnswer() {
    var producer = clients.openProducer(null);
    ClusterCopy copies = ClusterCopy.copyNodes(scenario);
    startNodes();
    Handle handle = clients.commitNewKey(producer, "order");

    copies.replaceDisks(cluster.nodes);
    var outcome = clients.admin.resolveOutcomeAsync(handle);
    startNodes();

    clients.assertError(outcome, ErrorCode.OUTCOME_LOST);
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(clients.commitKey(producer, "order", null)).isInstanceOf(Unknown.class);
    }
    assertThat(clients.commitKey(producer, "new", clients.getNow())).isInstanceOf(Committed.class);
  }

  @Test
  void openTransactionDoesNotCommitWithoutItsRecords() {
    var producer = clients.openProducer(null);
    clients.waitFor(clients.admin.closeAsync());
    ClusterCopy copies = ClusterCopy.copyNodes(scenario);
    isolateOtherClients();
    startNodes();
    Transaction transaction = clients.flushTransaction(producer);

    copies.replaceDisks(cluster.nodes);
    var outcome = producer.commitTransactionAsync(transaction);
    startNodes();

    assertThat(clients.waitFor(outcome)).isNotInstanceOf(Committed.class);
  }

  @Test
  void runOfADirectoryThatWasSetAsideProvesNoRollback() throws IOException {
    SimulatedNode broker = cluster.brokers.get(0);
    long incarnationId = broker.getProcess().getIdentity().incarnationId();
    broker.killProcess();
    broker.disk.delete("checkpoint");
    startNodes();

    Message request =
        new LossMessage.ConfirmRuns(
            List.of(new LossMessage.ObservedRun(incarnationId, 3_600_000)), null);
    assertThat(clients.sendRequest(broker, 0, request))
        .isInstanceOf(LossMessage.RunsConfirmed.class);
    assertThat(clients.getLoss()).isEqualTo(ClusterLoss.NONE);
  }

  @Test
  void restartDeclaresNoLoss() {
    var producer = clients.openProducer(null);
    for (int round = 0; round < 3; round++) {
      cluster.nodes.forEach(SimulatedNode::losePower);
      startNodes();
      clients.commitNewKey(producer, "order-" + round);
    }
    assertThat(clients.getLoss()).isEqualTo(ClusterLoss.NONE);
  }

  /** A limit of the fault model: without a witness, a rollback is identical to a restart. */
  @Test
  void lostCommitIsAbortedAfterARollbackWithoutAWitness() {
    var producer = clients.openProducer(null);
    Handle handle = loseCommitWithoutAWitness(producer, ClusterCopy.copyNodes(scenario));

    OutcomeClients observer = new OutcomeClients(scenario);
    assertThat(observer.resolveHandle(handle)).isInstanceOf(Aborted.class);
    observer.commitNewKey(observer.openProducer(null), "order");
  }

  @Test
  void lostCommitIsReportedAfterARestoreWithoutAWitness() throws IOException {
    var producer = clients.openProducer(null);
    Handle handle =
        loseCommitWithoutAWitness(producer, ClusterCopy.createBackup(scenario, clients.getNow()));

    OutcomeClients observer = new OutcomeClients(scenario);
    observer.assertError(observer.admin.resolveOutcomeAsync(handle), ErrorCode.OUTCOME_LOST);
    assertThat(observer.commitKey(observer.openProducer(null), "order", null))
        .isInstanceOfSatisfying(
            Unknown.class,
            unknown -> assertThat(unknown.reason()).isEqualTo(Unknown.Reason.OUTCOME_LOST));
  }

  @Test
  @ExpectedToFail(
      value = "client-keeps-rolled-back-metadata: a silent connection counts as a source",
      withExceptions = MultipleFailuresError.class)
  void runningClientReplacesItsMetadataWhileAFormerConnectionSeemsOpen() {
    ClusterCopy copies = ClusterCopy.copyNodes(scenario);
    startNodes();
    for (int number = 0; number < 20; number++) {
      clients.waitFor(clients.admin.createTopicAsync("lost-" + number, 1, Map.of()));
    }
    // This controller stays down, and closes no connection.
    SimulatedNode silent = cluster.controllers.get(0);
    silent.losePower();
    cluster.nodes.forEach(SimulatedNode::killProcess);
    copies.replaceDisks(cluster.nodes);
    cluster.nodes.stream()
        .filter(node -> !node.equals(silent))
        .forEach(SimulatedNode::startProcess);
    scenario.runFor(Duration.ofSeconds(20));

    var actual = clients.waitFor(clients.admin.listTopicsAsync());
    assertAll(() -> assertThat(actual).noneMatch(name -> name.startsWith("lost-")));
  }

  private Handle loseCommitWithoutAWitness(
      VerdictProducer<String, String> producer, ClusterCopy copies) {
    isolateOtherClients();
    startNodes();
    Handle handle = clients.commitNewKey(producer, "order");
    clients.killProcess();

    copies.replaceDisks(cluster.nodes);
    startNodes();
    return handle;
  }

  /** The scenario's own clients would be witnesses too. */
  private void isolateOtherClients() {
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof LossMessage.ConfirmRuns && !source.equals("application")
                ? SimulatedNetwork.Interceptor.DROP
                : 0);
  }

  private void startNodes() {
    cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(5));
  }
}
