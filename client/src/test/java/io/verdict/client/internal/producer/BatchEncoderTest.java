package io.verdict.client.internal.producer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.verdict.protocol.transaction.Limits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchEncoderTest {
  private final Random random = new Random(1);

  @Test
  void producesTheSameBytesAsKafka() {
    for (int recordCount : new int[] {1, 2, 70, 300}) {
      List<ProducerRecord<byte[], byte[]>> records = createRecords(recordCount);

      MemoryRecords expected =
          MemoryRecords.withRecords(Compression.NONE, toSimpleRecords(records));

      assertThat(ByteBuffer.wrap(encodeBatch("none", records))).isEqualTo(expected.buffer());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "snappy", "lz4", "ZSTD"})
  void compressesSoThatKafkaCanRead(String type) {
    List<ProducerRecord<byte[], byte[]>> records = createRecords(100);
    records.add(new ProducerRecord<>("orders", null, 5L, null, new byte[100_000]));

    RecordBatch batch = readBatch(encodeBatch(type, records));

    assertThat(batch.compressionType().name).isEqualToIgnoringCase(type);
    List<SimpleRecord> decoded = new ArrayList<>();
    batch.forEach(record -> decoded.add(new SimpleRecord(record)));
    assertThat(decoded).containsExactly(toSimpleRecords(records));
  }

  @Test
  void leavesIncompressibleRecordsUncompressed() {
    byte[] batch = encodeBatch("gzip", List.of(new ProducerRecord<>("orders", createBytes(500))));

    assertThat(readBatch(batch).compressionType()).isEqualTo(CompressionType.NONE);
  }

  @Test
  void hashesKeysAsKafkaDoes() {
    for (int length = 0; length < 100; length++) {
      byte[] key = createBytes(length);

      int keyHash = serializeRecord(new ProducerRecord<>("orders", key, null)).keyHash();

      assertThat(keyHash % 667).isEqualTo(BuiltInPartitioner.partitionForKey(key, 667));
    }
  }

  @Test
  void acceptsRecordsUpToTheLimit() {
    byte[] value = new byte[Limits.MAX_RECORD_BYTES - 1];

    assertThat(serializeRecord(new ProducerRecord<>("orders", new byte[1], value)).body())
        .hasSizeGreaterThan(Limits.MAX_RECORD_BYTES);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> serializeRecord(new ProducerRecord<>("orders", new byte[2], value)))
        .withMessageContaining("'orders' has 1048577 bytes");
  }

  private List<ProducerRecord<byte[], byte[]>> createRecords(int count) {
    List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      ProducerRecord<byte[], byte[]> record =
          new ProducerRecord<>(
              "orders",
              null,
              random.nextLong(1L << 41),
              createNullableBytes(),
              createNullableBytes());
      for (int headerIndex = random.nextInt(3); headerIndex > 0; headerIndex--) {
        record.headers().add("größe-" + headerIndex, createNullableBytes());
      }
      records.add(record);
    }
    return records;
  }

  private byte[] createNullableBytes() {
    return random.nextInt(4) == 0 ? null : createBytes(random.nextInt(200));
  }

  private byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static SimpleRecord[] toSimpleRecords(List<ProducerRecord<byte[], byte[]>> records) {
    return records.stream()
        .map(
            record ->
                new SimpleRecord(
                    record.timestamp(), record.key(), record.value(), record.headers().toArray()))
        .toArray(SimpleRecord[]::new);
  }

  private static RecordBatch readBatch(byte[] bytes) {
    RecordBatch batch = MemoryRecords.readableRecords(ByteBuffer.wrap(bytes)).firstBatch();
    batch.ensureValid();
    return batch;
  }

  private static byte[] encodeBatch(String type, List<ProducerRecord<byte[], byte[]>> records) {
    return new BatchEncoder(type)
        .encodeBatch(
            records.stream().map(BatchEncoderTest::serializeRecord).toList(),
            IntStream.range(0, records.size()).toArray());
  }

  private static SerializedRecord serializeRecord(ProducerRecord<byte[], byte[]> record) {
    return SerializedRecord.serializeRecord(
        record, new ByteArraySerializer(), new ByteArraySerializer(), 0);
  }
}
