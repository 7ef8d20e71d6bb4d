package io.verdict.server.wal;

import static io.verdict.server.wal.PagePool.PAGE_BYTES;
import static java.util.Objects.requireNonNull;

import io.verdict.protocol.log.LogEntry;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A log's last applied entries, without an object for any of them: they live for seconds, so every
 * young collection would copy those objects. The payloads are concatenated in pages, and a position
 * counts their bytes. See journal/experiments/optimization.md.
 */
final class AppliedEntries implements EntrySource {
  private static final int MIN_CAPACITY = 4;
  private static final LogEntry.Type[] TYPES = LogEntry.Type.values();
  private static final int TYPE_BITS = 2;

  // The values of each entry. The first three describe the log after it.
  private static final int NEXT_OFFSET = 0;
  private static final int MAX_TIMESTAMP = 1;
  private static final int END_POSITION_AND_TYPE = 2;
  private static final int TERM = 3;
  private static final int VALUE_COUNT = 4;

  /** A ring with the values of the entries from {@code firstIndex - 1} to {@code lastIndex}. */
  private long[] values;

  /** A ring with the pages that hold any byte of these entries. */
  private byte[] @Nullable [] pages;

  private long firstIndex;
  private long lastIndex;
  private long startPosition;
  private long endPosition;

  /** Creates an empty sequence that starts after {@code base}. */
  AppliedEntries(IndexPoint base) {
    values = new long[VALUE_COUNT * MIN_CAPACITY];
    pages = new byte[MIN_CAPACITY][];
    lastIndex = base.lastIndex();
    firstIndex = lastIndex + 1;
    values[getSlot(lastIndex) + NEXT_OFFSET] = base.nextOffset();
    values[getSlot(lastIndex) + MAX_TIMESTAMP] = base.maxTimestamp();
  }

  /** Shares the pages of the entries of {@code source} from {@code fromIndex} on. */
  private AppliedEntries(AppliedEntries source, long fromIndex) {
    values = source.values;
    pages = source.pages;
    firstIndex = fromIndex;
    lastIndex = source.lastIndex;
    startPosition = getEndPosition(fromIndex - 1);
    endPosition = source.endPosition;
    resizeValues();
    resizePages();
  }

  @Override
  public long getFirstIndex() {
    return firstIndex;
  }

  @Override
  public long getLastIndex() {
    return lastIndex;
  }

  long getPayloadBytes() {
    return endPosition - startPosition;
  }

  @SuppressWarnings("EnumOrdinal") // The packed type never leaves this class.
  void addEntry(LogEntry entry, long nextOffset, long maxTimestamp, PagePool pool) {
    appendPayload(entry.payload(), pool);
    if (VALUE_COUNT * getSlotCount() == values.length) {
      resizeValues();
    }
    int slot = getSlot(++lastIndex);
    values[slot + NEXT_OFFSET] = nextOffset;
    values[slot + MAX_TIMESTAMP] = maxTimestamp;
    values[slot + END_POSITION_AND_TYPE] = endPosition << TYPE_BITS | entry.type().ordinal();
    values[slot + TERM] = entry.term();
  }

  private void appendPayload(byte[] payload, PagePool pool) {
    for (int copiedBytes = 0; copiedBytes < payload.length; ) {
      int pageOffset = (int) (endPosition % PAGE_BYTES);
      if (pageOffset == 0 || startPosition == endPosition) {
        if (getPageCount() == pages.length) {
          resizePages();
        }
        pages[getPageSlot(endPosition / PAGE_BYTES)] = pool.takePage();
      }
      int length = Math.min(payload.length - copiedBytes, PAGE_BYTES - pageOffset);
      System.arraycopy(payload, copiedBytes, getPage(endPosition), pageOffset, length);
      copiedBytes += length;
      endPosition += length;
    }
  }

  /** Prefetches the slot and the page of the next entry. */
  long prefetchEnd() {
    byte[] page = pages[getPageSlot(endPosition / PAGE_BYTES)];
    return values[getSlot(lastIndex + 1) + TERM]
        + (page == null ? 0 : page[(int) (endPosition % PAGE_BYTES)]);
  }

  /** Returns a copy of an entry. */
  LogEntry readEntry(long index) {
    byte[] payload = new byte[getPayloadSize(index)];
    copyPayload(index, payload, 0);
    return new LogEntry(values[getSlot(index) + TERM], getType(index), payload);
  }

  @Override
  public int getPayloadSize(long index) {
    return (int) (getEndPosition(index) - getEndPosition(index - 1));
  }

