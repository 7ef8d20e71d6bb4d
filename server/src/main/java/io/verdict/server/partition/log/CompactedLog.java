package io.verdict.server.partition.log;

import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.codec.TaggedField;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The replicated start offset of a partition, and the index of its compacted records.
 *
 * <p>Compaction never changes a log entry. The leader appends the surviving records again, with
 * their offsets, in chunks. So they are replicated, rebuilt and repaired like any entry, and the
 * segments with the originals can be deleted. The chunks cover the offsets from the start offset to
 * the end offset without a gap. See journal/decisions/compaction.md.
 */
public final class CompactedLog {
  public static final long NO_TOMBSTONE = Long.MAX_VALUE;

  private final NavigableMap<Long, Chunk> chunksByEndOffset = new TreeMap<>();
  private long startOffset;
  private long endOffset;
  private long appendedBytes;
  private long entryTimeMillis;
  private long entryAppliedNanos;
  private @Nullable Long retentionStartMillis;

  /**
   * Describes the log entry at {@code index}, which serves the offsets from the previous chunk's
   * end offset.
   *
   * @param appendMillis a log time at which all its records had been written
   * @param tombstoneMillis the log time at which its oldest tombstone was first compacted
   * @param indexedEndOffset no record below it overwrites one of its records. It is 0 for a chunk
   *     that replaces lost records, and below cluster version 4
   */
  public record Chunk(
      long index,
      long endOffset,
      int sizeBytes,
      long maxTimestamp,
      long appendMillis,
      long tombstoneMillis,
      @TaggedField(1) long indexedEndOffset) {
    /** Returns whether a record below {@code offset} may have overwritten one of its records. */
    public boolean isOutdatedAt(long offset) {
      return indexedEndOffset > 0 && indexedEndOffset < offset;
    }

    /** Returns whether a pass has created it, and so may have omitted overwritten records. */
    public boolean isFiltered() {
      return indexedEndOffset > 0;
    }
  }

  /**
   * The form in a snapshot. {@code retentionStartMillis} is the log time of the last offset gap.
   */
  public record Stored(
      long startOffset,
      long appendedBytes,
      long timeMillis,
      List<Chunk> chunks,
      @TaggedField(0) @Nullable Long retentionStartMillis) {
    public static final Stored EMPTY = new Stored(0, 0, 0, List.of(), null);
  }

  public CompactedLog(Stored stored, long nowNanos) {
    stored.chunks().forEach(chunk -> chunksByEndOffset.put(chunk.endOffset(), chunk));
    startOffset = stored.startOffset();
    endOffset = chunksByEndOffset.isEmpty() ? startOffset : chunksByEndOffset.lastKey();
    appendedBytes = stored.appendedBytes();
    entryTimeMillis = stored.timeMillis();
    entryAppliedNanos = nowNanos;
    retentionStartMillis = stored.retentionStartMillis();
  }

  public Stored toStoredForm() {
    return new Stored(
        startOffset,
        appendedBytes,
        entryTimeMillis,
        List.copyOf(getChunks()),
        retentionStartMillis);
  }

  /** Starts the retention time of the chunks again, as a restore does for the segments. */
  void restartRetention() {
    retentionStartMillis = hasChunks() ? entryTimeMillis : null;
  }

  /** Returns the age that counts for the retention of records from {@code appendMillis}. */
  public long getAgeMillis(long appendMillis, long timeMillis) {
    return timeMillis
        - (retentionStartMillis == null
            ? appendMillis
            : Math.max(appendMillis, retentionStartMillis));
  }

  public void applyDeletion(ControlEntry.DeleteRecords deletion, long nowNanos) {
    setTime(deletion.timeMillis(), nowNanos);
    startOffset = Math.max(startOffset, deletion.endOffset());
    endOffset = Math.max(endOffset, startOffset);
    chunksByEndOffset.headMap(startOffset, /* inclusive= */ true).clear();
  }

  public void applyChunk(ControlEntry.CompactedRecords entry, long nowNanos) {
    InvariantViolation.check(
        entry.startOffset() <= endOffset,
        "Chunk has startOffset=%d, above the compacted endOffset=%d",
        entry.startOffset(),
        endOffset);
    setTime(entry.timeMillis(), nowNanos);
    Chunk chunk = entry.chunk();
    appendedBytes += chunk.sizeBytes();
    if (chunk.endOffset() > startOffset) {
      chunksByEndOffset.subMap(entry.startOffset() + 1, chunk.endOffset()).clear();
      chunksByEndOffset.put(chunk.endOffset(), chunk);
      endOffset = Math.max(endOffset, chunk.endOffset());
    }
  }

