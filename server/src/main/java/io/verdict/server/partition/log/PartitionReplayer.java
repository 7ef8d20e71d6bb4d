package io.verdict.server.partition.log;

import io.verdict.server.raft.StateMachine;

/** Applies past entries to a past state of a partition. */
public final class PartitionReplayer implements StateMachine.Replayer {
  final PartitionState state;

  public PartitionReplayer(byte[] snapshot) {
    state = new PartitionState(snapshot, 0, 0);
  }

  public PartitionState getState() {
    return state;
  }

  @Override
  public void applyEntry(long term, byte[] payload) {
    if (ControlEntry.isControlEntry(payload)) {
      state.applyControlEntry(ControlEntry.decodeEntry(payload), term, 0);
    } else {
      state.applyWrite(new WriteEntry(payload), term, 0);
    }
  }

  @Override
  public byte[] createSnapshot() {
    return state.createSnapshot();
  }
}
