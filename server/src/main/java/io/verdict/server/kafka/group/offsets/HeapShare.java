package io.verdict.server.kafka.group.offsets;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.server.runtime.MemoryBudget;
import java.util.List;
import java.util.function.Supplier;

/**
 * Divides a broker's budget for offsets among its replicas of the offsets topic. A leader admits
 * writes for its followers too, so it uses the smallest share on any of them, and assumes equal
 * heaps.
 */
public final class HeapShare {
  private final Supplier<ClusterMetadata> metadataSource;
  private final int groupId;
  private final MemoryBudget nodeBudget;
  private long cachedVersion = -1;
  private int replicaCount = 1;

  public HeapShare(Supplier<ClusterMetadata> metadataSource, int groupId, MemoryBudget nodeBudget) {
    this.metadataSource = metadataSource;
    this.groupId = groupId;
    this.nodeBudget = nodeBudget;
  }

  public long getLimitBytes() {
    ClusterMetadata metadata = metadataSource.get();
    if (cachedVersion != metadata.getVersion()) {
      cachedVersion = metadata.getVersion();
      replicaCount = countMaxReplicas(metadata);
    }
    return nodeBudget.getLimitBytes() / replicaCount;
  }

  private int countMaxReplicas(ClusterMetadata metadata) {
    Multiset<Integer> replicas = HashMultiset.create();
    TopicMetadata topic = metadata.getTopic(OffsetsTopic.NAME);
    if (topic != null) {
      for (int otherGroupId : topic.groupIds()) {
        replicas.addAll(listNodeIds(metadata, otherGroupId));
      }
    }
    return listNodeIds(metadata, groupId).stream().mapToInt(replicas::count).reduce(1, Math::max);
  }

  private static List<Integer> listNodeIds(ClusterMetadata metadata, int groupId) {
    PartitionMetadata partition = metadata.getPartition(groupId);
    return partition == null ? List.of() : Ints.asList(partition.targetNodeIds());
  }
}
