package io.verdict.server.wal;

import io.verdict.protocol.log.LogEntry;
import io.verdict.runtime.Disk;
import io.verdict.runtime.Disk.DiskFullException;
import io.verdict.runtime.Worker;
import io.verdict.server.raft.LogReader.EntryRange;
import io.verdict.server.raft.Snapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs segment I/O for all loops: writes on one worker and reads on another. A file is open only
 * for one operation, so the descriptor count is independent of the number of segments. Callbacks
 * run on the workers.
 */
final class SegmentStore {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentStore.class);

  /** Bounds the segment data that a WAL fsync can queue behind. */
  private static final int MAX_UNSYNCED_CHUNK_COUNT = 8;

  private final Disk disk;
  private final Worker writeWorker;
  private final Worker readWorker;
  private final int indexIntervalBytes;
  private final AtomicLong nextSegmentId;
  private final long maxUnsyncedBytes;
  private final AtomicLong syncedBytes = new AtomicLong();
  private final AtomicLong readCount = new AtomicLong();
  private final AtomicLong corruptReadCount = new AtomicLong();

  // Confined to the write worker.
  private final Map<String, Long> unsyncedBytesByPath = new LinkedHashMap<>();
  private final ByteBuffer writeBuffer;

  SegmentStore(
      Disk disk, Worker writeWorker, Worker readWorker, StorageConfig config, long nextSegmentId) {
    this.disk = disk;
    this.writeWorker = writeWorker;
    this.readWorker = readWorker;
    this.indexIntervalBytes = config.indexIntervalBytes();
    this.maxUnsyncedBytes = (long) MAX_UNSYNCED_CHUNK_COUNT * config.chunkBytes();
    this.nextSegmentId = new AtomicLong(nextSegmentId);
    this.writeBuffer = ByteBuffer.allocate(config.chunkBytes() + config.chunkBytes() / 2);
  }

  long allocateSegmentId() {
    return nextSegmentId.getAndIncrement();
  }

  long getReadCount() {
    return readCount.get();
  }

  long getCorruptReadCount() {
    return corruptReadCount.get();
  }

  long getSyncedBytes() {
    return syncedBytes.get();
  }

  void addSyncedBytes(long byteCount) {
    syncedBytes.addAndGet(byteCount);
  }

  /** Extends a segment to {@code info}. Only the next checkpoint is certain to sync it. */
  void writeChunk(
      SegmentInfo info,
      @Nullable Snapshot head,
      EntrySource entries,
      List<IndexPoint> points,
      Runnable onWritten) {
    writeWorker.submit(
        () -> {
          try (SegmentFile file = new SegmentFile(disk, info)) {
            if (head != null) {
              file.writeHead(head);
            }
            long unsyncedBytes =
                unsyncedBytesByPath.getOrDefault(info.getPath(), 0L)
                    + file.writeTail(entries, points, writeBuffer);
            if (unsyncedBytes >= maxUnsyncedBytes) {
              file.sync();
              addSyncedBytes(unsyncedBytes);
              unsyncedBytes = 0;
            }
            unsyncedBytesByPath.put(info.getPath(), unsyncedBytes);
          }
          onWritten.run();
        });
  }

  /**
   * Once all queued chunks are written, reports the files written since the previous call, each
   * with its unsynced bytes of entries.
   */
  void takeUnsyncedPaths(Consumer<Map<String, Long>> callback) {
    writeWorker.submit(
        () -> {
          callback.accept(new LinkedHashMap<>(unsyncedBytesByPath));
          unsyncedBytesByPath.clear();
        });
  }

  /** Writes a {@link LogArchive} after all queued chunks. */
  void writeArchive(String directory, GroupState group, Runnable onDurable) {
    writeWorker.submit(
        () -> {
          LogArchive.writeArchive(disk, directory, group);
          onDurable.run();
        });
  }

  Disk getDisk() {
    return disk;
  }

  void runAfterQueuedWrites(Worker.Task task) {
    writeWorker.submit(task);
  }

  void runAfterQueuedReads(Runnable callback) {
    readWorker.submit(callback::run);
  }

  /** Gives {@code onRead} the entries, or {@code onCorrupt} the range that needs repair. */
  void readEntries(
      SegmentInfo info,
      ReadTarget target,
      int maxBytes,
      Consumer<EntryRange> onRead,
      Consumer<SegmentFile.CorruptRangeException> onCorrupt) {
    readWorker.submit(
        () -> {
          readCount.incrementAndGet();
          try (SegmentFile file = new SegmentFile(disk, info)) {
            onRead.accept(file.readEntries(target, maxBytes, indexIntervalBytes));
          } catch (SegmentFile.CorruptRangeException e) {
            recordCorruption(e);
            onCorrupt.accept(e);
          }
        });
  }

  void readHead(SegmentInfo info, Consumer<@Nullable Snapshot> callback) {
    readWorker.submit(
        () -> {
          readCount.incrementAndGet();
          try (SegmentFile file = new SegmentFile(disk, info)) {
            callback.accept(file.readHead());
          } catch (CorruptStorageException e) {
            recordCorruption(e);
            callback.accept(null);
          }
        });
  }

  /** Repairs entries on the read worker, so that every later read sees the result. */
  void repairEntries(SegmentInfo info, long firstIndex, List<LogEntry> entries) {
    readWorker.submit(
        () -> {
          try (SegmentFile file = new SegmentFile(disk, info)) {
            file.repairEntries(firstIndex, entries);
            file.sync();
          } catch (SegmentFile.CorruptRangeException | DiskFullException e) {
            // The next read reports the corruption again.
            LOG.warn(
                "Cannot repair {} from index {}: {}", info.getPath(), firstIndex, e.getMessage());
          }
        });
  }

  int getMaxUnindexedBytes() {
    return 4 * indexIntervalBytes; // Restored points are spaced less evenly.
  }

  void restoreIndexPoint(SegmentInfo info, long index, long lastIndex, long payloadBytes) {
    readWorker.submit(
        () -> {
          try (SegmentFile file = new SegmentFile(disk, info)) {
            file.restoreIndexPoint(index, lastIndex, payloadBytes);
          } catch (DiskFullException e) {
            LOG.warn("Cannot restore an index point of {}: {}", info.getPath(), e.getMessage());
          }
        });
  }

  private void recordCorruption(IOException failure) {
    // Logged at powers of two, because readers retry until the range is repaired.
    if (Long.bitCount(corruptReadCount.incrementAndGet()) == 1) {
      LOG.error("{} (corrupt reads: {})", failure.getMessage(), corruptReadCount.get());
    }
  }
}
