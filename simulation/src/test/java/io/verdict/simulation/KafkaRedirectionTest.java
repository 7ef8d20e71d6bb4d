package io.verdict.simulation;

import static io.verdict.simulation.BlockingKafkaClient.createFirstProduce;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.server.kafka.connection.KafkaConnection;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListTransactionsRequest;
import org.apache.kafka.common.requests.ListTransactionsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** What Kafka clients are told by a leader that no longer serves. Durations are simulated time. */
class KafkaRedirectionTest {
  private static final String TOPIC = Topics.PERMANENT.get(0);

  private final Scenario scenario = Scenario.startCluster(3, 6, 12);
  private PartitionMetadata partition;
  private SimulatedNode leader;

  /** Requests arrive on loop 0, and the partition belongs to another loop. */
  @BeforeEach
  void selectPartition() {
    scenario.runFor(ofSeconds(4));
    int groupId =
        Arrays.stream(scenario.cluster.getMetadata().getTopic(TOPIC).groupIds())
            .filter(id -> scenario.cluster.findLeader(id).findLoop(id).context().loopIndex() > 0)
            .findFirst()
            .orElseThrow();
    partition = scenario.cluster.getMetadata().getPartition(groupId);
    leader = scenario.cluster.findLeader(groupId);
  }

  @Test
  void consumerWithAShortRequestTimeoutLeavesItsOnlyPausedBroker() {
    assertDeliveryAfterPause(ofSeconds(4));
  }

  @Test
  @ExpectedToFail(
      value = "consumer-waits-for-paused-broker: no other broker has a request to answer",
      withExceptions = MultipleFailuresError.class)
  void consumerWithTheDefaultRequestTimeoutLeavesItsOnlyPausedBroker() {
    assertDeliveryAfterPause(ofSeconds(30));
  }

  private void assertDeliveryAfterPause(Duration requestTimeout) {
    var client =
        new KafkaProtocolClient(scenario.context, scenario.cluster, "consumer", /* isJava= */ true);
    client.requestTimeout = requestTimeout;
    KafkaReader reader = new KafkaReader(client, 1, List.of(getTopicPartition()));
    scenario.runFor(ofSeconds(2));
    leader.getProcess().pause();
    scenario.runFor(ofSeconds(2));

    long checkoutId = scenario.commitTransaction(scenario.openProducer()).checkout.id;

    assertAll(() -> scenario.waitUntil(ofSeconds(10), () -> reader.countRecords(checkoutId) == 1));
  }

