package io.verdict.server.partition.read;

import io.verdict.protocol.ErrorCode;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.batch.RecordBatches;
import io.verdict.server.partition.log.CompactedLog;
import io.verdict.server.partition.log.CompactedLog.Chunk;
import io.verdict.server.partition.log.ControlEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the chunks of a partition's {@link CompactedLog}. */
public final class CompactedReader {
  private static final long NO_OFFSET = -1;

  private final Partition partition;
  private boolean isSearching;

  /** The running search's argument for {@code onNoDigest}. */
  private long lastRecordCount;

  /** Batches in offset order, and the offset at which the next read continues. */
  public record Page(List<CompactedBatch> batches, long nextOffset) {
    /** Returns at least one batch with a record from {@code offset} on, if there is one. */
    public ReadResult toReadResult(long offset, int maxBytes) {
      List<ByteBuffer> buffers = new ArrayList<>();
      int sizeBytes = 0;
      for (CompactedBatch batch : batches) {
        int batchBytes = batch.records().length;
        if (sizeBytes > 0 && batchBytes > maxBytes - sizeBytes) {
          return new ReadResult(ReadResult.Status.OK, buffers, sizeBytes, batch.baseOffset());
        }
        if (hasRecordFrom(batch, offset)) {
          buffers.add(ByteBuffer.wrap(batch.records()));
          sizeBytes += batchBytes;
        }
      }
      return new ReadResult(ReadResult.Status.OK, buffers, sizeBytes, nextOffset);
    }

    /** Returns whether the page, which was read from {@code offset}, has an unused offset. */
    private boolean omitsRecord(long offset) {
      long startOffset = batches.isEmpty() ? offset : Math.min(offset, batches.get(0).baseOffset());
      return batches.stream().mapToLong(CompactedBatch::countRecords).sum()
          < nextOffset - startOffset;
    }

    /** kafkajs continues behind a batch's last record, and passes the rest one offset per fetch. */
    private static boolean hasRecordFrom(CompactedBatch batch, long offset) {
      long offsetDelta = offset - batch.baseOffset();
      byte[] records = batch.records();
      // More records than offsets below the requested one need no search.
      return records.length > 0
          && (RecordBatches.getRecordCount(records) > offsetDelta
              || RecordBatches.findRecord(
                      ByteBuffer.wrap(records), record -> record.getOffsetDelta() >= offsetDelta)
                  != null);
    }
  }

  public CompactedReader(Partition partition) {
    this.partition = partition;
  }

  /**
   * Reads from {@code offset} to the end of its chunk. Reports null if the read fails, or if former
   * logs may still add records to that chunk.
   */
  public void readPage(long offset, Consumer<@Nullable Page> callback) {
    CompactedLog log = partition.getState().compactedLog;
    boolean awaitsMerge =
        !partition.isDeleted()
            && partition.needsFormerLogs()
            && log.containsOffset(offset)
            && log.getChunk(offset).isFiltered();
    readStoredPage(
        offset,
        page ->
            callback.accept(awaitsMerge && page != null && page.omitsRecord(offset) ? null : page));
  }

  /** Like {@link #readPage}, but does not wait for the records of former logs. */
  public void readStoredPage(long offset, Consumer<@Nullable Page> callback) {
    CompactedLog log = partition.getState().compactedLog;
    if (partition.isDeleted()
        || !log.containsOffset(offset)
        || log.getChunk(offset).isOutdatedAt(partition.getDiscardedEndOffset())) {
      callback.accept(null);
      return;
    }
    Chunk chunk = log.getChunk(offset);
    partition
        .getReplica()
        .getLogReader()
        .readEntries(
            chunk.index(),
            /* maxBytes= */ 1,
            range ->
                callback.accept(
                    range == null || partition.isDeleted()
                        ? null
                        : decodePage(range.entries().get(0).payload(), offset)));
  }

  private static Page decodePage(byte[] payload, long offset) {
    var entry = (ControlEntry.CompactedRecords) ControlEntry.decodeEntry(payload);
    return new Page(
        CompactedBatch.Sequence.CODEC.decode(entry.batches()).batches().stream()
            .filter(batch -> batch.endOffset() > offset)
            .toList(),
        entry.chunk().endOffset());
  }

  /**
   * Answers a retried batch whose original write is deleted, from the digests in the chunks.
   *
   * @param lastBaseOffset the offset of the producer's last batch
   * @param onNoDigest answers instead if no chunk has the batch's digest. It receives the record
   *     count of the producer's last batch if that one has a digest, and otherwise 0
   */
  public void answerDuplicate(
      byte[] batch,
      long lastBaseOffset,
      ObjLongConsumer<ErrorCode> callback,
      LongConsumer onNoDigest) {
    if (isSearching) {
      callback.accept(ErrorCode.OVERLOADED, NO_OFFSET);
      return;
    }
    isSearching = true;
    lastRecordCount = 0;
    findDigest(
        CompactedBatch.computeDigest(batch),
        lastBaseOffset,
        Math.min(lastBaseOffset, partition.getState().compactedLog.getEndOffset() - 1),
        (error, baseOffset) -> {
          isSearching = false;
          if (error == ErrorCode.OUT_OF_ORDER_WRITE) {
            onNoDigest.accept(lastRecordCount);
          } else {
            callback.accept(error, baseOffset);
          }
        });
  }

  private void findDigest(
      byte[] digest, long lastBaseOffset, long lastOffset, ObjLongConsumer<ErrorCode> callback) {
    CompactedLog log = partition.getState().compactedLog;
    if (!log.containsOffset(lastOffset)) {
      callback.accept(ErrorCode.OUT_OF_ORDER_WRITE, NO_OFFSET);
      return;
    }
    long startOffset = log.getChunkStartOffset(lastOffset);
    readPage(
        startOffset,
        page -> {
          if (page == null) {
            callback.accept(ErrorCode.OVERLOADED, NO_OFFSET);
            return;
          }
          for (CompactedBatch batch : page.batches()) {
            if (Arrays.equals(batch.digest(), digest)) {
              callback.accept(ErrorCode.NONE, batch.baseOffset());
              return;
            }
            if (batch.baseOffset() == lastBaseOffset && batch.digest().length > 0) {
              lastRecordCount = batch.endOffset() - batch.baseOffset();
            }
          }
          findDigest(digest, lastBaseOffset, startOffset - 1, callback);
        });
  }
}
