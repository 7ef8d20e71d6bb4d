package io.verdict.server.controller;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.AdminOperation.ConfigureTopic;
import io.verdict.protocol.metadata.AdminOperation.CreateTopic;
import io.verdict.protocol.metadata.AdminOperation.DeleteTopic;
import io.verdict.protocol.metadata.AdminOperation.DrainBroker;
import io.verdict.protocol.metadata.AdminOperation.GrowTopic;
import io.verdict.protocol.metadata.AdminOperation.ReassignPartition;
import io.verdict.protocol.metadata.AdminOperation.Rebalance;
import io.verdict.protocol.metadata.AdminOperation.UnregisterBroker;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.MetadataDelta.RemoveBroker;
import io.verdict.protocol.metadata.MetadataDelta.RemoveTopic;
import io.verdict.protocol.metadata.MetadataDelta.SetAddingReplicas;
import io.verdict.protocol.metadata.MetadataDelta.SetBroker;
import io.verdict.protocol.metadata.MetadataDelta.SetRebalancing;
import io.verdict.protocol.metadata.MetadataDelta.SetTopic;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.metadata.PartitionChanges;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.protocol.metadata.TopicMetadata;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntCounterMap;

/** Validates admin operations against the metadata, and turns them into changes. */
final class AdminValidator {
  static final int MAX_TOPIC_COUNT = 10_000;
  static final int MAX_PARTITION_COUNT = 100_000;
  static final int MAX_REPLICATION_FACTOR = 7;

  static final int MAX_REPLICAS_PER_BROKER = 10_000;

  /** Why an operation is refused. */
  static final class Rejection extends Exception {
    private static final long serialVersionUID = 1;
    final ErrorCode error;
    final String detail;

    Rejection(ErrorCode error, String detail) {
      super(detail, null, false, false);
      this.error = error;
      this.detail = detail;
    }
  }

  private final ClusterMetadata metadata;
  private final RackPreference rackPreference;
  private final Supplier<UUID> createTopicId;

  AdminValidator(
      ClusterMetadata metadata, RackPreference rackPreference, Supplier<UUID> createTopicId) {
    this.rackPreference = rackPreference;
    this.metadata = metadata;
    this.createTopicId = createTopicId;
  }

  /** Describes a valid operation for the log. */
  static String describeOperation(AdminOperation operation) {
    String text =
        operation instanceof ReassignPartition reassign
            ? "ReassignPartition[name=%s, partitionIndex=%d, targetNodeIds=%s]"
                .formatted(
                    reassign.name(),
                    reassign.partitionIndex(),
                    Arrays.toString(reassign.targetNodeIds()))
            : operation.toString();
    return text.replaceAll("[\\s\\p{Cc}]+", " ");
  }

  /** Returns the changes, at least one, that perform {@code operation}. */
  List<Change> createChanges(AdminOperation operation) throws Rejection {
    if (operation instanceof CreateTopic create) {
      return createTopic(create);
    } else if (operation instanceof DeleteTopic delete) {
      return deleteTopic(requireUserTopic(delete.name()));
    } else if (operation instanceof GrowTopic grow) {
      return growTopic(grow);
    } else if (operation instanceof ConfigureTopic configure) {
      TopicMetadata topic = requireTopic(configure.name());
      Map<String, String> configs =
          mergeConfigs(topic.name(), topic.configs(), configure.removedKeys(), configure.configs());
      return List.of(
          new SetTopic(
              new TopicMetadata(topic.topicId(), topic.name(), topic.groupIds(), configs)));
    } else if (operation instanceof ReassignPartition reassign) {
      return reassignPartition(reassign);
    } else if (operation instanceof AdminOperation.AccessOperation access) {
      return List.of(AccessValidator.createChange(metadata.getAccess(), access));
    } else if (operation instanceof AdminOperation.AlterQuota quota) {
      return List.of(QuotaValidator.createChange(metadata, quota));
    } else if (operation instanceof DrainBroker drain) {
      return drainBroker(drain);
    } else if (operation instanceof UnregisterBroker unregister) {
      return unregisterBroker(unregister.nodeId());
    }
    return List.of(new SetRebalancing(((Rebalance) operation).enabled()));
  }

