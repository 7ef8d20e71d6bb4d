package io.verdict.server.recovery.inspect;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.runtime.Disk;
import io.verdict.server.controller.StoredMetadata;
import io.verdict.server.coordinator.StoredShard;
import io.verdict.server.identity.DataDirectory;
import io.verdict.server.identity.DirectoryIdentity;
import io.verdict.server.identity.GenerationFile;
import io.verdict.server.identity.RestoreMarker;
import io.verdict.server.identity.StagedRecovery;
import io.verdict.server.partition.log.StoredPartition;
import io.verdict.server.raft.ProvenPrefix.StoppedReplica;
import io.verdict.server.raft.Snapshot;
import io.verdict.server.recovery.rollback.Location;
import io.verdict.server.recovery.rollback.PositionStore;
import io.verdict.server.wal.CorruptStorageException;
import io.verdict.server.wal.OfflineLogReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Summarizes the data directory of a stopped node. It blocks, and only reads. */
public final class NodeInspector {
  private final OfflineLogReader reader;
  private final ReplicaId replicaId;
  private final Set<String> defects = new LinkedHashSet<>();

  private NodeInspector(OfflineLogReader reader, DirectoryIdentity identity) {
    this.reader = reader;
    replicaId = new ReplicaId(identity.nodeId(), identity.directoryId());
  }

  /**
   * Reads every retained entry if {@code searchedIds} is not empty, and otherwise only the ends of
   * the logs.
   */
  public static NodeSummary inspectNode(Disk disk, List<TransactionId> searchedIds)
      throws IOException {
    DirectoryIdentity identity = DirectoryIdentity.FILE.readRequiredRecord(disk);
    checkUsable(disk, identity);
    OfflineLogReader reader = openLogs(disk, identity);
    NodeInspector inspector = new NodeInspector(reader, identity);
    for (String path : reader.getSegmentPaths()) {
      if (!disk.exists(path)) {
        inspector.defects.add(path + " is missing");
      }
    }
    List<ReplicaSummary> replicas = new ArrayList<>();
    OutcomeSearch search = new OutcomeSearch(searchedIds);
    for (OfflineLogReader.LogSummary log : reader.getLogs()) {
      ReplicaSummary replica = inspector.summarizeReplica(log.groupId());
      replicas.add(replica);
      search.searchLog(reader, replica, inspector.defects::add);
    }
    RestoreMarker marker = RestoreMarker.FILE.readOptionalRecord(disk);
    return new NodeSummary(
        identity.endRun(reader.getWalPosition()),
        reader.getWalPosition(),
        GenerationFile.readGeneration(disk),
        PositionStore.readContents(disk),
        Location.FILE.readRecord(disk),
        marker != null && marker.directoryId() == identity.directoryId() ? marker : null,
        replicas,
        search.getResult(),
        List.copyOf(inspector.defects));
  }

  /**
   * Throws for a controller whose key stores are missing, since its start would archive its logs.
   */
  public static void checkKeyStores(Disk disk) throws IOException {
    DirectoryIdentity identity = DirectoryIdentity.FILE.readRequiredRecord(disk);
    if (disk.listDirectory(DataDirectory.STATE_DIRECTORY).isEmpty()
        && openLogs(disk, identity).getLogs().stream()
            .anyMatch(log -> log.groupId() == GroupIds.getShardGroupId(0))) {
      throw new IOException(
          "The directory '%s' of node %d is missing or empty. Omit and exclude that node"
              .formatted(DataDirectory.STATE_DIRECTORY, identity.nodeId()));
    }
  }

  private static OfflineLogReader openLogs(Disk disk, DirectoryIdentity identity)
      throws IOException {
    try {
      return OfflineLogReader.open(disk);
    } catch (CorruptStorageException exception) {
      throw new IOException(
          "The logs of node %d are corrupt: %s. Omit and exclude that node"
              .formatted(identity.nodeId(), exception.getMessage()),
          exception);
    }
  }

  private static void checkUsable(Disk disk, DirectoryIdentity identity) throws IOException {
    int nodeId = identity.nodeId();
    if (identity.founding() == null) {
      throw new IOException(
          "Node %d has joined no cluster, so it has no data. Exclude it".formatted(nodeId));
    }
    if (identity.suspect()) {
      throw new IOException(
          "The data directory of node %d is marked as old or corrupt. Exclude it"
              .formatted(nodeId));
    }
    StagedRecovery staged = StagedRecovery.FILE.readOptionalRecord(disk);
    if (staged != null && staged.isActivating(disk)) {
      throw new IOException(
          "Node %d stopped while it activated an earlier recovery. Start and stop it once"
              .formatted(nodeId));
    }
  }

  private ReplicaSummary summarizeReplica(int groupId) throws IOException {
    StoppedReplica replica = reader.getReplica(replicaId, groupId);
    boolean isMetadata = groupId == GroupIds.METADATA;
    boolean isPartition = GroupIds.isPartition(groupId);
    return new ReplicaSummary(
        groupId,
        replica.getMember(),
        replica.currentTerm(),
        replica.commitIndex(),
        replica.getLastIndex(),
        reader.listTermRuns(groupId),
        replica.readLatestMembership(),
        isMetadata ? StoredMetadata.readMetadata(replica) : null,
        isMetadata || isPartition
            ? null
            : StoredShard.readShard(GroupIds.getShard(groupId), replica),
        isPartition
            ? StoredPartition.readPartition(replica, readBaseSnapshot(groupId, replica))
            : null);
  }

  /** If the oldest segment is unreadable, no segment counts as retained. */
  private Snapshot readBaseSnapshot(int groupId, StoppedReplica replica) throws IOException {
    try {
      return reader.readBaseSnapshot(groupId);
    } catch (CorruptStorageException exception) {
      defects.add(String.valueOf(exception.getMessage()));
      return replica.snapshot();
    }
  }
}
