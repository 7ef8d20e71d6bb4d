package io.verdict.server.wal;

import io.verdict.protocol.log.LogEntry;
import io.verdict.runtime.Prefetcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A log's entries in memory: the last applied ones, and all later ones. */
final class EntryCache {
  private static final int MIN_CAPACITY = 8;

  /** The heap that an entry takes besides its payload, whether it is applied or not. */
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  final AppliedEntries applied;

  /** A ring with the entries after {@code appliedIndex}. */
  private @Nullable LogEntry[] unapplied = new LogEntry[MIN_CAPACITY];

  private long appliedIndex;
  private long lastIndex;

  /** Creates an empty cache that starts after {@code base}. */
  EntryCache(IndexPoint base) {
    applied = new AppliedEntries(base);
    appliedIndex = base.lastIndex();
    lastIndex = appliedIndex;
  }

  static int getHeapSize(LogEntry entry) {
    return entry.payload().length + ENTRY_OVERHEAD_BYTES;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  @Nullable LogEntry findEntry(long index) {
    if (index > appliedIndex) {
      return index <= lastIndex ? unapplied[getSlot(index)] : null;
    }
    return index >= applied.getFirstIndex() ? applied.readEntry(index) : null;
  }

  LogEntry getEntry(long index) {
    return Objects.requireNonNull(findEntry(index));
  }

  /** Copies the entries from one index through another, stopping at about {@code maxBytes}. */
  List<LogEntry> copyEntries(long fromIndex, long throughIndex, long maxBytes) {
    List<LogEntry> copy = new ArrayList<>();
    long sizeBytes = 0;
    for (long index = fromIndex; index <= throughIndex; index++) {
      LogEntry entry = getEntry(index);
      copy.add(entry);
      sizeBytes += Encoding.getSize(entry);
      if (sizeBytes >= maxBytes) {
        break;
      }
    }
    return copy;
  }

  void addEntry(LogEntry entry) {
    if (lastIndex - appliedIndex == unapplied.length) {
      resizeRing(2 * unapplied.length);
    }
    unapplied[getSlot(++lastIndex)] = entry;
  }

  /** Marks the first unapplied entry as applied, and returns it. */
  LogEntry applyNextEntry(long nextOffset, long maxTimestamp, PagePool pool) {
    LogEntry entry = getEntry(appliedIndex + 1);
    unapplied[getSlot(++appliedIndex)] = null;
    applied.addEntry(entry, nextOffset, maxTimestamp, pool);
    // A ring that a stall has grown would cost a cache miss for each new slot.
    if (unapplied.length > 8 * MIN_CAPACITY && lastIndex - appliedIndex < unapplied.length / 64) {
      resizeRing(unapplied.length / 2);
    }
    return entry;
  }

  long prefetchAppend() {
    return unapplied[getSlot(lastIndex + 1)] == null ? 0 : 1;
  }

  long prefetchUnappliedEntries(long throughIndex) {
    long sum = applied.prefetchEnd();
    long endIndex = Math.min(throughIndex, Math.min(lastIndex, appliedIndex + MIN_CAPACITY));
    for (long index = appliedIndex + 1; index <= endIndex; index++) {
      sum += Prefetcher.prefetchBytes(Objects.requireNonNull(unapplied[getSlot(index)]).payload());
    }
    return sum;
  }

  /** Removes the unapplied entries from {@code index} on, and returns their heap size. */
  long removeFrom(long index) {
    long freedBytes = 0;
    while (lastIndex >= index) {
      freedBytes += getHeapSize(getEntry(lastIndex));
      unapplied[getSlot(lastIndex--)] = null;
    }
    return freedBytes;
  }

  /** Removes the applied entries up to {@code index}, and returns their heap size. */
  long removeThrough(long index, Consumer<byte[]> pageSink) {
    long previousBytes = getAppliedHeapSize();
    applied.removeThrough(index, pageSink);
    return previousBytes - getAppliedHeapSize();
  }

  private long getAppliedHeapSize() {
    long entryCount = appliedIndex + 1 - applied.getFirstIndex();
    return applied.getPayloadBytes() + entryCount * ENTRY_OVERHEAD_BYTES;
  }

  private int getSlot(long index) {
    return (int) index & (unapplied.length - 1);
  }

  private void resizeRing(int capacity) {
    @Nullable LogEntry[] resized = new LogEntry[capacity];
    for (long index = appliedIndex + 1; index <= lastIndex; index++) {
      resized[(int) index & (capacity - 1)] = unapplied[getSlot(index)];
    }
    unapplied = resized;
  }
}
