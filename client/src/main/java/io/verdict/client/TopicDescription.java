package io.verdict.client;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/**
 * A topic and the placement of its partitions.
 *
 * @param configs every setting, including defaults, under Kafka's names; empty without
 *     DESCRIBE_CONFIGS on the topic
 */
public record TopicDescription(
    String name, UUID topicId, Map<String, String> configs, List<Partition> partitions) {
  /**
   * One partition.
   *
   * @param groupId the id of its replicated log
   * @param leaderId the leader's node id, or -1
   * @param hasQuorum whether a majority of its replicas is alive
   * @param addingReplicaIds those of {@code replicaIds} that a requested reassignment is still
   *     copying to
   */
  public record Partition(
      int partition,
      int groupId,
      int leaderId,
      int leaderEpoch,
      List<Integer> replicaIds,
      boolean hasQuorum,
      List<Integer> addingReplicaIds) {}

  public static TopicDescription describeTopic(TopicMetadata topic, ClusterView view) {
    List<Partition> partitions = new ArrayList<>();
    for (int groupId : topic.groupIds()) {
      PartitionMetadata partition =
          Objects.requireNonNull(view.getMetadata().getPartition(groupId));
      partitions.add(
          new Partition(
              partition.partitionIndex(),
              groupId,
              partition.leaderId(),
              partition.leaderEpoch(),
              Arrays.stream(partition.replicaNodeIds()).boxed().toList(),
              view.hasQuorum(groupId),
              view.getMetadata().getAddingReplicaIds(groupId)));
    }
    return new TopicDescription(
        topic.name(),
        topic.topicId(),
        topic.configs().containsKey(TopicMetadata.HIDDEN_CONFIGS_KEY)
            ? Map.of()
            : TopicConfig.parse(topic.configs()).toMap(),
        List.copyOf(partitions));
  }
}