  @Test
  void isolatedLeaderEndsParkedFetch() {
    Exchange fetch = startParkedFetch();
    scenario.network.isolateHost(leader.getHost());
    assertThat(fetch.awaitResponse(ofSeconds(2)).errorCounts())
        .containsKey(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void isolatedLeaderReportsNoEndOffsetOnceItHasSuccessor() {
    scenario.network.isolateHost(leader.getHost());
    scenario.waitUntil(
        ofSeconds(2), () -> !leader.equals(scenario.cluster.findLeader(partition.groupId())));
    var query =
        new ListOffsetsPartition()
            .setPartitionIndex(partition.partitionIndex())
            .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP);
    var request =
        ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_COMMITTED)
            .setTargetTimes(
                ListOffsetsRequest.toListOffsetsTopics(Map.of(getTopicPartition(), query)))
            .build((short) 6);
    assertThat(new Exchange(leader, request).awaitResponse(ofSeconds(2)).errorCounts())
        .containsOnlyKeys(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void isolatedLeaderRedirectsTransactionalWrite() {
    var producer =
        new BlockingKafkaClient(scenario, /* isJava= */ true).initializeProducer("checkout");
    scenario.network.isolateHost(leader.getHost());
    scenario.runFor(ofSeconds(5));
    var request =
        new ProduceRequest(
            createFirstProduce(
                "checkout", producer, getTopicPartition(), new SimpleRecord(new byte[1])),
            KafkaRequests.getVersion(ApiKeys.PRODUCE, /* usesProtocolV1= */ false));
    assertThat(new Exchange(leader, request).awaitResponse(ofSeconds(2)).errorCounts())
        .containsOnlyKeys(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void isolatedLeaderNamesNoLeaderAndClosesConnection() {
    scenario.network.isolateHost(leader.getHost());
    scenario.runFor(ofSeconds(3));
    Exchange exchange = requestMetadata(leader);
    assertThat(awaitLeaderId(exchange)).isEqualTo(-1);
    assertThat(exchange.isClosed).isTrue();
  }

  @Test
  void isolatedBrokerListsBrokersThatMayHaveRecovered() {
    SimulatedNode follower = findFollower();
    follower.getProcess().pause();
    scenario.runFor(ofSeconds(1));
    scenario.network.isolateHost(leader.getHost());
    follower.getProcess().resume();
    scenario.runFor(ofSeconds(3));
    var response = (MetadataResponse) requestMetadata(leader).awaitResponse(ofMillis(100));
    assertThat(response.brokersById()).containsKey(follower.getNodeId());
  }

  @Test
  void listedBrokersListEveryTransactionalIdWhileOneIsHidden() {
    List<String> transactionalIds =
        IntStream.range(0, 48).mapToObj(index -> "job-" + index).toList();
    var client = new BlockingKafkaClient(scenario, /* isJava= */ true);
    transactionalIds.forEach(client::initializeProducer);
    SimulatedNode pausedBroker = scenario.cluster.brokers.get(0);
    pausedBroker.getProcess().pause();
    scenario.runFor(ofMillis(600));
    pausedBroker.getProcess().resume();
    scenario.runFor(ofSeconds(2));
    var metadata = (MetadataResponse) requestMetadata(pausedBroker).awaitResponse(ofSeconds(1));
    assertThat(scenario.cluster.getMetadata().getBroker(pausedBroker.getNodeId()).alive()).isTrue();
    assertThat(metadata.brokersById()).doesNotContainKey(pausedBroker.getNodeId());

    var request =
        new ListTransactionsRequest.Builder(new ListTransactionsRequestData()).build((short) 0);
    assertThat(
            scenario.cluster.brokers.stream()
                .filter(node -> metadata.brokersById().containsKey(node.getNodeId()))
                .map(node -> new Exchange(node, request))
                .toList()
                .stream()
                .map(exchange -> exchange.awaitResponse(ofSeconds(3)))
                .flatMap(
                    response ->
                        ((ListTransactionsResponse) response).data().transactionStates().stream())
                .map(state -> state.transactionalId())
                .filter(id -> id.startsWith("job-")))
        .containsExactlyInAnyOrderElementsOf(transactionalIds);
  }

  @Test
  void isolatedBrokerNamesNoCoordinatorAndClosesConnection() {
    scenario.network.isolateHost(leader.getHost());
    scenario.runFor(ofSeconds(3));
    var data =
        new FindCoordinatorRequestData()
            .setKeyType(FindCoordinatorRequest.CoordinatorType.TRANSACTION.id())
            .setCoordinatorKeys(List.of("checkout"));
    Exchange exchange = new Exchange(leader, new FindCoordinatorRequest.Builder(data).build());
    assertThat(exchange.awaitResponse(ofMillis(100)).errorCounts())
        .containsOnlyKeys(Errors.COORDINATOR_NOT_AVAILABLE);
    assertThat(exchange.isClosed).isTrue();
  }

  @Test
  void leaderWithoutControllersKeepsServing() {
    scenario.cluster.controllers.forEach(SimulatedNode::killProcess);
    scenario.runFor(ofSeconds(5));
    Exchange exchange = requestMetadata(leader);
    assertThat(awaitLeaderId(exchange)).isEqualTo(leader.getNodeId());
    assertThat(exchange.isClosed).isFalse();
  }

  @Test
  void endsFetchOfPartitionOnStalledLoop() {
    Exchange fetch = startParkedFetch();
    leader
        .getProcess()
        .stallLoop(leader.findLoop(partition.groupId()).context().loopIndex(), ofSeconds(20));
    assertThat(fetch.awaitResponse(ofMillis(300)).errorCounts())
        .containsKey(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void promptsAConsumerOnceForAPausedBroker() {
    Exchange first = startParkedFetch();
    findFollower().getProcess().pause();
    assertThat(first.awaitResponse(ofMillis(300)).errorCounts())
        .containsKey(Errors.NOT_LEADER_OR_FOLLOWER);

    Exchange second = startParkedFetch();
    scenario.runFor(ofSeconds(2));

    assertThat(scenario.cluster.getMetadata().getBroker(findFollower().getNodeId()).alive())
        .isFalse();
    assertThat(second.response).isNull();
  }

  @Test
  void omitsPausedBrokerFromMetadata() {
    leader.getProcess().pause();
    scenario.runFor(ofMillis(300));
    SimulatedNode successor = scenario.cluster.findLeader(partition.groupId());
    var response = (MetadataResponse) requestMetadata(successor).awaitResponse(ofMillis(100));
    assertThat(response.brokersById()).hasSize(5).doesNotContainKey(leader.getNodeId());
  }

  @Test
  void firstMetadataAfterLeaderIsKilledNamesItsSuccessor() {
    scenario.network.setDelay(ofMillis(20), ofMillis(20));
    leader.killProcess();
    // A client notices the disconnection after one hop, and its request takes another.
    scenario.runFor(ofMillis(40));

    Exchange exchange = requestMetadata(findFollower());
    scenario.runFor(ofMillis(200));

    assertThat(awaitLeaderId(exchange))
        .isNotEqualTo(leader.getNodeId())
        .isEqualTo(scenario.cluster.getMetadata().getPartition(partition.groupId()).leaderId());
  }

  @Test
  void metadataWaitsOnlyOnceForSuccessorThatNobodyAppoints() {
    scenario.cluster.controllers.forEach(SimulatedNode::killProcess);
    leader.killProcess();
    scenario.runFor(ofMillis(10));

    Exchange held = requestMetadata(findFollower());
    scenario.runFor(ofMillis(500));

    assertThat(awaitLeaderId(held)).isEqualTo(leader.getNodeId());
    scenario.runFor(ofSeconds(1));
    assertThat(awaitLeaderId(requestMetadata(findFollower()))).isEqualTo(leader.getNodeId());
  }

  private SimulatedNode findFollower() {
    return scenario.cluster.brokers.stream()
        .filter(node -> !node.equals(leader) && node.findPartition(partition.groupId()) != null)
        .findFirst()
        .orElseThrow();
  }

  private TopicPartition getTopicPartition() {
    return new TopicPartition(TOPIC, partition.partitionIndex());
  }

  private Exchange startParkedFetch() {
    var data = new FetchRequest.PartitionData(Uuid.ZERO_UUID, 0, -1, 1 << 20, Optional.empty());
    Exchange fetch =
        new Exchange(
            leader,
            FetchRequest.Builder.forConsumer(
                    (short) 12, 60_000, 1, Map.of(getTopicPartition(), data))
                .build());
    scenario.runFor(ofMillis(100));
    assertThat(fetch.response).isNull();
    return fetch;
  }

  private Exchange requestMetadata(SimulatedNode node) {
    return new Exchange(node, new MetadataRequest.Builder(List.of(TOPIC), false).build());
  }

  private int awaitLeaderId(Exchange exchange) {
    var response = (MetadataResponse) exchange.awaitResponse(ofMillis(100));
    return response
        .data()
        .topics()
        .find(TOPIC)
        .partitions()
        .get(partition.partitionIndex())
        .leaderId();
  }

  /** One request on a connection of its own. */
  private final class Exchange extends UnboundedKafkaTransport {
    private final RequestHeader header;
    private ByteBuffer response;
    private boolean isClosed;

    Exchange(SimulatedNode node, AbstractRequest request) {
      header = new RequestHeader(request.apiKey(), request.version(), "test", 1);
      node.getProcess()
          .getLoops()
          .get(0)
          .execute(
              () -> {
                KafkaConnection connection = node.getKafkaNode().openConnection(0, this);
                connection.receiveRequest(request.serializeWithHeader(header));
              });
    }

    AbstractResponse awaitResponse(Duration timeout) {
      scenario.waitUntil(timeout, () -> response != null);
      return AbstractResponse.parseResponse(response, header);
    }

    @Override
    public void sendResponse(ByteBuffer bytes) {
      response = bytes;
    }

    @Override
    public void close() {
      isClosed = true;
    }
  }
}
