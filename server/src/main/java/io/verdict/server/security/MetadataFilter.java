package io.verdict.server.security;

import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataDelta.AccessChange;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.MetadataDelta.RemoveTopic;
import io.verdict.protocol.metadata.MetadataDelta.SetAddingReplicas;
import io.verdict.protocol.metadata.MetadataDelta.SetLeader;
import io.verdict.protocol.metadata.MetadataDelta.SetReplicas;
import io.verdict.protocol.metadata.MetadataDelta.SetTopic;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Reduces metadata to what one client may see: no ACL or verifier, and only its own topics. */
public record MetadataFilter(Authorizer authorizer, ClusterMetadata metadata, String principal) {
  /**
   * Returns whether {@code delta} can change which partitions a client sees. Visibility is judged
   * by the current metadata, so a restricted client crosses such a delta by a snapshot.
   */
  public static boolean changesVisibility(MetadataDelta delta) {
    return delta.changes().stream()
        .anyMatch(
            change ->
                change instanceof AccessChange
                    || change instanceof SetTopic
                    || change instanceof RemoveTopic);
  }

  public static MetadataDelta removeAccessChanges(MetadataDelta delta) {
    return new MetadataDelta(
        delta.changes().stream().filter(change -> !(change instanceof AccessChange)).toList());
  }

  public MetadataDelta filterDelta(MetadataDelta delta, int wireVersion) {
    // An older client rejects a setting that it does not know.
    Map<String, String> hiddenConfigs =
        wireVersion >= Versions.V3 ? TopicMetadata.HIDDEN_CONFIGS : Map.of();
    List<Change> changes = new ArrayList<>();
    for (Change change : removeAccessChanges(delta).changes()) {
      if (authorizer.isUnrestricted(principal)) {
        changes.add(change);
      } else {
        addVisiblePart(change, hiddenConfigs, changes);
      }
    }
    return new MetadataDelta(changes);
  }

  private void addVisiblePart(
      Change change, Map<String, String> hiddenConfigs, List<Change> changes) {
    if (change instanceof SetTopic set) {
      TopicMetadata topic = set.topic();
      if (isVisible(topic.name())) {
        Map<String, String> configs =
            isAllowed(Operation.DESCRIBE_CONFIGS, topic.name()) ? topic.configs() : hiddenConfigs;
        changes.add(
            new SetTopic(
                new TopicMetadata(topic.topicId(), topic.name(), topic.groupIds(), configs)));
      }
    } else if (change instanceof SetReplicas set) {
      int[] groupIds = Arrays.stream(set.groupIds()).filter(this::isVisible).toArray();
      if (groupIds.length > 0) {
        changes.add(
            new SetReplicas(
                groupIds, set.replicaNodeIds(), set.targetNodeIds(), set.initialVoters()));
      }
    } else if (change instanceof SetLeader set) {
      int[] indexes =
          IntStream.range(0, set.groupIds().length)
              .filter(index -> isVisible(set.groupIds()[index]))
              .toArray();
      if (indexes.length > 0) {
        changes.add(
            new SetLeader(
                Arrays.stream(indexes).map(index -> set.groupIds()[index]).toArray(),
                Arrays.stream(indexes).map(index -> set.leaderEpochs()[index]).toArray(),
                set.leaderId(),
                set.incarnationId()));
      }
    } else if (!(change instanceof SetAddingReplicas set) || isVisible(set.groupId())) {
      changes.add(change);
    }
  }

  public boolean isVisible(int groupId) {
    PartitionMetadata partition = metadata.getPartition(groupId);
    TopicMetadata topic = partition == null ? null : metadata.getTopic(partition.topicId());
    return topic != null && isVisible(topic.name());
  }

  /** A producer routes consumer offsets by the placement of the offsets topic. */
  public boolean isVisible(String topicName) {
    return topicName.equals(OffsetsTopic.NAME) || isAllowed(Operation.DESCRIBE, topicName);
  }

  private boolean isAllowed(Operation operation, String topicName) {
    return authorizer.isAllowed(principal, operation, ResourceType.TOPIC, topicName);
  }
}
