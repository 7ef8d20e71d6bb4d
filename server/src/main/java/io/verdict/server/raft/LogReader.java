package io.verdict.server.raft;

import io.verdict.protocol.log.LogEntry;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reading and retention of one replica's log. Applied entries are kept in segments, each of which
 * begins with a snapshot of the state before its first entry. Callbacks run later on the event
 * loop, and receive null if the data was deleted or is corrupt.
 */
public interface LogReader {
  /** Returns the index before the first retained entry. */
  long getBaseIndex();

  /** Returns an entry that is in memory: every unapplied entry, and recently applied ones. */
  @Nullable LogEntry getCachedEntry(long index);

  /**
   * Returns the index of the first applied entry in memory that ends above {@code offset}, or else
   * the first unapplied index.
   */
  long findCachedIndex(long offset);

  /** Reads at least one entry from {@code firstIndex} on, and about {@code maxBytes} at most. */
  void readEntries(long firstIndex, int maxBytes, Consumer<@Nullable EntryRange> callback);

  /** Reads applied entries, from at or shortly before the one that holds {@code offset}. */
  void readEntriesFromOffset(long offset, int maxBytes, Consumer<@Nullable EntryRange> callback);

  /** Reads applied entries, from at or shortly before the first that reaches {@code timestamp}. */
  void readEntriesFromTimestamp(
      long timestamp, int maxBytes, Consumer<@Nullable EntryRange> callback);

  /** Returns the segments, oldest first. The last one is still growing. */
  List<Segment> getSegments();

  /** Reads the snapshot at the head of the segment with {@code baseIndex}. */
  void readSegmentSnapshot(long baseIndex, Consumer<@Nullable Snapshot> callback);

  /** Starts a new segment soon, unless the last one is empty. */
  void rollSegment();

  /** Deletes the segments that end at or before {@code index}, once a checkpoint covers them. */
  void deleteSegmentsThrough(long index);

  FormerLogs getFormerLogs();

  /** Consecutive entries. */
  record EntryRange(long firstIndex, List<LogEntry> entries) {}

  /**
   * A segment.
   *
   * @param baseIndex the index before its first entry
   * @param endOffset the offset after its last record
   * @param entryBytes {@code sizeBytes} without the snapshot at its head
   * @param ageMillis the time since its last entry, without the time for which the node was stopped
   */
  record Segment(
      long baseIndex,
      long lastIndex,
      long endOffset,
      long sizeBytes,
      long entryBytes,
      long ageMillis) {}
}
