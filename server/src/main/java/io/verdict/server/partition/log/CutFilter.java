package io.verdict.server.partition.log;

import io.verdict.protocol.log.LogEntry;

/**
 * Rewrites a partition's entries between the lower and the upper index of a backup's cut. Those may
 * depend on decisions outside the cut. Every record keeps its offset, and inquiries settle the
 * transactions that lose their markers.
 */
public final class CutFilter {
  private CutFilter() {}

  public static LogEntry filterEntry(LogEntry entry) {
    if (entry.type() != LogEntry.Type.COMMAND) {
      return entry;
    }

    WriteEntry write = WriteEntry.findWrite(entry);
    if (write != null) {
      // A group may have committed its offset after it read a transaction outside the cut.
      return write.getKind() == WriteKind.KEYED
          ? new LogEntry(
              entry.term(),
              LogEntry.Type.COMMAND,
              new ControlEntry.SkipOffsets(write.getEndOffset()).encodeEntry())
          : entry;
    }

    ControlEntry control = ControlEntry.decodeEntry(entry.payload());
    boolean dependsOnOutcomes =
        control instanceof ControlEntry.Markers
            || control instanceof ControlEntry.CompactedRecords
            || control instanceof ControlEntry.DeleteRecords;
    return dependsOnOutcomes ? new LogEntry(entry.term(), LogEntry.Type.NO_OP, new byte[0]) : entry;
  }
}
