package io.verdict.server.wal;

import io.verdict.protocol.log.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A log's last entries, with the offset and timestamp after each applied one. */
final class EntryRing {
  private static final int MIN_CAPACITY = 8;

  /** The heap that an entry takes besides its payload: two objects and its slots here. */
  private static final int ENTRY_OVERHEAD_BYTES = 80;

  private @Nullable LogEntry[] entries = new LogEntry[MIN_CAPACITY];

  /** Each slot's next offset and maximum timestamp, side by side in one cache line. */
  private long[] appliedValues = new long[2 * MIN_CAPACITY];

  private long firstIndex;
  private long lastIndex;

  // The values after the entry before firstIndex.
  private long baseNextOffset;
  private long baseMaxTimestamp;

  /** Creates an empty ring that starts after {@code base}. */
  EntryRing(IndexPoint base) {
    lastIndex = base.lastIndex();
    firstIndex = lastIndex + 1;
    baseNextOffset = base.nextOffset();
    baseMaxTimestamp = base.maxTimestamp();
  }

  static int getHeapSize(LogEntry entry) {
    return entry.payload().length + ENTRY_OVERHEAD_BYTES;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  @Nullable LogEntry findEntry(long index) {
    return index >= firstIndex && index <= lastIndex ? entries[getSlot(index)] : null;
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
    if (getCount() == entries.length) {
      resizeArrays(2 * entries.length);
    }
    entries[getSlot(++lastIndex)] = entry;
  }

  void setApplied(long index, long nextOffset, long maxTimestamp) {
    appliedValues[2 * getSlot(index)] = nextOffset;
    appliedValues[2 * getSlot(index) + 1] = maxTimestamp;
  }

  /** Returns whether {@code target} follows every entry that has left the ring. */
  boolean startsAtOrBefore(ReadTarget target) {
    return target.isAfter(firstIndex - 1, baseNextOffset, baseMaxTimestamp);
  }

  /** Returns the index of {@code target}, or {@code appliedIndex + 1} if it is not applied. */
  long findTarget(ReadTarget target, long appliedIndex) {
    long low = firstIndex;
    long high = appliedIndex + 1;
    while (low < high) {
      long middle = (low + high) >>> 1;
      int slot = getSlot(middle);
      if (target.isAfter(middle, appliedValues[2 * slot], appliedValues[2 * slot + 1])) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Removes the entries from {@code index} on, and returns their heap size. */
  long removeFrom(long index) {
    long freedBytes = 0;
    while (lastIndex >= Math.max(index, firstIndex)) {
      freedBytes += getHeapSize(getEntry(lastIndex));
      entries[getSlot(lastIndex--)] = null;
    }
    return freedBytes;
  }

  /** Removes the applied entries up to {@code index}, and returns their heap size. */
  long removeThrough(long index) {
    long freedBytes = 0;
    for (; firstIndex <= index; firstIndex++) {
      freedBytes += getHeapSize(getEntry(firstIndex));
      int slot = getSlot(firstIndex);
      entries[slot] = null;
      baseNextOffset = appliedValues[2 * slot];
      baseMaxTimestamp = appliedValues[2 * slot + 1];
    }
    if (entries.length > MIN_CAPACITY && getCount() < entries.length / 8) {
      resizeArrays(Math.max(MIN_CAPACITY, 4 * Integer.highestOneBit(getCount())));
    }
    return freedBytes;
  }

  private int getCount() {
    return (int) (lastIndex + 1 - firstIndex);
  }

  private int getSlot(long index) {
    return (int) index & (entries.length - 1);
  }

  private void resizeArrays(int capacity) {
    @Nullable LogEntry[] newEntries = new LogEntry[capacity];
    long[] newAppliedValues = new long[2 * capacity];
    for (long index = firstIndex; index <= lastIndex; index++) {
      int oldSlot = getSlot(index);
      int newSlot = (int) index & (capacity - 1);
      newEntries[newSlot] = entries[oldSlot];
      System.arraycopy(appliedValues, 2 * oldSlot, newAppliedValues, 2 * newSlot, 2);
    }
    entries = newEntries;
    appliedValues = newAppliedValues;
  }
}
