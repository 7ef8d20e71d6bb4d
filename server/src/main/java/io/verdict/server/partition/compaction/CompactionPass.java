package io.verdict.server.partition.compaction;

import static io.verdict.server.partition.log.CompactedLog.NO_TOMBSTONE;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.protocol.net.Versions;
import io.verdict.server.partition.BrokerContext;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.batch.RecordBatches;
import io.verdict.server.partition.log.CompactedLog;
import io.verdict.server.partition.log.ControlEntry;
import io.verdict.server.partition.log.PartitionState;
import io.verdict.server.partition.producer.SequenceOwner;
import io.verdict.server.partition.read.CompactedBatch;
import io.verdict.server.partition.read.CompactedReader.Page;
import io.verdict.server.partition.read.PartitionReader;
import io.verdict.server.partition.read.ReadResult;
import io.verdict.server.runtime.BackgroundQueue;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.LongHashSet;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * One compaction of a partition by its leader. It reads the committed records from the log start
 * twice: to index the keys, and to append the survivors as chunks.
 *
 * <p>It may stop after any chunk. A record is removed only for a later committed one, and chunks
 * commit in offset order, so no compacted tombstone has an earlier record of its key.
 */
final class CompactionPass {
  private static final int MAX_BATCH_OVERHEAD_BYTES = 80;

  /** Each read waits twice for the event loop. */
  private static final int CHUNKS_PER_READ = 4;

  private final Partition partition;
  private final PartitionCleaner cleaner;
  private final BackgroundQueue background;
  private final CompactionQueue queue;
  private final int chunkBytes;
  private final boolean logsIndexedEndOffset;
  private final TopicConfig config;

  /** The log time at which the pass measures all ages. {@link #config} was confirmed after it. */
  private final long planMillis;

  private final Consumer<ErrorCode> callback;
  private final CompactionFilter filter;
  private final long dirtyOffset;
  private final NavigableMap<Long, Long> appendMillisByEndOffset = new TreeMap<>();

  // The event loop and the worker use the remaining fields alternately.
  private final Queue<CompactedBatch> survivors = new ArrayDeque<>();
  private long survivorBytes;
  private long endOffset;
  private long readOffset;
  private long chunkStartOffset;
  private long expiredOffset;

  CompactionPass(
      Partition partition,
      PartitionCleaner cleaner,
      BrokerContext context,
      TopicConfig config,
      List<DirtySegment> segments,
      long planMillis,
      Consumer<ErrorCode> callback) {
    this.partition = partition;
    this.cleaner = cleaner;
    this.background = context.background();
    this.queue = context.compactions();
    this.chunkBytes = context.config().chunkBytes();
    this.logsIndexedEndOffset = context.supportsVersion(Versions.V4);
    this.config = config;
    this.planMillis = planMillis;
    this.callback = callback;
    PartitionState state = partition.getState();
    chunkStartOffset = state.compactedLog.getStartOffset();
    readOffset = chunkStartOffset;
    dirtyOffset = state.compactedLog.getEndOffset();
    endOffset = dirtyOffset;
    for (DirtySegment segment : segments) {
      endOffset = segment.endOffset();
      appendMillisByEndOffset.put(endOffset, planMillis - segment.ageMillis());
    }
    Set<Long> producerIds = new LongHashSet();
    state.sequences.visitProducers(
        (key, sequenceState) -> {
          if (SequenceOwner.fromKey(key) instanceof SequenceOwner.Idempotent owner) {
            producerIds.add(owner.producerId());
          }
        });
    long unindexedOffset =
        logsIndexedEndOffset ? state.compactedLog.getUnindexedOffset() : dirtyOffset;
    filter =
        new CompactionFilter(
            chunkStartOffset, unindexedOffset, dirtyOffset, endOffset, producerIds);
  }

  void indexKeys() {
    if (readOffset < endOffset && !filter.isFull()) {
      visitNextPage(filter::indexBatch, this::indexKeys);
    } else {
      endOffset = Math.min(readOffset, filter.getFirstSkippedOffset());
      readOffset = chunkStartOffset;
      copySurvivors();
    }
  }

  private void copySurvivors() {
    if (readOffset < endOffset && survivorBytes < chunkBytes) {
      visitNextPage(this::filterBatch, this::copySurvivors);
    } else if (expiredOffset > chunkStartOffset) {
      chunkStartOffset = expiredOffset;
      cleaner.deleteRecords(expiredOffset, cleaner.suspendPass(this::continueAfterAppend));
    } else if (chunkStartOffset < endOffset) {
      appendChunk();
    } else {
      callback.accept(ErrorCode.NONE);
    }
  }

  private void filterBatch(CompactedBatch batch) {
    CompactedLog log = partition.getState().compactedLog;
    if (config.isExpired(log.getAgeMillis(batch.appendMillis(), planMillis))) {
      expiredOffset = batch.endOffset();
      survivors.clear();
      survivorBytes = 0;
      return;
    }
    CompactedBatch survivor = filter.filterBatch(batch, planMillis, config.deleteRetentionMillis());
    if (survivor != null) {
      survivors.add(survivor);
      survivorBytes += getMaxSize(survivor);
    }
  }

