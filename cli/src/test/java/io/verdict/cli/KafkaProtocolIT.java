package io.verdict.cli;

import static io.verdict.cli.StockClients.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage;
import io.verdict.protocol.message.CoordinatorMessage.CloseProducer;
import io.verdict.protocol.message.CoordinatorMessage.GetTransactionStatus;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.kafka.transaction.KafkaProducerId;
import io.verdict.server.node.NodeConfig;
import io.verdict.server.node.NodeConfig.Role;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that a stock client sends only in a race, or never. */
class KafkaProtocolIT {
  private static final int LONG_WAIT_MILLIS = 300_000;

  private static TestCluster cluster;
  private static VerdictAdmin admin;
  private static LocalNode broker;

  private RawKafkaClient client;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.startCluster(1, 1, Map.of("event.loop.count", "3"));
    admin = cluster.openAdmin();
    broker = cluster.processes().getNodes(Role.BROKER).get(0);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    admin.close();
    cluster.close();
  }

  @BeforeEach
  void connectClient() throws IOException {
    client = new RawKafkaClient(broker.config().listener());
  }

  @AfterEach
  void closeClient() throws IOException {
    client.close();
  }

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    createTopic("pipelined", 3);
    for (int index = 0; index < 300; index++) {
      client.sendRequest(createProduce("pipelined", index % 3, createBatch()), 12);
      if (index % 50 == 0) {
        client.sendRequest(new MetadataRequestData(), 12);
      }
    }
    for (int index = 0; index < 300; index++) {
      assertThat(receiveProduce().baseOffset()).isEqualTo(index / 3);
      if (index % 50 == 0) {
        assertThat(client.receiveResponse(MetadataResponseData.class).brokers()).hasSize(1);
      }
    }
  }

  @Test
  void returnsOnlyChangedPartitionsOfASession() throws IOException {
    createTopic("session", 20);
    FetchResponseData full = exchangeFetch(createFetch("session", 0, IntStream.range(0, 20)));
    assertThat(getPartitions(full)).hasSize(20);

    client.sendRequest(createIncrementalFetch(full, 1), 12);
    produceFromOtherConnection("session", 7);
    assertThat(getPartitions(client.receiveResponse(FetchResponseData.class)))
        .extracting(PartitionData::partitionIndex)
        .containsExactly(7);

    // The client did not advance its offset, so it gets the same record again.
    PartitionData repeated = getPartitions(exchangeFetch(createIncrementalFetch(full, 2))).get(0);
    assertThat(FetchResponse.recordsOrFail(repeated).records())
        .extracting(record -> record.offset())
        .containsExactly(0L);

    FetchRequestData forgetting = createIncrementalFetch(full, 3).setMaxWaitMs(100);
    forgetting
        .forgottenTopicsData()
        .add(new ForgottenTopic().setTopic("session").setPartitions(List.of(7)));
    assertThat(getPartitions(exchangeFetch(forgetting))).isEmpty();
    assertThat(exchangeFetch(createIncrementalFetch(full, 3)).errorCode())
        .isEqualTo(Errors.INVALID_FETCH_SESSION_EPOCH.code());
    assertThat(
            exchangeFetch(createIncrementalFetch(full, 4).setSessionId(-full.sessionId()))
                .errorCode())
        .isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
  }

  @Test
  void completesAParkedFetchWhenItsPartitionIsDeleted() throws IOException {
    createTopic("deleted", 1);
    FetchResponseData full = exchangeFetch(createFetch("deleted", 0, IntStream.of(0)));
    client.sendRequest(createIncrementalFetch(full, 1), 12);
    admin.deleteTopic("deleted");

    assertThat(getPartitions(client.receiveResponse(FetchResponseData.class)).get(0).errorCode())
        .isIn(Errors.NOT_LEADER_OR_FOLLOWER.code(), Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
  }

  @Test
  void checksTheLeaderEpochOfAFetch() throws IOException {
    createTopic("epochs", 2);
    FetchRequestData fetch = createFetch("epochs", LONG_WAIT_MILLIS, IntStream.of(0, 1));
    fetch.topics().get(0).partitions().get(0).setCurrentLeaderEpoch(0);
    fetch.topics().get(0).partitions().get(1).setCurrentLeaderEpoch(1_000);

    assertThat(getPartitions(exchangeFetch(fetch)))
        .extracting(partition -> Errors.forCode(partition.errorCode()))
        .containsExactlyInAnyOrder(Errors.FENCED_LEADER_EPOCH, Errors.UNKNOWN_LEADER_EPOCH);
  }

  @Test
  void repeatsTheLoggedOutcomeAfterFencing() throws IOException {
    createTopic("retried", 1);
    long producerId = initProducer("retried");
    produceTransactional("retried", producerId, 0);
    assertThat(endTransaction("retried", producerId, 0, true).producerEpoch()).isEqualTo((short) 1);
    initProducer("retried");

    assertThat(endTransaction("retried", producerId, 0, true).errorCode()).isZero();
    assertThat(endTransaction("retried", producerId, 0, false).errorCode())
        .isEqualTo(Errors.INVALID_TXN_STATE.code());
    assertThat(endTransaction("retried", producerId, 1, true).errorCode())
        .isEqualTo(Errors.PRODUCER_FENCED.code());
  }

  @Test
  void abortsACommitThatOvertookAllItsRecords() throws IOException {
    long producerId = initProducer("overtaken");

    assertThat(endTransaction("overtaken", producerId, 0, true).errorCode())
        .isEqualTo(Errors.TRANSACTION_ABORTABLE.code());
    assertThat(endTransaction("overtaken", producerId, 0, false).errorCode()).isZero();
  }

  @Test
  void rollsOverToOneSuccessor() throws IOException {
    createTopic("rollover", 1);
    long producerId = initProducer("rollover");
    assertThat(produceTransactional("rollover", producerId, 32_766).errorCode()).isZero();
    EndTxnResponseData successor = endTransaction("rollover", producerId, 32_766, true);

    assertThat(successor.producerId()).isNotIn(producerId, -1L);
    assertThat(successor.producerEpoch()).isZero();
    assertThat(endTransaction("rollover", producerId, 32_766, true)).isEqualTo(successor);
    assertThat(produceTransactional("rollover", successor.producerId(), 0).errorCode()).isZero();
    assertThat(endTransaction("rollover", successor.producerId(), 0, true).errorCode()).isZero();
    assertThat(new StockClients(cluster).readPartition(new TopicPartition("rollover", 0), 2))
        .hasSize(2);

    long replacement = initProducer("rollover");
    EndTxnResponseData retry = endTransaction("rollover", producerId, 32_766, true);
    assertThat(retry.errorCode()).isZero();
    assertThat(
            endTransaction("rollover", retry.producerId(), retry.producerEpoch(), true).errorCode())
        .isEqualTo(Errors.PRODUCER_FENCED.code());
    produceTransactional("rollover", replacement, 0);
    assertThat(endTransaction("rollover", replacement, 0, true).errorCode()).isZero();
  }

  @Test
  void reopensAnEpochThatWasClosedButNotReplaced() throws IOException {
    long producerId = initProducer("closed");
    TransactionId id = KafkaProducerId.decodeId(producerId).toTransactionId((short) 0, 5);
    // This closes the epoch, as the idle timeout would. Only the shard's leader acts on it.
    for (LocalNode node : cluster.processes().nodes()) {
      if (node.config().roles().contains(NodeConfig.Role.CONTROLLER)) {
        try (RawNativeClient shard =
            new RawNativeClient(
                node.config().listener(),
                GroupIds.getShardGroupId(id.shard()),
                cluster.createClientProperties(),
                null)) {
          shard.sendMessage(new CloseProducer(id.producerId(), id.epoch()));
          shard.exchangeRequest(
              new GetTransactionStatus(id), CoordinatorMessage.TransactionStatus.class);
        }
      }
    }
    TransactionHandle laterHandle =
        new TransactionHandle(
            admin.describeCluster().clusterId(),
            new TransactionId(id.producerId(), id.epoch(), id.shard(), 5));
    await()
        .atMost(TIMEOUT)
        .until(() -> admin.getStatus(laterHandle).abortReason() == AbortReason.FENCED);

    assertThat(endTransaction("closed", producerId, 5, true).errorCode())
        .isEqualTo(Errors.TRANSACTION_ABORTABLE.code());
    EndTxnResponseData successor = endTransaction("closed", producerId, 5, false);
    createTopic("closed", 1);
    produceTransactional("closed", successor.producerId(), successor.producerEpoch());
    assertThat(
            endTransaction("closed", successor.producerId(), successor.producerEpoch(), true)
                .errorCode())
        .isZero();
  }

  @Test
  void refusesTransactionProtocolV1WithoutFencing() throws IOException {
    createTopic("v1", 1);
    long producerId = initProducer("v1");

    assertThat(
            client
                .exchangeRequest(createInit("v1"), 4, InitProducerIdResponseData.class)
                .errorCode())
        .isEqualTo(Errors.UNSUPPORTED_VERSION.code());
    client.sendRequest(createTransactionalProduce("v1", producerId, 0), 11);
    assertThat(receiveProduce().errorMessage()).contains("transaction protocol V1");
    produceTransactional("v1", producerId, 0);
    assertThat(endTransaction("v1", producerId, 0, true).errorCode()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"true, NONE", "false, CONCURRENT_TRANSACTIONS"})
  void letsKafkaStreamsCommitButNotAbortWithoutARetry(boolean commit, Errors expected)
      throws IOException {
    String name = "streams-" + commit;
    createTopic(name, 1);
    client.setClientId("application-StreamThread-1-producer");
    long producerId = initProducer(name);
    produceTransactional(name, producerId, 0);

    assertThat(
            client
                .exchangeRequest(
                    createEnd(name, producerId, 0, commit), 5, EndTxnResponseData.class)
                .errorCode())
        .isEqualTo(expected.code());
  }

  @Test
  void abortsATransactionAcrossTheRecreationOfItsTopic() throws IOException {
    createTopic("recreated", 1);
    long producerId = initProducer("recreated");
    assertThat(produceTransactional("recreated", producerId, 0).errorCode()).isZero();
    admin.deleteTopic("recreated");
    createTopic("recreated", 1);
    assertThat(produceTransactional("recreated", producerId, 0).errorCode()).isZero();

    assertThat(endTransaction("recreated", producerId, 0, true).errorCode())
        .isEqualTo(Errors.TRANSACTION_ABORTABLE.code());
  }

  @Test
  void commitsAResumedTransactionWithoutItsDeletedTopic() throws IOException {
    createTopic("resumed", 1);
    long producerId = initProducer("resumed");
    assertThat(produceTransactional("resumed", producerId, 0).errorCode()).isZero();
    admin.deleteTopic("resumed");

    createTopic("resumed", 1);
    assertThat(produceTransactional("resumed", producerId, 0).errorCode()).isZero();
    assertThat(endTransaction("resumed", producerId, 0, true).errorCode())
        .isEqualTo(Errors.TRANSACTION_ABORTABLE.code());

    EndTxnResponseData response =
        client.exchangeRequest(
            createEnd("resumed", producerId, 0, true), 4, EndTxnResponseData.class);

    assertThat(response.errorCode()).isZero();
  }

  @Test
  void resumesLaterTransactionsOfAConnectionWithVersion5() throws IOException {
    createTopic("rescaled", 1);
    long firstId = initProducer("subtask-0");
    long secondId = initProducer("subtask-1");
    long abortedId = initProducer("subtask-2");
    for (long producerId : new long[] {firstId, secondId, abortedId}) {
      assertThat(produceTransactional("rescaled", producerId, 0).errorCode()).isZero();
    }
    assertThat(endTransaction("subtask-2", abortedId, 0, false).errorCode()).isZero();
    client.exchangeRequest(createEnd("subtask-0", firstId, 0, true), 4, EndTxnResponseData.class);
    long ownId = initProducer("subtask-3");
    assertThat(produceTransactional("rescaled", ownId, 0).errorCode()).isZero();
    admin.deleteTopic("rescaled");
    createTopic("rescaled", 1);

    assertThat(endTransaction("subtask-1", secondId, 0, true).errorCode()).isZero();
    assertThat(endTransaction("subtask-2", abortedId, 0, true).errorCode())
        .isEqualTo(Errors.INVALID_TXN_STATE.code());
    assertThat(endTransaction("subtask-3", ownId, 0, true).errorCode())
        .isEqualTo(Errors.TRANSACTION_ABORTABLE.code());
  }

  @Test
  void listsOnlyItsOwnApiWhenItRefusesAnApiVersionsVersion() throws IOException {
    client.sendBytes(
        RawKafkaClient.encodeFrame(
            new RequestHeader(ApiKeys.API_VERSIONS, (short) 6, "test", 0),
            new ApiVersionsRequestData()));
    ApiVersionsResponseData refusal = new ApiVersionsResponseData(client.receiveBody(), (short) 0);

    assertThat(refusal.errorCode()).isEqualTo(Errors.UNSUPPORTED_VERSION.code());
    assertThat(refusal.apiKeys())
        .containsExactly(
            new ApiVersion().setApiKey(ApiKeys.API_VERSIONS.id).setMaxVersion((short) 5));
  }

  @Test
  void namesTheDefectOfACorruptBatch() throws IOException {
    createTopic("corrupt", 1);
    MemoryRecords batch = createBatch();
    batch.buffer().put(batch.sizeInBytes() - 2, (byte) 0x55);
    client.sendRequest(createProduce("corrupt", 0, batch), 12);

    assertThat(receiveProduce().errorMessage()).contains("checksum");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "7fffffff",
        "ffffffff",
        "00000000",
        "000000087fff000000000000",
        "0000000a0001006300000000ffff"
      })
  void closesTheConnectionAfterAnInvalidFrame(String hexadecimalBytes) throws IOException {
    client.sendBytes(HexFormat.of().parseHex(hexadecimalBytes));

    assertThat(client.readUntilClosed()).isEmpty();
    broker.checkRunning();
  }

  /** Kafka's parser would take minutes for these 30 KB. */
  @Test
  void refusesExcessTopicsBeforeDecodingThem() throws IOException {
    int topicCount = 10_001;
    ByteBuffer frame = ByteBuffer.allocate(1 << 16).putInt(0);
    frame.putShort(ApiKeys.PRODUCE.id).putShort((short) 12).putInt(0).put(new byte[3]);
    frame.put((byte) 0).putShort((short) -1).putInt(0); // transactionalId, acks, timeoutMs.
    ByteUtils.writeUnsignedVarint(topicCount + 1, frame);
    for (int index = 0; index < topicCount; index++) {
      frame.put(new byte[] {1, 1, 0}); // An empty name, no partitions and no tagged fields.
    }
    frame.put((byte) 0);
    client.sendBytes(Utils.toArray(frame.putInt(0, frame.position() - Integer.BYTES).flip()));

    assertThat(client.readUntilClosed()).isEmpty();
    broker.checkRunning();
  }

  @Test
  void answersMetadataThatRepeatsAnUnknownTopic() throws IOException {
    MetadataRequestTopic topic = new MetadataRequestTopic().setName("absent");
    MetadataRequestData request =
        new MetadataRequestData().setTopics(Collections.nCopies(10_000, topic));

    assertThat(client.exchangeRequest(request, 12, MetadataResponseData.class).topics())
        .extracting(result -> Errors.forCode(result.errorCode()))
        .containsExactly(Errors.UNKNOWN_TOPIC_OR_PARTITION);
  }

  @Test
  void survivesMutatedRequestsOfEveryApi() throws IOException {
    createTopic("mutated", 2);
    long producerId = initProducer("mutated");
    List<byte[]> frames = new ArrayList<>();
    for (ApiVersion api :
        client
            .exchangeRequest(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class)
            .apiKeys()) {
      frames.add(
          encodeFrame(ApiKeys.forId(api.apiKey()).messageType.newRequest(), api.maxVersion()));
    }
    for (int copy = 0; copy < 5; copy++) {
      frames.add(encodeFrame(createFetch("mutated", 0, IntStream.of(0, 1)), 11));
      frames.add(encodeFrame(createProduce("mutated", 0, createBatch()), 7));
      frames.add(encodeFrame(createTransactionalProduce("mutated", producerId, 0), 12));
      frames.add(encodeFrame(createEnd("mutated", producerId, 0, true), 5));
    }
    Random random = new Random(1);
    for (int index = 0; index < 3_000; index++) {
      byte[] frame = frames.get(index % frames.size()).clone();
      for (int count = 1 + random.nextInt(2); count > 0; count--) {
        frame[random.nextInt(6, frame.length)] =
            (byte) (random.nextBoolean() ? random.nextInt() : -1);
      }
      try (RawKafkaClient sender = new RawKafkaClient(broker.config().listener())) {
        sender.sendBytes(frame);
        sender.shutdownOutput();
        sender.readUntilClosed();
      }
    }

    client.sendRequest(createProduce("mutated", 1, createBatch()), 12);
    assertThat(receiveProduce().errorCode()).isZero();
    for (LocalNode node : cluster.processes().getNodes(Role.CONTROLLER)) {
      node.checkRunning();
    }
  }

  private static byte[] encodeFrame(ApiMessage request, int version) {
    return RawKafkaClient.encodeFrame(
        new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, "", 0), request);
  }

  private static void createTopic(String name, int partitionCount) {
    admin.performOperation(new AdminOperation.CreateTopic(name, partitionCount, 1, Map.of()));
    try (KafkaConsumer<String, String> consumer =
        new StockClients(cluster).openConsumer(Map.of())) {
      // This returns when every partition has a leader that serves.
      consumer.endOffsets(
          IntStream.range(0, partitionCount)
              .mapToObj(index -> new TopicPartition(name, index))
              .toList());
    }
  }

  private static MemoryRecords createBatch() {
    return MemoryRecords.withRecords(Compression.NONE, new SimpleRecord("value".getBytes(UTF_8)));
  }

  private static ProduceRequestData createProduce(String topic, int index, MemoryRecords batch) {
    ProduceRequestData request = new ProduceRequestData().setAcks((short) -1);
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName(topic)
                .setPartitionData(
                    List.of(new PartitionProduceData().setIndex(index).setRecords(batch))));
    return request;
  }

  private static ProduceRequestData createTransactionalProduce(
      String name, long producerId, int epoch) {
    MemoryRecords batch =
        MemoryRecords.withTransactionalRecords(
            Compression.NONE,
            producerId,
            (short) epoch,
            0,
            new SimpleRecord("value".getBytes(UTF_8)));
    return createProduce(name, 0, batch).setTransactionalId(name);
  }

  private PartitionProduceResponse produceTransactional(String name, long producerId, int epoch)
      throws IOException {
    client.sendRequest(createTransactionalProduce(name, producerId, epoch), 12);
    return receiveProduce();
  }

  private PartitionProduceResponse receiveProduce() throws IOException {
    return client
        .receiveResponse(ProduceResponseData.class)
        .responses()
        .iterator()
        .next()
        .partitionResponses()
        .get(0);
  }

  private static void produceFromOtherConnection(String topic, int index) throws IOException {
    try (RawKafkaClient producer = new RawKafkaClient(broker.config().listener())) {
      producer.exchangeRequest(
          createProduce(topic, index, createBatch()), 12, ProduceResponseData.class);
    }
  }

  static FetchRequestData createFetch(String topic, int waitMillis, IntStream indexes) {
    List<FetchPartition> partitions =
        indexes
            .mapToObj(
                index -> new FetchPartition().setPartition(index).setPartitionMaxBytes(1 << 20))
            .toList();
    return new FetchRequestData()
        .setSessionEpoch(0)
        .setMinBytes(1)
        .setMaxWaitMs(waitMillis)
        .setTopics(List.of(new FetchTopic().setTopic(topic).setPartitions(partitions)));
  }

  static FetchRequestData createIncrementalFetch(FetchResponseData full, int epoch) {
    return new FetchRequestData()
        .setSessionId(full.sessionId())
        .setSessionEpoch(epoch)
        .setMinBytes(1)
        .setMaxWaitMs(LONG_WAIT_MILLIS);
  }

  private FetchResponseData exchangeFetch(FetchRequestData request) throws IOException {
    return client.exchangeRequest(request, 12, FetchResponseData.class);
  }

  static List<PartitionData> getPartitions(FetchResponseData response) {
    return response.responses().stream().flatMap(topic -> topic.partitions().stream()).toList();
  }

  private static InitProducerIdRequestData createInit(String transactionalId) {
    return new InitProducerIdRequestData()
        .setTransactionalId(transactionalId)
        .setTransactionTimeoutMs(60_000);
  }

  private long initProducer(String transactionalId) throws IOException {
    InitProducerIdResponseData response =
        client.exchangeRequest(createInit(transactionalId), 5, InitProducerIdResponseData.class);
    if (response.errorCode() == Errors.CONCURRENT_TRANSACTIONS.code()) {
      response =
          client.exchangeRequest(createInit(transactionalId), 5, InitProducerIdResponseData.class);
    }
    assertThat(response.errorCode()).isZero();
    return response.producerId();
  }

  private static EndTxnRequestData createEnd(
      String transactionalId, long producerId, int epoch, boolean commit) {
    return new EndTxnRequestData()
        .setTransactionalId(transactionalId)
        .setProducerId(producerId)
        .setProducerEpoch((short) epoch)
        .setCommitted(commit);
  }

  private EndTxnResponseData endTransaction(
      String transactionalId, long producerId, int epoch, boolean commit) throws IOException {
    EndTxnRequestData request = createEnd(transactionalId, producerId, epoch, commit);
    EndTxnResponseData response = client.exchangeRequest(request, 5, EndTxnResponseData.class);
    return response.errorCode() == Errors.CONCURRENT_TRANSACTIONS.code()
        ? client.exchangeRequest(request, 5, EndTxnResponseData.class)
        : response;
  }
}