  private List<Change> createTopic(CreateTopic request) throws Rejection {
    if (!TopicConfig.isValidTopicName(request.name())) {
      throw createInvalidRequest(
          "Topic name '%s' must be 1 to 249 ASCII letters, digits, '.', '_' or '-', and not '.' or '..'"
              .formatted(request.name()));
    }
    if (metadata.getTopic(request.name()) != null) {
      throw new Rejection(ErrorCode.TOPIC_EXISTS, "Topic '" + request.name() + "' already exists");
    }
    int partitionCount =
        request.partitionCount() == AdminOperation.USE_DEFAULT ? 1 : request.partitionCount();
    int replicationFactor =
        request.replicationFactor() == AdminOperation.USE_DEFAULT
            ? TopicConfig.DEFAULT_REPLICATION_FACTOR
            : request.replicationFactor();
    if (partitionCount < 1) {
      throw createInvalidRequest("The partition count must be at least 1, not " + partitionCount);
    }
    checkReplicationFactor(replicationFactor);
    checkLimit("topics in the cluster", metadata.getTopics().size() + 1L, MAX_TOPIC_COUNT);
    Map<String, String> configs =
        mergeConfigs(request.name(), Map.of(), List.of(), request.configs());
    UUID topicId = createTopicId.get();
    return addPartitions(
        new TopicMetadata(topicId, request.name(), new int[0], configs),
        partitionCount,
        replicationFactor);
  }

  private List<Change> deleteTopic(TopicMetadata topic) {
    Change removal = new RemoveTopic(topic.topicId());
    if (Arrays.stream(topic.groupIds()).noneMatch(metadata::isGroupUnlocated)) {
      return List.of(removal);
    }
    UnlocatedGroups unlocated = new UnlocatedGroups(metadata);
    Arrays.stream(topic.groupIds()).forEach(unlocated::removeGroup);
    return List.of(removal, unlocated.createChange());
  }

  private List<Change> growTopic(GrowTopic request) throws Rejection {
    TopicMetadata topic = requireUserTopic(request.name());
    int currentCount = topic.groupIds().length;
    if (request.partitionCount() <= currentCount) {
      throw createInvalidRequest(
          "Topic '%s' has %d partitions; the new partition count must be higher, not %d"
              .formatted(topic.name(), currentCount, request.partitionCount()));
    }
    return addPartitions(
        topic,
        request.partitionCount() - currentCount,
        requirePartition(topic, 0).targetNodeIds().length);
  }

  private List<Change> addPartitions(TopicMetadata topic, int count, int replicationFactor)
      throws Rejection {
    int firstGroupId = metadata.getUnreservedGroupId();
    checkLimit(
        "partitions in the cluster",
        (long) metadata.getPartitions().size() + count,
        MAX_PARTITION_COUNT);
    checkLimit("partitions ever created", (long) firstGroupId + count, Integer.MAX_VALUE);
    List<BrokerMetadata> brokers =
        metadata.getBrokers().stream().filter(BrokerMetadata::acceptsReplicas).toList();
    if (brokers.size() < replicationFactor) {
      throw new Rejection(
          ErrorCode.NOT_ENOUGH_BROKERS,
          "Replication factor %d needs as many brokers that are up and not draining; there are %d"
              .formatted(replicationFactor, brokers.size()));
    }
    Int2IntCounterMap replicaCounts = countReplicas();
    PartitionChanges partitions = new PartitionChanges();
    int leaderEpoch = selectFirstLeaderEpoch(topic);
    int groupId = firstGroupId;
    for (List<BrokerMetadata> replicas :
        ReplicaPlacement.placePartitions(
            metadata, brokers, topic.groupIds(), count, replicationFactor)) {
      int[] nodeIds = replicas.stream().mapToInt(BrokerMetadata::nodeId).toArray();
      for (int nodeId : nodeIds) {
        replicaCounts.incrementAndGet(nodeId);
      }
      List<ReplicaId> voters =
          replicas.stream()
              .map(broker -> new ReplicaId(broker.nodeId(), broker.directoryId()))
              .toList();
      partitions.setReplicas(groupId, nodeIds, nodeIds, voters);
      BrokerMetadata leader = replicas.get(rackPreference.selectLeaderIndex(metadata, nodeIds));
      partitions.setLeader(groupId, leader.nodeId(), leader.incarnationId(), leaderEpoch);
      groupId++;
    }
    for (BrokerMetadata broker : brokers) {
      checkLimit(
          "replicas on broker " + broker.nodeId(),
          replicaCounts.get(broker.nodeId()),
          MAX_REPLICAS_PER_BROKER);
    }
    int[] groupIds =
        IntStream.concat(Arrays.stream(topic.groupIds()), IntStream.range(firstGroupId, groupId))
            .toArray();
    List<Change> changes = partitions.toChanges();
    changes.add(
        0,
        new SetTopic(new TopicMetadata(topic.topicId(), topic.name(), groupIds, topic.configs())));
    return changes;
  }

