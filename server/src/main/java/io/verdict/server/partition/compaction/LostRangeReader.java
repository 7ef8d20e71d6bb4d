package io.verdict.server.partition.compaction;

import io.verdict.runtime.Disk;
import io.verdict.server.partition.log.OffsetGaps;
import io.verdict.server.partition.read.CompactedBatch;
import io.verdict.server.partition.read.CompactedReader.Page;
import io.verdict.server.wal.CorruptStorageException;
import io.verdict.server.wal.OfflineLogReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the records that a recovered leader lacks in its former logs. It runs on a worker. */
final class LostRangeReader {
  private static final Logger LOG = LoggerFactory.getLogger(LostRangeReader.class);

  private final int groupId;
  private final List<Disk> directories;
  private final List<FormerLog> openLogs = new ArrayList<>();
  private int usableCount;

  /** {@code directories} has the newest log first. */
  LostRangeReader(int groupId, List<Disk> directories) {
    this.groupId = groupId;
    this.directories = directories;
    usableCount = directories.size();
  }

  /**
   * Returns the start of {@code range} from the newest log that has it, or without records. Older
   * logs add the records that the chunks of an incomplete log omit.
   *
   * @param storedBatches the current log's batches in {@code range}, which the result includes
   */
  Page readPage(
      OffsetGaps.Gap range, List<CompactedBatch> storedBatches, int maxBytes, long timeMillis)
      throws IOException {
    long startOffset = range.startOffset();
    long endOffset = range.endOffset();
    List<CompactedBatch> batches = new ArrayList<>(storedBatches);
    for (int index = 0; index < usableCount; index++) {
      try {
        if (index == openLogs.size()) {
          openLogs.add(new FormerLog(OfflineLogReader.open(directories.get(index))));
        }
        FormerLog log = openLogs.get(index);
        endOffset = Math.min(endOffset, log.getRangeEndOffset(startOffset));
        if (log.containsOffset(startOffset)) {
          Page page = log.readPage(startOffset, endOffset, maxBytes, timeMillis);
          batches.addAll(page.batches());
          endOffset = page.nextOffset();
          if (!log.mayOmitOffset(startOffset)) {
            break;
          }
        }
      } catch (CorruptStorageException exception) {
        // It may have overwritten the keys of the older ones.
        usableCount = index;
        LOG.error("A former log of groupId={} is lost: {}", groupId, exception.getMessage());
      }
    }
    return mergeBatches(batches, endOffset, maxBytes);
  }

  /** Compaction keeps a batch's offset range, so its least compacted version has all records. */
  private static Page mergeBatches(List<CompactedBatch> batches, long endOffset, int maxBytes) {
    NavigableMap<Long, CompactedBatch> batchesByOffset = new TreeMap<>();
    for (CompactedBatch batch : batches) {
      batchesByOffset.merge(
          batch.baseOffset(),
          batch,
          BinaryOperator.maxBy(Comparator.comparingInt(CompactedBatch::countRecords)));
    }
    List<CompactedBatch> merged = new ArrayList<>();
    long sizeBytes = 0;
    for (CompactedBatch batch : batchesByOffset.headMap(endOffset).values()) {
      sizeBytes += CompactionPass.getMaxSize(batch);
      if (sizeBytes > maxBytes && !merged.isEmpty()) {
        return new Page(merged, batch.baseOffset());
      }
      merged.add(batch);
    }
    return new Page(merged, endOffset);
  }
}
