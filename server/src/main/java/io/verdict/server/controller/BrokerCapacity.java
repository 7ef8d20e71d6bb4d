package io.verdict.server.controller;

import io.verdict.protocol.message.ControllerMessage.StateSize;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a broker has the heap for one more replica, since it cannot refuse the state that
 * it copies. It assumes equal heaps, as the leaders' admission does.
 */
final class BrokerCapacity {
  /** Lets a full partition move to a broker that has a few more replicas than its source. */
  private static final double MAX_OFFSETS_RATIO = 1.25;

  private static final class Load {
    final List<PartitionMetadata> offsetsPartitions = new ArrayList<>();
    long sequenceBytes;
    int replicaCount;
  }

  private final ClusterMetadata metadata;
  private final Function<PartitionMetadata, @Nullable StateSize> getSize;
  private final Map<Integer, Load> loadsByNodeId = new HashMap<>();
  private @Nullable String lastRefusal;

  BrokerCapacity(
      ClusterMetadata metadata, Function<PartitionMetadata, @Nullable StateSize> getSize) {
    this.metadata = metadata;
    this.getSize = getSize;
    for (PartitionMetadata partition : metadata.getPartitions()) {
      for (int nodeId : partition.replicaNodeIds()) {
        addReplica(partition, nodeId);
      }
    }
  }

  static boolean holdsOffsets(ClusterMetadata metadata, PartitionMetadata partition) {
    TopicMetadata topic = metadata.getTopic(OffsetsTopic.NAME);
    return topic != null && topic.topicId().equals(partition.topicId());
  }

  /** Returns why {@link #admitsReplica} last returned false. */
  @Nullable String getLastRefusal() {
    return lastRefusal;
  }

  boolean admitsReplica(PartitionMetadata partition, int nodeId) {
    String resource =
        NodeIds.contains(partition.replicaNodeIds(), nodeId)
            ? null
            : findExceededLimit(partition, getLoad(nodeId));
    if (resource != null) {
      lastRefusal = "Broker " + nodeId + " would exceed its limit on " + resource;
    }
    return resource == null;
  }

  /** Counts the replicas that a planned move adds. */
  void recordMove(PartitionMetadata partition, int[] targetNodeIds) {
    for (int nodeId : targetNodeIds) {
      if (!NodeIds.contains(partition.replicaNodeIds(), nodeId)) {
        addReplica(partition, nodeId);
      }
    }
  }

  private @Nullable String findExceededLimit(PartitionMetadata partition, Load load) {
    StateSize size = getSize.apply(partition);
    if (load.replicaCount >= AdminValidator.MAX_REPLICAS_PER_BROKER) {
      return "replicas";
    } else if (size == null) {
      return null;
    } else if (holdsOffsets(metadata, partition)) {
      return projectOffsetBytes(load, size) > MAX_OFFSETS_RATIO * size.budgetBytes()
          ? "the heap for consumer offsets"
          : null;
    }
    return load.sequenceBytes + size.heapBytes() > size.budgetBytes()
        ? "the heap for producers' sequences"
        : null;
  }

  /**
   * Each partition keeps what it has, and may still grow to its new share of the budget. One that
   * has not been reported yet counts like the added one.
   */
  private long projectOffsetBytes(Load load, StateSize added) {
    long shareBytes = added.budgetBytes() / (load.offsetsPartitions.size() + 1);
    long totalBytes = Math.max(shareBytes, added.heapBytes());
    for (PartitionMetadata partition : load.offsetsPartitions) {
      StateSize size = Objects.requireNonNullElse(getSize.apply(partition), added);
      totalBytes += Math.max(shareBytes, size.heapBytes());
    }
    return totalBytes;
  }

  private void addReplica(PartitionMetadata partition, int nodeId) {
    Load load = getLoad(nodeId);
    StateSize size = getSize.apply(partition);
    load.replicaCount++;
    if (holdsOffsets(metadata, partition)) {
      load.offsetsPartitions.add(partition);
    } else if (size != null) {
      load.sequenceBytes += size.heapBytes();
    }
  }

  private Load getLoad(int nodeId) {
    return loadsByNodeId.computeIfAbsent(nodeId, unused -> new Load());
  }
}
