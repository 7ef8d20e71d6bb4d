package io.verdict.server.controller;

import io.verdict.protocol.ThrottledLog;
import io.verdict.protocol.message.NodeMessage.ReplicaList;
import io.verdict.protocol.message.NodeMessage.StoredReplica;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.net.NodeIdentity;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Finds the partitions that a {@link MetadataRecovery} missed, because no survivor knew their
 * brokers. Those keep such replicas until the metadata places them.
 */
final class ReplicaAdopter {
  private static final ThrottledLog WAITS = new ThrottledLog(ReplicaAdopter.class);

  private final ClusterMetadata metadata;
  private final InventoryCollector collector;
  private final RandomGenerator random;

  ReplicaAdopter(ClusterMetadata metadata, BrokerLiveness liveness, RandomGenerator random) {
    this.metadata = metadata;
    this.random = random;
    collector = new InventoryCollector(liveness);
  }

  void recordReplicas(NodeIdentity broker, ReplicaList list) {
    collector.recordReplicas(
        broker,
        list.replicas().stream()
            .filter(replica -> metadata.isGroupUnlocated(replica.groupId()))
            .toList());
  }

  List<Change> planChanges() {
    if (metadata.getUnlocatedGroupBounds().isEmpty()) {
      return List.of();
    }
    ReplicaInventory inventory = collector.collectInventory();
    for (int groupId : inventory.listUnknownPartitions(metadata)) {
      // A member that has not answered may have a longer log, with other members.
      List<Integer> missingIds =
          Stream.concat(
                  inventory.getMemberIds(groupId).stream(),
                  inventory.listSurvivors(groupId).stream().map(StoredReplica::nodeId))
              .filter(nodeId -> !inventory.hasNode(nodeId) || metadata.getBroker(nodeId) == null)
              .distinct()
              .toList();
      if (!missingIds.isEmpty()) {
        WAITS.logEvent(
            () -> "The recovery of group %d waits for brokers %s".formatted(groupId, missingIds));
        inventory.removeGroup(groupId);
      }
    }
    return inventory.listUnknownPartitions(metadata).isEmpty()
        ? List.of()
        : new RecoveryPlanner(metadata, inventory, collector::getIncarnationId)
            .planAdoption(new UUID(random.nextLong(), random.nextLong()));
  }
}
