package io.verdict.server.coordinator.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.rocksdb.LiveFileMetaData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a store's Bloom filters and indexes into the page cache, sequentially. Only a leader uses
 * them, so a new one would otherwise fetch them in random reads of 4 KiB, while commits wait.
 */
final class FilterPrefetcher {
  private static final Logger LOG = LoggerFactory.getLogger(FilterPrefetcher.class);

  /** Both are at the end of a table file. */
  private static final double TAIL_BYTES_PER_ENTRY = 1.6;

  /** About a second of the disk's time. */
  private static final long MAX_TOTAL_BYTES = 1L << 30;

  private final AtomicBoolean isRunning = new AtomicBoolean();

  /** Returns at once if another call is running. */
  void readFilters(List<LiveFileMetaData> files) {
    if (isRunning.getAndSet(true)) {
      return;
    }
    ByteBuffer buffer = ByteBuffer.allocate(256 << 10);
    long totalBytes = 0;
    // Every lookup probes every level, and the first levels are the smallest.
    for (LiveFileMetaData file :
        files.stream().sorted(Comparator.comparingInt(LiveFileMetaData::level)).toList()) {
      long tailBytes = Math.min(file.size(), (long) (file.numEntries() * TAIL_BYTES_PER_ENTRY));
      totalBytes += tailBytes;
      if (totalBytes > MAX_TOTAL_BYTES) {
        break;
      }
      try (FileChannel channel = FileChannel.open(Path.of(file.path(), file.fileName()))) {
        channel.position(file.size() - tailBytes);
        while (channel.read(buffer.clear()) > 0) {}
      } catch (IOException failure) {
        // A compaction may have deleted it. Lookups report any other failure.
        LOG.debug("Cannot prefetch {}", file.fileName(), failure);
      }
    }
    isRunning.set(false);
  }
}
