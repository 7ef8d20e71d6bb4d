package io.verdict.server.controller;

import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.server.raft.ProvenPrefix.StoppedReplica;
import io.verdict.server.security.MetadataFilter;
import java.util.Map;
import java.util.TreeMap;

/**
 * The metadata log of a stopped controller, without its users and ACLs.
 *
 * @param committed the metadata at the stored commit index
 * @param tailDeltas the later commands, by log index
 * @param lastVersion the index of the last command
 * @param isRecoveryIncomplete whether release 0.3 has started a recovery that it did not end
 */
public record StoredMetadata(
    MetadataDelta committed,
    Map<Long, MetadataDelta> tailDeltas,
    long lastVersion,
    boolean isRecoveryIncomplete) {

  public static StoredMetadata readMetadata(StoppedReplica replica) {
    MetadataState state = new MetadataState();
    state.restoreSnapshot(replica.readSnapshotState());
    Map<Long, MetadataRecord.Entry> tail = new TreeMap<>();
    replica.visitCommands(
        (payload, index) -> {
          MetadataRecord.Entry entry = (MetadataRecord.Entry) MetadataRecord.CODEC.decode(payload);
          if (index <= replica.commitIndex()) {
            state.applyEntry(index, entry);
          } else {
            tail.put(index, entry);
          }
        });
    MetadataDelta committed = MetadataFilter.removeAccessChanges(state.getImage().createSnapshot());
    Map<Long, MetadataDelta> tailDeltas = new TreeMap<>();
    tail.forEach(
        (index, entry) -> {
          state.applyEntry(index, entry);
          tailDeltas.put(index, MetadataFilter.removeAccessChanges(entry.delta()));
        });
    return new StoredMetadata(
        committed, tailDeltas, state.getImage().getVersion(), state.isRecovering());
  }

  /**
   * Returns the metadata after the entry at {@code lastIndex}, which is at least the commit index.
   */
  public MetadataImage createImage(long lastIndex) {
    MetadataImage image = MetadataImage.createFromSnapshot(committed);
    tailDeltas.forEach(
        (index, delta) -> {
          if (index <= lastIndex) {
            image.applyDelta(index, delta);
          }
        });
    return image;
  }
}
