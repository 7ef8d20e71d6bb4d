package io.verdict.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.RaftMessage;
import io.verdict.protocol.metadata.AdminOperation.CreateTopic;
import io.verdict.protocol.metadata.AdminOperation.ReassignPartition;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingPartitionReassignment;
import org.apache.kafka.common.requests.AbstractResponse;
import org.junit.jupiter.api.Test;

class AddedReplicaTest {
  private final Scenario scenario = Scenario.startCluster(1, 3, 1);
  private final KafkaProtocolClient client =
      new KafkaProtocolClient(scenario.context, scenario.cluster, "kafka", true);

  @Test
  void listsReassignmentUntilTheAddedReplicasVote() {
    scenario.performOperation(new CreateTopic("single", 1, 1, Map.of()));
    int groupId = requireNonNull(scenario.cluster.getMetadata().getTopic("single")).groupIds()[0];
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof RaftMessage.Append append && append.groupId() == groupId
                ? SimulatedNetwork.Interceptor.DROP
                : 0);

    scenario.performOperation(new ReassignPartition("single", 0, new int[] {1, 2, 3}));
    // A restarted broker gets a snapshot.
    scenario.cluster.nodes.get(3).killProcess();
    scenario.cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(listReassignments())
        .singleElement()
        .satisfies(reassignment -> assertThat(reassignment.addingReplicas()).hasSize(2));

    scenario.simulation.setInterceptor((source, target, message) -> 0);
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(listReassignments()).isEmpty();
  }

  private List<OngoingPartitionReassignment> listReassignments() {
    CompletableFuture<AbstractResponse> result = new CompletableFuture<>();
    client
        .getLoop()
        .execute(
            () ->
                client.sendToNode(
                    3,
                    new ListPartitionReassignmentsRequestData().setTopics(null),
                    (error, response) -> result.complete(response)));
    scenario.waitUntil(Duration.ofSeconds(10), result::isDone);
    return ((ListPartitionReassignmentsResponseData) result.join().data())
        .topics().stream().flatMap(topic -> topic.partitions().stream()).toList();
  }
}
