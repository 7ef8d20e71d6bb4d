package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.message.LossMessage;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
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
}
