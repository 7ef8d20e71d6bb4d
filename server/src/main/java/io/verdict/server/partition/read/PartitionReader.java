package io.verdict.server.partition.read;

import io.verdict.protocol.log.LogEntry;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.batch.RecordBatches;
import io.verdict.server.partition.batch.RecordCursor;
import io.verdict.server.partition.log.CompactedLog;
import io.verdict.server.partition.log.SegmentHeads;
import io.verdict.server.partition.log.SegmentHeads.AbortedRange;
import io.verdict.server.partition.log.WriteEntry;
import io.verdict.server.partition.read.ReadResult.Status;
import io.verdict.server.raft.LogReader;
import io.verdict.server.raft.LogReader.EntryRange;
import io.verdict.server.raft.Replica;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a partition's committed records below its last stable offset. A read returns at least one
 * batch, if there is one, whatever its size limit. Callbacks run on the event loop, possibly during
 * the call.
 */
public final class PartitionReader {
  private static final int MIN_DISK_READ_BYTES = 64 << 10;
  private static final int SCAN_READ_BYTES = 256 << 10;

  public final CompactedReader compactedReader;
  public final SearchQueue searches;

  private final Partition partition;
  private final Replica replica;
  private final SegmentHeads segmentHeads;

  /**
   * The result of a search by timestamp.
   *
   * @param offset -1, like the other values, if no record reaches the timestamp
   */
  public record TimestampOffset(Status status, long offset, long timestamp, int leaderEpoch) {
    private static TimestampOffset createAbsent(Status status) {
      return new TimestampOffset(status, -1, -1, -1);
    }
  }

  public PartitionReader(
      Partition partition, Replica replica, SegmentHeads segmentHeads, SearchQueue searches) {
    this.searches = searches;
    this.partition = partition;
    this.replica = replica;
    this.segmentHeads = segmentHeads;
    this.compactedReader = new CompactedReader(partition);
  }

  /** Reads from memory only. Returns null if the read needs the disk. */
  public @Nullable ReadResult readCachedBatches(long offset, int maxBytes) {
    if (partition.isDeleted()) {
      return ReadResult.createEmpty(Status.UNAVAILABLE, offset);
    }
    if (isExpired(offset)) {
      return ReadResult.createEmpty(Status.OFFSET_OUT_OF_RANGE, offset);
    }
    if (isDeletedLocally(offset)) {
      return ReadResult.createEmpty(Status.UNAVAILABLE, offset);
    }
    if (offset >= partition.getLastStableOffset()) {
      return ReadResult.createEmpty(Status.OK, offset);
    }
    if (skipGap(offset) > offset) {
      return ReadResult.createEmpty(Status.OK, skipGap(offset));
    }
    AbortedRange range = getRecentAbortedRange(0);
    return range.containsOffset(offset) && !isCompacted(offset)
        ? collectCachedBatches(offset, maxBytes, range)
        : null;
  }

  /** Reads from memory if possible, and otherwise from disk without blocking the event loop. */
  public void readBatches(long offset, int maxBytes, Consumer<ReadResult> callback) {
    ReadResult cached = readCachedBatches(offset, maxBytes);
    if (cached != null) {
      callback.accept(cached);
    } else {
      readStoredEntries(offset, /* minEndOffset= */ 0, maxBytes, callback);
    }
  }

  /** Finds the first record below the last stable offset that reaches {@code timestamp}. */
  public void findOffsetByTimestamp(long timestamp, Consumer<TimestampOffset> callback) {
    findOffsetByTimestamp(timestamp, partition.getLastStableOffset(), callback);
  }

  /**
   * Finds the first record that reaches {@code timestamp} and is not known to be aborted. The
   * search covers at least the offsets below {@code endOffset}, which may be the log end offset.
   */
  public void findOffsetByTimestamp(
      long timestamp, long endOffset, Consumer<TimestampOffset> callback) {
    searches.addSearch(
        onEnd ->
            searchTimestamp(
                timestamp,
                endOffset,
                found -> {
                  onEnd.run();
                  callback.accept(found);
                }));
  }

  private void searchTimestamp(long timestamp, long endOffset, Consumer<TimestampOffset> callback) {
    if (partition.isDeleted()) {
      callback.accept(TimestampOffset.createAbsent(Status.UNAVAILABLE));
      return;
    }
    if (timestamp > partition.getState().getMaxTimestamp()
        || partition.getLocalStartOffset() >= endOffset) {
      callback.accept(TimestampOffset.createAbsent(Status.OK));
      return;
    }
    CompactedLog compactedLog = partition.getState().compactedLog;
    long chunkOffset = compactedLog.findOffsetByTimestamp(timestamp);
    if (chunkOffset >= 0) {
      new TimestampScan(timestamp, endOffset, callback).scanFrom(chunkOffset);
      return;
    }
    Consumer<@Nullable List<WriteEntry>> onWrites =
        writes -> {
          if (writes == null) {
            callback.accept(TimestampOffset.createAbsent(Status.UNAVAILABLE));
          } else {
            long offset = writes.isEmpty() ? endOffset : writes.get(0).getBaseOffset();
            new TimestampScan(timestamp, endOffset, callback)
                .scanFrom(Math.max(offset, compactedLog.getEndOffset()));
          }
        };
    readWritesFromTimestamp(timestamp, onWrites);
  }

