package io.verdict.server.recovery.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataDelta.RemoveTopic;
import io.verdict.protocol.metadata.MetadataDelta.SetAddingReplicas;
import io.verdict.protocol.metadata.MetadataDelta.SetBroker;
import io.verdict.protocol.metadata.MetadataDelta.SetNextGroupId;
import io.verdict.protocol.metadata.MetadataDelta.SetTopic;
import io.verdict.protocol.metadata.MetadataDelta.SetUnlocatedGroups;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.metadata.PartitionChanges;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.transaction.Limits;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.controller.MetadataRestore;
import io.verdict.server.identity.DirectoryIdentity;
import io.verdict.server.partition.log.ControlEntry;
import io.verdict.server.partition.log.OffsetGaps;
import io.verdict.server.partition.log.WriteEntry;
import io.verdict.server.raft.Member;
import io.verdict.server.raft.Membership;
import io.verdict.server.recovery.inspect.NodeSummary;
import io.verdict.server.recovery.inspect.ReplicaSummary;
import io.verdict.server.recovery.plan.Findings.AffectedPartition;
import io.verdict.server.recovery.plan.Findings.RecoveredGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Continues the partitions without a majority, and makes the placements follow the stored replicas.
 */
final class PartitionPlanner {
  /**
   * Only a restored directory knows no address, and no node contacts a run from before a backup.
   */
  private static final Address UNKNOWN_ADDRESS = new Address("unknown.invalid", 0);

  final List<RecoveredGroup> recoveredGroups = new ArrayList<>();
  final List<AffectedPartition> lostPartitions = new ArrayList<>();
  final List<AffectedPartition> movedPartitions = new ArrayList<>();
  final List<AffectedPartition> unknownPartitions = new ArrayList<>();
  final Map<Integer, ReplicaSummary> importedReplicasByGroupId = new TreeMap<>();

  private final InspectedCluster cluster;
  private final SurvivingMetadata base;
  private final MetadataDraft draft;
  private final ClusterMetadata metadata;
  private final LogEdits edits;
  private final long wallClockMillis;

  PartitionPlanner(
      InspectedCluster cluster, MetadataDraft draft, LogEdits edits, long wallClockMillis) {
    this.cluster = cluster;
    this.draft = draft;
    this.edits = edits;
    this.wallClockMillis = wallClockMillis;
    base = cluster.getMetadata();
    metadata = draft.getImage();
  }

  void planPartitions(UUID recoveredTopicId) throws UnrecoverableException {
    registerUnknownBrokers();
    adoptUnknownPartitions(recoveredTopicId);
    if (base.isOutdated()) {
      skipGroupIds();
    }
    PartitionChanges changes = new PartitionChanges();
    Set<Integer> lostGroupIds = new TreeSet<>();
    for (TopicMetadata topic : List.copyOf(metadata.getTopics())) {
      for (int groupId : topic.groupIds()) {
        GroupReplicas group = cluster.getGroup(groupId);
        PartitionMetadata partition = requireNonNull(metadata.getPartition(groupId));
        boolean hasMajority = hasMajority(group, partition);
        if (!hasMajority && group.listSurvivors().isEmpty()) {
          lostGroupIds.add(groupId);
        } else if (!hasMajority || base.isPlacementOutdated(groupId)) {
          correctPartition(topic, partition, hasMajority, changes);
        }
      }
    }
    draft.addChanges(changes.toChanges());
    for (TopicMetadata topic : List.copyOf(metadata.getTopics())) {
      if (Arrays.stream(topic.groupIds()).anyMatch(lostGroupIds::contains)) {
        recreatePartitions(topic, lostGroupIds);
      }
    }
    draft.addChanges(List.of(new SetUnlocatedGroups(List.of())));
  }

  /**
   * A founder that has not created its replica yet counts, if the metadata proves that it never
   * did.
   */
  private boolean hasMajority(GroupReplicas group, PartitionMetadata partition) {
    if (base.isPlacementOutdated(group.groupId())) {
      return group.hasMajority();
    }
    List<Member> founders = partition.initialVoters().stream().map(Member::createFounder).toList();
    Membership membership =
        group.listSurvivors().isEmpty()
            ? new Membership(founders, List.of())
            : group.getMembership();
    return membership.hasMajority(
        voter ->
            group.containsMember(voter)
                || (founders.contains(voter) && lacksReplica(voter, group)));
  }

