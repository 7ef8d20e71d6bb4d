package io.verdict.server.recovery.plan;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.LossMessage.Generation;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataDelta.SetClusterSettings;
import io.verdict.protocol.net.Versions;
import io.verdict.server.controller.MetadataRestore;
import io.verdict.server.coordinator.format.StateRecord;
import io.verdict.server.identity.RestoreMarker;
import io.verdict.server.identity.StagedRecovery;
import io.verdict.server.recovery.inspect.NodeSummary;
import io.verdict.server.recovery.inspect.ReplicaSummary;
import io.verdict.server.recovery.plan.Findings.RecoveredGroup;
import io.verdict.server.recovery.plan.Findings.UndeliveredBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maps the summaries of a stopped cluster to a plan. A group with a majority keeps its log, and
 * each other group continues from its best replica. The metadata log always gets one entry.
 */
public final class RecoveryPlanner {
  /**
   * A metadata version is a log index. A client that stays connected to an excluded controller
   * keeps its lost version, and would take a new delta for that version's successor.
   */
  private static final int SKIPPED_VERSION_COUNT = 10_000;

  private final InspectedCluster cluster;
  private final @Nullable RestoreMarker restore;
  private final long wallClockMillis;
  private final RandomGenerator random;
  private final MetadataDraft draft;
  private final LogEdits edits;
  private final List<RecoveredGroup> recoveredGroups = new ArrayList<>();

  private RecoveryPlanner(InspectedCluster cluster, long wallClockMillis, RandomGenerator random) {
    this.cluster = cluster;
    this.wallClockMillis = wallClockMillis;
    this.random = random;
    restore = cluster.findRestoreMarker();
    draft = new MetadataDraft(cluster.getMetadata());
    edits = new LogEdits(random);
  }

  /** The result depends only on the arguments. */
  public static RecoveryPlan createPlan(
      InspectedCluster cluster, long wallClockMillis, RandomGenerator random)
      throws UnrecoverableException {
    List<Integer> unsearchedIds = cluster.listUnsearchedNodeIds();
    if (!unsearchedIds.isEmpty()) {
      throw new UnrecoverableException(
          "Nodes %s have not been searched for the markers of the open transactions"
              .formatted(unsearchedIds));
    }
    return new RecoveryPlanner(cluster, wallClockMillis, random).planRecovery();
  }

  private RecoveryPlan planRecovery() throws UnrecoverableException {
    SurvivingMetadata base = cluster.getMetadata();
    // The new entries need version 4, and no older release passes the generation fence.
    draft.addChanges(
        List.of(
            new SetClusterSettings(
                Math.max(base.image().getClusterVersion(), Versions.V4),
                base.image().getTiming())));
    if (restore != null && base.precedesRestore(restore)) {
      var metadataRestore =
          new MetadataRestore(
              restore.backupWallClockMillis(),
              restore.getLastTerm(GroupIds.METADATA),
              restore.minClusterVersion());
      draft.addChanges(metadataRestore.planSkips(draft.getImage(), wallClockMillis));
    }
    if (base.isOutdated()) {
      draft.addChanges(RetentionSuspension.planChanges(base.image()));
    }
    PartitionPlanner partitions = new PartitionPlanner(cluster, draft, edits, wallClockMillis);
    partitions.planPartitions(drawUuid());
    if (!cluster.listImportedNodes().isEmpty()) {
      partitions.importReplicas(drawUuid());
    }
    continueMetadataLog();
    OutcomeSettler settler = cluster.createSettler();
    cluster.listLostShards().forEach(group -> continueShard(group, settler));
    recoveredGroups.addAll(partitions.recoveredGroups);

    UUID clusterId = cluster.getFounding().clusterId();
    Findings findings =
        new Findings(
            cluster.listNodesWithImported().stream().map(NodeSummary::getNodeId).toList(),
            cluster.getExcludedNodeIds(),
            recoveredGroups,
            partitions.lostPartitions,
            partitions.movedPartitions,
            partitions.unknownPartitions,
            base.isOutdated() ? RetentionSuspension.listSuspendedSettings(base.image()) : Map.of(),
            listUndeliveredBatches(settler, partitions.importedReplicasByGroupId),
            listDefects());
    boolean needsRecovery =
        Stream.of(
                recoveredGroups,
                findings.lostPartitions(),
                findings.movedPartitions(),
                findings.unknownPartitions())
            .anyMatch(list -> !list.isEmpty());
    return new RecoveryPlan(clusterId, needsRecovery ? createParts() : Map.of(), findings);
  }