  private void appendChunk() {
    List<CompactedBatch> batches = new ArrayList<>();
    long sizeBytes = 0;
    while (!survivors.isEmpty()
        && (batches.isEmpty() || sizeBytes + getMaxSize(survivors.element()) <= chunkBytes)) {
      sizeBytes += getMaxSize(survivors.element());
      batches.add(survivors.remove());
    }
    survivorBytes -= sizeBytes;
    // A batch can grow if its producer compressed it at a higher level than the default.
    if (sizeBytes > TopicConfig.MAX_MESSAGE_BYTES_LIMIT + MAX_BATCH_OVERHEAD_BYTES) {
      callback.accept(ErrorCode.LIMIT_EXCEEDED);
      return;
    }
    long startOffset = chunkStartOffset;
    long nextOffset = survivors.isEmpty() ? readOffset : survivors.element().baseOffset();
    chunkStartOffset = nextOffset;
    cleaner.appendChunk(
        index -> {
          long timeMillis = cleaner.getTimeMillis();
          batches.replaceAll(batch -> setFirstCompactionTime(batch, timeMillis));
          return createEntry(
              index,
              startOffset,
              nextOffset,
              logsIndexedEndOffset ? endOffset : 0,
              batches,
              timeMillis);
        },
        this::continueAfterAppend);
  }

  static ControlEntry createEntry(
      long index,
      long startOffset,
      long nextOffset,
      long indexedEndOffset,
      List<CompactedBatch> batches,
      long timeMillis) {
    long maxTimestamp = RecordBatch.NO_TIMESTAMP;
    long appendMillis = timeMillis;
    long tombstoneMillis = NO_TOMBSTONE;
    for (CompactedBatch batch : batches) {
      appendMillis = batch.appendMillis();
      tombstoneMillis = Math.min(tombstoneMillis, batch.tombstoneMillis());
      if (batch.records().length > 0) {
        maxTimestamp =
            Math.max(maxTimestamp, RecordBatches.wrapBatch(batch.records()).maxTimestamp());
      }
    }
    byte[] data = CompactedBatch.Sequence.CODEC.encode(new CompactedBatch.Sequence(batches));
    return new ControlEntry.CompactedRecords(
        startOffset,
        timeMillis,
        new CompactedLog.Chunk(
            index,
            nextOffset,
            data.length,
            maxTimestamp,
            appendMillis,
            tombstoneMillis,
            indexedEndOffset),
        data);
  }

  /** Consumers read the records that a new tombstone deletes until its chunk commits. */
  private CompactedBatch setFirstCompactionTime(CompactedBatch batch, long timeMillis) {
    if (batch.endOffset() <= dirtyOffset || batch.tombstoneMillis() == NO_TOMBSTONE) {
      return batch;
    }
    return new CompactedBatch(
        batch.baseOffset(),
        batch.endOffset(),
        batch.appendMillis(),
        timeMillis,
        batch.producerId(),
        batch.digest(),
        batch.records());
  }

  private void continueAfterAppend(ErrorCode error) {
    if (error == ErrorCode.NONE) {
      copySurvivors();
    } else {
      callback.accept(error);
    }
  }

  /** Passes the next batches to {@code visitor} on the worker, or ends the pass. */
  private void visitNextPage(Consumer<CompactedBatch> visitor, Runnable onVisited) {
    background.submitTask(
        BackgroundQueue.Kind.COMPACTION,
        /* rank= */ 0,
        CHUNKS_PER_READ * chunkBytes,
        () -> readNextPage(visitor, onVisited));
  }

  private void readNextPage(Consumer<CompactedBatch> visitor, Runnable onVisited) {
    Consumer<@Nullable Page> onRead =
        page -> {
          if (page == null) {
            callback.accept(ErrorCode.TIMED_OUT);
            return;
          }
          readOffset = Math.min(page.nextOffset(), endOffset);
          queue.runOnWorker(
              () ->
                  page.batches().stream()
                      .filter(batch -> batch.baseOffset() < endOffset)
                      .forEach(visitor),
              onVisited);
        };
    PartitionReader reader = partition.getReader();
    if (!cleaner.isCurrent(config)) {
      callback.accept(ErrorCode.NOT_LEADER);
    } else if (readOffset < dirtyOffset) {
      reader.compactedReader.readPage(readOffset, onRead);
    } else {
      reader.readBatches(
          readOffset, CHUNKS_PER_READ * chunkBytes, result -> onRead.accept(convertResult(result)));
    }
  }

  private @Nullable Page convertResult(ReadResult result) {
    List<CompactedBatch> batches = new ArrayList<>();
    for (ByteBuffer buffer : result.batches()) {
      byte[] records = Utils.toArray(buffer);
      RecordBatch batch = RecordBatches.wrapBatch(records);
      if (batch.baseOffset() < endOffset) {
        batches.add(
            new CompactedBatch(
                batch.baseOffset(),
                batch.nextOffset(),
                appendMillisByEndOffset.higherEntry(batch.baseOffset()).getValue(),
                NO_TOMBSTONE,
                batch.isTransactional() ? RecordBatch.NO_PRODUCER_ID : batch.producerId(),
                new byte[0],
                records));
      }
    }
    return result.status() == ReadResult.Status.OK ? new Page(batches, result.nextOffset()) : null;
  }

  static int getMaxSize(CompactedBatch batch) {
    return batch.records().length + MAX_BATCH_OVERHEAD_BYTES;
  }
}
