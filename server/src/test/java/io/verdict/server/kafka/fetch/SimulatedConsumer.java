package io.verdict.server.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.server.kafka.connection.KafkaConnection;
import io.verdict.server.kafka.connection.KafkaTransport;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.FetchSessionHandler;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.internals.LogContext;

/** One connection of a consumer, whose fetch session is kept by the Java client's own class. */
final class SimulatedConsumer implements KafkaTransport {
  private static final short LAST_VERSION_WITH_TOPIC_NAMES = 12;

  /** The next offset of each assigned partition. */
  final Map<Integer, Long> positions = new TreeMap<>();

  /** Zero while the consumer has no metadata. */
  Uuid topicId;

  String clientId = "test";
  int maxWaitMillis = 500;
  int maxBytes = Integer.MAX_VALUE;
  int partitionMaxBytes = 1 << 20;
  Errors expectedError = Errors.NONE;

  /** The partitions that must report NOT_LEADER_OR_FOLLOWER instead. */
  final Set<Integer> unavailableIndexes = new HashSet<>();

  boolean isReading = true;
  boolean isClosed;

  /** Whether a control batch may start above the position, as it does at an offset gap. */
  boolean allowsGaps;

  private final FetchFixture fixture;
  private final FetchSessionHandler session = new FetchSessionHandler(new LogContext(), 0);
  private final KafkaConnection connection;
  private CompletableFuture<ByteBuffer> response = new CompletableFuture<>();
  private int unreadBytes;

  SimulatedConsumer(FetchFixture fixture, int... partitionIndexes) {
    this.fixture = fixture;
    this.topicId = fixture.getTopicId();
    for (int index : partitionIndexes) {
      positions.put(index, 0L);
    }
    CompletableFuture<KafkaConnection> opened = new CompletableFuture<>();
    fixture.nodeLoop.execute(() -> opened.complete(fixture.kafkaNode.openConnection(0, this)));
    connection = fixture.awaitResult(opened);
  }

  void fetchRecords() {
    fixture.awaitResult(startFetch());
  }

  /** The result completes when the positions have advanced past the response's records. */
  CompletableFuture<Void> startFetch() {
    FetchSessionHandler.Builder builder = session.newBuilder();
    positions.forEach(
        (index, offset) ->
            builder.add(
                new TopicPartition(FetchFixture.TOPIC, index),
                new FetchRequest.PartitionData(
                    topicId, offset, -1, partitionMaxBytes, Optional.empty())));
    FetchSessionHandler.FetchRequestData data = builder.build();
    short version =
        data.canUseTopicIds() ? ApiKeys.FETCH.latestVersion() : LAST_VERSION_WITH_TOPIC_NAMES;
    RequestHeader header = new RequestHeader(ApiKeys.FETCH, version, clientId, 1);
    ByteBuffer frame =
        FetchRequest.Builder.forConsumer(version, maxWaitMillis, 1, data.toSend())
            .setMaxBytes(maxBytes)
            .metadata(data.metadata())
            .removed(data.toForget())
            .replaced(data.toReplace())
            .build(version)
            .serializeWithHeader(header);
    response = new CompletableFuture<>();
    fixture.nodeLoop.execute(() -> connection.receiveRequest(frame));
    return response.thenAccept(
        bytes ->
            advancePositions(
                (FetchResponse) AbstractResponse.parseResponse(bytes, header), version));
  }

  /** Writes one batch, which may exceed the limit of a native producer. */
  void produceRecord(int partitionIndex, int valueBytes) {
    var partition =
        new PartitionProduceData()
            .setIndex(partitionIndex)
            .setRecords(
                MemoryRecords.withRecords(
                    Compression.NONE, new SimpleRecord(new byte[valueBytes])));
    ProduceRequestData data = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(10_000);
    data.topicData()
        .add(new TopicProduceData().setTopicId(topicId).setPartitionData(List.of(partition)));
    ProduceRequest request = ProduceRequest.builder(data).build();
    RequestHeader header = new RequestHeader(ApiKeys.PRODUCE, request.version(), clientId, 3);
    response = new CompletableFuture<>();
    fixture.nodeLoop.execute(() -> connection.receiveRequest(request.serializeWithHeader(header)));
    assertThat(AbstractResponse.parseResponse(fixture.awaitResult(response), header).errorCounts())
        .containsOnlyKeys(Errors.NONE);
  }

  void sendRequest(AbstractRequest request) {
    RequestHeader header = new RequestHeader(request.apiKey(), request.version(), clientId, 4);
    fixture.nodeLoop.execute(() -> connection.receiveRequest(request.serializeWithHeader(header)));
  }

  void closeConnection() {
    fixture.nodeLoop.execute(connection::receiveEndOfStream);
  }

  /** Sends a Metadata request, whose response is ignored. */
  void requestMetadata() {
    MetadataRequest request = MetadataRequest.Builder.allTopics().build();
    ByteBuffer frame =
        request.serializeWithHeader(
            new RequestHeader(ApiKeys.METADATA, request.version(), "test", 2));
    fixture.nodeLoop.execute(() -> connection.receiveRequest(frame));
  }

  private void advancePositions(FetchResponse fetched, short version) {
    if (!session.handleResponse(fetched, version)) {
      return;
    }
    fetched
        .responseData(session.sessionTopicNames(), version)
        .forEach(
            (partition, data) -> {
              Errors error =
                  unavailableIndexes.contains(partition.partition())
                      ? Errors.NOT_LEADER_OR_FOLLOWER
                      : expectedError;
              assertThat(data.errorCode()).isEqualTo(error.code());
              for (var batch : FetchResponse.recordsOrFail(data).batches()) {
                Long position = positions.put(partition.partition(), batch.nextOffset());
                if (!(allowsGaps && batch.isControlBatch())) {
                  assertThat(position).isEqualTo(batch.baseOffset());
                }
              }
            });
  }

  @Override
  public void sendResponse(ByteBuffer bytes) {
    if (!isReading) {
      unreadBytes = bytes.remaining();
      fixture.kafkaNode.getResources().responseBudget.reserveBytes(unreadBytes);
    }
    response.complete(bytes);
  }

  @Override
  public boolean isWritable() {
    return unreadBytes == 0;
  }

  @Override
  public void setReadEnabled(boolean enabled) {}

  @Override
  public void close() {
    isClosed = true;
    fixture.kafkaNode.getResources().responseBudget.releaseBytes(unreadBytes);
  }

  @Override
  public String getClientHost() {
    return "127.0.0.1";
  }
}
