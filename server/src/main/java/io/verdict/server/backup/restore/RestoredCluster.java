package io.verdict.server.backup.restore;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.LossMessage.Generation;
import io.verdict.protocol.message.NodeMessage.Founding;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Versions;
import io.verdict.runtime.Disk;
import io.verdict.server.backup.archive.Manifest;
import io.verdict.server.backup.archive.Origin;
import io.verdict.server.identity.BackupRuns;
import io.verdict.server.identity.DirectoryIdentity;
import io.verdict.server.identity.GenerationFile;
import io.verdict.server.identity.RestoreMarker;
import io.verdict.server.raft.Member;
import io.verdict.server.raft.Membership;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The nodes and identities of the cluster that a restore point becomes. They depend only on that
 * point, so the nodes are restored independently. Nodes of different points, and those of the
 * original cluster, have different generations.
 */
public record RestoredCluster(Manifest point, ClusterMetadata metadata, boolean isLossless) {
  /** Returns whether {@code nodeIds} hold a majority of every group. */
  public boolean hasEveryMajority(List<Integer> nodeIds) {
    return point.groups().stream()
        .map(copy -> listHostIds(copy.groupId()))
        .allMatch(
            hostIds -> 2 * hostIds.stream().filter(nodeIds::contains).count() > hostIds.size());
  }

  void checkMember(int nodeId) {
    if (!point.controllerIds().contains(nodeId) && !listBrokerIds().contains(nodeId)) {
      throw new IllegalArgumentException(
          "The restore point has the controllers %s and the brokers %s, but no node %d"
              .formatted(point.controllerIds(), listBrokerIds(), nodeId));
    }
  }

  public List<Integer> listBrokerIds() {
    return metadata.getBrokers().stream().map(BrokerMetadata::nodeId).sorted().toList();
  }

  List<Integer> listHostIds(int groupId) {
    return GroupIds.isPartition(groupId)
        ? Ints.asList(requireNonNull(metadata.getPartition(groupId)).replicaNodeIds())
        : point.controllerIds();
  }

  /** Every replica gets the same entries, so any membership is safe. */
  Membership createMembership(int groupId) {
    return new Membership(
        listHostIds(groupId).stream()
            .map(
                nodeId ->
                    new Member(nodeId, getDirectoryId(nodeId), GroupImporter.MEMBER_GENERATION))
            .toList(),
        List.of());
  }

  long getDirectoryId(int nodeId) {
    return deriveId(nodeId);
  }

  private long getGenerationId() {
    return deriveId(NodeIdentity.NO_NODE);
  }

  /** Returns whether {@link #writeGeneration} has run on {@code disk}. It blocks. */
  boolean hasGeneration(Disk disk) throws IOException {
    return GenerationFile.readGeneration(disk).id() == getGenerationId();
  }

  /** Without ancestors, the restore of a trial cannot halt a node of the original cluster. */
  void writeGeneration(Disk disk) throws IOException {
    GenerationFile.FILE.writeRecord(disk, new Generation(getGenerationId(), List.of(), List.of()));
  }

  /** Completes a directory that has its logs. It blocks. */
  void writeIdentity(Disk disk, int nodeId) throws IOException {
    Map<Integer, Long> lastTerms = new TreeMap<>();
    if (point.controllerIds().contains(nodeId)) {
      point.groups().stream()
          .filter(copy -> !GroupIds.isPartition(copy.groupId()))
          .forEach(copy -> lastTerms.put(copy.groupId(), copy.endTerm()));
    }
    RestoreMarker.FILE.writeRecord(
        disk,
        new RestoreMarker(
            getDirectoryId(nodeId),
            point.totals().pointMillis(),
            lastTerms,
            Math.max(Versions.V4, metadata.getClusterVersion()),
            isLossless));
    // The original cluster may still run at the registered addresses.
    BackupRuns.FILE.writeRecord(
        disk,
        new BackupRuns(metadata.getBrokers().stream().map(BrokerMetadata::incarnationId).toList()));
    writeGeneration(disk);

    Origin origin = point.origin();
    Founding founding =
        new Founding(
            origin.clusterId(),
            origin.shardCount(),
            createMembership(GroupIds.METADATA).getReplicaIds());
    DirectoryIdentity.FILE.writeRecord(
        disk,
        new DirectoryIdentity(
            nodeId, getDirectoryId(nodeId), founding, Map.of(), /* suspect= */ false));
  }

  private long deriveId(int nodeId) {
    long hash =
        Hashing.sha256()
            .newHasher()
            .putUnencodedChars(point.origin().clusterId() + " " + point.id())
            .putLong(point.origin().historyId())
            .putLong(point.totals().pointMillis())
            .putBoolean(isLossless)
            .putInt(nodeId)
            .hash()
            .asLong();
    return hash >>> 1 | 1;
  }
}
