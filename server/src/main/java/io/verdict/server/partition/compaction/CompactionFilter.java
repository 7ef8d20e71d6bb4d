package io.verdict.server.partition.compaction;

import static io.verdict.server.partition.log.CompactedLog.NO_TOMBSTONE;

import com.google.common.collect.EvictingQueue;
import io.netty.buffer.ByteBuf;
import io.verdict.server.partition.batch.BatchCompression;
import io.verdict.server.partition.batch.RecordBatches;
import io.verdict.server.partition.batch.RecordCursor;
import io.verdict.server.partition.read.CompactedBatch;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.jspecify.annotations.Nullable;

/** Decides which records survive one compaction pass. It runs on the compaction worker. */
public final class CompactionFilter {
  /** The protocol's limit on an idempotent producer's unacknowledged batches per partition. */
  private static final int RETRIABLE_BATCH_COUNT = 5;

  /** Fits a table of 35 MiB. */
  private static final int MAX_KEY_COUNT = 1_200_000;

  /** Only a pass's first new batch may exceed this, because a pass cannot end within a batch. */
  private static final int MAX_KEY_COUNT_WITH_LAST_BATCH = MAX_KEY_COUNT + MAX_KEY_COUNT / 8;

  private static final byte[] EMPTY = {};

  private final long startOffset;
  private final long unindexedOffset;
  private final long dirtyOffset;
  private final Set<Long> producerIds;
  private final LatestOffsets latestOffsets;
  private final Map<Long, Queue<Long>> retriableOffsetsByProducer = new HashMap<>();
  private long firstSkippedOffset = Long.MAX_VALUE;

  /**
   * Creates the filter of a pass from the log start offset {@code startOffset}.
   *
   * @param unindexedOffset the first offset whose record may overwrite an earlier one
   * @param dirtyOffset the first offset that no pass has compacted
   * @param producerIds the idempotent producers that have sequence state
   */
  public CompactionFilter(
      long startOffset,
      long unindexedOffset,
      long dirtyOffset,
      long endOffset,
      Set<Long> producerIds) {
    this.latestOffsets =
        new LatestOffsets((int) Math.min(MAX_KEY_COUNT, Math.max(0, endOffset - unindexedOffset)));
    this.startOffset = startOffset;
    this.unindexedOffset = unindexedOffset;
    this.dirtyOffset = dirtyOffset;
    this.producerIds = producerIds;
  }

  boolean isFull() {
    return latestOffsets.getKeyCount() >= MAX_KEY_COUNT || firstSkippedOffset != Long.MAX_VALUE;
  }

  /** Returns the offset at which the pass must end, because later keys are not indexed. */
  long getFirstSkippedOffset() {
    return firstSkippedOffset;
  }

  /** Must receive all batches of the pass, in offset order, before any is filtered. */
  public void indexBatch(CompactedBatch batch) {
    int keyCount = latestOffsets.getKeyCount();
    long recordCount = batch.endOffset() - batch.baseOffset();
    if (isFull() || (keyCount > 0 && keyCount + recordCount > MAX_KEY_COUNT_WITH_LAST_BATCH)) {
      firstSkippedOffset = Math.min(firstSkippedOffset, batch.baseOffset());
      return;
    }
    if (producerIds.contains(batch.producerId())) {
      retriableOffsetsByProducer
          .computeIfAbsent(batch.producerId(), id -> EvictingQueue.create(RETRIABLE_BATCH_COUNT))
          .add(batch.baseOffset());
    }
    if (batch.endOffset() > unindexedOffset && batch.records().length > 0) {
      RecordBatches.visitRecords(
          batch.records(),
          record -> {
            ByteBuf key = record.getKey();
            if (key != null) {
              latestOffsets.putOffset(key, record.getOffset());
            }
          });
    }
  }

  /** Returns the remainder of {@code batch} at the log time {@code timeMillis}, or null. */
  public @Nullable CompactedBatch filterBatch(
      CompactedBatch batch, long timeMillis, long deleteRetentionMillis) {
    long tombstoneMillis = Math.min(batch.tombstoneMillis(), timeMillis);
    boolean retainsTombstones = timeMillis - tombstoneMillis <= deleteRetentionMillis;
    BitSet survivors = new BitSet();
    BitSet tombstones = new BitSet();
    if (batch.records().length > 0) {
      RecordBatches.visitRecords(
          batch.records(),
          record -> {
            int index = record.getOffsetDelta();
            ByteBuf key = record.getKey();
            // A record without a key precedes the topic's compaction, and nothing supersedes it.
            tombstones.set(index, record.hasKey() && !record.hasValue());
            survivors.set(
                index,
                record.getOffset() >= startOffset
                    && (retainsTombstones || !tombstones.get(index))
                    && (key == null || latestOffsets.getOffset(key) <= record.getOffset()));
          });
    }
    byte[] digest = getDigestIfRetriable(batch);
    if (survivors.isEmpty() && digest.length == 0) {
      return null;
    }
    return new CompactedBatch(
        batch.baseOffset(),
        batch.endOffset(),
        batch.appendMillis(),
        survivors.intersects(tombstones) ? tombstoneMillis : NO_TOMBSTONE,
        digest.length == 0 ? RecordBatch.NO_PRODUCER_ID : batch.producerId(),
        digest,
        survivors.isEmpty() ? EMPTY : copyRecords(batch.records(), survivors));
  }

  private byte[] getDigestIfRetriable(CompactedBatch batch) {
    Queue<Long> offsets = retriableOffsetsByProducer.get(batch.producerId());
    if (offsets == null || !offsets.contains(batch.baseOffset())) {
      return EMPTY;
    }
    return batch.endOffset() > dirtyOffset
        ? CompactedBatch.computeDigest(batch.records())
        : batch.digest();
  }

  /** Returns a batch with the same header and offset range, and only the selected offset deltas. */
  private static byte[] copyRecords(byte[] records, BitSet offsetDeltas) {
    if (offsetDeltas.cardinality() == RecordBatches.getRecordCount(records)) {
      return records;
    }
    // The bytes are copied, because Kafka's builder refuses headers that a log may contain.
    ByteBufferOutputStream output = new ByteBufferOutputStream(records.length);
    output.write(records, 0, RecordBatches.RECORDS);
    long maxTimestamp = RecordBatch.NO_TIMESTAMP;
    ByteBuffer batch = ByteBuffer.wrap(records);
    try (OutputStream compressor =
            BatchCompression.getCompression(batch)
                .wrapForOutput(output, RecordBatch.MAGIC_VALUE_V2);
        RecordCursor cursor = RecordCursor.openBatch(batch)) {
      while (cursor.readRecord()) {
        if (offsetDeltas.get(cursor.getOffsetDelta())) {
          ByteBuf record = cursor.getEncodedRecord();
          record.readBytes(compressor, record.readableBytes());
          maxTimestamp = Math.max(maxTimestamp, cursor.getTimestamp());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    byte[] copy = Utils.toArray(output.buffer().flip());
    ByteBuffer.wrap(copy)
        .putInt(RecordBatches.LENGTH, copy.length - RecordBatches.LEADER_EPOCH)
        .putLong(RecordBatches.MAX_TIMESTAMP, maxTimestamp)
        .putInt(RecordBatches.RECORD_COUNT, offsetDeltas.cardinality())
        .putInt(RecordBatches.CRC, RecordBatches.computeChecksum(copy));
    return copy;
  }
}
