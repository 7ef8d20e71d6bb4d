package io.verdict.server.controller;

import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import io.verdict.protocol.message.NodeMessage.StoredReplica;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.MetadataDelta.SetNextGroupId;
import io.verdict.protocol.metadata.MetadataDelta.SetTopic;
import io.verdict.protocol.metadata.PartitionChanges;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.transaction.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntToLongFunction;

/** Corrects recovered metadata by the replicas that the brokers hold. It deletes none of them. */
public final class RecoveryPlanner {
  public static final String RECOVERED_TOPIC_PREFIX = "__recovered-";

  /** Exceeds the group ids that only a broker outside the inventory, or only a client, has seen. */
  static final int SKIPPED_GROUP_ID_COUNT = 100_000;

  private final ClusterMetadata metadata;
  private final ReplicaInventory inventory;
  private final IntToLongFunction incarnationIds;
  private final PartitionChanges partitions = new PartitionChanges();

  RecoveryPlanner(
      ClusterMetadata metadata, ReplicaInventory inventory, IntToLongFunction incarnationIds) {
    this.metadata = metadata;
    this.inventory = inventory;
    this.incarnationIds = incarnationIds;
  }

  /** Returns the name of the topic that gets the partitions that {@code metadata} lacks. */
  public static String getRecoveredTopicName(ClusterMetadata metadata) {
    int number = 1;
    while (metadata.getTopic(RECOVERED_TOPIC_PREFIX + number) != null) {
      number++;
    }
    return RECOVERED_TOPIC_PREFIX + number;
  }

  List<Change> planChanges(UUID recoveredTopicId) {
    metadata.getPartitions().forEach(this::correctPlacement);
    List<Change> changes = new ArrayList<>(adoptUnknownPartitions(recoveredTopicId));
    changes.addAll(partitions.toChanges());
    int unusedGroupId =
        inventory.getGroupIds().stream()
            .mapToInt(groupId -> groupId + 1)
            .reduce(metadata.getUnreservedGroupId(), Math::max);
    int nextGroupId = IntMath.saturatedAdd(unusedGroupId, SKIPPED_GROUP_ID_COUNT);
    changes.add(new SetNextGroupId(nextGroupId));
    if (metadata.getClusterVersion() >= Versions.V3) {
      UnlocatedGroups unlocated = new UnlocatedGroups(metadata);
      unlocated.addRange(metadata.getNextGroupId(), nextGroupId);
      metadata.getPartitions().forEach(partition -> updateMark(unlocated, partition.groupId()));
      inventory.listUnknownPartitions(metadata).forEach(groupId -> updateMark(unlocated, groupId));
      changes.add(unlocated.createChange());
    }
    return changes;
  }

  /** Places the partitions of brokers that returned after a recovery. */
  List<Change> planAdoption(UUID recoveredTopicId) {
    UnlocatedGroups unlocated = new UnlocatedGroups(metadata);
    for (int groupId : inventory.listUnplacedPartitions(metadata)) {
      updateMark(unlocated, groupId);
      PartitionMetadata partition = metadata.getPartition(groupId);
      if (partition != null) {
        correctPlacement(partition);
      }
    }
    List<Change> changes = new ArrayList<>(adoptUnknownPartitions(recoveredTopicId));
    changes.addAll(partitions.toChanges());
    changes.add(unlocated.createChange());
    return changes;
  }

  private void updateMark(UnlocatedGroups unlocated, int groupId) {
    if (inventory.hasVoterMajority(groupId)) {
      unlocated.removeGroup(groupId);
    } else {
      unlocated.addGroup(groupId);
    }
  }

  private void correctPlacement(PartitionMetadata partition) {
    int groupId = partition.groupId();
    if (inventory.hasMoved(partition)) {
      placePartition(
          groupId, getMemberIds(groupId), getMemberIds(groupId), partition.leaderEpoch());
    } else {
      placePartition(
          groupId, partition.replicaNodeIds(), partition.targetNodeIds(), partition.leaderEpoch());
    }
  }

  private List<Change> adoptUnknownPartitions(UUID topicId) {
    int[] unknownIds = Ints.toArray(inventory.listUnknownPartitions(metadata));
    if (unknownIds.length == 0) {
      return List.of();
    }
    for (int groupId : unknownIds) {
      placePartition(groupId, getMemberIds(groupId), getMemberIds(groupId), 0);
    }
    return List.of(
        new SetTopic(
            new TopicMetadata(
                topicId,
                getRecoveredTopicName(metadata),
                unknownIds,
                Map.of("retention.ms", Long.toString(TopicConfig.UNLIMITED)))));
  }

  /**
   * Every survivor stays a replica, so one that is no target is deleted only as in a reassignment,
   * after a leader has confirmed the targets. Without initial voters, no empty replica can vote.
   */
  private void placePartition(
      int groupId, int[] replicaNodeIds, int[] targetNodeIds, int leaderEpoch) {
    int[] survivorIds =
        inventory.listSurvivors(groupId).stream().mapToInt(StoredReplica::nodeId).toArray();
    partitions.setReplicas(
        groupId, NodeIds.createUnion(replicaNodeIds, survivorIds), targetNodeIds, List.of());
    int leaderId = survivorIds.length > 0 ? survivorIds[0] : targetNodeIds[0];
    long maxTerm =
        inventory.getReplicas(groupId).stream()
            .mapToLong(StoredReplica::term)
            .reduce(leaderEpoch, Math::max);
    partitions.setLeader(
        groupId,
        leaderId,
        incarnationIds.applyAsLong(leaderId),
        Math.toIntExact(maxTerm + Limits.SKIPPED_EPOCH_COUNT));
  }

  private int[] getMemberIds(int groupId) {
    return Ints.toArray(inventory.getMemberIds(groupId));
  }
}