  private void readWritesFromTimestamp(
      long timestamp, Consumer<@Nullable List<WriteEntry>> onWrites) {
    if (partition.isDeleted()) {
      onWrites.accept(null);
      return;
    }
    replica
        .getLogReader()
        .readEntriesFromTimestamp(
            timestamp,
            MIN_DISK_READ_BYTES,
            range -> extractWrites(range, 0, MIN_DISK_READ_BYTES, onWrites));
  }

  /**
   * Reads about {@code maxBytes} of applied writes, whatever their outcome, from the one that holds
   * {@code offset}. Reports null if the read fails.
   */
  public void readWrites(long offset, int maxBytes, Consumer<@Nullable List<WriteEntry>> callback) {
    if (partition.isDeleted()) {
      callback.accept(null);
      return;
    }
    replica
        .getLogReader()
        .readEntriesFromOffset(
            offset, maxBytes, range -> extractWrites(range, offset, maxBytes, callback));
  }

  /** Visits the applied writes that overlap a range, and reports whether all could be read. */
  public void scanWrites(
      long startOffset, long endOffset, Consumer<WriteEntry> visitor, Consumer<Boolean> callback) {
    if (startOffset < endOffset && skipGap(startOffset) >= endOffset) {
      callback.accept(true);
      return;
    }
    readWrites(
        startOffset,
        SCAN_READ_BYTES,
        writes -> {
          if (writes == null || writes.isEmpty()) {
            callback.accept(false);
            return;
          }
          writes.stream().filter(write -> write.getBaseOffset() < endOffset).forEach(visitor);
          long nextOffset = writes.get(writes.size() - 1).getEndOffset();
          if (nextOffset < endOffset) {
            scanWrites(nextOffset, endOffset, visitor, callback);
          } else {
            callback.accept(true);
          }
        });
  }

  /** An offset that only a gap separates from the log start precedes no deleted record. */
  public boolean isExpired(long offset) {
    return skipGap(offset) < partition.getLogStartOffset();
  }

  /** Until such an offset has expired, a later leader may still have its record. */
  public boolean isDeletedLocally(long offset) {
    return skipGap(offset) < partition.getLocalStartOffset();
  }

  /** Reports whether the batch at {@code baseOffset} is stored and known to be aborted. */
  public void checkAborted(long baseOffset, Consumer<Boolean> callback) {
    if (baseOffset < partition.getFirstWriteOffset()) {
      callback.accept(false);
    } else {
      readAbortedRange(
          baseOffset,
          /* minEndOffset= */ 0,
          range -> callback.accept(range != null && range.batches().isAborted(baseOffset)));
    }
  }

  /** Returns whether {@code offset} follows a skipped offset, and is itself skipped. */
  public boolean isInsideGap(long offset) {
    return skipGap(offset - 1) > offset;
  }

  /** Returns the end of the gap that contains {@code offset}, or else {@code offset}. */
  public long skipGap(long offset) {
    return partition.getState().gaps.skipGap(offset);
  }

  private boolean isCompacted(long offset) {
    return partition.getState().compactedLog.containsOffset(offset);
  }

  private AbortedRange getRecentAbortedRange(long minEndOffset) {
    return new AbortedRange(
        partition.getState().abortedBatches,
        Math.max(minEndOffset, partition.getLastStableOffset()));
  }

  private @Nullable ReadResult collectCachedBatches(long offset, int maxBytes, AbortedRange range) {
    LogReader log = replica.getLogReader();
    BatchCollector collector = new BatchCollector(offset, maxBytes, range);
    long appliedIndex = replica.getAppliedIndex();
    for (long index = log.findCachedIndex(offset);
        index <= appliedIndex && collector.nextOffset < range.endOffset();
        index++) {
      WriteEntry write = WriteEntry.findWrite(Objects.requireNonNull(log.getCachedEntry(index)));
      if (write != null && !collector.addWrite(write)) {
        break;
      }
    }
    return collector.nextOffset > offset ? collector.getResult() : null;
  }

  /** Reads below the last stable offset, or below {@code minEndOffset} if that is higher. */
  private void readStoredEntries(
      long offset, long minEndOffset, int maxBytes, Consumer<ReadResult> callback) {
    if (isCompacted(offset)) {
      compactedReader.readPage(
          offset,
          page ->
              callback.accept(
                  page == null ? createFailure(offset) : page.toReadResult(offset, maxBytes)));
      return;
    }
    int readBytes = Math.max(maxBytes, MIN_DISK_READ_BYTES);
    Consumer<@Nullable List<WriteEntry>> onWrites =
        writes -> {
          if (writes == null) {
            callback.accept(createFailure(offset));
          } else {
            readAbortedRange(
                offset,
                minEndOffset,
                range -> callback.accept(collectBatches(writes, offset, maxBytes, range)));
          }
        };
    readWrites(offset, readBytes, onWrites);
  }

