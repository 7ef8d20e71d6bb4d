package io.verdict.server.wal;

import io.verdict.protocol.net.Clock;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Keeps one loop's entries within its share of the heap. An applied entry is first buffered, then
 * queued for its segment, and then cached until it is evicted, in the order of writing.
 */
final class CacheBudget {
  private static final long MAX_CACHED_NANOS = TimeUnit.SECONDS.toNanos(60);

  private record WrittenChunk(StoredLog log, long lastIndex, long writtenNanos) {}

  final PagePool pagePool;

  private final long budgetBytes;
  private final Clock clock;

  /** The logs with buffered entries, by the age of their oldest. */
  private final Set<StoredLog> bufferingLogs = new LinkedHashSet<>();

  private final Queue<WrittenChunk> writtenChunks = new ArrayDeque<>();
  private long totalBytes;
  private long bufferedBytes;
  private long queuedBytes;

  CacheBudget(long budgetBytes, Clock clock) {
    this.budgetBytes = budgetBytes;
    this.clock = clock;
    pagePool = new PagePool(budgetBytes / 2);
  }

  boolean isBacklogged() {
    return queuedBytes > budgetBytes;
  }

  /** Returns by how much the entries that cannot be evicted exceed the budget. */
  long getExcessBytes() {
    return Math.max(0, totalBytes - budgetBytes);
  }

  void addBytes(long heapBytes) {
    totalBytes += heapBytes;
    while (totalBytes > budgetBytes && !writtenChunks.isEmpty()) {
      evictOldestChunk();
    }
    // The unapplied entries of a backlog have no use for the pages that they have displaced.
    pagePool.trimPages(budgetBytes + budgetBytes / 8 - totalBytes);
  }

  void removeBytes(long heapBytes) {
    totalBytes -= heapBytes;
  }

  /** Counts an applied entry; half the budget is kept for entries that are already written. */
  void addBufferedBytes(StoredLog log, long heapBytes, boolean firstInChunk) {
    if (firstInChunk) {
      bufferingLogs.add(log);
    }
    bufferedBytes += heapBytes;
    while (bufferedBytes > budgetBytes / 2) {
      bufferingLogs.iterator().next().queueChunk();
    }
  }

  /** Stops counting all of a log's buffered entries. */
  void removeBufferedBytes(StoredLog log, long heapBytes) {
    bufferingLogs.remove(log);
    bufferedBytes -= heapBytes;
  }

  void onChunkQueued(long heapBytes) {
    queuedBytes += heapBytes;
  }

  void onChunkWritten(StoredLog log, long lastIndex, long heapBytes) {
    queuedBytes -= heapBytes;
    writtenChunks.add(new WrittenChunk(log, lastIndex, clock.getMonotonicNanos()));
    addBytes(0);
  }

  void evictExpiredChunks() {
    long oldestNanos = clock.getMonotonicNanos() - MAX_CACHED_NANOS;
    while (!writtenChunks.isEmpty() && writtenChunks.element().writtenNanos() < oldestNanos) {
      evictOldestChunk();
    }
  }

  private void evictOldestChunk() {
    WrittenChunk chunk = writtenChunks.remove();
    chunk.log().evictThrough(chunk.lastIndex());
  }
}
