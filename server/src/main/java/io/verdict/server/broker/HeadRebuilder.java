package io.verdict.server.broker;

import io.verdict.protocol.log.LogEntry;
import io.verdict.server.raft.LogReader;
import io.verdict.server.raft.LogReader.EntryRange;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Computes a corrupt segment head again by replaying the segment before it. Other replicas cannot
 * supply it, because their segments begin at other indexes.
 */
final class HeadRebuilder {
  private static final int READ_BYTES = 1 << 20;

  private final LogReader log;
  private final PartitionState state;
  private final long baseIndex;
  private final Consumer<byte @Nullable []> callback;

  /** {@code callback} receives the state at {@code baseIndex}, or null if a read fails. */
  HeadRebuilder(
      LogReader log, byte[] previousHead, long baseIndex, Consumer<byte @Nullable []> callback) {
    this.log = log;
    this.state = new PartitionState(previousHead, 0, 0);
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
        applyCommand(entry);
      }
    }
    replayEntries(range.firstIndex() + entryCount);
  }

  private void applyCommand(LogEntry entry) {
    if (!ControlEntry.isControlEntry(entry.payload())) {
      state.applyWrite(new WriteEntry(entry.payload()), entry.term(), 0);
      return;
    }
    ControlEntry control = ControlEntry.decodeEntry(entry.payload());
    if (control instanceof ControlEntry.Markers markers) {
      markers.committed().forEach(id -> state.applyMarker(id, /* committed= */ true));
      markers.aborted().forEach(id -> state.applyMarker(id, /* committed= */ false));
    } else if (control instanceof ControlEntry.DropProducers drop) {
      drop.producers().forEach(state::dropProducer);
    }
  }
}
