package io.verdict.server.recovery.backup;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.runtime.Disk;
import io.verdict.server.controller.OfflineMetadata;
import io.verdict.server.coordinator.format.StateRecord;
import io.verdict.server.identity.BackupRuns;
import io.verdict.server.identity.DirectoryIdentity;
import io.verdict.server.identity.IncarnationKey;
import io.verdict.server.identity.RestoreMarker;
import io.verdict.server.raft.ProvenPrefix;
import io.verdict.server.raft.ProvenPrefix.LogEnd;
import io.verdict.server.raft.ProvenPrefix.StoppedReplica;
import io.verdict.server.recovery.inspect.NodeInspector;
import io.verdict.server.recovery.inspect.NodeSummary;
import io.verdict.server.recovery.inspect.ReplicaSummary;
import io.verdict.server.recovery.plan.Findings.UndeliveredBatch;
import io.verdict.server.recovery.plan.OutcomeSettler;
import io.verdict.server.recovery.rollback.PositionStore;
import io.verdict.server.wal.OfflineLogEditor;
import io.verdict.server.wal.OfflineLogReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adjusts a restored data directory to what the parts of its backup show together. It blocks. */
public final class RestorePlan {
  private static final Logger LOG = LoggerFactory.getLogger(RestorePlan.class);

  private final Map<Integer, List<StoppedReplica>> replicasByGroupId = new TreeMap<>();
  private final Map<Integer, Long> lastTerms = new TreeMap<>();
  private final Set<Long> incarnationIds = new TreeSet<>();
  private final Set<Integer> initialControllerIds = new TreeSet<>();
  private final List<ReplicaId> partIds = new ArrayList<>();
  private final List<Disk> parts = new ArrayList<>();
  private long wallClockMillis = Long.MAX_VALUE;

  /** Adds one node's copy, which has a {@link RestoreMarker}. It is only read. */
  public void addPart(Disk part) throws IOException {
    RestoreMarker marker = RestoreMarker.FILE.readRequiredRecord(part);
    DirectoryIdentity identity = DirectoryIdentity.FILE.readRequiredRecord(part);
    wallClockMillis = Math.min(wallClockMillis, marker.backupWallClockMillis());
    marker.lastTerms().forEach((groupId, term) -> lastTerms.merge(groupId, term, Math::max));
    ReplicaId id = new ReplicaId(identity.nodeId(), identity.directoryId());
    partIds.add(id);
    parts.add(part);
    incarnationIds.addAll(identity.endPositions().keySet());
    if (identity.founding() != null) {
      identity
          .founding()
          .controllers()
          .forEach(controller -> initialControllerIds.add(controller.nodeId()));
    }
    PositionStore.readContents(part)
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
    return replicas == null
        ? List.of()
        : OfflineMetadata.readMetadata(new ProvenPrefix(replicas)).getBrokers().stream()
            .map(broker -> new ReplicaId(broker.nodeId(), broker.directoryId()))
            .toList();
  }

  /**
   * Adjusts {@code target}, which holds the files of one of the added parts. For a controller, it
   * returns the records that stay undelivered because the backup cannot prove a shard's last
   * entries.
   */
  public List<UndeliveredBatch> adjustDirectory(Disk target) throws IOException {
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
    List<UndeliveredBatch> undeliveredBatches = List.of();
    if (!ends.isEmpty()) {
      undeliveredBatches = settleOutcomes(target);
      OfflineLogEditor.setLogEnds(target, ends);
    }
    // With equal markers, all controllers agree on whether a declared loss is that of this restore.
    RestoreMarker.FILE.writeRecord(
        target,
        new RestoreMarker(
            directoryId,
            wallClockMillis,
            lastTerms,
            findUnprovenShards().isEmpty() ? 0 : Versions.V4,
            /* isLossless= */ false));
    // The runs after the backup must not pass for lost runs of the restored directory.
    target.delete(IncarnationKey.FILE.path());
    BackupRuns.FILE.writeRecord(target, new BackupRuns(List.copyOf(incarnationIds)));
    // The original cluster may still run at the stored addresses.
    PositionStore.FILE.writeRecord(
        target,
        new PositionStore.Contents(
            PositionStore.readContents(target).evidenceByDirectoryId(), Map.of()));
    return undeliveredBatches;
  }

  /** Returns, by group id, the shards whose last entries need a missing part as proof. */
  private Map<Integer, ProvenPrefix> findUnprovenShards() {
    Map<Integer, ProvenPrefix> prefixes = new TreeMap<>();
    replicasByGroupId.forEach(
        (groupId, replicas) -> prefixes.put(groupId, new ProvenPrefix(replicas)));
    prefixes.remove(GroupIds.METADATA);
    prefixes.values().removeIf(ProvenPrefix::isComplete);
    return prefixes;
  }

  private List<UndeliveredBatch> settleOutcomes(Disk target) throws IOException {
    Map<Integer, ProvenPrefix> prefixes = findUnprovenShards();
    if (prefixes.isEmpty()) {
      return List.of();
    }
    OutcomeSettler settler =
        createSettler(prefixes, createSettler(prefixes, List.of()).listUnsettledIds());
    Map<Integer, StateRecord.SettleTransactions> settlements = new TreeMap<>();
    prefixes
        .keySet()
        .forEach(
            groupId ->
                settlements.put(groupId, settler.createSettlement(GroupIds.getShard(groupId))));
    RestoreSettlements.FILE.writeRecord(target, new RestoreSettlements(settlements));
    ProvenPrefix metadataPrefix =
        new ProvenPrefix(requireNonNull(replicasByGroupId.get(GroupIds.METADATA)));
    UUID clusterId = requireNonNull(settler.nodes().get(0).identity().founding()).clusterId();
    return settler.listUndeliveredBatches(clusterId, OfflineMetadata.readMetadata(metadataPrefix));
  }

  private OutcomeSettler createSettler(
      Map<Integer, ProvenPrefix> prefixes, List<TransactionId> searchedIds) {
    List<NodeSummary> nodes = new ArrayList<>();
    for (int index = 0; index < parts.size(); index++) {
      try {
        NodeSummary node = NodeInspector.inspectNode(parts.get(index), searchedIds);
        node.defects()
            .forEach(
                defect ->
                    LOG.warn(
                        "The backup of node {} may hide markers: {}", node.getNodeId(), defect));
        nodes.add(node);
      } catch (IOException exception) {
        LOG.warn(
            "Ignoring the markers in the backup of node {}: {}",
            partIds.get(index).nodeId(),
            exception.toString());
      }
    }
    Map<Integer, OutcomeSettler.LostShard> shards = new TreeMap<>();
    prefixes.forEach(
        (groupId, prefix) -> {
          // Only a replica with the proven prefix can lead.
          List<ReplicaSummary> candidates =
              nodes.stream()
                  .flatMap(node -> node.replicas().stream())
                  .filter(replica -> replica.groupId() == groupId)
                  .filter(
                      replica ->
                          replica.containsCommittedEntry(
                              prefix.getLastIndex(), prefix.getLastTerm()))
                  .toList();
          shards.put(
              GroupIds.getShard(groupId),
              new OutcomeSettler.LostShard(prefix.getLastIndex(), candidates));
        });
    return new OutcomeSettler(nodes, shards);
  }
}
