package io.verdict.server.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.server.broker.CompactionFixture.Result;
import io.verdict.server.broker.PartitionReader.TimestampOffset;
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
import org.apache.kafka.common.record.internal.SimpleRecord;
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
    byte[] batch = createBatch(random, producerId);
    for (int count = random.nextInt(1, 3); count > 0; count--) {
      batch[random.nextInt(RecordBatches.ATTRIBUTES, batch.length)] =
          (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(-1, 3));
    }
    Result result = topic.appendBatch(IrregularBatches.updateChecksum(batch));
    if (result.error() == ErrorCode.NONE) {
      for (var record : RecordBatches.wrapBatch(batch)) {
        expectedRecords.put(result.baseOffset() + record.offset(), new SimpleRecord(record));
      }
      if (RecordBatches.getProducerId(batch) == producerId) {
        retriableBatches.put(result.baseOffset(), batch);
      }
    }
  }

  private void checkReaders(CompactionFixture topic, Random random) {
    BrokerFixture cluster = topic.cluster;
    assertThat(fetchRecords(cluster)).isEqualTo(expectedRecords);
    retriableBatches.forEach(
        (offset, batch) ->
            assertThat(topic.appendBatch(batch)).isEqualTo(new Result(ErrorCode.NONE, offset)));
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

  private static byte[] createBatch(Random random, long producerId) {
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
    return BrokerFixture.toBytes(
        MemoryRecords.withIdempotentRecords(
            Compression.of(type).build(), producerId, (short) 0, 0, records));
  }
}
