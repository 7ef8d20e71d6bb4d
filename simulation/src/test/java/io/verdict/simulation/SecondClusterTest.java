package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.KeyStatus;
import io.verdict.client.Outcome;
import io.verdict.client.Unknown;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.server.health.ClusterSurvey;
import io.verdict.server.health.Diagnosis;
import io.verdict.server.health.Problem;
import io.verdict.server.health.SurveyCollector;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Every controller starts with an empty directory, as after a volume was not mounted. */
class SecondClusterTest {
  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final List<SimulatedNode> controllers = scenario.cluster.controllers;

  @Test
  void foundsNoClusterBesideRunningBrokers() {
    controllers.forEach(SimulatedNode::killProcess);
    List<SimulatedNode.Backup> volumes =
        controllers.stream().map(SimulatedNode::createBackup).toList();
    startEmptyControllers();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(controllers).noneMatch(SimulatedNode::isServing);

    controllers.forEach(
        controller -> controller.restoreBackup(volumes.get(controller.getNodeId())));
    scenario.checkPromises();
  }

  @Test
  void reportsBrokersThatStartAfterTheFounding() {
    scenario.cluster.brokers.forEach(SimulatedNode::killProcess);
    startEmptyControllers();
    scenario.runFor(Duration.ofSeconds(5));
    scenario.cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(30));

    CompletableFuture<ClusterSurvey> survey =
        new SurveyCollector(
                new Resolver(scenario.context, scenario.cluster, "health").admin,
                Duration.ofMinutes(5))
            .collectSurvey();
    scenario.waitUntil(Duration.ofSeconds(10), survey::isDone);

    assertThat(new Diagnosis(survey.join()).getStatus()).isEqualTo(Problem.Status.OUTAGE);
  }

  @Test
  void closesNoCommittedKeyWhileEveryBrokerIsDown() {
    commitKeyAndReplaceControllersWithoutBrokers();

    var state =
        new Resolver(scenario.context, scenario.cluster, "operator")
            .admin
            .resolveKeyAsync("order")
            .thenApply(KeyStatus::state)
            .exceptionally(failure -> null);
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(state.getNow(null)).isNotEqualTo(KeyState.CLOSED);
  }

  @Test
  void commitsNoKeyAgainWhileEveryBrokerIsDown() {
    commitKeyAndReplaceControllersWithoutBrokers();

    OutcomeClients laterClients = new OutcomeClients(scenario);
    var producer = laterClients.openProducer(null);
    Outcome outcome =
        laterClients.waitFor(producer.commitTransactionAsync(producer.beginTransaction("order")));

    assertThat(outcome).isInstanceOf(Unknown.class);
  }

  private void commitKeyAndReplaceControllersWithoutBrokers() {
    OutcomeClients clients = new OutcomeClients(scenario);
    clients.createTopic();
    clients.commitNewKey(clients.openProducer(null), "order");
    clients.killProcess();
    scenario.cluster.brokers.forEach(SimulatedNode::killProcess);
    startEmptyControllers();
    scenario.runFor(Duration.ofSeconds(5));
  }

  private void startEmptyControllers() {
    controllers.forEach(SimulatedNode::eraseDisk);
    scenario.simulation.monitor.resetHistory();
    controllers.forEach(SimulatedNode::startProcess);
  }
}