  /**
   * If a restore or a recovery has skipped the epochs of {@code topic}, a new partition may replace
   * a lost one. It then skips them too, which also gives it an offset gap.
   */
  private int selectFirstLeaderEpoch(TopicMetadata topic) {
    int minEpoch =
        Arrays.stream(topic.groupIds())
            .map(groupId -> Objects.requireNonNull(metadata.getPartition(groupId)).leaderEpoch())
            .min()
            .orElse(0);
    return minEpoch >= PartitionMetadata.MIN_RECREATION_EPOCH ? minEpoch : 1;
  }

  private List<Change> reassignPartition(ReassignPartition request) throws Rejection {
    PartitionMetadata partition =
        requirePartition(requireTopic(request.name()), request.partitionIndex());
    int[] targetNodeIds = request.targetNodeIds();
    checkReplicationFactor(targetNodeIds.length);
    if (Arrays.stream(targetNodeIds).distinct().count() < targetNodeIds.length) {
      throw createInvalidRequest(
          "The target brokers " + Arrays.toString(targetNodeIds) + " contain a duplicate");
    }
    Int2IntCounterMap replicaCounts = countReplicas();
    for (int nodeId : targetNodeIds) {
      if (NodeIds.contains(partition.replicaNodeIds(), nodeId)) {
        continue;
      }
      if (!requireBroker(nodeId).acceptsReplicas()) {
        throw createInvalidRequest(
            "Broker " + nodeId + " is down or draining, so it accepts no new replica");
      }
      checkLimit(
          "replicas on broker " + nodeId, replicaCounts.get(nodeId) + 1L, MAX_REPLICAS_PER_BROKER);
    }
    PartitionChanges placement = new PartitionChanges();
    ReassignmentPlanner.setTargets(placement, partition, targetNodeIds);
    List<Change> changes = placement.toChanges();

    List<Integer> previousIds = metadata.getAddingReplicaIds(partition.groupId());
    changes.add(
        new SetAddingReplicas(
            partition.groupId(),
            Arrays.stream(targetNodeIds)
                .filter(
                    nodeId ->
                        previousIds.contains(nodeId)
                            || !NodeIds.contains(partition.replicaNodeIds(), nodeId))
                .boxed()
                .toList()));
    return changes;
  }

  private List<Change> drainBroker(DrainBroker request) throws Rejection {
    BrokerMetadata broker = requireBroker(request.nodeId());
    long remainingCount =
        metadata.getBrokers().stream()
            .filter(other -> !other.draining() && other.nodeId() != broker.nodeId())
            .count();
    int requiredCount =
        metadata.getPartitions().stream()
            .mapToInt(partition -> partition.targetNodeIds().length)
            .max()
            .orElse(0);
    if (request.draining() && remainingCount < requiredCount) {
      throw new Rejection(
          ErrorCode.NOT_ENOUGH_BROKERS,
          "Draining broker %d would leave %d brokers for partitions with %d replicas"
              .formatted(broker.nodeId(), remainingCount, requiredCount));
    }
    return List.of(new SetBroker(broker.withState(broker.alive(), request.draining())));
  }

