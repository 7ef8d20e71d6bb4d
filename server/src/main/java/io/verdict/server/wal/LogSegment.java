package io.verdict.server.wal;

import io.verdict.protocol.log.LogEntry;
import io.verdict.server.raft.Snapshot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An event loop's view of a segment, which runs ahead of the segment's file. */
final class LogSegment {
  private final int indexIntervalBytes;

  /** The extent of the file once all queued chunks are written. */
  private SegmentInfo queuedInfo;

  /** The extent of the file that can be read now. */
  private SegmentInfo writtenInfo;

  private @Nullable Snapshot unwrittenHead;

  /** Replaces the head of a corrupt file, and hides the file's entries up to its index. */
  private @Nullable Snapshot replacementHead;

  /** The entries after {@link #replacementHead} that the file cannot supply. */
  private List<LogEntry> replacementEntries = List.of();

  private List<IndexPoint> unqueuedPoints = new ArrayList<>();
  private long lastIndex;
  private long entryBytes;
  private long unqueuedBytes;
  private long nextOffset;
  private long maxTimestamp;
  private long lastAppendMillis;
  private long lastPointEntryBytes;
  private boolean deleted;

  LogSegment(SegmentInfo info, @Nullable Snapshot unwrittenHead, int indexIntervalBytes) {
    this.indexIntervalBytes = indexIntervalBytes;
    this.queuedInfo = info;
    this.writtenInfo = info;
    this.unwrittenHead = unwrittenHead;
    this.lastIndex = info.getLastIndex();
    this.entryBytes = info.end().entryBytes();
    this.nextOffset = info.end().nextOffset();
    this.maxTimestamp = info.end().maxTimestamp();
    this.lastAppendMillis = info.lastAppendMillis();
    // The last stored point is unknown, so the next entry adds one.
    this.lastPointEntryBytes = entryBytes == 0 ? 0 : entryBytes - indexIntervalBytes;
  }

  long getBaseIndex() {
    return replacementHead != null ? replacementHead.index() : queuedInfo.baseIndex();
  }

  long getLastIndex() {
    return lastIndex;
  }

  long getSizeBytes() {
    return queuedInfo.headBytes() + entryBytes;
  }

  long getEntryBytes() {
    return entryBytes;
  }

  long getUnqueuedBytes() {
    return unqueuedBytes;
  }

  long getLastAppendMillis() {
    return lastAppendMillis;
  }

  SegmentInfo getQueuedInfo() {
    return queuedInfo;
  }

  SegmentInfo getWrittenInfo() {
    return writtenInfo;
  }

  /** Returns the head if it must not be read from the file. */
  @Nullable Snapshot getCachedHead() {
    return replacementHead != null ? replacementHead : unwrittenHead;
  }

  void replacePrefix(Snapshot head, List<LogEntry> entries) {
    replacementHead = head;
    replacementEntries = List.copyOf(entries);
  }

  /** Returns the replacement entries from {@code firstIndex}, which is above the base index. */
  List<LogEntry> getReplacementEntries(long firstIndex) {
    int count = replacementEntries.size();
    return replacementEntries.subList(
        (int) Math.min(count, firstIndex - getBaseIndex() - 1), count);
  }

  boolean isDeleted() {
    return deleted;
  }

  void markDeleted() {
    deleted = true;
  }

  IndexPoint getEnd() {
    return new IndexPoint(lastIndex, entryBytes, nextOffset, maxTimestamp);
  }

  void addEntry(LogEntry entry, long newNextOffset, long newMaxTimestamp, long nowMillis) {
    lastIndex++;
    entryBytes += SegmentFile.getStoredSize(entry);
    unqueuedBytes += SegmentFile.getStoredSize(entry);
    nextOffset = newNextOffset;
    maxTimestamp = newMaxTimestamp;
    lastAppendMillis = nowMillis;
    if (entryBytes - lastPointEntryBytes >= indexIntervalBytes
        && queuedInfo.pointCount() + unqueuedPoints.size() < queuedInfo.slotCount()) {
      unqueuedPoints.add(getEnd());
      lastPointEntryBytes = entryBytes;
    }
  }

  /** Advances the queued extent to the last entry, and returns the index points that it gains. */
  List<IndexPoint> advanceQueuedInfo() {
    List<IndexPoint> points = unqueuedPoints;
    unqueuedPoints = new ArrayList<>();
    unqueuedBytes = 0;
    queuedInfo =
        new SegmentInfo(
            queuedInfo.groupId(),
            queuedInfo.segmentId(),
            queuedInfo.baseIndex(),
            queuedInfo.headBytes(),
            queuedInfo.slotCount(),
            queuedInfo.pointCount() + points.size(),
            getEnd(),
            lastAppendMillis);
    return points;
  }

  void markWritten(SegmentInfo info) {
    writtenInfo = info;
    unwrittenHead = null;
  }
}