  private boolean lacksReplica(Member founder, GroupReplicas group) {
    NodeSummary node = cluster.findNode(founder.nodeId());
    return node != null
        && node.identity().directoryId() == founder.directoryId()
        && group.replicas().stream().noneMatch(replica -> replica.getNodeId() == founder.nodeId());
  }

  /**
   * Every survivor stays a replica, so one that is no target is deleted only as in a reassignment.
   */
  private void correctPartition(
      TopicMetadata topic,
      PartitionMetadata partition,
      boolean hasMajority,
      PartitionChanges changes) {
    int groupId = partition.groupId();
    GroupReplicas group = cluster.getGroup(groupId);
    int[] survivorIds =
        group.listSurvivors().stream()
            .mapToInt(ReplicaSummary::getNodeId)
            .filter(this::isRegistered)
            .toArray();
    int[] replicaIds = partition.replicaNodeIds();
    int[] targetIds = partition.targetNodeIds();
    int[] memberIds =
        Arrays.stream(group.getMembership().getNodeIds())
            .filter(this::isRegistered)
            .distinct()
            .toArray();
    if (base.isUnknown(groupId)
        || (base.isPlacementOutdated(groupId)
            && !Ints.asList(replicaIds).containsAll(Ints.asList(memberIds)))) {
      replicaIds = memberIds.length > 0 ? memberIds : survivorIds;
      targetIds = replicaIds;
      (base.isUnknown(groupId) ? unknownPartitions : movedPartitions)
          .add(
              new AffectedPartition(
                  groupId, topic.name(), partition.partitionIndex(), Ints.asList(targetIds)));
      draft.addChanges(List.of(new SetAddingReplicas(groupId, List.of())));
    }
    // Clients and excluded brokers may have seen the epochs of the lost metadata.
    int epoch =
        Math.toIntExact(
            Math.max(group.getMaxTerm(), partition.leaderEpoch())
                + (base.isOutdated() ? Limits.SKIPPED_EPOCH_COUNT : 1));
    int leaderId = hasMajority ? survivorIds[0] : continuePartition(topic, partition, epoch);
    // Without initial voters, no empty replica can vote.
    changes.setReplicas(
        groupId,
        Arrays.stream(Ints.concat(replicaIds, survivorIds)).distinct().toArray(),
        targetIds,
        List.of());
    changes.setLeader(groupId, leaderId, /* incarnationId= */ 0, epoch);
  }

  /** Returns the node of the only voter. */
  private int continuePartition(TopicMetadata topic, PartitionMetadata partition, int epoch) {
    GroupReplicas group = cluster.getGroup(partition.groupId());
    List<ReplicaSummary> survivors = group.listSurvivors();
    var compacted =
        new CompactedSurvivors(
            survivors, !isOffsetsTopic(topic) && TopicConfig.parse(topic.configs()).isCompacted());
    ReplicaSummary survivor =
        GroupReplicas.selectSurvivor(
            survivors.stream().filter(replica -> !compacted.isSuperseded(replica)).toList());
    List<Integer> archivedNodeIds =
        survivors.stream()
            .filter(replica -> compacted.needsArchive(replica, survivor))
            .map(ReplicaSummary::getNodeId)
            .toList();
    edits.continueGroup(
        group,
        survivor,
        survivor.lastIndex(),
        epoch,
        createEntries(topic, epoch, listRecoveryEntries(survivor)),
        archivedNodeIds);
    recoveredGroups.add(
        new RecoveredGroup(
            group.groupId(),
            "partition %d of %s".formatted(partition.partitionIndex(), topic.name()),
            survivor.getNodeId(),
            Math.min(survivor.lastIndex(), group.findProvenReplica().commitIndex()),
            survivor.lastIndex(),
            group.listLostNodeIds(),
            compacted.isIncomplete(survivor),
            archivedNodeIds));
    return survivor.getNodeId();
  }

  private static List<ControlEntry> listRecoveryEntries(ReplicaSummary survivor) {
    List<ControlEntry> entries =
        new ArrayList<>(List.of(new ControlEntry.MarkRecovery(/* formerGroupId= */ 0)));
    List<TransactionId> deferredIds = requireNonNull(survivor.partition()).deferredIds();
    if (!deferredIds.isEmpty()) {
      // Readers may have got a copy from the lost entries, so another one would be a duplicate.
      entries.add(new ControlEntry.Markers(/* committed= */ List.of(), deferredIds));
    }
    return entries;
  }

