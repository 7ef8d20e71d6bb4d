package io.verdict.protocol.metadata;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Counts over all partitions. They name no topic, so every authenticated client may have them.
 *
 * @param hiddenCount the partitions that the requester may not describe
 * @param unavailableCount the partitions without a live leader or a live majority
 */
public record PartitionSummary(
    int hiddenCount,
    int unavailableCount,
    Map<Integer, Integer> replicaCountsByNodeId,
    Map<Integer, Integer> leaderCountsByNodeId) {

  /** Counts the partitions of {@code metadata}. Both predicates take a group id. */
  public static PartitionSummary countPartitions(
      ClusterMetadata metadata, IntPredicate isVisible, IntPredicate hasQuorum) {
    int hiddenCount = 0;
    int unavailableCount = 0;
    Map<Integer, Integer> replicaCounts = new TreeMap<>();
    Map<Integer, Integer> leaderCounts = new TreeMap<>();
    for (PartitionMetadata partition : metadata.getPartitions()) {
      if (!isVisible.test(partition.groupId())) {
        hiddenCount++;
      }
      BrokerMetadata leader = metadata.getBroker(partition.leaderId());
      if (leader == null || !leader.alive() || !hasQuorum.test(partition.groupId())) {
        unavailableCount++;
      }
      if (leader != null) {
        leaderCounts.merge(leader.nodeId(), 1, Integer::sum);
      }
      for (int nodeId : partition.replicaNodeIds()) {
        replicaCounts.merge(nodeId, 1, Integer::sum);
      }
    }
    return new PartitionSummary(hiddenCount, unavailableCount, replicaCounts, leaderCounts);
  }
}
