package io.verdict.server.partition.compaction;

import io.verdict.protocol.log.LogEntry;
import io.verdict.server.partition.log.CompactedLog;
import io.verdict.server.partition.log.ControlEntry;
import io.verdict.server.partition.log.PartitionReplayer;
import io.verdict.server.partition.log.PartitionSnapshot;
import io.verdict.server.partition.log.PartitionState;
import io.verdict.server.partition.log.PartitionTransaction;
import io.verdict.server.partition.log.WriteEntry;
import io.verdict.server.partition.read.CompactedBatch;
import io.verdict.server.partition.read.CompactedReader.Page;
import io.verdict.server.raft.Snapshot;
import io.verdict.server.raft.SnapshotContent;
import io.verdict.server.wal.OfflineLogReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.utils.Utils;

/** The committed records of a log that a snapshot has replaced. Its methods block. */
final class FormerLog {
  private static final int INDEX_INTERVAL_BYTES = 1 << 20;

  private final OfflineLogReader reader;
  private final int groupId;
  private final long baseIndex;
  private final long firstWriteOffset;
  private final long discardedEndOffset;
  private final PartitionState state;
  private final NavigableMap<Long, Long> indexesByOffset = new TreeMap<>();
  private long committedEndOffset;
  private long unindexedBytes;

  /** Replays the whole log, because a transaction's marker may be anywhere after its writes. */
  FormerLog(OfflineLogReader reader) throws IOException {
    this.reader = reader;
    OfflineLogReader.LogSummary summary = reader.getLogs().get(0);
    groupId = summary.groupId();
    Snapshot base = reader.readBaseSnapshot(groupId);
    baseIndex = base.index();
    byte[] baseState = SnapshotContent.decode(base).state();
    PartitionReplayer replayer = new PartitionReplayer(baseState);
    state = replayer.getState();
    firstWriteOffset = state.getNextOffset();
    committedEndOffset = firstWriteOffset;
    indexesByOffset.put(firstWriteOffset, baseIndex + 1);
    reader.readEntries(
        groupId,
        baseIndex + 1,
        (index, entry) -> {
          if (entry.type() == LogEntry.Type.COMMAND) {
            indexEntry(index, entry);
            replayer.applyEntry(entry.term(), entry.payload());
          }
          // Later markers are true in any case, but later writes may have other offsets.
          if (index <= summary.commitIndex()) {
            committedEndOffset = state.getNextOffset();
          }
          return true;
        });
    for (PartitionTransaction undecided : List.copyOf(state.getOpenTransactions())) {
      state.setOutcome(undecided, /* committed= */ false);
    }
    discardedEndOffset =
        PartitionSnapshot.splitSnapshot(baseState).sourceOffsets().discardedEndOffset();
  }

  private void indexEntry(long index, LogEntry entry) {
    unindexedBytes += entry.payload().length;
    WriteEntry write = WriteEntry.findWrite(entry);
    if (write != null && unindexedBytes >= INDEX_INTERVAL_BYTES) {
      indexesByOffset.put(write.getBaseOffset(), index);
      unindexedBytes = 0;
    }
  }

  /** Returns whether it knows the records at {@code offset}. It may have been catching up too. */
  boolean containsOffset(long offset) {
    CompactedLog log = state.compactedLog;
    if (!log.containsOffset(offset)) {
      return offset < log.getStartOffset()
          || (firstWriteOffset <= offset && offset < committedEndOffset);
    }
    CompactedLog.Chunk chunk = log.getChunk(offset);
    return chunk.index() > baseIndex
        && !(log.getEndOffset() < discardedEndOffset && chunk.isOutdatedAt(discardedEndOffset));
  }

  /** Returns whether a pass may have omitted {@code offset} for a record that this log lacks. */
  boolean mayOmitOffset(long offset) {
    CompactedLog log = state.compactedLog;
    return log.containsOffset(offset)
        && log.getChunk(offset).isFiltered()
        && log.findMissingRange(baseIndex, firstWriteOffset) != null;
  }

  /** Returns an offset up to which all are stored in the same way as {@code offset}. */
  long getRangeEndOffset(long offset) {
    CompactedLog log = state.compactedLog;
    if (offset < log.getStartOffset()) {
      return log.getStartOffset();
    } else if (log.containsOffset(offset)) {
      return log.getChunk(offset).endOffset();
    } else if (offset < firstWriteOffset) {
      return firstWriteOffset;
    }
    return offset < committedEndOffset ? committedEndOffset : Long.MAX_VALUE;
  }

  /**
   * Reads a chunk, or about {@code maxBytes} of writes, from within one contained range.
   *
   * @param timeMillis the log time that the writes get
   */
  Page readPage(long startOffset, long endOffset, int maxBytes, long timeMillis)
      throws IOException {
    CompactedLog log = state.compactedLog;
    if (startOffset < log.getStartOffset()) {
      return new Page(List.of(), endOffset);
    }
    return log.containsOffset(startOffset)
        ? readChunk(startOffset, endOffset)
        : readWrites(startOffset, endOffset, maxBytes, timeMillis);
  }

  private Page readChunk(long startOffset, long endOffset) throws IOException {
    List<CompactedBatch> batches = new ArrayList<>();
    reader.readEntries(
        groupId,
        state.compactedLog.getChunk(startOffset).index(),
        (index, entry) -> {
          var chunk = (ControlEntry.CompactedRecords) ControlEntry.decodeEntry(entry.payload());
          batches.addAll(CompactedBatch.Sequence.CODEC.decode(chunk.batches()).batches());
          return false;
        });
    batches.removeIf(batch -> batch.endOffset() <= startOffset || batch.baseOffset() >= endOffset);
    return new Page(batches, endOffset);
  }

  private Page readWrites(long startOffset, long endOffset, int maxBytes, long timeMillis)
      throws IOException {
    List<CompactedBatch> batches = new ArrayList<>();
    long[] sizeBytes = {0};
    long[] nextOffset = {endOffset};
    reader.readEntries(
        groupId,
        indexesByOffset.floorEntry(startOffset).getValue(),
        (index, entry) -> {
          WriteEntry write = WriteEntry.findWrite(entry);
          if (write == null || write.getEndOffset() <= startOffset) {
            return true;
          }
          if (write.getBaseOffset() >= endOffset) {
            return false;
          }
          if (state.abortedBatches.isAborted(write.getBaseOffset())) {
            return true;
          }
          CompactedBatch batch = convertWrite(write, timeMillis);
          sizeBytes[0] += CompactionPass.getMaxSize(batch);
          if (sizeBytes[0] > maxBytes && !batches.isEmpty()) {
            nextOffset[0] = write.getBaseOffset();
            return false;
          }
          batches.add(batch);
          return true;
        });
    return new Page(batches, nextOffset[0]);
  }

  private static CompactedBatch convertWrite(WriteEntry write, long timeMillis) {
    return new CompactedBatch(
        write.getBaseOffset(),
        write.getEndOffset(),
        timeMillis,
        CompactedLog.NO_TOMBSTONE,
        /* producerId= */ -1,
        /* digest= */ new byte[0],
        Utils.toArray(write.getBatch()));
  }
}
