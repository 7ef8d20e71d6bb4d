package io.verdict.server.partition.batch;

import static io.verdict.server.partition.batch.IrregularBatches.compressGzip;
import static io.verdict.server.partition.batch.IrregularBatches.createWithHeaders;
import static io.verdict.server.partition.batch.IrregularBatches.replacePayload;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.verdict.server.partition.BrokerFixture;
import io.verdict.server.partition.compaction.CompactionFilter;
import io.verdict.server.partition.compaction.CompactionFixture;
import io.verdict.server.partition.log.CompactedLog;
import io.verdict.server.partition.read.CompactedBatch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import net.jpountz.lz4.LZ4FrameOutputStream;
import net.jpountz.lz4.LZ4FrameOutputStream.BLOCKSIZE;
import net.jpountz.lz4.LZ4FrameOutputStream.FLG.Bits;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches that admission refuses, and that a log of an earlier release may contain. */
class IrregularBatchTest {
  private final byte[] batch = CompactionFixture.createBatch("a=1", "a=2");
  private final byte[] payload = IrregularBatches.getPayload(batch);

  @ParameterizedTest
  @CsvSource({"-1, 0", "0, -5"})
  void compactsButRefusesNegativeEpochOrSequence(int epoch, int sequence) {
    IrregularBatches.setProducer(batch, epoch, sequence);

    RecordBatch compacted = RecordBatches.wrapBatch(compactBatch(batch));

    compacted.ensureValid();
    assertThat(compacted).extracting(record -> record.offset()).containsExactly(1L);
    assertThat(RecordBatches.validateBatch(batch)).contains("producerEpoch=" + epoch);
  }

  @Test
  void limitsHeadersPerRecord() {
    assertThat(RecordBatches.validateBatch(createWithHeaders(100_000, 1))).isNull();
    assertThat(RecordBatches.validateBatch(createWithHeaders(100_001, 1))).contains("headers");
  }

  @Test
  void readsStoredHeadersWithoutAnObjectForEach() {
    byte[] stored = createWithHeaders(2_000_000, 1);
    byte[] retry = createWithHeaders(2_000_000, 2);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(RecordBatches.hasRecordWithoutKey(stored)).isFalse();
    assertThat(RecordBatches.haveSameRecords(ByteBuffer.wrap(stored), ByteBuffer.wrap(retry)))
        .isTrue();
    assertThat(RecordBatches.getRecordCount(compactBatch(stored))).isEqualTo(1);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(20L * stored.length);
  }

  /** Digests are stored, and compared with those of retries. */
  @Test
  void keepsReleasedDigest() {
    Header[] headers = {new RecordHeader("größe", new byte[] {1}), new RecordHeader("", null)};
    byte[] records =
        BrokerFixture.toBytes(
            MemoryRecords.withRecords(
                Compression.gzip().build(), new SimpleRecord(1, new byte[] {2}, null, headers)));

    assertThat(HexFormat.of().formatHex(CompactedBatch.computeDigest(records)))
        .isEqualTo("d766a89d95e7712f3f71bb248217b52a");
  }

  /** The expected digest is that of 0.2, which decoded each header key as one string. */
  @Test
  void keepsReleasedDigestOfLongMalformedHeaderKeys() {
    Random random = new Random(1);
    byte[] alphabet = HexFormat.of().parseHex("41808f909fa0bfc0c2e0e2edf0f4f8");
    Header[] headers = new Header[5_000];
    for (int index = 0; index < headers.length; index++) {
      headers[index] = new RecordHeader("x".repeat(random.nextInt(1_020, 2_100)), null);
    }
    byte[] records =
        BrokerFixture.toBytes(
            MemoryRecords.withRecords(
                Compression.NONE, new SimpleRecord(1, (byte[]) null, null, headers)));
    RecordBatches.visitRecords(
        records,
        record ->
            record.visitHeaders(
                (key, value) -> {
                  for (int index = 0; index < key.readableBytes(); index++) {
                    key.setByte(index, alphabet[random.nextInt(alphabet.length)]);
                  }
                }));

    assertThat(HexFormat.of().formatHex(CompactedBatch.computeDigest(records)))
        .isEqualTo("dd5c9d15658edb68998e7a857dd2ad98");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9, 18})
  void refusesSecondGzipMember(int splitIndex) {
    assertThat(
            validatePayload(
                CompressionType.GZIP,
                compressGzip(payload, 0, splitIndex),
                compressGzip(payload, splitIndex, payload.length)))
        .contains("one member");
  }

  @Test
  void refusesLz4FrameThatReferenceDecoderRejects() throws IOException {
    byte[] frame = compressLz4(payload.length);
    assertThat(validatePayload(CompressionType.LZ4, frame)).isNull();
    assertThat(validatePayload(CompressionType.LZ4, frame, new byte[1])).contains("follow");
    assertThat(validatePayload(CompressionType.LZ4, compressLz4(1))).contains("content size");
    frame[frame.length - 1] ^= 1;
    assertThat(validatePayload(CompressionType.LZ4, frame)).contains("content checksum");
  }

  private @Nullable String validatePayload(CompressionType type, byte[]... parts) {
    return RecordBatches.validateBatch(replacePayload(batch, type, parts));
  }

  private byte[] compressLz4(long contentSize) throws IOException {
    ByteArrayOutputStream frame = new ByteArrayOutputStream();
    try (OutputStream output =
        new LZ4FrameOutputStream(
            frame,
            BLOCKSIZE.SIZE_64KB,
            contentSize,
            Bits.BLOCK_INDEPENDENCE,
            Bits.BLOCK_CHECKSUM,
            Bits.CONTENT_SIZE,
            Bits.CONTENT_CHECKSUM)) {
      output.write(payload);
    }
    return frame.toByteArray();
  }

  private static byte[] compactBatch(byte[] records) {
    CompactedBatch stored =
        new CompactedBatch(0, 2, 0, CompactedLog.NO_TOMBSTONE, -1, new byte[0], records);
    CompactionFilter filter = new CompactionFilter(0, 0, 0, 2, Set.of());
    filter.indexBatch(stored);
    return Objects.requireNonNull(filter.filterBatch(stored, 0, 0)).records();
  }
}
