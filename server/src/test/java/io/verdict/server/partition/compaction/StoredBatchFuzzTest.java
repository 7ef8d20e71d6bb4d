package io.verdict.server.partition.compaction;

import static io.verdict.server.partition.BrokerFixture.GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.message.BrokerMessage.WriteResponse;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.BrokerFixture;
import io.verdict.server.partition.ScriptedProducer;
import io.verdict.server.partition.batch.IrregularBatches;
import io.verdict.server.partition.batch.RecordBatches;
import io.verdict.server.partition.compaction.CompactionFixture.Result;
import io.verdict.server.partition.read.PartitionReader.TimestampOffset;
import io.verdict.server.partition.read.ReadResult;
import io.verdict.server.partition.write.WriteCallback;
import io.verdict.server.partition.write.WriteHandler;
import io.verdict.server.partition.write.WriteRegistrar;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every mutated batch that a leader accepts must survive a retry, a fetch, a search by timestamp,
 * compaction, a restart and a copy to a new replica. Kafka's decoder gives the expected records.
 */
class StoredBatchFuzzTest {
  private static final int BATCH_COUNT = 1_500;

  private final NavigableMap<Long, SimpleRecord> expectedRecords = new TreeMap<>();
  private final Map<Long, byte[]> retriableBatches = new TreeMap<>();
  private final List<AcceptedWrite> committedWrites = new ArrayList<>();
  private int movedBatchCount;

  private enum Protocol {
    NATIVE,
    KAFKA_V1,
    KAFKA_V2
  }

