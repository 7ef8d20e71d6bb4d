package io.verdict.server.kafka.admin;

import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.server.kafka.common.KafkaTypes;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.connection.PartitionKey;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData.ListPartitionReassignmentsTopics;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingPartitionReassignment;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingTopicReassignment;

/** Lists the partitions that have replicas to add or to remove. */
final class ListPartitionReassignmentsHandler
    implements ApiHandler<ListPartitionReassignmentsRequestData> {
  private final KafkaLoop loop;

  ListPartitionReassignmentsHandler(KafkaLoop loop) {
    this.loop = loop;
  }

  @Override
  public void handleRequest(KafkaRequest request, ListPartitionReassignmentsRequestData data) {
    ClusterMetadata metadata = loop.getMetadata();
    Set<Integer> requestedGroupIds = new HashSet<>();
    if (data.topics() != null) {
      for (ListPartitionReassignmentsTopics topic : data.topics()) {
        for (int index : topic.partitionIndexes()) {
          requestedGroupIds.add(new PartitionKey(topic.name(), index).findGroupId(metadata));
        }
      }
    }
    ListPartitionReassignmentsResponseData response =
        new ListPartitionReassignmentsResponseData().setErrorMessage(null);
    for (TopicMetadata topic : metadata.getTopics()) {
      OngoingTopicReassignment result = new OngoingTopicReassignment().setName(topic.name());
      for (int groupId : topic.groupIds()) {
        PartitionMetadata partition = Objects.requireNonNull(metadata.getPartition(groupId));
        if (metadata.hasReassignment(partition)
            && (data.topics() == null || requestedGroupIds.contains(groupId))) {
          result
              .partitions()
              .add(
                  describeReassignment(partition)
                      .setAddingReplicas(metadata.getAddingReplicaIds(groupId)));
        }
      }
      if (!result.partitions().isEmpty()) {
        response.topics().add(result);
      }
    }
    request.sendResponse(response);
  }

  private static OngoingPartitionReassignment describeReassignment(PartitionMetadata partition) {
    List<Integer> replicas = KafkaTypes.toList(partition.replicaNodeIds());
    List<Integer> targets = KafkaTypes.toList(partition.targetNodeIds());
    return new OngoingPartitionReassignment()
        .setPartitionIndex(partition.partitionIndex())
        .setReplicas(replicas)
        .setRemovingReplicas(replicas.stream().filter(id -> !targets.contains(id)).toList());
  }
}
