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
  private static final int ENTRY_OVERHEAD_BYTES = 96;

  // The values that are kept for each applied entry.
  private static final int NEXT_OFFSET = 0;
  private static final int MAX_TIMESTAMP = 1;
  private static final int HEAP_SIZE = 2;
  private static final int VALUE_COUNT = 3;

  private @Nullable LogEntry[] entries = new LogEntry[MIN_CAPACITY];

  /** Each slot's values, side by side, so that eviction does not touch the entries themselves. */
  private long[] appliedValues = new long[VALUE_COUNT * MIN_CAPACITY];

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

  List<LogEntry> copyEntries(long fromIndex, long throughIndex) {
    List<LogEntry> copy = new ArrayList<>((int) (throughIndex + 1 - fromIndex));
    for (long index = fromIndex; index <= throughIndex; index++) {
      copy.add(getEntry(index));
    }
    return copy;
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
    int start = VALUE_COUNT * getSlot(index);
    appliedValues[start + NEXT_OFFSET] = nextOffset;
    appliedValues[start + MAX_TIMESTAMP] = maxTimestamp;
    appliedValues[start + HEAP_SIZE] = getHeapSize(getEntry(index));
  }

  private long getValue(long index, int valueIndex) {
    return appliedValues[VALUE_COUNT * getSlot(index) + valueIndex];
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
      if (target.isAfter(middle, getValue(middle, NEXT_OFFSET), getValue(middle, MAX_TIMESTAMP))) {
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
      freedBytes += getValue(firstIndex, HEAP_SIZE);
      entries[getSlot(firstIndex)] = null;
      baseNextOffset = getValue(firstIndex, NEXT_OFFSET);
      baseMaxTimestamp = getValue(firstIndex, MAX_TIMESTAMP);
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
    long[] newAppliedValues = new long[VALUE_COUNT * capacity];
    for (long index = firstIndex; index <= lastIndex; index++) {
      int oldSlot = getSlot(index);
      int newSlot = (int) index & (capacity - 1);
      newEntries[newSlot] = entries[oldSlot];
      System.arraycopy(
          appliedValues,
          VALUE_COUNT * oldSlot,
          newAppliedValues,
          VALUE_COUNT * newSlot,
          VALUE_COUNT);
    }
    entries = newEntries;
    appliedValues = newAppliedValues;
  }
}