  /**
   * Each replica of an imported broker becomes a partition of a new topic. Its group has continued
   * without it, and may have used its indexes and terms again, so the logs cannot be compared. For
   * that reason a controller's own logs are set aside.
   */
  void importReplicas(UUID topicId) {
    List<ReplicaSummary> replicas = new ArrayList<>();
    int firstGroupId = metadata.getUnreservedGroupId();
    for (NodeSummary node : cluster.listImportedNodes()) {
      for (ReplicaSummary replica : node.replicas()) {
        if (!GroupIds.isPartition(replica.groupId())) {
          edits.archiveReplica(replica);
          continue;
        }
        if (!isRegistered(node.getNodeId())) {
          registerBroker(node);
        }
        firstGroupId = Math.max(firstGroupId, replica.groupId() + 1);
        if (replica.lastIndex() > 0) {
          replicas.add(replica);
        } else {
          edits.demoteReplica(replica);
        }
      }
    }
    if (replicas.isEmpty()) {
      return;
    }

    TopicMetadata topic =
        addRecoveredTopic(
            topicId, IntStream.range(firstGroupId, firstGroupId + replicas.size()).toArray());
    PartitionChanges changes = new PartitionChanges();
    OutcomeSettler settler = cluster.createImportSettler();
    for (int index = 0; index < replicas.size(); index++) {
      ReplicaSummary replica = replicas.get(index);
      int groupId = firstGroupId + index;
      importedReplicasByGroupId.put(groupId, replica);
      int epoch = Math.toIntExact(replica.currentTerm() + 1);
      int[] nodeIds = {replica.getNodeId()};
      edits.moveReplica(
          replica, groupId, epoch, createImportEntries(topic, epoch, replica, settler));
      changes.setReplicas(groupId, nodeIds, nodeIds, List.of());
      changes.setLeader(groupId, replica.getNodeId(), /* incarnationId= */ 0, epoch);
      unknownPartitions.add(
          new AffectedPartition(replica.groupId(), topic.name(), index, Ints.asList(nodeIds)));
    }
    draft.addChanges(changes.toChanges());
  }

  /** The new topic has had no reader, so a deferred batch cannot become a duplicate in it. */
  private List<LogEntry> createImportEntries(
      TopicMetadata topic, int epoch, ReplicaSummary replica, OutcomeSettler settler) {
    NodeSummary node = cluster.getImportedNode(replica.getNodeId());
    List<TransactionId> committedIds = settler.listCommittedIds(node, replica);
    List<LogEntry> entries = new ArrayList<>();
    long offset = requireNonNull(replica.partition()).nextOffset();
    for (WriteEntry write : OutcomeSettler.listDeferredWrites(node, replica)) {
      if (committedIds.contains(write.getTransactionId())) {
        entries.add(LogEdits.createCommand(epoch, write.encodeCopy(offset, epoch)));
        offset += write.getRecordCount();
      }
    }
    List<ControlEntry> controlEntries =
        new ArrayList<>(List.of(new ControlEntry.MarkRecovery(/* formerGroupId= */ 0)));
    if (!committedIds.isEmpty()) {
      controlEntries.add(new ControlEntry.Markers(committedIds, /* aborted= */ List.of()));
    }
    entries.addAll(createEntries(topic, epoch, controlEntries));
    return entries;
  }

  /** The gap keeps a consumer with the offset of a lost record from skipping a new one. */
  private List<LogEntry> createEntries(
      TopicMetadata topic, int epoch, List<ControlEntry> firstEntries) {
    List<ControlEntry> entries = new ArrayList<>(firstEntries);
    if (!isOffsetsTopic(topic)) {
      entries.add(new ControlEntry.SkipOffsets(OffsetGaps.computeUnusedOffset(wallClockMillis)));
    }
    return entries.stream()
        .map(entry -> LogEdits.createCommand(epoch, entry.encodeEntry()))
        .toList();
  }