  private List<UndeliveredBatch> listUndeliveredBatches(
      OutcomeSettler settler, Map<Integer, ReplicaSummary> importedReplicasByGroupId) {
    UUID clusterId = cluster.getFounding().clusterId();
    ClusterMetadata metadata = draft.getImage();
    List<UndeliveredBatch> batches =
        new ArrayList<>(settler.listUndeliveredBatches(clusterId, metadata));
    OutcomeSettler importSettler = cluster.createImportSettler();
    importedReplicasByGroupId.forEach(
        (groupId, replica) ->
            batches.addAll(
                importSettler.listUndeliveredBatches(
                    cluster.getImportedNode(replica.getNodeId()),
                    replica,
                    groupId,
                    clusterId,
                    metadata)));
    return batches;
  }

  private void continueMetadataLog() {
    SurvivingMetadata base = cluster.getMetadata();
    GroupReplicas group = cluster.getGroup(GroupIds.METADATA);
    long term = selectTerm(group);
    LogEntry padding = new LogEntry(term, LogEntry.Type.NO_OP, new byte[0]);
    List<LogEntry> entries =
        new ArrayList<>(
            Collections.nCopies(base.isOutdated() ? SKIPPED_VERSION_COUNT : 0, padding));
    entries.add(LogEdits.createCommand(term, draft.encodeEntry(drawUuid())));
    edits.continueGroup(group, base.survivor(), base.keptIndex(), term, entries, List.of());
    if (base.isOutdated()) {
      reportGroup(group, "the metadata log", base.survivor(), base.keptIndex());
    }
  }

  private void continueShard(GroupReplicas group, OutcomeSettler settler) {
    int shard = GroupIds.getShard(group.groupId());
    ReplicaSummary survivor = group.selectSurvivor();
    long term = selectTerm(group);
    // With such a term and time, the declaration also covers a restore that is undeclared so far.
    long endMillis =
        Math.max(wallClockMillis, restore == null ? 0 : restore.backupWallClockMillis());
    byte[] command =
        requireNonNull(survivor.shard())
            .createLossCommand(
                new StateRecord.DeclareLoss(term, endMillis),
                group.findProvenReplica().commitIndex(),
                survivor.lastIndex(),
                settler.createSettlement(shard),
                random);
    edits.continueGroup(
        group,
        survivor,
        survivor.lastIndex(),
        term,
        List.of(LogEdits.createCommand(term, command)),
        List.of());
    reportGroup(group, "shard " + shard, survivor, survivor.lastIndex());
  }

  private long selectTerm(GroupReplicas group) {
    return Math.max(group.getMaxTerm(), restore == null ? 0 : restore.getLastTerm(group.groupId()))
        + 1;
  }

  private void reportGroup(
      GroupReplicas group, String name, ReplicaSummary survivor, long lastIndex) {
    recoveredGroups.add(
        new RecoveredGroup(
            group.groupId(),
            name,
            survivor.getNodeId(),
            group.findProvenReplica().commitIndex(),
            lastIndex,
            group.listLostNodeIds(),
            /* incomplete= */ false,
            List.of()));
  }

  private Map<Integer, StagedRecovery> createParts() {
    Generation generation = createGeneration();
    Map<Integer, StagedRecovery> parts = new TreeMap<>();
    for (NodeSummary node : cluster.listNodesWithImported()) {
      parts.put(
          node.getNodeId(),
          new StagedRecovery(
              generation,
              node.identity().directoryId(),
              node.walPosition(),
              edits.listEdits(node.getNodeId())));
    }
    return parts;
  }

  private Generation createGeneration() {
    Generation parent = cluster.getGeneration();
    List<Long> ancestorIds = new ArrayList<>(parent.ancestorIds());
    ancestorIds.add(parent.id());
    Set<Long> incarnationIds = new TreeSet<>(parent.lastIncarnationIds());
    for (NodeSummary node : cluster.listNodes()) {
      node.positions()
          .evidenceByDirectoryId()
          .values()
          .forEach(evidence -> incarnationIds.add(evidence.incarnationId()));
    }
    return new Generation(
        random.nextLong(1, Long.MAX_VALUE), ancestorIds, List.copyOf(incarnationIds));
  }

  private List<String> listDefects() {
    return cluster.listNodesWithImported().stream()
        .flatMap(
            node ->
                node.defects().stream()
                    .map(defect -> "Node %d: %s".formatted(node.getNodeId(), defect)))
        .toList();
  }

  private UUID drawUuid() {
    return new UUID(random.nextLong(), random.nextLong());
  }
}
