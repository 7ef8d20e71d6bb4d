package io.verdict.server.broker;

import io.verdict.server.raft.StateMachine;

/** Applies past entries to a past state of a partition. Deadlines are no part of a snapshot. */
final class PartitionReplayer implements StateMachine.Replayer {
  private final PartitionState state;

  PartitionReplayer(byte[] snapshot) {
    state = new PartitionState(snapshot, 0, 0);
  }

  @Override
  public void applyEntry(long term, byte[] payload) {
    if (!ControlEntry.isControlEntry(payload)) {
      state.applyWrite(new WriteEntry(payload), term, 0);
      return;
    }
    ControlEntry control = ControlEntry.decodeEntry(payload);
    if (control instanceof ControlEntry.Markers markers) {
      markers.committed().forEach(id -> state.applyMarker(id, /* committed= */ true));
      markers.aborted().forEach(id -> state.applyMarker(id, /* committed= */ false));
    } else if (control instanceof ControlEntry.DropProducers drop) {
      drop.producers().forEach(state::dropProducer);
    }
  }

  @Override
  public byte[] createSnapshot() {
    return state.createSnapshot();
  }
}