  /**
   * Each lost partition gets a new group id, so that the open transactions that wrote to it abort.
   */
  private void recreatePartitions(TopicMetadata topic, Set<Integer> lostGroupIds)
      throws UnrecoverableException {
    PartitionChanges partitions = new PartitionChanges();
    int[] groupIds = topic.groupIds().clone();
    int nextGroupId = metadata.getUnreservedGroupId();
    for (int index = 0; index < groupIds.length; index++) {
      PartitionMetadata partition = requireNonNull(metadata.getPartition(groupIds[index]));
      if (!lostGroupIds.contains(partition.groupId())) {
        partitions.copyPartition(partition);
        continue;
      }
      int groupId = nextGroupId++;
      groupIds[index] = groupId;
      int[] targetIds = partition.targetNodeIds();
      DirectoryIdentity host = selectHost(partition);
      int epoch = partition.leaderEpoch() + Limits.SKIPPED_EPOCH_COUNT;
      ControlEntry mark = new ControlEntry.MarkRecovery(partition.groupId());
      edits.createGroup(groupId, host, epoch, createEntries(topic, epoch, List.of(mark)));
      int[] replicaIds =
          IntStream.concat(Arrays.stream(targetIds), IntStream.of(host.nodeId()))
              .distinct()
              .toArray();
      partitions.setReplicas(groupId, replicaIds, targetIds, List.of());
      partitions.setLeader(groupId, host.nodeId(), /* incarnationId= */ 0, epoch);
      lostPartitions.add(
          new AffectedPartition(partition.groupId(), topic.name(), index, Ints.asList(targetIds)));
    }
    // No change removes a single partition. The changes of one delta take effect together.
    draft.addChanges(
        List.of(
            new RemoveTopic(topic.topicId()),
            new SetTopic(
                new TopicMetadata(topic.topicId(), topic.name(), groupIds, topic.configs()))));
    draft.addChanges(partitions.toChanges());
  }

  /** Prefers a target. From any other broker, the partition moves once its targets have started. */
  private DirectoryIdentity selectHost(PartitionMetadata partition) throws UnrecoverableException {
    OptionalInt nodeId =
        IntStream.concat(
                Arrays.stream(partition.targetNodeIds()),
                metadata.getBrokers().stream().mapToInt(BrokerMetadata::nodeId))
            .filter(id -> cluster.findNode(id) != null)
            .findFirst();
    if (nodeId.isEmpty()) {
      throw new UnrecoverableException(
          "No broker was inspected, so none can hold the new partitions. Start the cluster with empty data"
              + " directories on the brokers, stop it once they serve, and inspect every node");
    }
    return requireNonNull(cluster.findNode(nodeId.getAsInt())).identity();
  }

  /**
   * A placement may name only registered brokers. The broker corrects its registration when it
   * starts.
   */
  private void registerUnknownBrokers() {
    for (NodeSummary node : cluster.listNodes()) {
      boolean hasPartition =
          node.replicas().stream()
              .anyMatch(
                  replica ->
                      GroupIds.isPartition(replica.groupId())
                          && !base.isDeleted(replica.groupId()));
      if (hasPartition && !isRegistered(node.getNodeId())) {
        registerBroker(node);
      }
    }
  }

  private void registerBroker(NodeSummary node) {
    DirectoryIdentity identity = node.identity();
    BrokerMetadata broker =
        new BrokerMetadata(
            identity.nodeId(),
            identity.directoryId(),
            requireNonNull(Iterables.getLast(identity.endPositions().keySet())),
            node.location() == null ? UNKNOWN_ADDRESS : node.location().address(),
            /* rack= */ null,
            /* alive= */ false,
            /* draining= */ false);
    draft.addChanges(List.of(new SetBroker(broker)));
  }

  private void adoptUnknownPartitions(UUID topicId) {
    int[] groupIds =
        cluster.listStoredPartitions().stream()
            .filter(group -> base.isUnknown(group.groupId()) && group.hasEntries())
            .mapToInt(GroupReplicas::groupId)
            .toArray();
    if (groupIds.length > 0) {
      addRecoveredTopic(topicId, groupIds);
    }
  }

  private TopicMetadata addRecoveredTopic(UUID topicId, int[] groupIds) {
    int number = 1;
    while (metadata.getTopic(Findings.RECOVERED_TOPIC_PREFIX + number) != null) {
      number++;
    }
    Map<String, String> configs = Map.of("retention.ms", Long.toString(TopicConfig.UNLIMITED));
    var topic =
        new TopicMetadata(topicId, Findings.RECOVERED_TOPIC_PREFIX + number, groupIds, configs);
    draft.addChanges(List.of(new SetTopic(topic)));
    return topic;
  }

  private void skipGroupIds() {
    int unusedGroupId =
        cluster.listStoredPartitions().stream()
            .mapToInt(group -> group.groupId() + 1)
            .reduce(metadata.getUnreservedGroupId(), Math::max);
    draft.addChanges(
        List.of(
            new SetNextGroupId(
                IntMath.saturatedAdd(unusedGroupId, MetadataRestore.SKIPPED_GROUP_ID_COUNT))));
  }

  private boolean isRegistered(int nodeId) {
    return metadata.getBroker(nodeId) != null;
  }

  private static boolean isOffsetsTopic(TopicMetadata topic) {
    return topic.name().equals(OffsetsTopic.NAME);
  }
}
