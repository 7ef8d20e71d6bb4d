package io.verdict.server.partition.log;

import org.jspecify.annotations.Nullable;

/**
 * Finds the compacted records that a replica's log lacks. A snapshot precedes the entries with its
 * compacted records, so a replica lacks some of them while it catches up.
 */
public final class CompactedCopy {
  private final CompactedLog log;
  private final OffsetGaps gaps;
  private final SourceOffsets sourceOffsets;

  public CompactedCopy(CompactedLog.Stored log, OffsetGaps gaps, SourceOffsets sourceOffsets) {
    this.log = new CompactedLog(log, 0);
    this.gaps = new OffsetGaps(gaps.listGaps());
    this.sourceOffsets = sourceOffsets;
  }

  /** Applies the command that follows the state so far, whether or not it is committed. */
  public void applyCommand(byte[] payload) {
    ControlEntry entry =
        ControlEntry.isControlEntry(payload) ? ControlEntry.decodeEntry(payload) : null;
    if (entry instanceof ControlEntry.CompactedRecords chunk) {
      log.applyChunk(chunk, 0);
    } else if (entry instanceof ControlEntry.DeleteRecords deletion) {
      log.applyDeletion(deletion, 0);
    }
  }

  /**
   * The first offset whose record is neither in a log nor known to be deleted.
   *
   * @param hasChunks whether the log or its source has compacted records. If not, the offset is
   *     missing only in a compacted topic, because retention deletes segments without an entry
   * @param isProven false if retention may have deleted the records before the topic was compacted
   */
  public record MissingOffset(long offset, boolean hasChunks, boolean isProven) {}

  /**
   * Returns null if the entries after {@code baseIndex} hold every record. Their writes start at
   * {@code firstWriteOffset}.
   */
  public @Nullable MissingOffset findMissingOffset(long baseIndex, long firstWriteOffset) {
    log.applyDeletion(new ControlEntry.DeleteRecords(sourceOffsets.startOffset(), 0), 0);
    OffsetGaps.Gap missing = log.findMissingRange(baseIndex, firstWriteOffset);
    if (missing == null) {
      return null;
    }
    long sourceEndOffset = sourceOffsets.compactedEndOffset();
    // Chunks follow an installed snapshot, unless a recovery has given them up.
    boolean hasSourceChunks =
        log.getStartOffset() < sourceEndOffset && !gaps.hasGapEndingAbove(sourceEndOffset);
    return new MissingOffset(
        missing.startOffset(),
        log.hasChunks() || hasSourceChunks,
        missing.startOffset() > log.getStartOffset() || hasSourceChunks);
  }
}