  private void setTime(long timeMillis, long nowNanos) {
    entryTimeMillis = timeMillis;
    entryAppliedNanos = nowNanos;
  }

  /**
   * Returns the log time, which advances with the leaders' monotonic clocks. A restart or a
   * failover can delay it, and no wall clock can advance it.
   */
  public long getTimeMillis(long nowNanos) {
    return entryTimeMillis + getUnloggedMillis(nowNanos);
  }

  /** Returns the log time that a restart would lose. */
  public long getUnloggedMillis(long nowNanos) {
    return TimeUnit.NANOSECONDS.toMillis(nowNanos - entryAppliedNanos);
  }

  public long getStartOffset() {
    return startOffset;
  }

  /** Returns the offset from which reads use the original writes. */
  public long getEndOffset() {
    return endOffset;
  }

  /** Returns the size of all chunks ever appended, including the replaced ones. */
  public long getAppendedBytes() {
    return appendedBytes;
  }

  public Collection<Chunk> getChunks() {
    return chunksByEndOffset.values();
  }

  public boolean hasChunks() {
    return startOffset < endOffset;
  }

  public boolean containsOffset(long offset) {
    return startOffset <= offset && offset < endOffset;
  }

  /** Requires {@link #containsOffset}. */
  public Chunk getChunk(long offset) {
    return chunksByEndOffset.higherEntry(offset).getValue();
  }

  /** Returns the first offset that the chunk of {@code offset} serves. */
  public long getChunkStartOffset(long offset) {
    Long previousEndOffset = chunksByEndOffset.floorKey(offset);
    return previousEndOffset == null ? startOffset : previousEndOffset;
  }

  /** Returns whether an entry up to {@code index} serves an offset from {@code minOffset} on. */
  public boolean hasChunkThrough(long index, long minOffset) {
    return chunksByEndOffset.tailMap(minOffset, /* inclusive= */ false).values().stream()
        .anyMatch(chunk -> chunk.index() <= index);
  }

  /**
   * Returns whether the offsets that the entries up to {@code index} serve precede those of all
   * later entries. Their original writes end at {@code writeEndOffset}. Chunks that end at or below
   * {@code minOffset} do not count.
   */
  public boolean isOffsetPrefix(long index, long writeEndOffset, long minOffset) {
    return chunksByEndOffset.tailMap(minOffset, /* inclusive= */ false).values().stream()
        .dropWhile(chunk -> chunk.index() <= index)
        .allMatch(chunk -> chunk.index() > index && writeEndOffset <= endOffset);
  }

  /**
   * Returns the first offsets that no entry after {@code baseIndex} serves, or null. The original
   * writes in those entries start at {@code firstWriteOffset}.
   */
  public OffsetGaps.@Nullable Gap findMissingRange(long baseIndex, long firstWriteOffset) {
    for (Chunk chunk : getChunks()) {
      if (chunk.index() <= baseIndex) {
        return getRange(chunk);
      }
    }
    return firstWriteOffset > endOffset ? new OffsetGaps.Gap(endOffset, firstWriteOffset) : null;
  }

  /**
   * Returns the offset from which records may overwrite those of the chunks. It is below the end
   * offset if chunks were filled from a former log, and no pass has indexed them since.
   */
  public long getUnindexedOffset() {
    long offset = endOffset;
    for (Chunk chunk : getChunks()) {
      offset = Math.min(offset, Math.max(chunk.indexedEndOffset(), getRange(chunk).startOffset()));
    }
    return offset;
  }

  /** Returns the offsets of the first chunk that is outdated at {@code offset}, or null. */
  public OffsetGaps.@Nullable Gap findOutdatedRange(long offset) {
    return findRange(chunk -> chunk.isOutdatedAt(offset));
  }

  /** Returns the offsets of the first chunk that matches {@code predicate}, or null. */
  public OffsetGaps.@Nullable Gap findRange(Predicate<Chunk> predicate) {
    return getChunks().stream().filter(predicate).findFirst().map(this::getRange).orElse(null);
  }

  private OffsetGaps.Gap getRange(Chunk chunk) {
    return new OffsetGaps.Gap(getChunkStartOffset(chunk.endOffset() - 1), chunk.endOffset());
  }

  /** Returns the start offset of the first chunk that reaches {@code timestamp}, or -1. */
  public long findOffsetByTimestamp(long timestamp) {
    return getChunks().stream()
        .filter(chunk -> chunk.maxTimestamp() >= timestamp)
        .mapToLong(chunk -> getChunkStartOffset(chunk.endOffset() - 1))
        .findFirst()
        .orElse(-1);
  }
}
