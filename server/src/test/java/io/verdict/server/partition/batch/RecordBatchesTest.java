package io.verdict.server.partition.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RecordBatchesTest {

  @ParameterizedTest
  @EnumSource(CompressionType.class)
  void acceptsKafkaBatchUnchanged(CompressionType type) {
    byte[] batch = createBatch(type);
    assertThat(RecordBatches.validateBatch(batch)).isNull();
    assertThat(batch).isEqualTo(createBatch(type));
  }

  @Test
  void namesEachDefect() {
    byte[] batch = createBatch(CompressionType.NONE);
    assertThat(RecordBatches.validateBatch(Arrays.copyOf(batch, 60))).contains("shorter");
    assertThat(RecordBatches.validateBatch(Arrays.copyOf(batch, batch.length + 1)))
        .contains("length");
    batch[batch.length - 1] ^= 1;
    assertThat(RecordBatches.validateBatch(batch)).contains("checksum");
    assertThat(validateModified(buffer -> buffer.put(RecordBatches.MAGIC, (byte) 1)))
        .contains("magic");
    assertThat(validateModified(buffer -> buffer.putShort(RecordBatches.ATTRIBUTES, (short) 0x20)))
        .contains("attributes");
    assertThat(validateModified(buffer -> buffer.putShort(RecordBatches.ATTRIBUTES, (short) 7)))
        .contains("malformed");
    assertThat(validateModified(buffer -> buffer.putInt(RecordBatches.LAST_OFFSET_DELTA, 5)))
        .contains("lastOffsetDelta");
    assertThat(
            validateModified(
                buffer ->
                    buffer
                        .putInt(RecordBatches.LAST_OFFSET_DELTA, 0)
                        .putInt(RecordBatches.RECORD_COUNT, 1)))
        .contains("follow the last record");
  }

  @Test
  void refusesBatchThatDecompressesBeyondLimit() {
    SimpleRecord record = new SimpleRecord(1, new byte[RecordBatches.MAX_DECOMPRESSED_BYTES]);
    byte[] batch = toBytes(MemoryRecords.withRecords(Compression.zstd().build(), record));
    assertThat(RecordBatches.validateBatch(batch)).contains("decompressed size");
  }

  @Test
  void correctsMaxTimestamp() {
    byte[] batch = createBatch(CompressionType.NONE);
    ByteBuffer.wrap(batch)
        .putLong(RecordBatches.MAX_TIMESTAMP, -1)
        .putInt(RecordBatches.CRC, RecordBatches.computeChecksum(batch));
    assertThat(RecordBatches.validateBatch(batch)).isNull();
    assertThat(batch).isEqualTo(createBatch(CompressionType.NONE));
  }

  @Property(tries = 20_000)
  void kafkaParsesEveryAcceptedMutation(@ForAll CompressionType type, @ForAll long seed) {
    Random random = new Random(seed);
    byte[] batch = createBatch(type);
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      batch[random.nextInt(RecordBatches.ATTRIBUTES, batch.length)] = (byte) random.nextInt();
    }
    ByteBuffer.wrap(batch).putInt(RecordBatches.CRC, RecordBatches.computeChecksum(batch));
    if (RecordBatches.validateBatch(batch) == null) {
      List<Long> offsets = new ArrayList<>();
      for (var parsed : MemoryRecords.readableRecords(ByteBuffer.wrap(batch)).batches()) {
        parsed.ensureValid();
        parsed.forEach(record -> offsets.add(record.offset()));
      }
      assertThat(offsets).containsExactly(0L, 1L);
    }
  }

  private static @Nullable String validateModified(Consumer<ByteBuffer> modification) {
    byte[] batch = createBatch(CompressionType.NONE);
    modification.accept(ByteBuffer.wrap(batch));
    ByteBuffer.wrap(batch).putInt(RecordBatches.CRC, RecordBatches.computeChecksum(batch));
    return RecordBatches.validateBatch(batch);
  }

  private static byte[] createBatch(CompressionType type) {
    Header[] headers = {new RecordHeader("name", new byte[] {1}), new RecordHeader("empty", null)};
    return toBytes(
        MemoryRecords.withRecords(
            Compression.of(type).build(),
            new SimpleRecord(2_000, new byte[] {1, 2}, new byte[] {3, 4, 5}, headers),
            new SimpleRecord(1_000, (byte[]) null, null)));
  }

  private static byte[] toBytes(MemoryRecords records) {
    byte[] bytes = new byte[records.sizeInBytes()];
    records.buffer().get(bytes);
    return bytes;
  }
}
