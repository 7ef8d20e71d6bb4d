package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.testkit.history.Event;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Kafka's Java consumers, with a request timeout of 30 s, leave silent brokers. */
class StockConsumerFailoverTest {
  private static final int CONSUMER_COUNT = 16;
  private static final int PARTITION_COUNT = 9;

  private final Scenario scenario =
      Scenario.startCluster(ClusterPlan.createDefault(3, 9, PARTITION_COUNT), /* rackCount= */ 3);
  private final List<SimulatedNode> rack =
      scenario.cluster.brokers.stream().filter(node -> node.getNodeId() % 3 == 0).toList();
  private final int[] recordCounts = new int[CONSUMER_COUNT];

  @BeforeEach
  void startConsumers() {
    List<TopicPartition> partitions =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(index -> new TopicPartition(Topics.PERMANENT.get(0), index))
            .toList();
    for (int index = 0; index < CONSUMER_COUNT; index++) {
      int consumerIndex = index;
      new StockConsumer(
          scenario.context,
          scenario.cluster,
          "consumer" + index,
          partitions,
          record -> recordCounts[consumerIndex]++);
    }
    assertDeliveryAfter(ofSeconds(4));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void leavesARackWhoseBrokersAreDemotedInTurn(int spreadMillis) {
    scenario.network.isolateHost(rack.get(0).getHost());
    scenario.runFor(ofMillis(spreadMillis));
    rack.forEach(node -> scenario.network.isolateHost(node.getHost()));

    assertDeliveryAfter(ofMillis(600));
  }

  @Test
  void listsNoBrokerOfARackThatFallsSilentInTurn() {
    assertThat(listBrokersAfterFirstDemotion(rack)).doesNotContain(rack.get(1).getNodeId());
  }

  /** A consumer may send its next metadata request to any listed broker. */
  @Test
  @ExpectedToFail(
      value = "consumer-asks-a-silent-zone: one responsive broker of the rack releases the answer",
      withExceptions = MultipleFailuresError.class)
  void listsNoBrokerOfAPartOfARackThatFallsSilentInTurn() {
    List<Integer> brokerIds = listBrokersAfterFirstDemotion(rack.subList(0, 2));

    assertAll(() -> assertThat(brokerIds).doesNotContain(rack.get(1).getNodeId()));
  }

  @Test
  @ExpectedToFail(
      value = "a refresh that the client's backoff has delayed goes to a random broker",
      withExceptions = MultipleFailuresError.class)
  void leavesARackThatFallsSilentDirectlyAfterAnotherDemotion() {
    SimulatedNode lossyBroker = scenario.cluster.brokers.get(1);
    scenario.network.setDelay(ofMillis(1), ofMillis(10));
    lossyBroker.getProcess().setReportedLoss(80);
    scenario.waitUntil(
        ofSeconds(10), () -> !scenario.cluster.getMetadata().isInService(lossyBroker.getNodeId()));

    rack.forEach(node -> scenario.network.isolateHost(node.getHost()));

    assertDeliveryAfter(ofSeconds(3));
  }

  /** A range or a round-robin assignor gives each of three members such a share. */
  @Test
  void leadsAMembersPartitionsInSeveralRacks() {
    var metadata = scenario.cluster.getMetadata();
    int[] groupIds = metadata.getTopic(Topics.PERMANENT.get(0)).groupIds();

    for (int[] indexes : new int[][] {{0, 1, 2}, {3, 4, 5}, {0, 3, 6}, {1, 4, 7}, {2, 5, 8}}) {
      assertThat(
              IntStream.of(indexes)
                  .map(index -> metadata.getPartition(groupIds[index]).leaderId())
                  .mapToObj(leaderId -> metadata.getBroker(leaderId).rack())
                  .distinct())
          .hasSizeGreaterThan(1);
    }
  }

  /** An outdated answer would make a consumer back off for at least 100 ms. */
  @Test
  void refreshesOnceAfterAKillThatMostBrokersDoNotNotice() {
    String topic = Topics.PERMANENT.get(0);
    SimulatedProducer producer = scenario.openProducer();
    scenario.network.setDelay(ofMillis(2), ofMillis(2));
    scenario.runFor(ofSeconds(2));

    killFirstLeader(topic);
    startCommitToFirstPartition(producer, topic);
    scenario.runFor(ofMillis(80));

    // A consumer that bootstrapped from that broker loses two connections, and backs off by itself.
    assertThat(IntStream.of(recordCounts).filter(count -> count == PARTITION_COUNT))
        .hasSizeLessThanOrEqualTo(CONSUMER_COUNT / 4);
  }

  @Test
  void asksNoSilentBrokerThatItHasLeftEarlier() {
    rack.get(0).getProcess().pauseFor(ofSeconds(2));
    scenario.runFor(ofSeconds(8));
    // The refresh after this failure lists the first broker again.
    scenario.cluster.brokers.get(4).killProcess();
    scenario.cluster.brokers.get(4).startProcess();
    assertDeliveryAfter(ofSeconds(8));

    rack.forEach(node -> scenario.network.isolateHost(node.getHost()));

    assertDeliveryAfter(ofMillis(600));
  }

  @Test
  void readsAMovedPartitionWhileTheSuccessorsOtherPartitionsAreIdle() {
    String topic = Topics.PERMANENT.get(0);
    SimulatedProducer producer = scenario.openProducer();
    scenario.network.setDelay(ofMillis(3), ofMillis(3));
    killFirstLeader(topic);
    scenario.runFor(ofMillis(150));

    startCommitToFirstPartition(producer, topic);
    scenario.runFor(ofMillis(150));

    assertThat(recordCounts).containsOnly(PARTITION_COUNT + 1);
  }

  /** Isolates the first of {@code silentNodes} 60 ms before the others. */
  private List<Integer> listBrokersAfterFirstDemotion(List<SimulatedNode> silentNodes) {
    SimulatedNode first = silentNodes.get(0);
    SimulatedNode healthy = scenario.cluster.brokers.get(1);
    var client = new BlockingKafkaClient(scenario, /* isJava= */ true);
    client.callNode(healthy, new MetadataRequestData());
    scenario.network.isolateHost(first.getHost());
    scenario.runFor(ofMillis(60));
    silentNodes.forEach(node -> scenario.network.isolateHost(node.getHost()));
    scenario.context.simulator.runUntil(
        () -> !scenario.cluster.getMetadata().isInService(first.getNodeId()), ofSeconds(2));
    scenario.runFor(ofMillis(5));

    CompletableFuture<AbstractResponse> answer = new CompletableFuture<>();
    client.connections.sendToNode(
        healthy.getNodeId(),
        new MetadataRequestData(),
        (error, response) -> answer.complete(response));
    scenario.waitUntil(ofSeconds(2), answer::isDone);
    return ((MetadataResponse) answer.join()).brokers().stream().map(Node::id).toList();
  }

  private void killFirstLeader(String topic) {
    scenario
        .cluster
        .findLeader(scenario.cluster.getMetadata().getTopic(topic).groupIds()[0])
        .killProcess();
  }

  private void startCommitToFirstPartition(SimulatedProducer producer, String topic) {
    scenario.startCheckout(
        producer,
        new CheckoutAttempt.Script(
            Event.Api.TRANSACTION,
            Event.Intent.COMMIT,
            List.of(new CheckoutAttempt.Target(topic, 0)),
            0,
            Duration.ZERO));
  }

  /** Writes one record to each partition after {@code delay}, which every consumer must get. */
  private void assertDeliveryAfter(Duration delay) {
    int expectedCount = recordCounts[0] + PARTITION_COUNT;
    SimulatedProducer producer = scenario.openProducer();
    scenario.runFor(delay);
    scenario.commitTransaction(producer);
    scenario.runFor(ofMillis(200));
    assertAll(() -> assertThat(recordCounts).containsOnly(expectedCount));
  }
}
