package io.verdict.server.controller;

import io.verdict.protocol.log.ReplicaId;
import io.verdict.server.raft.ProvenPrefix;
import java.util.List;

/** Reads the metadata log of stopped controllers. */
public final class OfflineMetadata {
  private OfflineMetadata() {}

  /** Returns the brokers that are registered at the end of {@code prefix}. */
  public static List<ReplicaId> listBrokerIds(ProvenPrefix prefix) {
    MetadataState state = new MetadataState();
    prefix.replayPrefix(
        state::restoreSnapshot,
        (command, index) ->
            state.applyEntry(index, (MetadataRecord.Entry) MetadataRecord.CODEC.decode(command)));
    return state.getImage().getBrokers().stream()
        .map(broker -> new ReplicaId(broker.nodeId(), broker.directoryId()))
        .toList();
  }
}
