package io.verdict.server.controller;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.MetadataDelta.RemoveTopic;
import io.verdict.protocol.metadata.MetadataDelta.SetNextGroupId;
import io.verdict.protocol.metadata.MetadataDelta.SetTopic;
import io.verdict.protocol.metadata.PartitionChanges;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.net.Versions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * Replaces lost partitions by empty ones on the same brokers. Each gets a new group id, so that
 * open transactions that wrote to the lost one abort, and a disk that returns cannot mix the two
 * logs.
 */
final class PartitionRecreation {
  private PartitionRecreation() {}

  /** Ignores those of {@code lostGroupIds} that belong to no partition. */
  static List<Change> createChanges(ClusterMetadata metadata, Set<Integer> lostGroupIds) {
    List<Change> changes = new ArrayList<>();
    PartitionChanges partitions = new PartitionChanges();
    UnlocatedGroups unlocated = new UnlocatedGroups(metadata);
    int nextGroupId = metadata.getUnreservedGroupId();
    for (TopicMetadata topic : metadata.getTopics()) {
      if (Arrays.stream(topic.groupIds()).noneMatch(lostGroupIds::contains)) {
        continue;
      }
      int[] groupIds = topic.groupIds().clone();
      for (int index = 0; index < groupIds.length; index++) {
        PartitionMetadata partition = requireNonNull(metadata.getPartition(groupIds[index]));
        if (lostGroupIds.contains(partition.groupId())) {
          // A replica may have returned since the caller found none.
          unlocated.addGroup(partition.groupId());
          groupIds[index] = nextGroupId++;
          foundPartition(metadata, partition, groupIds[index], partitions);
        } else {
          partitions.copyPartition(partition);
        }
      }
      // No change removes a single partition. The changes of one delta take effect together.
      changes.add(new RemoveTopic(topic.topicId()));
      changes.add(
          new SetTopic(
              new TopicMetadata(topic.topicId(), topic.name(), groupIds, topic.configs())));
    }
    changes.addAll(partitions.toChanges());
    changes.add(new SetNextGroupId(nextGroupId));
    if (metadata.getClusterVersion() >= Versions.V3) {
      changes.add(unlocated.createChange());
    }
    return changes;
  }

  private static void foundPartition(
      ClusterMetadata metadata, PartitionMetadata lost, int groupId, PartitionChanges changes) {
    int[] nodeIds = lost.targetNodeIds();
    List<BrokerMetadata> brokers =
        Arrays.stream(nodeIds)
            .mapToObj(nodeId -> requireNonNull(metadata.getBroker(nodeId)))
            .toList();
    changes.setReplicas(
        groupId,
        nodeIds,
        nodeIds,
        brokers.stream()
            .map(broker -> new ReplicaId(broker.nodeId(), broker.directoryId()))
            .toList());
    changes.setLeader(
        groupId,
        nodeIds[0],
        brokers.get(0).incarnationId(),
        Math.max(lost.leaderEpoch() + 1, PartitionMetadata.MIN_RECREATION_EPOCH));
  }
}
