package io.verdict.server.security;

import com.google.common.collect.Maps;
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
import io.verdict.protocol.security.Acl;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reduces metadata to what one client may see: no ACL or verifier, and only its own topics. */
public record MetadataFilter(Authorizer authorizer, ClusterMetadata metadata, String principal) {
  /** Returns the principals, or their wildcard, whose ACLs on topics {@code delta} changes. */
  public static Set<String> findAffectedPrincipals(MetadataDelta delta) {
    List<Acl> acls = new ArrayList<>();
    for (Change change : delta.changes()) {
      if (change instanceof MetadataDelta.AddAcls add) {
        acls.addAll(add.acls());
      } else if (change instanceof MetadataDelta.RemoveAcls remove) {
        acls.addAll(remove.acls());
      }
    }
    return acls.stream()
        .filter(acl -> acl.resourceType() == ResourceType.TOPIC)
        .map(Acl::principal)
        .collect(Collectors.toSet());
  }

  public static MetadataDelta removeAccessChanges(MetadataDelta delta) {
    return new MetadataDelta(
        delta.changes().stream().filter(change -> !(change instanceof AccessChange)).toList());
  }

  /**
   * Returns the part of {@code delta} that the current ACLs let the principal see.
   *
   * @param removedTopics those that {@code delta} or a later one removes, which the current
   *     metadata no longer names
   */
  public MetadataDelta filterDelta(MetadataDelta delta, List<TopicMetadata> removedTopics) {
    if (authorizer.isUnrestricted(principal)) {
      return removeAccessChanges(delta);
    }
    Set<UUID> removedTopicIds = new HashSet<>();
    Set<Integer> removedGroupIds = new HashSet<>();
    for (TopicMetadata topic : removedTopics) {
      if (isVisible(topic.name())) {
        removedTopicIds.add(topic.topicId());
        Arrays.stream(topic.groupIds()).forEach(removedGroupIds::add);
      }
    }
    IntPredicate isGroupVisible =
        groupId -> isVisible(groupId) || removedGroupIds.contains(groupId);
    List<Change> changes = new ArrayList<>();
    for (Change change : removeAccessChanges(delta).changes()) {
      if (!(change instanceof RemoveTopic remove) || removedTopicIds.contains(remove.topicId())) {
        addVisiblePart(change, isGroupVisible, changes);
      }
    }
    return new MetadataDelta(changes);
  }

  private void addVisiblePart(Change change, IntPredicate isGroupVisible, List<Change> changes) {
    if (change instanceof SetTopic set) {
      TopicMetadata topic = set.topic();
      if (isVisible(topic.name())) {
        Map<String, String> configs =
            isAllowed(Operation.DESCRIBE_CONFIGS, topic.name())
                ? topic.configs()
                : hideConfigs(topic);
        changes.add(
            new SetTopic(
                new TopicMetadata(topic.topicId(), topic.name(), topic.groupIds(), configs)));
      }
    } else if (change instanceof SetReplicas set) {
      int[] groupIds = Arrays.stream(set.groupIds()).filter(isGroupVisible).toArray();
      if (groupIds.length > 0) {
        changes.add(
            new SetReplicas(
                groupIds, set.replicaNodeIds(), set.targetNodeIds(), set.initialVoters()));
      }
    } else if (change instanceof SetLeader set) {
      int[] indexes =
          IntStream.range(0, set.groupIds().length)
              .filter(index -> isGroupVisible.test(set.groupIds()[index]))
              .toArray();
      if (indexes.length > 0) {
        changes.add(
            new SetLeader(
                Arrays.stream(indexes).map(index -> set.groupIds()[index]).toArray(),
                Arrays.stream(indexes).map(index -> set.leaderEpochs()[index]).toArray(),
                set.leaderId(),
                set.incarnationId()));
      }
    } else if (!(change instanceof SetAddingReplicas set) || isGroupVisible.test(set.groupId())) {
      changes.add(change);
    }
  }

  /** A writer splits its batches by {@code max.message.bytes}, which a refusal would name too. */
  private Map<String, String> hideConfigs(TopicMetadata topic) {
    Map<String, String> configs = new TreeMap<>();
    if (isAllowed(Operation.WRITE, topic.name())) {
      configs.putAll(Maps.filterKeys(topic.configs(), "max.message.bytes"::equals));
    }
    configs.put(TopicMetadata.HIDDEN_CONFIGS_KEY, "true");
    return configs;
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