  /**
   * Reports the writes in {@code range} that end above {@code offset}, and reads on while there are
   * none. Reports null if a read fails.
   */
  private void extractWrites(
      @Nullable EntryRange range,
      long offset,
      int readBytes,
      Consumer<@Nullable List<WriteEntry>> callback) {
    if (range == null || partition.isDeleted()) {
      callback.accept(null);
      return;
    }
    List<WriteEntry> writes = new ArrayList<>();
    for (LogEntry entry : range.entries()) {
      WriteEntry write = WriteEntry.findWrite(entry);
      if (write != null && write.getEndOffset() > offset) {
        writes.add(write);
      }
    }
    long nextIndex = range.firstIndex() + range.entries().size();
    if (writes.isEmpty() && !range.entries().isEmpty() && nextIndex <= replica.getAppliedIndex()) {
      replica
          .getLogReader()
          .readEntries(
              nextIndex, readBytes, next -> extractWrites(next, offset, readBytes, callback));
    } else {
      callback.accept(writes);
    }
  }

  private void readAbortedRange(
      long offset, long minEndOffset, Consumer<@Nullable AbortedRange> callback) {
    AbortedRange recent = getRecentAbortedRange(minEndOffset);
    if (offset >= recent.batches().getStartOffset()) {
      callback.accept(recent);
    } else {
      segmentHeads.readAbortedRange(offset, callback);
    }
  }

  private ReadResult collectBatches(
      List<WriteEntry> writes, long offset, int maxBytes, @Nullable AbortedRange range) {
    if (range == null) {
      return createFailure(offset);
    }
    BatchCollector collector = new BatchCollector(offset, maxBytes, range);
    for (WriteEntry write : writes) {
      if (!collector.addWrite(write)) {
        break;
      }
    }
    return collector.nextOffset > offset ? collector.getResult() : createFailure(offset);
  }

  private ReadResult createFailure(long offset) {
    return ReadResult.createEmpty(
        isExpired(offset) ? Status.OFFSET_OUT_OF_RANGE : Status.UNAVAILABLE, offset);
  }

  /** Collects consecutive writes from an offset, and omits the aborted ones. */
  private static final class BatchCollector {
    private final int maxBytes;
    private final AbortedRange range;
    private final List<ByteBuffer> batches = new ArrayList<>();
    private int sizeBytes;
    private long nextOffset;

    BatchCollector(long offset, int maxBytes, AbortedRange range) {
      this.nextOffset = offset;
      this.maxBytes = maxBytes;
      this.range = range;
    }

    /** Returns false if the read ends before {@code write}. */
    boolean addWrite(WriteEntry write) {
      long baseOffset = write.getBaseOffset();
      if (baseOffset > nextOffset || baseOffset >= range.endOffset()) {
        return false;
      }
      if (!range.batches().isAborted(baseOffset)) {
        if (!batches.isEmpty() && write.getBatchSize() > maxBytes - sizeBytes) {
          return false;
        }
        batches.add(write.getBatch());
        sizeBytes += write.getBatchSize();
      }
      nextOffset = write.getEndOffset();
      return true;
    }

    ReadResult getResult() {
      return new ReadResult(Status.OK, batches, sizeBytes, nextOffset);
    }
  }

  /** Scans the records, because the log's timestamp index also covers aborted ones. */
  private final class TimestampScan {
    private final long timestamp;
    private final long endOffset;
    private final Consumer<TimestampOffset> callback;

    TimestampScan(long timestamp, long endOffset, Consumer<TimestampOffset> callback) {
      this.timestamp = timestamp;
      this.endOffset = endOffset;
      this.callback = callback;
    }

    void scanFrom(long offset) {
      long startOffset = skipGap(Math.max(offset, partition.getLocalStartOffset()));
      if (startOffset >= endOffset) {
        callback.accept(TimestampOffset.createAbsent(Status.OK));
      } else {
        // A stored read always completes in a later iteration, which bounds the work per iteration.
        readStoredEntries(startOffset, endOffset, 1 << 20, this::scanBatches);
      }
    }

    private void scanBatches(ReadResult result) {
      if (result.status() != Status.OK) {
        callback.accept(TimestampOffset.createAbsent(Status.UNAVAILABLE));
        return;
      }
      for (ByteBuffer batch : result.batches()) {
        if (batch.getLong(RecordBatches.MAX_TIMESTAMP) < timestamp) {
          continue;
        }
        RecordCursor found =
            RecordBatches.findRecord(
                batch,
                record ->
                    record.getTimestamp() >= timestamp
                        && record.getOffset() >= partition.getLogStartOffset());
        if (found != null) {
          int leaderEpoch = batch.getInt(RecordBatches.LEADER_EPOCH);
          callback.accept(
              new TimestampOffset(Status.OK, found.getOffset(), found.getTimestamp(), leaderEpoch));
          return;
        }
      }
      scanFrom(result.nextOffset());
    }
  }
}
