package io.verdict.server.identity;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.runtime.Disk;
import io.verdict.server.controller.OfflineMetadata;
import io.verdict.server.raft.ProvenPrefix;
import io.verdict.server.raft.ProvenPrefix.LogEnd;
import io.verdict.server.raft.ProvenPrefix.StoppedReplica;
import io.verdict.server.wal.OfflineLogEditor;
import io.verdict.server.wal.OfflineLogReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Adjusts a restored data directory to what the parts of its backup show together. It blocks. */
public final class RestorePlan {
  private final Map<Integer, List<StoppedReplica>> replicasByGroupId = new TreeMap<>();
  private final Map<Integer, Long> lastTerms = new TreeMap<>();
  private final Set<Long> incarnationIds = new TreeSet<>();
  private final Set<Integer> initialControllerIds = new TreeSet<>();
  private final List<ReplicaId> partIds = new ArrayList<>();
  private long wallClockMillis = Long.MAX_VALUE;

  /** Adds one node's copy, which has a {@link RestoreMarker}. It is only read. */
  public void addPart(Disk part) throws IOException {
    RestoreMarker marker = RestoreMarker.FILE.readRequiredRecord(part);
    DirectoryIdentity identity = DirectoryIdentity.FILE.readRequiredRecord(part);
    wallClockMillis = Math.min(wallClockMillis, marker.backupWallClockMillis());
    marker.lastTerms().forEach((groupId, term) -> lastTerms.merge(groupId, term, Math::max));
    ReplicaId id = new ReplicaId(identity.nodeId(), identity.directoryId());
    partIds.add(id);
    incarnationIds.addAll(identity.endPositions().keySet());
    if (identity.founding() != null) {
      identity
          .founding()
          .controllers()
          .forEach(controller -> initialControllerIds.add(controller.nodeId()));
    }
    WitnessStore.readContents(part)
        .evidenceByDirectoryId()
        .values()
        .forEach(evidence -> incarnationIds.add(evidence.incarnationId()));
    if (marker.lastTerms().isEmpty()) {
      return;
    }
    OfflineLogReader reader = OfflineLogReader.open(part);
    for (OfflineLogReader.LogSummary log : reader.getLogs()) {
      if (!GroupIds.isPartition(log.groupId())) {
        replicasByGroupId
            .computeIfAbsent(log.groupId(), groupId -> new ArrayList<>())
            .add(reader.getReplica(id, log.groupId()));
      }
    }
  }

  /**
   * Returns the voters and the registered brokers. Unless every voter of the metadata log was
   * added, the logs may be outdated, and the result also has {@code witnessedNodeIds}.
   */
  Set<Integer> listClusterNodeIds(Set<Integer> witnessedNodeIds) {
    Set<Integer> nodeIds = new TreeSet<>();
    replicasByGroupId
        .values()
        .forEach(replicas -> nodeIds.addAll(new ProvenPrefix(replicas).listVoterNodeIds()));
    listBrokerIds().forEach(id -> nodeIds.add(id.nodeId()));
    List<StoppedReplica> metadataReplicas = replicasByGroupId.get(GroupIds.METADATA);
    if (metadataReplicas == null) {
      nodeIds.addAll(initialControllerIds);
    } else if (new ProvenPrefix(metadataReplicas).isComplete()) {
      return nodeIds;
    }
    nodeIds.addAll(witnessedNodeIds);
    return nodeIds;
  }

  /** Returns the added nodes that are members or registered brokers, but not with their parts. */
  List<Integer> listMismatchedNodeIds() {
    Set<Integer> nodeIds = new TreeSet<>();
    for (List<StoppedReplica> replicas : replicasByGroupId.values()) {
      partIds.stream()
          .filter(new ProvenPrefix(replicas)::isMismatchedMember)
          .forEach(id -> nodeIds.add(id.nodeId()));
    }
    for (ReplicaId brokerId : listBrokerIds()) {
      if (partIds.stream()
          .anyMatch(id -> id.nodeId() == brokerId.nodeId() && !id.equals(brokerId))) {
        nodeIds.add(brokerId.nodeId());
      }
    }
    return List.copyOf(nodeIds);
  }

  private List<ReplicaId> listBrokerIds() {
    List<StoppedReplica> replicas = replicasByGroupId.get(GroupIds.METADATA);
    return replicas == null ? List.of() : OfflineMetadata.listBrokerIds(new ProvenPrefix(replicas));
  }

  /** Adjusts {@code target}, which holds the files of one of the added parts. */
  public void adjustDirectory(Disk target) throws IOException {
    long directoryId = RestoreMarker.FILE.readRequiredRecord(target).directoryId();
    Map<Integer, LogEnd> ends = new TreeMap<>();
    replicasByGroupId.forEach(
        (groupId, replicas) -> {
          for (StoppedReplica replica : replicas) {
            if (replica.id().directoryId() == directoryId) {
              ends.put(groupId, new ProvenPrefix(replicas).getLogEnd(replica));
            }
          }
        });
    if (!ends.isEmpty()) {
      OfflineLogEditor.setLogEnds(target, ends);
    }
    // With equal markers, all controllers agree on whether a declared loss is that of this restore.
    RestoreMarker.FILE.writeRecord(
        target, new RestoreMarker(directoryId, wallClockMillis, lastTerms));
    // The runs after the backup must not pass for lost runs of the restored directory.
    target.delete(IncarnationKey.FILE.path());
    BackupRuns.FILE.writeRecord(target, new BackupRuns(List.copyOf(incarnationIds)));
    // The original cluster may still run at the stored addresses.
    WitnessStore.FILE.writeRecord(
        target,
        new WitnessStore.Contents(
            WitnessStore.readContents(target).evidenceByDirectoryId(), Map.of()));
  }
}
