package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.awaitility.core.ConditionFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Brokers with the smallest heap of a local cluster retry, fetch, search, compact, reload and copy
 * batches near the limit on the decompressed size. {@code -Dfuzz.seed} varies the input.
 */
class SmallHeapFuzzIT {
  private static final ConditionFactory POLLING =
      await().atMost(Duration.ofMinutes(5)).pollDelay(Duration.ZERO).pollInSameThread();
  private static final TopicPartition PARTITION = new TopicPartition("fuzz", 0);
  private static final List<String> HEAP_OPTIONS = List.of("-Xms256m", "-Xmx256m");
  private static final int CONTENT_BYTES = 31 << 20;

  private final Random random = new Random(Long.getLong("fuzz.seed", 1));
  private final List<StoredBatch> batches = new ArrayList<>();
  private final BitSet expectedOffsets = new BitSet();
  private TestCluster cluster;
  private int leaderId = 2;

  /** What takes most of a batch's decompressed size. */
  private enum Shape {
    RECORDS(CONTENT_BYTES / 14),
    HEADERS(CONTENT_BYTES / 200_000),
    KEY(2),
    VALUE(2),
    HEADER_KEY(2);

    final int recordCount;

    Shape(int recordCount) {
      this.recordCount = recordCount;
    }
  }

  private enum Delivery {
    IDEMPOTENT,
    COMMITTED,
    ABORTED
  }

  /** Its first record is obsolete, because its last one has the same key, and {@code timestamp}. */
  private record StoredBatch(
      Shape shape, Delivery delivery, MemoryRecords records, int baseOffset, long timestamp) {
    int getLastOffset() {
      return baseOffset + shape.recordCount - 1;
    }
  }

  @BeforeEach
  void startCluster() throws IOException {
    int basePort = FreePorts.reserveRange(LocalCluster.Layout.getPortCount(1, 2));
    cluster = TestCluster.createCluster(1, 2, basePort, Map.of("event.loop.count", "2"));
    for (LocalNode node : cluster.processes().nodes()) {
      Files.write(
          node.directory().resolve(LocalNode.JVM_OPTIONS_FILE),
          HEAP_OPTIONS,
          StandardOpenOption.APPEND);
    }
    cluster.processes().startCluster();
  }

  @AfterEach
  void stopCluster() throws IOException {
    try {
      checkNodes();
    } finally {
      cluster.close();
    }
  }

  @Test
  void servesTheLargestBatches() throws Exception {
    runCommand(
        "topic create fuzz --partitions 1 --replication-factor 1"
            + " --config max.message.bytes=8388608 --config min.cleanable.dirty.ratio=0");
    movePartition();
    List<Shape> shapes = new ArrayList<>(List.of(Shape.values()));
    Collections.shuffle(shapes, random);
    for (Shape shape : shapes) {
      appendBatch(shape, Delivery.IDEMPOTENT);
      appendBatch(shape, Delivery.COMMITTED);
    }
    appendBatch(shapes.get(0), Delivery.ABORTED);
    checkReaders();

    configureTopic("cleanup.policy", "compact");
    configureTopic("segment.ms", "1");
    batches.forEach(batch -> expectedOffsets.clear(batch.baseOffset()));
    checkReaders();

    checkNodes();
    cluster.processes().killCluster();
    cluster.processes().startCluster();
    checkReaders();

    leaderId = 3;
    movePartition();
    checkReaders();
  }

  private void appendBatch(Shape shape, Delivery delivery) throws Exception {
    String transactionalId = delivery == Delivery.IDEMPOTENT ? null : "fuzz-" + batches.size();
    InitProducerIdResponseData producer =
        exchangeRequest(
            new InitProducerIdRequestData()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs(600_000),
            5,
            InitProducerIdResponseData.class,
            InitProducerIdResponseData::errorCode);
    long timestamp = 1_000L * (batches.size() + 1);
    MemoryRecords records = createBatch(shape, producer, transactionalId != null, timestamp);
    int baseOffset = Math.toIntExact(produceBatch(transactionalId, records));
    assertThat(produceBatch(transactionalId, records)).isEqualTo(baseOffset);
    if (transactionalId != null) {
      exchangeRequest(
          new EndTxnRequestData()
              .setTransactionalId(transactionalId)
              .setProducerId(producer.producerId())
              .setProducerEpoch(producer.producerEpoch())
              .setCommitted(delivery == Delivery.COMMITTED),
          5,
          EndTxnResponseData.class,
          EndTxnResponseData::errorCode);
    }
    if (delivery != Delivery.ABORTED) {
      batches.add(new StoredBatch(shape, delivery, records, baseOffset, timestamp));
      expectedOffsets.set(baseOffset, baseOffset + shape.recordCount);
    }
  }

