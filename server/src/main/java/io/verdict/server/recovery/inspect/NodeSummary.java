package io.verdict.server.recovery.inspect;

import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.message.LossMessage.Generation;
import io.verdict.server.identity.DirectoryIdentity;
import io.verdict.server.identity.RecordFile;
import io.verdict.server.identity.RestoreMarker;
import io.verdict.server.recovery.rollback.Location;
import io.verdict.server.recovery.rollback.PositionStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a recovery plan needs to know about one stopped node. It holds no credentials.
 *
 * @param identity the node's identity, in which every run has its end position
 * @param generation that of the logs, which a staged recovery has not changed
 * @param location null in a restored directory that has not been started
 * @param defects describes the files that are missing or corrupt
 */
public record NodeSummary(
    DirectoryIdentity identity,
    long walPosition,
    Generation generation,
    PositionStore.Contents positions,
    @Nullable Location location,
    @Nullable RestoreMarker restoreMarker,
    List<ReplicaSummary> replicas,
    FoundOutcomes outcomes,
    List<String> defects) {
  public static final RecordFile<NodeSummary> FILE =
      new RecordFile<>("summary", Codec.of(NodeSummary.class));

  public int getNodeId() {
    return identity.nodeId();
  }
}
