package io.verdict.server.partition.batch;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.verdict.server.partition.BrokerFixture;
import io.verdict.server.partition.compaction.CompactionFilter;
import io.verdict.server.partition.log.CompactedLog;
import io.verdict.server.partition.read.CompactedBatch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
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
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Batches whose decompressed records take several arrays. */
class BatchCompressionTest {
  private final Random random = new Random(1);

  @Test
  void allocatesOneCopyOfTheDecompressedRecords() {
    int contentBytes = 31 << 20;
    byte[] batch =
        createBatch(CompressionType.GZIP, new SimpleRecord(1, new byte[1], new byte[contentBytes]));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(RecordBatches.validateBatch(batch)).isNull();
    long admittedBytes = threads.getCurrentThreadAllocatedBytes();
    assertThat(RecordBatches.hasRecordWithoutKey(batch)).isFalse();
    long endBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(admittedBytes - startBytes).isLessThan(contentBytes * 3L / 2);
    assertThat(endBytes - admittedBytes).isLessThan(contentBytes * 3L / 2);
  }

  @ParameterizedTest
  @EnumSource(CompressionType.class)
  void comparesAndCompactsFieldsOfSeveralSegments(CompressionType type) {
    byte[] key = createBytes(300_001);
    Header[] headers = {new RecordHeader("€".repeat(100_001), createBytes(300_002))};
    SimpleRecord obsolete = new SimpleRecord(1, key, createBytes(7));
    SimpleRecord latest = new SimpleRecord(1, key, createBytes(300_003), headers);
    byte[] plain = createBatch(CompressionType.NONE, obsolete, latest);
    byte[] batch = createBatch(type, obsolete, latest);

    assertThat(RecordBatches.validateBatch(batch)).isNull();
    assertThat(CompactedBatch.computeDigest(batch)).isEqualTo(CompactedBatch.computeDigest(plain));
    assertThat(RecordBatches.haveSameRecords(ByteBuffer.wrap(batch), ByteBuffer.wrap(plain)))
        .isTrue();
    CompactedBatch stored =
        new CompactedBatch(0, 2, 0, CompactedLog.NO_TOMBSTONE, -1, new byte[0], batch);
    CompactionFilter filter = new CompactionFilter(0, 0, 2, Set.of());
    filter.indexBatch(stored);
    byte[] compacted = Objects.requireNonNull(filter.filterBatch(stored, 0, 0)).records();
    assertThat(RecordBatches.wrapBatch(compacted)).map(SimpleRecord::new).containsExactly(latest);
  }

  @Test
  void acceptsLz4ContentChecksumOfSeveralSegments() throws IOException {
    byte[] plain = createBatch(CompressionType.NONE, new SimpleRecord(1, createBytes(700_001)));
    ByteArrayOutputStream frame = new ByteArrayOutputStream();
    try (OutputStream output =
        new LZ4FrameOutputStream(
            frame, BLOCKSIZE.SIZE_64KB, Bits.BLOCK_INDEPENDENCE, Bits.CONTENT_CHECKSUM)) {
      output.write(IrregularBatches.getPayload(plain));
    }

    byte[] batch = IrregularBatches.replacePayload(plain, CompressionType.LZ4, frame.toByteArray());

    assertThat(RecordBatches.validateBatch(batch)).isNull();
  }

  private byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static byte[] createBatch(CompressionType type, SimpleRecord... records) {
    return BrokerFixture.toBytes(MemoryRecords.withRecords(Compression.of(type).build(), records));
  }
}
