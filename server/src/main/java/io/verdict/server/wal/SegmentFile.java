package io.verdict.server.wal;

import static io.verdict.protocol.InvariantViolation.check;

import io.verdict.protocol.log.LogEntry;
import io.verdict.runtime.Disk;
import io.verdict.server.raft.LogReader.EntryRange;
import io.verdict.server.raft.Snapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Blocking access to one segment file: a head with the snapshot, index slots, a copy of the head,
 * and entries.
 *
 * <p>Each entry and index point has its own checksum, and an entry's bytes depend only on the entry
 * and its index. So another replica's entries repair a range in place, and a damaged index point
 * only lengthens a scan. Replicas start their segments at different indexes, so only its own copy
 * can repair a head in the file.
 */
final class SegmentFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFile.class);
  private static final int MAGIC = 0x56534547; // "VSEG"
  private static final int SLOT_BYTES = IndexPoint.BYTES + Encoding.CHECKSUM_BYTES;
  private static final int ENTRY_OVERHEAD_BYTES =
      Encoding.ENTRY_HEADER_BYTES + Encoding.CHECKSUM_BYTES;
  private static final int BUFFER_BYTES = 256 << 10;

  private final Disk.File file;
  private final SegmentInfo info;

  /** The entries from {@code firstIndex} to {@code lastIndex} cannot be read. */
  static final class CorruptRangeException extends IOException {
    private static final long serialVersionUID = 1;

    final long firstIndex;
    final long lastIndex;

    CorruptRangeException(String path, long firstIndex, long lastIndex) {
      super("Entries " + firstIndex + " to " + lastIndex + " of " + path + " are corrupt");
      this.firstIndex = firstIndex;
      this.lastIndex = lastIndex;
    }
  }

  /** Opens or creates the file. Reads stay within {@code info}, and writes end at it. */
  SegmentFile(Disk disk, SegmentInfo info) throws IOException {
    this.file = disk.openFile(info.getPath());
    this.info = info;
  }

  static int getHeadSize(Snapshot snapshot) {
    return 2 * Integer.BYTES + Encoding.getSize(snapshot) + Encoding.CHECKSUM_BYTES;
  }

  static int getStoredSize(LogEntry entry) {
    return ENTRY_OVERHEAD_BYTES + entry.payload().length;
  }

  void writeHead(Snapshot snapshot) throws IOException {
    ByteBuffer head = ByteBuffer.allocate(info.headBytes());
    Encoding.putSnapshot(head.putInt(MAGIC).putInt(Encoding.FORMAT_VERSION), snapshot);
    Encoding.putChecksum(head, 0, getChecksumContext(info.baseIndex()));
    file.write(head.flip(), 0);
    file.write(head.rewind(), getHeadCopyOffset());
  }

  /** Returns the snapshot, and repairs a damaged copy of the head from the other one. */
  Snapshot readHead() throws IOException {
    ByteBuffer first = readHeadCopy(0);
    ByteBuffer second = readHeadCopy(getHeadCopyOffset());
    ByteBuffer head = first != null ? first : second;
    if (head != null && (first == null || second == null)) {
      LOG.warn("Repairing a copy of the snapshot of {}", info.getPath());
      try {
        file.write(head.duplicate(), first == null ? 0 : getHeadCopyOffset());
        file.sync();
      } catch (Disk.DiskFullException e) {
        LOG.warn("The next read repeats the repair: {}", e.getMessage());
      }
    }
    return decodeHead(head);
  }

  Snapshot readHeadWithoutRepair() throws IOException {
    ByteBuffer first = readHeadCopy(0);
    return decodeHead(first != null ? first : readHeadCopy(getHeadCopyOffset()));
  }

  private Snapshot decodeHead(@Nullable ByteBuffer head) throws IOException {
    if (head == null) {
      throw new CorruptStorageException("The snapshot of " + info.getPath() + " is corrupt");
    }
    Encoding.checkFormat(head, MAGIC, info.getPath());
    return Encoding.getSnapshot(head);
  }

  private @Nullable ByteBuffer readHeadCopy(long offset) throws IOException {
    ByteBuffer head = new FileWindow(file, 0).readRange(offset, info.headBytes());
    return head != null && Encoding.hasValidChecksum(head, getChecksumContext(info.baseIndex()))
        ? head
        : null;
  }

  /**
   * Writes the segment's last entries and last index points, using {@code buffer} if it fits.
   * Returns the stored size of the entries.
   */
  long writeTail(EntrySource entries, List<IndexPoint> points, ByteBuffer buffer)
      throws IOException {
    long startBytes = info.end().entryBytes() - getStoredSize(entries);
    writeEntries(startBytes, entries, buffer);
    if (!points.isEmpty()) {
      int firstSlot = info.pointCount() - points.size();
      ByteBuffer slots = ByteBuffer.allocate(points.size() * SLOT_BYTES);
      for (int index = 0; index < points.size(); index++) {
        points.get(index).encodeTo(slots);
        Encoding.putChecksum(slots, index * SLOT_BYTES, getChecksumContext(firstSlot + index));
      }
      file.write(slots.flip(), getSlotOffset(firstSlot));
    }
    return info.end().entryBytes() - startBytes;
  }

  /**
   * Reads from the target, or for an offset or timestamp from the index point before it. A corrupt
   * entry ends the range, and fails the read if the range would be empty.
   */
  EntryRange readEntries(ReadTarget target, long maxBytes, int indexIntervalBytes)
      throws IOException {
    boolean exact = target.kind() == ReadTarget.Kind.INDEX;
    Cursor cursor = new Cursor(target, maxBytes + indexIntervalBytes);
    if (exact) {
      cursor.skipTo(target.value());
    }
    long firstIndex = cursor.nextIndex;
    // The extra interval ensures that the range includes an inexact target.
    long limitBytes = cursor.entryBytes + Math.max(1, maxBytes) + (exact ? 0 : indexIntervalBytes);
    List<LogEntry> entries = new ArrayList<>();
    while (cursor.nextIndex <= info.getLastIndex() && cursor.entryBytes < limitBytes) {
      ByteBuffer encodedEntry = cursor.readEntry();
      if (encodedEntry == null) {
        if (entries.isEmpty() || !exact) {
          throw cursor.createCorruptRangeException();
        }
        break;
      }
      entries.add(Encoding.getEntry(encodedEntry));
    }
    return new EntryRange(firstIndex, entries);
  }

  /** Overwrites entries of this segment with their copies from another replica. */
  void repairEntries(long firstIndex, List<LogEntry> entries) throws IOException {
    Cursor cursor = new Cursor(new ReadTarget(ReadTarget.Kind.INDEX, firstIndex), BUFFER_BYTES);
    cursor.skipTo(firstIndex);
    EntrySource source = EntrySource.fromList(firstIndex, entries);
    long endBytes = cursor.entryBytes + getStoredSize(source);
    check(
        endBytes <= info.end().entryBytes(),
        "Repaired entries from index %s of group %s exceed their segment",
        firstIndex,
        info.groupId());
    writeEntries(cursor.entryBytes, source, ByteBuffer.allocate(BUFFER_BYTES));
    repairIndexPoints(cursor, entries);
  }

  /**
   * Spreads the damaged slots before the next valid point over the entries up to it, so that no
   * read by index scans all of them. That point's offset and timestamp serve as upper bounds.
   */
  private void repairIndexPoints(Cursor cursor, List<LogEntry> entries) throws IOException {
    IndexGap gap = cursor.findIndexGap();
    int slot = gap.firstSlot;
    long pointBytes = gap.startBytes;
    long entryBytes = cursor.entryBytes;
    long index = cursor.nextIndex;
    for (LogEntry entry : entries) {
      entryBytes += getStoredSize(entry);
      long intervalBytes = (gap.end.entryBytes() - pointBytes) / (gap.endSlot - slot + 1);
      if (slot < gap.endSlot
          && index < gap.end.lastIndex()
          && entryBytes - pointBytes >= intervalBytes) {
        writeIndexPoint(slot++, index, entryBytes, gap.end);
        pointBytes = entryBytes;
      }
      index++;
    }
  }

  /**
   * Writes a point after {@code index} into a damaged slot, by counting back {@code payloadBytes}
   * from the next valid point, if that follows {@code lastIndex}.
   */
  void restoreIndexPoint(long index, long lastIndex, long payloadBytes) throws IOException {
    IndexGap gap =
        new Cursor(new ReadTarget(ReadTarget.Kind.INDEX, index + 1), BUFFER_BYTES).findIndexGap();
    long entryBytes =
        gap.end.entryBytes() - payloadBytes - (lastIndex - index) * ENTRY_OVERHEAD_BYTES;
    if (gap.end.lastIndex() == lastIndex
        && gap.firstSlot < gap.endSlot
        && entryBytes > gap.startBytes) {
      long skippedSlotCount =
          (gap.endSlot - gap.firstSlot)
              * (entryBytes - gap.startBytes)
              / (gap.end.entryBytes() - gap.startBytes);
      writeIndexPoint(gap.firstSlot + (int) skippedSlotCount, index, entryBytes, gap.end);
    }
  }

  private void writeIndexPoint(int slot, long index, long entryBytes, IndexPoint upperBound)
      throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(SLOT_BYTES);
    new IndexPoint(index, entryBytes, upperBound.nextOffset(), upperBound.maxTimestamp())
        .encodeTo(bytes);
    Encoding.putChecksum(bytes, 0, getChecksumContext(slot));
    file.write(bytes.flip(), getSlotOffset(slot));
  }

  void sync() throws IOException {
    file.sync();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static long getStoredSize(EntrySource entries) {
    long sizeBytes = 0;
    for (long index = entries.getFirstIndex(); index <= entries.getLastIndex(); index++) {
      sizeBytes += ENTRY_OVERHEAD_BYTES + entries.getPayloadSize(index);
    }
    return sizeBytes;
  }

  private void writeEntries(long startBytes, EntrySource entries, ByteBuffer initialBuffer)
      throws IOException {
    ByteBuffer buffer = initialBuffer.clear();
    long offset = getEntryOffset(startBytes);
    for (long index = entries.getFirstIndex(); index <= entries.getLastIndex(); index++) {
      int sizeBytes = ENTRY_OVERHEAD_BYTES + entries.getPayloadSize(index);
      if (sizeBytes > buffer.remaining()) {
        offset += flushBuffer(buffer, offset);
        if (sizeBytes > buffer.capacity()) {
          buffer = ByteBuffer.allocate(sizeBytes);
        }
      }
      int start = buffer.position();
      entries.encodeEntry(index, buffer);
      Encoding.putChecksum(buffer, start, getChecksumContext(index));
    }
    flushBuffer(buffer, offset);
  }

  private int flushBuffer(ByteBuffer buffer, long offset) throws IOException {
    int length = buffer.position();
    if (length > 0) {
      file.write(buffer.flip(), offset);
      buffer.clear();
    }
    return length;
  }

  private long getChecksumContext(long indexOrSlot) {
    return (info.segmentId() << 32) + indexOrSlot;
  }

  private long getSlotOffset(int slot) {
    return info.headBytes() + (long) slot * SLOT_BYTES;
  }

  /** The index slots keep the two copies of the head in different sectors. */
  private long getHeadCopyOffset() {
    return getSlotOffset(info.slotCount());
  }

  private long getEntryOffset(long entryBytes) {
    return getHeadCopyOffset() + info.headBytes() + entryBytes;
  }

  /** The entries between two valid index points, and the damaged slots, if any, between them. */
  private record IndexGap(long startBytes, IndexPoint end, int firstSlot, int endSlot) {}

  /** A scan of entries that starts at the last valid index point before a target. */
  private final class Cursor {
    private final List<IndexPoint> points = new ArrayList<>();
    private final List<Integer> slots = new ArrayList<>();
    private final FileWindow window;
    private long nextIndex = info.baseIndex() + 1;
    private long entryBytes;
    private int nextPointIndex;

    Cursor(ReadTarget target, long expectedBytes) throws IOException {
      window = new FileWindow(file, (int) Math.min(BUFFER_BYTES, expectedBytes));
      for (int slot = 0; slot < info.pointCount(); slot++) {
        ByteBuffer bytes = window.readRange(getSlotOffset(slot), SLOT_BYTES);
        if (bytes != null && Encoding.hasValidChecksum(bytes, getChecksumContext(slot))) {
          points.add(IndexPoint.decodeFrom(bytes));
          slots.add(slot);
        }
      }
      for (IndexPoint point : points) {
        if (point.lastIndex() < info.getLastIndex() && target.isAfter(point)) {
          nextIndex = point.lastIndex() + 1;
          entryBytes = point.entryBytes();
        }
      }
    }

    void skipTo(long index) throws IOException {
      while (nextIndex < index) {
        if (readEntry() == null) {
          throw createCorruptRangeException();
        }
      }
    }

    /** Returns the next entry's bytes and advances, or returns null if they are corrupt. */
    @Nullable ByteBuffer readEntry() throws IOException {
      long offset = getEntryOffset(entryBytes);
      ByteBuffer header = window.readRange(offset, Encoding.ENTRY_HEADER_BYTES);
      int payloadBytes = header == null ? -1 : header.getInt(header.limit() - Integer.BYTES);
      long sizeBytes = (long) ENTRY_OVERHEAD_BYTES + payloadBytes;
      // A damaged length must not cause a large allocation.
      if (payloadBytes < 0 || entryBytes + sizeBytes > getNextPoint().entryBytes()) {
        return null;
      }
      ByteBuffer bytes = window.readRange(offset, sizeBytes);
      if (bytes == null || !Encoding.hasValidChecksum(bytes, getChecksumContext(nextIndex))) {
        return null;
      }
      nextIndex++;
      entryBytes += sizeBytes;
      return bytes;
    }

    private IndexPoint getNextPoint() {
      while (nextPointIndex < points.size() && points.get(nextPointIndex).lastIndex() < nextIndex) {
        nextPointIndex++;
      }
      return nextPointIndex < points.size() ? points.get(nextPointIndex) : info.end();
    }

    IndexGap findIndexGap() {
      IndexPoint end = getNextPoint();
      int endSlot = nextPointIndex < slots.size() ? slots.get(nextPointIndex) : info.pointCount();
      int previous = nextPointIndex - 1;
      return previous < 0
          ? new IndexGap(0, end, 0, endSlot)
          : new IndexGap(points.get(previous).entryBytes(), end, slots.get(previous) + 1, endSlot);
    }

    /** The entries up to the next index point cannot be located without the corrupt one. */
    CorruptRangeException createCorruptRangeException() {
      return new CorruptRangeException(info.getPath(), nextIndex, getNextPoint().lastIndex());
    }
  }
}