  private List<Change> unregisterBroker(int nodeId) throws Rejection {
    BrokerMetadata broker = requireBroker(nodeId);
    int replicaCount = countReplicas().get(nodeId);
    if (replicaCount > 0) {
      throw createInvalidRequest(
          "Broker %d hosts %d replicas; drain it first".formatted(nodeId, replicaCount));
    }
    if (broker.alive()) {
      throw createInvalidRequest("Broker " + nodeId + " is up; stop it first");
    }
    return List.of(new RemoveBroker(nodeId));
  }

  private Int2IntCounterMap countReplicas() {
    Int2IntCounterMap replicaCounts = new Int2IntCounterMap(0);
    for (PartitionMetadata partition : metadata.getPartitions()) {
      for (int nodeId : partition.replicaNodeIds()) {
        replicaCounts.incrementAndGet(nodeId);
      }
    }
    return replicaCounts;
  }

  private Map<String, String> mergeConfigs(
      String topicName,
      Map<String, String> current,
      List<String> removedKeys,
      Map<String, String> added)
      throws Rejection {
    try {
      Map<String, String> configs = TopicConfig.removeKeys(current, removedKeys);
      configs.putAll(TopicConfig.normalizeConfigs(added));
      if (TopicConfig.parse(configs).isCompacted() && topicName.equals(OffsetsTopic.NAME)) {
        throw createInvalidRequest(
            "Topic '" + topicName + "' always keeps its latest records; omit cleanup.policy");
      }

      return configs;
    } catch (IllegalArgumentException e) {
      throw createInvalidRequest(String.valueOf(e.getMessage()));
    }
  }

  private TopicMetadata requireTopic(String name) throws Rejection {
    TopicMetadata topic = metadata.getTopic(name);
    if (topic == null) {
      throw new Rejection(ErrorCode.UNKNOWN_TOPIC, "Topic '" + name + "' does not exist");
    }
    return topic;
  }

  private PartitionMetadata requirePartition(TopicMetadata topic, int index) throws Rejection {
    if (index < 0 || index >= topic.groupIds().length) {
      throw new Rejection(
          ErrorCode.UNKNOWN_TOPIC,
          "Topic '%s' has partitions 0 to %d, not %d"
              .formatted(topic.name(), topic.groupIds().length - 1, index));
    }
    return Objects.requireNonNull(metadata.getPartition(topic.groupIds()[index]));
  }

  private BrokerMetadata requireBroker(int nodeId) throws Rejection {
    BrokerMetadata broker = metadata.getBroker(nodeId);
    if (broker == null) {
      throw createInvalidRequest("Broker " + nodeId + " is not registered");
    }
    return broker;
  }

  /** Deleting the offsets topic, or changing its partition count, would lose committed offsets. */
  private TopicMetadata requireUserTopic(String name) throws Rejection {
    if (name.equals(OffsetsTopic.NAME)) {
      throw createInvalidRequest("Internal topic '" + name + "' cannot be deleted or grown");
    }
    return requireTopic(name);
  }

  private static void checkReplicationFactor(int replicationFactor) throws Rejection {
    if (replicationFactor < 1 || replicationFactor > MAX_REPLICATION_FACTOR) {
      throw createInvalidRequest(
          "The replication factor must be from 1 to %d, not %d"
              .formatted(MAX_REPLICATION_FACTOR, replicationFactor));
    }
  }

  static void checkLimit(String subject, long count, int limit) throws Rejection {
    if (count > limit) {
      throw new Rejection(
          ErrorCode.LIMIT_EXCEEDED,
          "The request would make %d %s; the limit is %d".formatted(count, subject, limit));
    }
  }

  private static Rejection createInvalidRequest(String detail) {
    return new Rejection(ErrorCode.INVALID_REQUEST, detail);
  }
}
