package io.verdict.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.ProxyMessage.ProxyResponse;
import io.verdict.protocol.metadata.AdminOperation.DrainBroker;
import io.verdict.protocol.net.Versions;
import io.verdict.server.kafka.connection.KafkaConnection;
import io.verdict.server.runtime.MemoryBudget;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One broker serves every partition to a client with the request versions of kafkajs. */
class KafkaProxyTest {
  private static final TopicPartition PARTITION = new TopicPartition("payments", 0);
  private static final int MAX_FETCH_BYTES = 1 << 20;

  private Scenario scenario;
  private int groupId;
  private SimulatedNode leader;

  /** It has no replica of the partition. */
  private SimulatedNode proxy;

  private Client client;

  @BeforeEach
  void startCluster() {
    startCluster(ClusterPlan.createDefault(3, 4, 1));
  }

  @Test
  void everyBrokerNamesTheSameProxyUntilItFails() {
    List<Integer> leaderIds = listLeaderIds();
    assertThat(leaderIds).hasSize(1);

    scenario.cluster.nodes.get(leaderIds.get(0)).killProcess();
    scenario.runFor(ofSeconds(2));

    assertThat(listLeaderIds()).hasSize(1).doesNotContainAnyElementsOf(leaderIds);
  }

  @Test
  void clientThatNamesItsLibraryHasNoProxy() {
    client.exchangeRequest(
        new ApiVersionsRequest(
            new ApiVersionsRequestData().setClientSoftwareName("kgo").setClientSoftwareVersion("1"),
            (short) 3));

    assertThat(client.listLeaderIds()).hasSize(4);
    assertThat(getError(client.exchangeRequest(createProduce("a"))))
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void upgradedBrokersAreProxiesAtClusterVersion3() {
    startCluster(Scenario.limitClusterVersion(ClusterPlan.createDefault(3, 4, 1), Versions.V3));

    assertThat(getError(client.exchangeRequest(createProduce("a")))).isEqualTo(Errors.NONE);
    everyBrokerNamesTheSameProxyUntilItFails();
  }

  @Test
  void namesTheLeadersWhileABrokerMayBeUnableToForward() {
    startClusterWithBrokerOfUnknownRelease();

    List<Integer> expectedIds =
        IntStream.of(scenario.cluster.getMetadata().getTopic(PARTITION.topic()).groupIds())
            .mapToObj(id -> scenario.cluster.findLeader(id).getNodeId())
            .toList();
    assertThat(Set.copyOf(expectedIds)).hasSizeGreaterThan(1);
    assertThat(client.listLeaderIdsByPartition()).isEqualTo(expectedIds);
  }

  /**
   * A limit: kafkajs retries a call only at the brokers that have not answered it. A call to one
   * partition has no other broker, so its retry is always sent.
   */
  @Test
  void onlyACallToOnePartitionIsSafeWhileABrokerMayBeUnableToForward() {
    startClusterWithBrokerOfUnknownRelease();
    List<Integer> firstLeaderIds = client.listLeaderIdsByPartition();
    int drainedId = firstLeaderIds.get(0);
    List<Integer> answeringIds = firstLeaderIds.stream().filter(id -> id != drainedId).toList();

    scenario.performOperation(new DrainBroker(drainedId, /* draining= */ true));
    scenario.runFor(ofSeconds(10));

    List<Integer> laterLeaderIds = client.listLeaderIdsByPartition();
    List<Integer> retryIds =
        IntStream.range(0, firstLeaderIds.size())
            .filter(index -> firstLeaderIds.get(index) == drainedId)
            .mapToObj(laterLeaderIds::get)
            .toList();
    assertThat(retryIds).doesNotContain(-1).containsAnyElementsOf(answeringIds);

    client = new Client(scenario.cluster.nodes.get(laterLeaderIds.get(PARTITION.partition())));
    assertThat(getError(client.exchangeRequest(createProduce("a")))).isEqualTo(Errors.NONE);
    assertThat(readValues()).containsExactly("a");
  }

  /** Otherwise the retry of the call's other parts would skip this broker. */
  @Test
  void newLeaderRefusesOneRequestWhileThereIsNoProxy() {
    startClusterWithBrokerOfUnknownRelease();
    assertThat(getError(client.exchangeRequest(createProduce("a")))).isEqualTo(Errors.NONE);

    scenario.runFor(ofSeconds(60));
    assertThat(client.listLeaderIds()).contains(proxy.getNodeId());

    assertThat(getError(client.exchangeRequest(createProduce("b"))))
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(getError(client.exchangeRequest(createProduce("c")))).isEqualTo(Errors.NONE);
    assertThat(readValues()).containsExactly("a", "c");
  }

  /** kafkajs forgets a broker that closes its connection, and otherwise asks it for metadata. */
  @Test
  void isolatedProxyDisconnectsItsClient() {
    scenario.network.isolateHost(proxy.getHost());
    client.sendRequest(createProduce("a"));
    scenario.runFor(ofSeconds(10));

    assertThat(client.connection.isClosed()).isTrue();
    assertThat(client.responses).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 900_000})
  void readsAWideBacklogFromItsLeadersOnce(int recordBytes) {
    int partitionCount = 60;
    scenario.performOperation(Topics.createOperation("wide", partitionCount));
    scenario.runFor(ofSeconds(2));
    MemoryRecords batch =
        MemoryRecords.withRecords(Compression.NONE, createRecord("a".repeat(recordBytes)));
    Map<TopicPartition, FetchRequest.PartitionData> positions = new LinkedHashMap<>();
    for (int index = 0; index < partitionCount; index++) {
      TopicPartition partition = new TopicPartition("wide", index);
      client.exchangeRequest(
          new ProduceRequest(KafkaRequests.createProduce(null, partition, batch), (short) 7));
      positions.put(partition, createPosition(0));
    }
    AtomicInteger forwardedCount = new AtomicInteger();
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          if (message instanceof ProxyResponse response && response.result() != null) {
            forwardedCount.addAndGet(response.result().batches().size());
          }
          return 0;
        });

    for (int fetchCount = 0; positions.containsValue(createPosition(0)); fetchCount++) {
      assertThat(fetchCount).isLessThan(partitionCount);
      var response = (FetchResponse) client.exchangeRequest(createFetch(positions, 1_000));
      assertThat(getError(response)).isEqualTo(Errors.NONE);
      response.data().responses().get(0).partitions().stream()
          .filter(data -> FetchResponse.recordsSize(data) > 0)
          .forEach(
              data ->
                  positions.put(
                      new TopicPartition("wide", data.partitionIndex()), createPosition(1)));
    }

    int[] groupIds = scenario.cluster.getMetadata().getTopic("wide").groupIds();
    assertThat(forwardedCount)
        .hasValue(
            (int)
                IntStream.of(groupIds)
                    .filter(id -> scenario.cluster.findLeader(id) != proxy)
                    .count());
  }

  @Test
  void forwardsWritesReadsOffsetQueriesAndDeletions() {
    List<String> values = IntStream.range(0, 20).mapToObj(String::valueOf).toList();
    values.forEach(value -> client.sendRequest(createProduce(value)));
    values.forEach(value -> assertThat(getError(client.awaitResponse())).isEqualTo(Errors.NONE));

    assertThat(readValues()).isEqualTo(values);
    assertThat(findOffset(ListOffsetsRequest.LATEST_TIMESTAMP)).isEqualTo(20);
    assertThat(getError(client.exchangeRequest(createDeletion(5)))).isEqualTo(Errors.NONE);
    assertThat(findOffset(ListOffsetsRequest.EARLIEST_TIMESTAMP)).isEqualTo(5);
    assertThat(getError(client.exchangeRequest(createFetch(0, 0))))
        .isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitingFetchGetsTheNextRecord(boolean pausesLeader) {
    Client consumer = new Client(proxy);
    consumer.exchangeRequest(createFetch(0, 0));
    if (pausesLeader) {
      leader.getProcess().pause();
    }
    // Several reads of the leader end without records.
    scenario.runFor(ofSeconds(4));
    consumer.exchangeRequest(createFetch(0, 0));
    consumer.sendRequest(createFetch(0, 60_000));
    scenario.runFor(ofSeconds(6));

    client.exchangeRequest(createProduce("a"));

    assertThat(getValues(consumer.awaitResponse())).containsExactly("a");
  }

  @Test
  void plainBatchThatWasNotSentFollowsAFailover() {
    leader.killProcess();
    scenario.runFor(ofMillis(5));

    assertThat(getError(client.exchangeRequest(createProduce("a")))).isEqualTo(Errors.NONE);
    assertThat(readValues()).containsExactly("a");
  }

  /** Only its client may decide to write it again. */
  @Test
  void plainBatchInDoubtIsNotRepeated() {
    assertThat(loseLeaderResponse(createProduce("a"))).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(readValues()).containsExactly("a");
  }

  @Test
  void idempotentBatchInDoubtIsRepeatedAndWrittenOnce() {
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(Compression.NONE, 5, (short) 0, 0, createRecord("a"));

    assertThat(loseLeaderResponse(createProduce(batch))).isEqualTo(Errors.NONE);
    assertThat(readValues()).containsExactly("a");
  }

  @Test
  void plainBatchIsNotRetriedAfterItsSuccessor() {
    client.exchangeRequest(createProduce("a"));
    MemoryBudget budget = leader.getKafkaNode().getResources().requestBudget;
    long availableBytes = budget.getAvailableBytes();
    budget.reserveBytes(availableBytes);
    // The leader refuses the first batch, and has memory for the second.
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          if (message instanceof ProxyResponse response && response.result() == null) {
            budget.releaseBytes(availableBytes);
          }
          return 0;
        });
    client.sendRequest(createProduce("b"));
    client.sendRequest(createProduce("c"));

    assertThat(getError(client.awaitResponse())).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(getError(client.awaitResponse())).isEqualTo(Errors.NONE);
    assertThat(readValues()).containsExactly("a", "c");
  }

  @Test
  void refusesAWriteWithoutALeader() {
    scenario.cluster.getHosts(groupId).forEach(SimulatedNode::killProcess);

    assertThat(getError(client.exchangeRequest(createProduce("a"))))
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void refusesARequestWithoutTopics() {
    var request = new ProduceRequest(new ProduceRequestData().setAcks((short) -1), (short) 7);

    assertThat(getError(client.exchangeRequest(request))).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void refusesABatchThatExceedsANativeMessage() {
    assertThat(getError(client.exchangeRequest(createProduce("a".repeat(16 << 20)))))
        .isEqualTo(Errors.MESSAGE_TOO_LARGE);
  }

  @Test
  void buffersLittleForASlowConsumerAndReleasesIt() {
    for (int index = 0; index < 60; index++) {
      client.exchangeRequest(createProduce("a".repeat(100_000)));
    }
    List<MemoryBudget> budgets =
        List.of(
            proxy.getKafkaNode().getResources().responseBudget,
            leader.getKafkaNode().getResources().responseBudget,
            leader.getKafkaNode().getResources().requestBudget);
    List<Long> initialBytes = budgets.stream().map(MemoryBudget::getAvailableBytes).toList();

    client.exchangeRequest(createFetch(0, 100));
    scenario.runFor(ofSeconds(1));

    assertThat(initialBytes.get(0) - budgets.get(0).getAvailableBytes())
        .isBetween(1L, MAX_FETCH_BYTES + 101_000L);
    assertThat(readValues()).hasSize(60);
    client.closeConnection();
    scenario.runFor(ofSeconds(3));
    assertThat(budgets).map(MemoryBudget::getAvailableBytes).isEqualTo(initialBytes);
  }

  private void startCluster(ClusterPlan plan) {
    scenario = Scenario.startCluster(plan);
    scenario.performOperation(Topics.createOperation(PARTITION.topic(), 8));
    scenario.runFor(ofSeconds(2));
    groupId = scenario.cluster.getMetadata().getTopic(PARTITION.topic()).groupIds()[0];
    leader = scenario.cluster.findLeader(groupId);
    proxy =
        scenario.cluster.brokers.stream()
            .filter(node -> node.findPartition(groupId) == null)
            .findFirst()
            .orElseThrow();
    client = new Client(proxy);
  }

  /** The client's broker restarts while another is down, and so does not learn its release. */
  private void startClusterWithBrokerOfUnknownRelease() {
    startCluster(Scenario.limitClusterVersion(ClusterPlan.createDefault(3, 4, 1), Versions.V3));
    proxy.killProcess();
    scenario.runFor(ofSeconds(3));
    leader.killProcess();
    proxy.startProcess();
    scenario.runFor(ofSeconds(5));
    client = new Client(proxy);
  }

  /** Kills the leader after it has stored the batch, while its response is in transit. */
  private Errors loseLeaderResponse(ProduceRequest request) {
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof ProxyResponse && source.equals(leader.getHost())
                ? ofSeconds(30).toNanos()
                : 0);
    client.sendRequest(request);
    scenario.runFor(ofMillis(300));
    assertThat(leader.findPartition(groupId).getLastStableOffset()).isEqualTo(1);
    leader.killProcess();
    return getError(client.awaitResponse());
  }

  private List<Integer> listLeaderIds() {
    return scenario.cluster.brokers.stream()
        .filter(SimulatedNode::isAlive)
        .flatMap(node -> new Client(node).listLeaderIds().stream())
        .distinct()
        .toList();
  }

  private List<String> readValues() {
    List<String> values = new ArrayList<>();
    long endOffset = findOffset(ListOffsetsRequest.LATEST_TIMESTAMP);
    while (values.size() < endOffset) {
      List<String> fetched = getValues(client.exchangeRequest(createFetch(values.size(), 1_000)));
      assertThat(fetched).isNotEmpty();
      values.addAll(fetched);
    }
    return values;
  }

  private long findOffset(long timestamp) {
    var query = new ListOffsetsPartition().setTimestamp(timestamp);
    var request =
        ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_COMMITTED)
            .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(Map.of(PARTITION, query)))
            .build((short) 3);
    var response = (ListOffsetsResponse) client.exchangeRequest(request);
    assertThat(getError(response)).isEqualTo(Errors.NONE);
    return response.topics().get(0).partitions().get(0).offset();
  }

  private static Errors getError(AbstractResponse response) {
    return KafkaRequests.getError(response);
  }

  private static List<String> getValues(AbstractResponse response) {
    PartitionData data = ((FetchResponse) response).data().responses().get(0).partitions().get(0);
    List<String> values = new ArrayList<>();
    for (Record record : FetchResponse.recordsOrFail(data).records()) {
      values.add(Utils.utf8(record.value()));
    }
    return values;
  }

  private static SimpleRecord createRecord(String value) {
    return new SimpleRecord(1, value.getBytes(UTF_8));
  }

  private static ProduceRequest createProduce(String value) {
    return createProduce(MemoryRecords.withRecords(Compression.NONE, createRecord(value)));
  }

  private static ProduceRequest createProduce(MemoryRecords batch) {
    return new ProduceRequest(KafkaRequests.createProduce(null, PARTITION, batch), (short) 7);
  }

  private static FetchRequest createFetch(long offset, int waitMillis) {
    return createFetch(Map.of(PARTITION, createPosition(offset)), waitMillis);
  }

  private static FetchRequest createFetch(
      Map<TopicPartition, FetchRequest.PartitionData> positions, int waitMillis) {
    return FetchRequest.Builder.forConsumer((short) 11, waitMillis, 1, positions).build((short) 11);
  }

  private static FetchRequest.PartitionData createPosition(long offset) {
    return new FetchRequest.PartitionData(
        Uuid.ZERO_UUID, offset, -1, MAX_FETCH_BYTES, Optional.empty());
  }

  private static DeleteRecordsRequest createDeletion(long offset) {
    DeleteRecordsTopic topic =
        new DeleteRecordsTopic()
            .setName(PARTITION.topic())
            .setPartitions(List.of(new DeleteRecordsPartition().setOffset(offset)));
    return new DeleteRecordsRequest.Builder(
            new DeleteRecordsRequestData().setTopics(List.of(topic)))
        .build((short) 1);
  }

  /** A connection that has sent no ApiVersions request, like most of those of kafkajs. */
  private final class Client extends UnboundedKafkaTransport {
    private static final Duration TIMEOUT = ofSeconds(10);

    private final SimulatedNode node;
    private final ArrayDeque<RequestHeader> headers = new ArrayDeque<>();
    private final ArrayDeque<ByteBuffer> responses = new ArrayDeque<>();
    private KafkaConnection connection;

    Client(SimulatedNode node) {
      this.node = node;
      runOnNode(() -> connection = node.getKafkaNode().openConnection(0, this));
    }

    AbstractResponse exchangeRequest(AbstractRequest request) {
      sendRequest(request);
      return awaitResponse();
    }

    void sendRequest(AbstractRequest request) {
      RequestHeader header = new RequestHeader(request.apiKey(), request.version(), "kafkajs", 1);
      headers.add(header);
      runOnNode(() -> connection.receiveRequest(request.serializeWithHeader(header)));
    }

    AbstractResponse awaitResponse() {
      scenario.waitUntil(TIMEOUT, () -> !responses.isEmpty());
      return AbstractResponse.parseResponse(responses.remove(), headers.remove());
    }

    List<Integer> listLeaderIds() {
      return listLeaderIdsByPartition().stream().distinct().toList();
    }

    List<Integer> listLeaderIdsByPartition() {
      var request = new MetadataRequest.Builder(List.of(PARTITION.topic()), false).build((short) 6);
      return ((MetadataResponse) exchangeRequest(request))
          .data().topics().find(PARTITION.topic()).partitions().stream()
              .map(MetadataResponsePartition::leaderId)
              .toList();
    }

    void closeConnection() {
      runOnNode(() -> connection.close());
    }

    private void runOnNode(Runnable task) {
      node.getProcess().getLoops().get(0).execute(task);
    }

    @Override
    public void sendResponse(ByteBuffer response) {
      responses.add(response);
    }

    @Override
    public void close() {}
  }
}
