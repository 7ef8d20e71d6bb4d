package io.verdict.server.health;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.verdict.protocol.message.NodeMessage.StoredReplica;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.server.controller.RecoveryPlanner;
import io.verdict.server.controller.ReplicaInventory;
import io.verdict.server.health.RecoveryProcedure.AffectedPartition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Compares the metadata with the replicas that the nodes hold. */
record PartitionFindings(ClusterMetadata metadata, ReplicaInventory inventory) {
  /** Returns the partitions without a survivor, of which every broker has answered. */
  List<AffectedPartition> listLostPartitions() {
    return listPartitions()
        .filter(partition -> inventory.listSurvivors(partition.groupId()).isEmpty())
        .filter(partition -> Arrays.stream(partition.replicaNodeIds()).allMatch(inventory::hasNode))
        .map(partition -> describePartition(partition, Ints.asList(partition.targetNodeIds())))
        .toList();
  }

  /**
   * Returns whether each placed broker holds a replica. If not, the partition is being created or
   * has just moved, and the inventory, which is not atomic, may miss its survivors.
   */
  boolean isOnAllBrokers(int groupId) {
    return inventory.getReplicas(groupId).stream()
        .map(StoredReplica::nodeId)
        .toList()
        .containsAll(Ints.asList(requireNonNull(metadata.getPartition(groupId)).replicaNodeIds()));
  }

  List<AffectedPartition> listMovedPartitions() {
    return listPartitions()
        .filter(inventory::hasMoved)
        .map(partition -> describePartition(partition, inventory.getMemberIds(partition.groupId())))
        .toList();
  }

  List<AffectedPartition> listUnknownPartitions() {
    String topicName = RecoveryPlanner.getRecoveredTopicName(metadata);
    List<AffectedPartition> partitions = new ArrayList<>();
    for (int groupId : inventory.listUnknownPartitions(metadata)) {
      partitions.add(
          new AffectedPartition(
              groupId, topicName, partitions.size(), inventory.getMemberIds(groupId)));
    }
    return partitions;
  }

  /** Returns the formerly unknown partitions, once a recovery has given them a topic. */
  List<AffectedPartition> listRecoveredPartitions() {
    return listPartitions()
        .map(partition -> describePartition(partition, Ints.asList(partition.targetNodeIds())))
        .filter(partition -> partition.topic().startsWith(RecoveryPlanner.RECOVERED_TOPIC_PREFIX))
        .toList();
  }

  private Stream<PartitionMetadata> listPartitions() {
    return metadata.getPartitions().stream()
        .sorted(Comparator.comparingInt(PartitionMetadata::groupId));
  }

  private AffectedPartition describePartition(PartitionMetadata partition, List<Integer> nodeIds) {
    return new AffectedPartition(
        partition.groupId(),
        requireNonNull(metadata.getTopic(partition.topicId())).name(),
        partition.partitionIndex(),
        nodeIds);
  }
}
