package io.verdict.server.controller;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import java.util.Arrays;
import java.util.IdentityHashMap;

/** Compares the racks of a partition's replicas with those that the cluster has. */
public final class RackSpread {
  private final ClusterMetadata metadata;
  private final long availableRackCount;

  /** Partitions with the same placement mostly share its array. */
  private final IdentityHashMap<int[], Boolean> results = new IdentityHashMap<>();

  public RackSpread(ClusterMetadata metadata) {
    this.metadata = metadata;
    availableRackCount =
        metadata.getBrokers().stream()
            .filter(broker -> !broker.draining())
            .map(ReplicaPlacement::getFailureDomain)
            .distinct()
            .count();
  }

  /** Returns whether two target replicas share a rack, although another rack has none. */
  public boolean usesTooFewRacks(PartitionMetadata partition) {
    return results.computeIfAbsent(
        partition.targetNodeIds(),
        nodeIds -> countRacks(nodeIds) < Math.min(nodeIds.length, availableRackCount));
  }

  long countRacks(int[] nodeIds) {
    return Arrays.stream(nodeIds)
        .mapToObj(
            nodeId -> ReplicaPlacement.getFailureDomain(requireNonNull(metadata.getBroker(nodeId))))
        .distinct()
        .count();
  }
}
