package io.verdict.server.partition.batch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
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
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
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
import org.junit.jupiter.api.Timeout;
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
  @EnumSource(names = {"GZIP", "SNAPPY"})
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void limitsTheThreadsThatHoldALargeBatch(CompressionType type) throws InterruptedException {
    byte[] value = new byte[(int) DecompressionPermit.MAX_SMALL_BATCH_BYTES + (1 << 20)];
    byte[] batch = createBatch(type, new SimpleRecord(1, value));
    byte[] retry = createBatch(type, new SimpleRecord(2, value));
    AtomicInteger holderCount = new AtomicInteger();
    CountDownLatch release = new CountDownLatch(1);
    Runnable holdBatch =
        () ->
            RecordBatches.visitRecords(
                batch,
                record -> {
                  holderCount.incrementAndGet();
                  Uninterruptibles.awaitUninterruptibly(release);
                  // A holder opens further batches, although no permit is free.
                  RecordBatches.haveSameRecords(ByteBuffer.wrap(batch), ByteBuffer.wrap(retry));
                });
    List<Thread> threads =
        Stream.generate(() -> new Thread(holdBatch))
            .limit(DecompressionPermit.PERMIT_COUNT + 2)
            .toList();
    try {
      threads.forEach(Thread::start);
      while (holderCount.get() < DecompressionPermit.PERMIT_COUNT
          || !threads.stream().allMatch(thread -> thread.getState() == Thread.State.WAITING)) {
        Thread.sleep(10);
      }

      assertThat(holderCount).hasValue(DecompressionPermit.PERMIT_COUNT);
      assertThat(RecordBatches.validateBatch(createBatch(type, new SimpleRecord(1, new byte[9]))))
          .isNull();
    } finally {
      release.countDown();
    }
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(holderCount).hasValue(threads.size());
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
    CompactionFilter filter = new CompactionFilter(0, 0, 0, 2, Set.of());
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