  /** The only write of a transaction, and the offset with which it was acknowledged. */
  private record AcceptedWrite(
      Protocol protocol, ScriptedProducer producer, Write request, long baseOffset) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void servesEveryAcceptedBatch(long seed) {
    Random random = new Random(seed);
    CompactionFixture topic = new CompactionFixture(seed);
    topic.configureTopic("cleanup.policy", "delete");
    for (int index = 0; index < BATCH_COUNT; index++) {
      appendMutatedBatch(topic, random);
    }
    assertThat(retriableBatches).hasSizeGreaterThan(BATCH_COUNT / 20);
    checkLifecycle(topic, random);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void servesEveryCommittedBatchAndNoAbortedOne(long seed) {
    Random random = new Random(seed);
    CompactionFixture topic = new CompactionFixture(seed);
    topic.configureTopic("cleanup.policy", "delete");
    List<AcceptedWrite> openWrites = new ArrayList<>();
    for (int producerId = 0; producerId < BATCH_COUNT; producerId++) {
      AcceptedWrite write = writeMutatedBatch(topic, random, producerId);
      if (write != null) {
        openWrites.add(write);
      }
      if (openWrites.size() > random.nextInt(1, 6)) {
        endTransaction(topic, random, openWrites.remove(random.nextInt(openWrites.size())));
      }
    }
    openWrites.forEach(write -> endTransaction(topic, random, write));
    assertThat(committedWrites).hasSizeGreaterThan(BATCH_COUNT / 20);
    assertThat(committedWrites).extracting(AcceptedWrite::protocol).contains(Protocol.values());
    assertThat(movedBatchCount).isPositive();
    topic.cluster.runUntil(
        () ->
            topic.cluster.getLeader().getLastStableOffset()
                == topic.cluster.getLeader().getLogEndOffset());
    checkLifecycle(topic, random);
  }

  private void checkLifecycle(CompactionFixture topic, Random random) {
    checkReaders(topic, random);

    topic.configureTopic("cleanup.policy", "compact");
    topic.runCompaction();
    Set<ByteBuffer> laterKeys = new HashSet<>();
    expectedRecords
        .descendingMap()
        .values()
        .removeIf(record -> record.key() != null && !laterKeys.add(record.key()));
    checkReaders(topic, random);
    topic.cluster.restartAllNodes();
    checkReaders(topic, random);
    topic.cluster.moveLeaderToSpareNode();
    checkReaders(topic, random);
  }

  private void appendMutatedBatch(CompactionFixture topic, Random random) {
    long producerId = random.nextLong(1L << 40);
    byte[] batch = createMutatedBatch(random, producerId, /* isTransactional= */ false);
    Result result = topic.appendBatch(batch);
    if (result.error() == ErrorCode.NONE) {
      addExpectedRecords(batch, result.baseOffset());
      if (RecordBatches.getProducerId(batch) == producerId) {
        retriableBatches.put(result.baseOffset(), batch);
      }
    }
  }

  /** Returns null if the leader refuses the batch. */
  private static @Nullable AcceptedWrite writeMutatedBatch(
      CompactionFixture topic, Random random, long producerId) {
    Protocol protocol = Protocol.values()[random.nextInt(Protocol.values().length)];
    byte[] batch =
        protocol == Protocol.NATIVE
            ? createMutatedBatch(random, RecordBatch.NO_PRODUCER_ID, /* isTransactional= */ false)
            : createMutatedBatch(random, producerId, /* isTransactional= */ true);
    ScriptedProducer producer = new ScriptedProducer(topic.cluster, producerId, 0);

    Write request = producer.createWrite(0, 0, batch);
    Result result = sendWrite(topic, protocol, producer, request);
    return result.error() == ErrorCode.NONE
        ? new AcceptedWrite(protocol, producer, request, result.baseOffset())
        : null;
  }

  private static Result sendWrite(
      CompactionFixture topic, Protocol protocol, ScriptedProducer producer, Write request) {
    topic.waitForCheckpoints();
    if (protocol == Protocol.NATIVE) {
      WriteResponse response = producer.sendAndWait(request);
      return new Result(response.error(), response.baseOffset());
    }
    WriteHandler handler = topic.cluster.getLeaderNode().getBroker().getWriteHandler();
    WriteRegistrar registrar = onResult -> onResult.accept(ErrorCode.NONE);
    return topic.cluster.callLeader(
        onResult -> {
          WriteCallback callback = (error, offset) -> onResult.accept(new Result(error, offset));
          TransactionId id = request.transactionId();
          int timeoutMillis = request.timeoutMillis();
          if (protocol == Protocol.KAFKA_V1) {
            handler.appendKafkaV1TransactionalBatch(
                GROUP_ID, id, timeoutMillis, Peer.ANONYMOUS, request.batch(), registrar, callback);
          } else {
            handler.appendKafkaTransactionalBatch(
                GROUP_ID, id, timeoutMillis, Peer.ANONYMOUS, request.batch(), registrar, callback);
          }
        });
  }

  private static Result retryWrite(CompactionFixture topic, AcceptedWrite write) {
    return sendWrite(topic, write.protocol(), write.producer(), write.request());
  }

  /** The leader may have aborted the transaction already, because it held back readers. */
  private void endTransaction(CompactionFixture topic, Random random, AcceptedWrite write) {
    TransactionId id = write.request().transactionId();
    Result retry = retryWrite(topic, write);
    boolean isCommitted = topic.cluster.shard.decideOutcome(id, random.nextInt(4) > 0);
    topic.cluster.shard.pushOutcome(id, isCommitted);
    if (isCommitted) {
      assertThat(retry).isEqualTo(new Result(ErrorCode.NONE, write.baseOffset()));
      long baseOffset =
          write.protocol() == Protocol.NATIVE
              ? write.producer().locateWrite(write.request(), write.baseOffset())
              : write.baseOffset();
      movedBatchCount += baseOffset == write.baseOffset() ? 0 : 1;
      addExpectedRecords(write.request().batch(), baseOffset);
      committedWrites.add(write);
    }
  }

  private void addExpectedRecords(byte[] batch, long baseOffset) {
    for (var record : RecordBatches.wrapBatch(batch)) {
      expectedRecords.put(baseOffset + record.offset(), new SimpleRecord(record));
    }
  }

  private void checkReaders(CompactionFixture topic, Random random) {
    BrokerFixture cluster = topic.cluster;
    assertThat(fetchRecords(cluster)).isEqualTo(expectedRecords);
    retriableBatches.forEach(
        (offset, batch) ->
            assertThat(topic.appendBatch(batch)).isEqualTo(new Result(ErrorCode.NONE, offset)));
    long endOffset = cluster.getLeader().getLogEndOffset();
    committedWrites.forEach(write -> retryWrite(topic, write));
    assertThat(cluster.getLeader().getLogEndOffset()).isEqualTo(endOffset);
    List<SimpleRecord> records = new ArrayList<>(expectedRecords.values());
    for (int count = 0; count < 20; count++) {
      long timestamp = Math.max(0, records.get(random.nextInt(records.size())).timestamp());
      TimestampOffset found =
          cluster.callLeader(
              callback ->
                  cluster.getLeader().getReader().findOffsetByTimestamp(timestamp, callback));
      assertThat(
              expectedRecords.entrySet().stream()
                  .filter(entry -> entry.getValue().timestamp() >= timestamp)
                  .map(Map.Entry::getKey)
                  .findFirst())
          .contains(found.offset());
    }
  }

  private static Map<Long, SimpleRecord> fetchRecords(BrokerFixture cluster) {
    Map<Long, SimpleRecord> records = new TreeMap<>();
    for (long offset = 0; offset < cluster.getLeader().getLastStableOffset(); ) {
      ReadResult result = cluster.readBatches(offset, 4_000);
      assertThat(result.nextOffset()).isGreaterThan(offset);
      for (ByteBuffer buffer : result.batches()) {
        var batch = MemoryRecords.readableRecords(buffer).firstBatch();
        batch.ensureValid();
        batch.forEach(record -> records.put(record.offset(), new SimpleRecord(record)));
      }
      offset = result.nextOffset();
    }
    return records;
  }

  private static byte[] createMutatedBatch(
      Random random, long producerId, boolean isTransactional) {
    byte[] batch = createBatch(random, producerId, isTransactional);
    for (int count = random.nextInt(1, 3); count > 0; count--) {
      batch[random.nextInt(RecordBatches.ATTRIBUTES, batch.length)] =
          (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(-1, 3));
    }
    return IrregularBatches.updateChecksum(batch);
  }

  private static byte[] createBatch(Random random, long producerId, boolean isTransactional) {
    SimpleRecord[] records = new SimpleRecord[random.nextInt(1, 5)];
    for (int index = 0; index < records.length; index++) {
      byte[] key = {(byte) random.nextInt()};
      Header[] headers = {new RecordHeader("name", random.nextBoolean() ? key : null)};
      records[index] =
          new SimpleRecord(
              random.nextLong(-1, 1L << random.nextInt(63)),
              random.nextInt(10) == 0 ? null : key,
              random.nextInt(10) == 0 ? null : new byte[random.nextInt(9)],
              headers);
    }
    CompressionType type = CompressionType.forId(random.nextInt(CompressionType.values().length));
    Compression compression = Compression.of(type).build();
    if (producerId == RecordBatch.NO_PRODUCER_ID) {
      return BrokerFixture.toBytes(MemoryRecords.withRecords(compression, records));
    }
    return BrokerFixture.toBytes(
        isTransactional
            ? MemoryRecords.withTransactionalRecords(compression, producerId, (short) 0, 0, records)
            : MemoryRecords.withIdempotentRecords(compression, producerId, (short) 0, 0, records));
  }
}
