package io.verdict.server.controller;

import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.server.raft.StateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;

/** The state of the metadata log while a restore reads it. */
public final class BackupMetadata implements StateMachine {
  private final MetadataState state = new MetadataState();

  public ClusterMetadata getMetadata() {
    return state.getImage();
  }

  /**
   * Returns the command that registers each broker with its restored directory, and lifts the
   * original cluster's fence.
   */
  public byte[] createStartCommand(IntToLongFunction getDirectoryId) {
    List<MetadataDelta.Change> changes =
        getMetadata().getBrokers().stream()
            .<MetadataDelta.Change>map(
                broker ->
                    new MetadataDelta.SetBroker(
                        new BrokerMetadata(
                            broker.nodeId(),
                            getDirectoryId.applyAsLong(broker.nodeId()),
                            broker.incarnationId(),
                            broker.address(),
                            broker.rack(),
                            broker.alive(),
                            broker.draining())))
            .collect(Collectors.toCollection(ArrayList::new));
    changes.add(new MetadataDelta.SetFenced(false));
    return MetadataRecord.CODEC.encode(
        new MetadataRecord.Entry(null, new MetadataDelta(changes)),
        getMetadata().getClusterVersion());
  }

  @Override
  public void applyEntry(long index, long term, byte[] payload) {
    state.applyEntry(index, (MetadataRecord.Entry) MetadataRecord.CODEC.decode(payload));
  }

  @Override
  public byte[] createSnapshot() {
    return state.createSnapshot();
  }

  @Override
  public void restoreSnapshot(long index, byte[] snapshot) {
    state.restoreSnapshot(snapshot);
  }
}
