package io.verdict.server.broker;

import io.verdict.server.raft.StateMachine;

/** Applies past entries to a past state of a partition. */
final class PartitionReplayer implements StateMachine.Replayer {
  private final PartitionState state;

  PartitionReplayer(byte[] snapshot) {
    state = new PartitionState(snapshot, 0, 0);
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
