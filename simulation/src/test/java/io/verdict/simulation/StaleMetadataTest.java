package io.verdict.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.junit.jupiter.api.Test;

/** A controller that was restarted or is cut off publishes outdated metadata. */
class StaleMetadataTest {
  private static final String TOPIC = "recent";

  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final SimulatedNode broker = scenario.cluster.brokers.get(0);
  private final List<MetadataUpdate> updates = new ArrayList<>();

  private void restartWithoutAQuorum() {
    scenario.runFor(ofSeconds(35));
    scenario.performOperation(new AdminOperation.CreateTopic(TOPIC, 1, 3, Map.of()));
    scenario.cluster.nodes.forEach(SimulatedNode::killProcess);
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          if (message instanceof MetadataUpdate update) {
            updates.add(update);
          }
          return message instanceof RaftMessage ? SimulatedNetwork.Interceptor.DROP : 0;
        });
    scenario.cluster.nodes.forEach(SimulatedNode::startProcess);
    scenario.runFor(ofSeconds(15));

    var metadata = broker.getLoops().get(0).context().cluster().getMetadata();
    assertThat(metadata.getVersion()).isPositive();
    assertThat(metadata.getTopic(TOPIC)).isNull();
  }

  @Test
  void kafkaClientIsDisconnectedUntilTheMetadataIsCurrent() {
    restartWithoutAQuorum();
    var client = new BlockingKafkaClient(scenario, /* isJava= */ true);
    var request =
        new MetadataRequestData()
            .setTopics(MetadataRequest.convertToMetadataRequestTopic(List.of(TOPIC)));

    assertThat(client.callNode(broker, request)).isEqualTo(Errors.NETWORK_EXCEPTION);
    restoreQuorum();
    assertThat(client.callNode(broker, request)).isEqualTo(Errors.NONE);
  }

  @Test
  void adminClientWaitsForCurrentMetadata() {
    restartWithoutAQuorum();
    var topics = scenario.simulation.workload.resolvers.get(0).admin.listTopicsAsync();
    scenario.runFor(ofSeconds(1));
    restoreQuorum();

    assertThat(topics.getNow(List.of())).contains(TOPIC);
  }

  @Test
  void gatewayGivesProducersOnlyCurrentMetadata() {
    restartWithoutAQuorum();
    updates.clear();
    SimulatedProducer producer =
        new SimulatedProducer(
            scenario.context,
            scenario.cluster.createClientConfig(),
            1_000,
            -1,
            Scenario.TRANSACTION_TIMEOUT_MILLIS);
    scenario.runFor(ofSeconds(1));
    assertThat(updates).isEmpty();

    restoreQuorum();
    assertThat(producer.isOpen()).isTrue();
  }

  @Test
  void newAdminClientDoesNotAnswerFromAControllerThatIsCutOff() {
    SimulatedNode isolated = scenario.cluster.findLeader(GroupIds.METADATA);
    scenario.cluster.nodes.stream()
        .filter(node -> !node.equals(isolated))
        .forEach(node -> scenario.network.blockLink(node.getHost(), isolated.getHost()));
    scenario.runFor(ofSeconds(5));
    scenario.performOperation(new AdminOperation.CreateTopic(TOPIC, 1, 3, Map.of()));

    for (int index = 0; index < 20; index++) {
      var topics =
          new Resolver(scenario.context, scenario.cluster, "admin" + index).admin.listTopicsAsync();
      scenario.waitUntil(ofSeconds(5), topics::isDone);
      assertThat(topics.join()).contains(TOPIC);
    }
  }

  private void restoreQuorum() {
    scenario.simulation.setInterceptor((source, target, message) -> 0);
    scenario.runFor(ofSeconds(8));
  }
}
