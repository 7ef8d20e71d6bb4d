package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.kafka.ConsumerDefaults;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** With {@link ConsumerDefaults}, Kafka's Java consumer leaves brokers that no other can report. */
class ConsumerDefaultsFailoverTest {
  private static final String TOPIC = Topics.PERMANENT.get(0);

  private final Scenario scenario =
      Scenario.startCluster(ClusterPlan.createDefault(3, 9, 9), /* rackCount= */ 3);
  private final List<SimulatedNode> rack =
      scenario.cluster.brokers.stream().filter(node -> node.getNodeId() % 3 == 0).toList();
  private final int[] recordCounts = new int[8];
  private int partitionCount;

  @Test
  void leavesItsOnlyPausedBroker() {
    startConsumers(rack.subList(0, 1));

    rack.get(0).getProcess().pause();

    assertDeliveryAfterSeconds(7);
  }

  @Test
  void leavesItsOnlyRack() {
    startConsumers(rack);

    rack.forEach(node -> scenario.network.isolateHost(node.getHost()));

    assertDeliveryAfterSeconds(7);
  }

  @Test
  void leavesARackThatFallsSilentDirectlyAfterAnotherDemotion() {
    startConsumers(scenario.cluster.brokers);
    SimulatedNode lossyBroker = scenario.cluster.brokers.get(1);
    scenario.network.setDelay(ofMillis(1), ofMillis(10));
    lossyBroker.getProcess().setReportedLoss(80);
    scenario.waitUntil(
        ofSeconds(10), () -> !scenario.cluster.getMetadata().isInService(lossyBroker.getNodeId()));

    rack.forEach(node -> scenario.network.isolateHost(node.getHost()));

    assertDeliveryAfterSeconds(7);
  }

  private void startConsumers(List<SimulatedNode> leaders) {
    scenario.runFor(ofSeconds(2));
    int[] groupIds = scenario.cluster.getMetadata().getTopic(TOPIC).groupIds();
    List<TopicPartition> partitions =
        IntStream.range(0, groupIds.length)
            .filter(index -> leaders.contains(scenario.cluster.findLeader(groupIds[index])))
            .mapToObj(index -> new TopicPartition(TOPIC, index))
            .toList();
    partitionCount = partitions.size();
    assertThat(partitionCount).isEqualTo(leaders.size());
    for (int index = 0; index < recordCounts.length; index++) {
      int consumerIndex = index;
      new StockConsumer(
          scenario.context,
          scenario.cluster,
          "consumer" + index,
          partitions,
          ConsumerDefaults.resolveSettings(Map.of()),
          record -> recordCounts[consumerIndex]++);
    }
    assertDeliveryAfterSeconds(2);
  }

  /** Writes one record to each partition after {@code seconds}, which every consumer must get. */
  private void assertDeliveryAfterSeconds(int seconds) {
    int expectedCount = recordCounts[0] + partitionCount;
    scenario.runFor(ofSeconds(seconds));
    scenario.commitTransaction(scenario.openProducer());
    scenario.runFor(ofMillis(200));
    assertThat(recordCounts).containsOnly(expectedCount);
  }
}