  @Override
  public void encodeEntry(long index, ByteBuffer target) {
    Encoding.putEntryHeader(
        target, values[getSlot(index) + TERM], getType(index), getPayloadSize(index));
    copyPayload(index, target.array(), target.arrayOffset() + target.position());
    target.position(target.position() + getPayloadSize(index));
  }

  private void copyPayload(long index, byte[] target, int targetIndex) {
    long entryStartPosition = getEndPosition(index - 1);
    int sizeBytes = getPayloadSize(index);
    for (int copiedBytes = 0; copiedBytes < sizeBytes; ) {
      long position = entryStartPosition + copiedBytes;
      int pageOffset = (int) (position % PAGE_BYTES);
      int length = Math.min(sizeBytes - copiedBytes, PAGE_BYTES - pageOffset);
      System.arraycopy(getPage(position), pageOffset, target, targetIndex + copiedBytes, length);
      copiedBytes += length;
    }
  }

  private LogEntry.Type getType(long index) {
    return TYPES[(int) values[getSlot(index) + END_POSITION_AND_TYPE] & ((1 << TYPE_BITS) - 1)];
  }

  /**
   * Returns the entries from {@code fromIndex} on, which another thread may read. Their pages must
   * not be reused until it has finished.
   */
  EntrySource shareEntries(long fromIndex) {
    return new AppliedEntries(this, fromIndex);
  }

  /** Returns whether {@code target} follows every entry that has been removed. */
  boolean startsAtOrBefore(ReadTarget target) {
    return isTargetAfter(target, firstIndex - 1);
  }

  /**
   * Returns the index of {@code target}, or {@code lastIndex + 1} if it is later. The search
   * gallops back from the end, where most readers are.
   */
  long findTarget(ReadTarget target) {
    long high = lastIndex + 1;
    long low = high;
    for (long step = 1; low > firstIndex && !isTargetAfter(target, low - 1); step *= 2) {
      high = low - 1;
      low = Math.max(firstIndex, low - step);
    }
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (isTargetAfter(target, middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private boolean isTargetAfter(ReadTarget target, long index) {
    int slot = getSlot(index);
    return target.isAfter(index, values[slot + NEXT_OFFSET], values[slot + MAX_TIMESTAMP]);
  }

  /** Removes the entries up to {@code index}, and passes on the pages that only they used. */
  void removeThrough(long index, Consumer<byte[]> pageSink) {
    if (index < firstIndex) {
      return;
    }
    long pageNumber = startPosition / PAGE_BYTES;
    int previousPageCount = getPageCount();
    firstIndex = index + 1;
    startPosition = getEndPosition(index);
    for (int count = previousPageCount - getPageCount(); count > 0; count--) {
      int slot = getPageSlot(pageNumber++);
      pageSink.accept(requireNonNull(pages[slot]));
      pages[slot] = null;
    }
    if (16L * VALUE_COUNT * getSlotCount() < values.length) {
      resizeValues();
      resizePages();
    }
  }

  private long getEndPosition(long index) {
    return values[getSlot(index) + END_POSITION_AND_TYPE] >>> TYPE_BITS;
  }

  private int getSlotCount() {
    return (int) (lastIndex - firstIndex + 2);
  }

  private int getSlot(long index) {
    return (int) (VALUE_COUNT * index) & (values.length - 1);
  }

  private int getPageCount() {
    return startPosition == endPosition
        ? 0
        : (int) ((endPosition - 1) / PAGE_BYTES - startPosition / PAGE_BYTES + 1);
  }

  private int getPageSlot(long pageNumber) {
    return (int) pageNumber & (pages.length - 1);
  }

  private byte[] getPage(long position) {
    return requireNonNull(pages[getPageSlot(position / PAGE_BYTES)]);
  }

  /** Returns the lowest power of two above {@code count}. */
  private static int computeCapacity(int count) {
    return Math.max(MIN_CAPACITY, 2 * Integer.highestOneBit(count));
  }

  private void resizeValues() {
    long[] previous = values;
    values = new long[VALUE_COUNT * computeCapacity(getSlotCount())];
    for (long index = firstIndex - 1; index <= lastIndex; index++) {
      int previousSlot = (int) (VALUE_COUNT * index) & (previous.length - 1);
      System.arraycopy(previous, previousSlot, values, getSlot(index), VALUE_COUNT);
    }
  }

  private void resizePages() {
    var previous = pages;
    pages = new byte[computeCapacity(getPageCount())][];
    long firstPageNumber = startPosition / PAGE_BYTES;
    for (long number = firstPageNumber; number < firstPageNumber + getPageCount(); number++) {
      pages[getPageSlot(number)] = previous[(int) number & (previous.length - 1)];
    }
  }
}
