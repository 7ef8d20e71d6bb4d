package io.verdict.server.controller;

import com.google.common.primitives.Ints;
import io.verdict.protocol.ThrottledLog;
import io.verdict.protocol.message.NodeMessage.ReplicaList;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * Finds the partitions that a {@link MetadataRecovery} missed, because no survivor knew their
 * brokers. Those keep such replicas until the metadata places them.
 */
final class ReplicaAdopter {
  private static final ThrottledLog WAITS = new ThrottledLog(ReplicaAdopter.class);

  private static final long MAX_ANSWER_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final ClusterMetadata metadata;
  private final PartitionStates states;
  private final InventoryCollector collector;
  private long collectionStartNanos;

  ReplicaAdopter(
      EventLoop loop, ClusterMetadata metadata, BrokerLiveness liveness, PartitionStates states) {
    this.states = states;
    this.loop = loop;
    this.metadata = metadata;
    collector = new InventoryCollector(liveness);
    collectionStartNanos = loop.getActiveNanos();
  }

  void recordReplicas(NodeIdentity broker, ReplicaList list) {
    collector.recordReplicas(broker, list.replicas());
  }

  List<Change> planChanges() {
    if (metadata.getUnlocatedGroupBounds().isEmpty()) {
      return List.of();
    }
    ReplicaInventory inventory = collector.collectInventory();
    List<Integer> groupIds = inventory.listUnplacedPartitions(metadata);
    if (!groupIds.isEmpty()
        && loop.getActiveNanos() - collectionStartNanos > MAX_ANSWER_AGE_NANOS) {
      // A replica may have grown, or have been deleted, since its broker answered.
      collectionStartNanos = loop.getActiveNanos();
      collector.discardAnswers();
      return List.of();
    }
    for (int groupId : groupIds) {
      List<Integer> missingIds = listMissingBrokers(inventory, groupId);
      if (!missingIds.isEmpty()) {
        WAITS.logEvent(
            () -> "The recovery of group %d waits for brokers %s".formatted(groupId, missingIds));
        inventory.removeGroup(groupId);
      }
    }
    return inventory.listUnplacedPartitions(metadata).isEmpty()
        ? locateServingPartitions(groupIds)
        : new RecoveryPlanner(metadata, inventory, collector::getIncarnationId)
            .planAdoption(new UUID(loop.getRandom().nextLong(), loop.getRandom().nextLong()));
  }

  /** A partition that has a leader again can no longer continue from a replica that returns. */
  private List<Change> locateServingPartitions(List<Integer> unplacedGroupIds) {
    List<Integer> groupIds =
        metadata.getPartitions().stream()
            .filter(partition -> metadata.isGroupUnlocated(partition.groupId()))
            .filter(states::isServing)
            .map(PartitionMetadata::groupId)
            .filter(groupId -> !unplacedGroupIds.contains(groupId))
            .toList();
    UnlocatedGroups unlocated = new UnlocatedGroups(metadata);
    groupIds.forEach(unlocated::removeGroup);
    return groupIds.isEmpty() ? List.of() : List.of(unlocated.createChange());
  }

  /** A broker that has not answered may have a longer log, with other members. */
  private List<Integer> listMissingBrokers(ReplicaInventory inventory, int groupId) {
    Set<Integer> nodeIds = new TreeSet<>(inventory.getMemberIds(groupId));
    inventory.listSurvivors(groupId).forEach(replica -> nodeIds.add(replica.nodeId()));
    PartitionMetadata partition = metadata.getPartition(groupId);
    if (partition != null) {
      nodeIds.addAll(Ints.asList(partition.replicaNodeIds()));
    }
    nodeIds.removeIf(nodeId -> inventory.hasNode(nodeId) && metadata.getBroker(nodeId) != null);
    return List.copyOf(nodeIds);
  }
}
