package io.verdict.server.partition.compaction;

import io.verdict.runtime.Disk;
import io.verdict.server.partition.log.OffsetGaps;
import io.verdict.server.partition.read.CompactedReader.Page;
import io.verdict.server.wal.CorruptStorageException;
import io.verdict.server.wal.OfflineLogReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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

  /** Returns the start of {@code range} from the newest log that has it, or without records. */
  Page readPage(OffsetGaps.Gap range, int maxBytes, long timeMillis) throws IOException {
    long startOffset = range.startOffset();
    long endOffset = range.endOffset();
    for (int index = 0; index < usableCount; index++) {
      try {
        if (index == openLogs.size()) {
          openLogs.add(new FormerLog(OfflineLogReader.open(directories.get(index))));
        }
        FormerLog log = openLogs.get(index);
        endOffset = Math.min(endOffset, log.getRangeEndOffset(startOffset));
        if (log.containsOffset(startOffset)) {
          return log.readPage(startOffset, endOffset, maxBytes, timeMillis);
        }
      } catch (CorruptStorageException exception) {
        // It may have overwritten the keys of the older ones.
        usableCount = index;
        LOG.error("A former log of groupId={} is lost: {}", groupId, exception.getMessage());
      }
    }
    return new Page(List.of(), endOffset);
  }
}
