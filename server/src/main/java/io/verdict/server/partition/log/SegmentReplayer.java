package io.verdict.server.partition.log;

import io.verdict.protocol.log.LogEntry;
import io.verdict.server.raft.LogReader;
import io.verdict.server.raft.LogReader.EntryRange;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Computes a corrupt segment head again by replaying the segment before it. Other replicas cannot
 * supply it, because their segments begin at other indexes.
 */
final class SegmentReplayer {
  private static final int READ_BYTES = 1 << 20;

  private final LogReader log;
  private final PartitionReplayer state;
  private final long baseIndex;
  private final Consumer<byte @Nullable []> callback;

  /** {@code callback} receives the state at {@code baseIndex}, or null if a read fails. */
  SegmentReplayer(
      LogReader log, byte[] previousHead, long baseIndex, Consumer<byte @Nullable []> callback) {
    this.log = log;
    this.state = new PartitionReplayer(previousHead);
    this.baseIndex = baseIndex;
    this.callback = callback;
  }

  void replayEntries(long firstIndex) {
    if (firstIndex > baseIndex) {
      callback.accept(state.createSnapshot());
    } else {
      log.readEntries(firstIndex, READ_BYTES, this::applyRange);
    }
  }

  private void applyRange(@Nullable EntryRange range) {
    if (range == null || range.entries().isEmpty()) {
      callback.accept(null);
      return;
    }
    int entryCount = (int) Math.min(range.entries().size(), baseIndex + 1 - range.firstIndex());
    for (LogEntry entry : range.entries().subList(0, entryCount)) {
      if (entry.type() == LogEntry.Type.COMMAND) {
        state.applyEntry(entry.term(), entry.payload());
      }
    }
    replayEntries(range.firstIndex() + entryCount);
  }
}
