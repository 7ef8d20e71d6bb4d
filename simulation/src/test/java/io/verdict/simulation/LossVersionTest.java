package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.ClusterLoss;
import io.verdict.client.ClusterStatus;
import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.message.LossMessage;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.protocol.net.Versions;
import io.verdict.server.health.ClusterSurvey;
import io.verdict.server.health.Diagnosis;
import io.verdict.server.health.Problem;
import io.verdict.server.node.ComponentConfigs;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Losses at about the time of an upgrade. */
class LossVersionTest {
  private static final ClusterPlan PLAN = ClusterPlan.createDefault(3, 3, 1);

  @Test
  void survivorThatKnowsNoClusterVersionDeclaresTheLoss() throws IOException {
    Scenario scenario = new Scenario(PLAN);
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            target.equals("node2")
                    && (message instanceof RaftMessage.Append || message instanceof MetadataUpdate)
                ? SimulatedNetwork.Interceptor.DROP
                : 0);
    scenario.runFor(Duration.ofSeconds(5));
    scenario.cluster.controllers.subList(0, 2).forEach(SimulatedNode::eraseDisk);
    scenario.cluster.brokers.forEach(SimulatedNode::eraseDisk);
    // The recovered metadata log would otherwise raise the version before the shards recover.
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            target.equals("node2") && message instanceof MetadataUpdate
                ? SimulatedNetwork.Interceptor.DROP
                : 0);

    OutcomeClients clients = new OutcomeClients(scenario);
    new SimulatedRecovery(scenario).recoverCluster();

    assertThat(clients.getLoss().lossesByShard().values())
        .hasSize(PLAN.shardCount())
        .allMatch(LossMessage.ShardLoss::needsAcknowledgement);
  }

  /** Cluster version 2 logs a loss exactly as release 0.2 does. */
  @Test
  void restoreEndsVersion1AndItsLossNeedsNoAcknowledgementAfterAnUpgrade() throws IOException {
    Scenario scenario = startClusterAtVersion1();
    SimulatedCluster cluster = scenario.cluster;
    OutcomeClients clients = new OutcomeClients(scenario);
    clients.createTopic();

    ClusterCopy.createBackup(scenario, clients.getNow()).replaceDisks(cluster.nodes);
    assertVersionAfterRestart(scenario, Versions.V2);
    cluster.nodes.forEach(node -> node.setComponents(PLAN.components()));
    assertVersionAfterRestart(scenario, Versions.LATEST);

    assertThat(clients.getLoss().lossesByShard()).hasSize(PLAN.shardCount());
    clients.commitNewKey(clients.openProducer(null), "order");
  }

  /** The shards declare the restore without that broker, so release 0.1 cannot read their logs. */
  @Test
  void restoreEndsVersion1BeforeEveryNodeHasConnected() throws IOException {
    Scenario scenario = startClusterAtVersion1();
    SimulatedCluster cluster = scenario.cluster;
    ClusterCopy.createBackup(scenario, new OutcomeClients(scenario).getNow())
        .replaceDisks(cluster.nodes);

    cluster.nodes.subList(0, 5).forEach(SimulatedNode::startProcess);
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getMetadata().getClusterVersion()).isEqualTo(Versions.V2);
  }

  /** A survey reads the metadata first, and asks the nodes and the shards afterwards. */
  @Test
  void healthReportsNoVersion1BesideADeclaredLoss() throws IOException {
    Scenario scenario = startClusterAtVersion1();
    OutcomeClients clients = new OutcomeClients(scenario);
    ClusterStatus backupStatus = clients.waitFor(clients.admin.describeClusterAsync());
    ClusterCopy.createBackup(scenario, clients.getNow()).replaceDisks(scenario.cluster.nodes);
    assertVersionAfterRestart(scenario, Versions.V2);

    assertThat(listProblemKinds(backupStatus, ClusterLoss.NONE))
        .contains(Problem.Kind.OLD_CLUSTER_VERSION);
    assertThat(listProblemKinds(backupStatus, clients.getLoss()))
        .doesNotContain(Problem.Kind.OLD_CLUSTER_VERSION);
  }

  private static List<Problem.Kind> listProblemKinds(ClusterStatus status, ClusterLoss loss) {
    ClusterSurvey survey = new ClusterSurvey(status, List.of(), List.of(), loss);
    return new Diagnosis(survey).getProblems().stream().map(Problem::kind).toList();
  }

  private static Scenario startClusterAtVersion1() {
    ComponentConfigs latest = PLAN.components();
    ComponentConfigs limited =
        new ComponentConfigs(
            latest.storage(),
            latest.raft(),
            latest
                .controller()
                .withSettings(Versions.V1, latest.controller().minBalancedWriteRate()),
            latest.coordinator(),
            latest.broker());
    return Scenario.startCluster(new ClusterPlan(3, 3, 0, 3, 1, limited));
  }

  private static void assertVersionAfterRestart(Scenario scenario, int expectedVersion) {
    scenario.cluster.nodes.forEach(SimulatedNode::killProcess);
    scenario.cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(scenario.cluster.getMetadata().getClusterVersion()).isEqualTo(expectedVersion);
  }
}