  /** No other batch has any of its keys. */
  private MemoryRecords createBatch(
      Shape shape, InitProducerIdResponseData producer, boolean isTransactional, long timestamp) {
    List<Compression> compressions =
        List.of(Compression.zstd().build(), Compression.gzip().build(), Compression.lz4().build());
    // The other codecs exceed max.message.bytes with that many distinct keys.
    Compression compression =
        compressions.get(random.nextInt(shape == Shape.RECORDS ? 1 : compressions.size()));
    MemoryRecordsBuilder builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(1 << 20),
            RecordBatch.MAGIC_VALUE_V2,
            compression,
            TimestampType.CREATE_TIME,
            0,
            RecordBatch.NO_TIMESTAMP,
            producer.producerId(),
            producer.producerEpoch(),
            0,
            isTransactional,
            RecordBatch.NO_PARTITION_LEADER_EPOCH);
    int lastIndex = shape.recordCount - 1;
    for (int index = 0; index <= lastIndex; index++) {
      boolean isLast = index == lastIndex;
      int keyNumber = batches.size() << 24 | index % lastIndex;
      builder.append(
          isLast ? timestamp : timestamp - 1,
          ByteBuffer.allocate(shape == Shape.KEY ? CONTENT_BYTES / 2 : Integer.BYTES)
              .putInt(keyNumber)
              .array(),
          new byte[shape == Shape.VALUE && isLast ? CONTENT_BYTES : 0],
          createHeaders(shape, isLast));
    }
    return builder.build();
  }

  private static Header[] createHeaders(Shape shape, boolean isLast) {
    if (shape == Shape.HEADER_KEY && isLast) {
      // One character outside Latin-1 doubles the size of the decoded string.
      return new Header[] {new RecordHeader("€" + "x".repeat(CONTENT_BYTES), null)};
    }
    Header[] headers = new Header[shape == Shape.HEADERS ? 100_000 : 0];
    Arrays.fill(headers, new RecordHeader("", null));
    return headers;
  }

  private void checkReaders() throws Exception {
    POLLING.pollInterval(Duration.ofSeconds(3)).until(() -> fetchOffsets().equals(expectedOffsets));
    try (Admin admin = Admin.create(cluster.createClientProperties())) {
      for (StoredBatch batch : batches) {
        OffsetSpec search = OffsetSpec.forTimestamp(batch.timestamp());
        assertThat(admin.listOffsets(Map.of(PARTITION, search)).all().get())
            .hasEntrySatisfying(
                PARTITION, found -> assertThat(found.offset()).isEqualTo(batch.getLastOffset()));
        if (batch.delivery() == Delivery.IDEMPOTENT) {
          assertThat(produceBatch(null, batch.records())).isEqualTo(batch.baseOffset());
        }
      }
    }
  }

  private BitSet fetchOffsets() throws Exception {
    BitSet offsets = new BitSet();
    for (long offset = 0; offset < expectedOffsets.length(); ) {
      var partition =
          new FetchRequestData.FetchPartition()
              .setFetchOffset(offset)
              .setPartitionMaxBytes(1 << 20);
      var topic =
          new FetchRequestData.FetchTopic()
              .setTopic(PARTITION.topic())
              .setPartitions(List.of(partition));
      FetchResponseData response =
          exchangeRequest(
              new FetchRequestData()
                  .setMinBytes(1)
                  .setMaxWaitMs(10_000)
                  .setIsolationLevel((byte) 1)
                  .setTopics(List.of(topic)),
              12,
              FetchResponseData.class,
              data -> data.responses().get(0).partitions().get(0).errorCode());
      var records = (MemoryRecords) response.responses().get(0).partitions().get(0).records();
      if (records.sizeInBytes() == 0) {
        break;
      }
      for (var batch : records.batches()) {
        batch.ensureValid();
        if (!batch.isControlBatch()) {
          try (var iterator = batch.skipKeyValueIterator(BufferSupplier.NO_CACHING)) {
            iterator.forEachRemaining(record -> offsets.set(Math.toIntExact(record.offset())));
          }
        }
        offset = batch.nextOffset();
      }
    }
    return offsets;
  }

  private long produceBatch(@Nullable String transactionalId, MemoryRecords records)
      throws IOException {
    var partition = new ProduceRequestData.PartitionProduceData().setRecords(records);
    ProduceRequestData request =
        new ProduceRequestData()
            .setTransactionalId(transactionalId)
            .setAcks((short) -1)
            .setTimeoutMs(30_000);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(PARTITION.topic())
                .setPartitionData(List.of(partition)));
    return getResult(
            exchangeRequest(
                request, 12, ProduceResponseData.class, data -> getResult(data).errorCode()))
        .baseOffset();
  }

  private static PartitionProduceResponse getResult(ProduceResponseData response) {
    return response.responses().iterator().next().partitionResponses().get(0);
  }

  /** Repeats {@code request} after a retriable error. */
  private <T> T exchangeRequest(
      ApiMessage request, int version, Class<T> type, ToIntFunction<T> getErrorCode)
      throws IOException {
    try (RawKafkaClient client =
        new RawKafkaClient(cluster.processes().getNode(leaderId).config().listener())) {
      Function<T, Errors> getError =
          response -> Errors.forCode((short) getErrorCode.applyAsInt(response));
      T result =
          POLLING.until(
              () -> client.exchangeRequest(request, version, type),
              response -> !(getError.apply(response).exception() instanceof RetriableException));
      assertThat(getError.apply(result)).as("%s", result).isEqualTo(Errors.NONE);
      return result;
    }
  }

  private void checkNodes() throws IOException {
    for (LocalNode node : cluster.processes().nodes()) {
      assertThat(node.findProcess()).as(Files.readString(node.getLogFile())).isPresent();
    }
  }

  /** Later requests wait until {@link #leaderId} has copied the partition and leads it. */
  private void movePartition() {
    runCommand("broker reassign fuzz 0 --to " + leaderId);
  }

  private void configureTopic(String name, String value) throws Exception {
    AlterConfigOp change =
        new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
    ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, PARTITION.topic());
    try (Admin admin = Admin.create(cluster.createClientProperties())) {
      admin.incrementalAlterConfigs(Map.of(topic, List.of(change))).all().get();
    }
  }

  private void runCommand(String command) {
    TestCluster.CommandResult result = cluster.runClientCommand(command.split(" "));
    assertThat(result.exitCode()).as(result.toString()).isZero();
  }
}
