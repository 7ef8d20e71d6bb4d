package io.verdict.server.controller;

import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.server.raft.ProvenPrefix;

/** Reads the metadata log of stopped controllers. */
public final class OfflineMetadata {
  private OfflineMetadata() {}

  /** Returns the metadata at the end of {@code prefix}. */
  public static ClusterMetadata readMetadata(ProvenPrefix prefix) {
    MetadataState state = new MetadataState();
    prefix.replayPrefix(
        state::restoreSnapshot,
        (command, index) ->
            state.applyEntry(index, (MetadataRecord.Entry) MetadataRecord.CODEC.decode(command)));
    return state.getImage();
  }
}
