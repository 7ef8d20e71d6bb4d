package io.verdict.server.partition.log;

import io.verdict.server.raft.StateMachine;

/** The state of a partition while a restore writes its log. */
public final class BackupPartition implements StateMachine {
  private PartitionState state = new PartitionState(new byte[0], 0, 0);

  /** Forgets the aborted batches so far, whose entries the restored log omits. */
  public void trimDeletedBatches() {
    state.abortedBatches.advanceStartOffset(state.getFirstUnmarkedOffset());
  }

  /** Forgets the aborted batches that {@code head}, the snapshot of a segment, lists. */
  public void trimAbortedBatches(byte[] head) {
    state.abortedBatches.advanceStartOffset(
        PartitionSnapshot.decodeSnapshot(head).base().getFirstUnmarkedOffset());
  }

  @Override
  public void applyEntry(long index, long term, byte[] payload) {
    if (ControlEntry.isControlEntry(payload)) {
      state.applyControlEntry(ControlEntry.decodeEntry(payload), term, 0);
    } else {
      state.applyWrite(new WriteEntry(payload), term, 0);
    }
  }

  @Override
  public byte[] createSnapshot() {
    state.enableSnapshotVersion2();
    return state.createSnapshot();
  }

  @Override
  public void restoreSnapshot(long index, byte[] snapshot) {
    state = new PartitionState(snapshot, 0, 0);
  }

  @Override
  public long getNextOffset() {
    return state.getNextOffset();
  }

  @Override
  public long getMaxTimestamp() {
    return state.getMaxTimestamp();
  }
}
