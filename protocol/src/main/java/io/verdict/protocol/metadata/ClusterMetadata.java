package io.verdict.protocol.metadata;

import io.verdict.protocol.timing.Timing;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A committed prefix of the metadata log. It is confined to one event loop and never goes back. */
public interface ClusterMetadata {
  /** Returns the index of the last applied entry, or 0 before any metadata has arrived. */
  long getVersion();

  /** Returns the highest of {@code Versions} that every node is known to support. */
  int getClusterVersion();

  /** Returns the metadata leader's timing. */
  Timing getTiming();

  @Nullable BrokerMetadata getBroker(int nodeId);

  Collection<BrokerMetadata> getBrokers();

  /** Returns the live brokers that serve worse than their peers, by node id. */
  Collection<Impairment> getImpairments();

  /** Returns whether a broker is alive and not demoted, so that new work should use it. */
  default boolean isInService(int nodeId) {
    BrokerMetadata broker = getBroker(nodeId);
    if (broker == null || !broker.alive()) {
      return false;
    }
    for (Impairment impairment : getImpairments()) {
      if (impairment.nodeId() == nodeId && impairment.demoted()) {
        return false;
      }
    }
    return true;
  }

  @Nullable TopicMetadata getTopic(String name);

  @Nullable TopicMetadata getTopic(UUID topicId);

  Collection<TopicMetadata> getTopics();

  @Nullable PartitionMetadata getPartition(int groupId);

  Collection<PartitionMetadata> getPartitions();

  /** Returns the replicas that a requested reassignment has added, until they are voters. */
  List<Integer> getAddingReplicaIds(int groupId);

  /** Returns whether a partition has replicas that are still to be added or removed. */
  default boolean hasReassignment(PartitionMetadata partition) {
    return partition.isReassigning() || !getAddingReplicaIds(partition.groupId()).isEmpty();
  }

  /** Returns whether a requested rebalance is still moving replicas. */
  boolean isRebalancing();

  /** See {@link MetadataDelta.SetFenced}. */
  boolean isFenced();

  /** Returns the next partition group id. A lower id without a partition was deleted. */
  int getNextGroupId();

  /** Returns the first group id that is neither issued nor reserved. */
  int getUnreservedGroupId();

  /** Returns whether a partition is known to be deleted, as opposed to not yet known. */
  default boolean isPartitionDeleted(int groupId) {
    return groupId < getNextGroupId() && getPartition(groupId) == null;
  }

  /** Returns the bounds of {@link MetadataDelta.SetUnlocatedGroups}. */
  List<Integer> getUnlocatedGroupBounds();

  /** Returns whether a broker that a recovery did not know may hold a group's only records. */
  default boolean isGroupUnlocated(int groupId) {
    int index = Collections.binarySearch(getUnlocatedGroupBounds(), groupId);
    int passedBoundCount = index >= 0 ? index + 1 : -index - 1;
    return passedBoundCount % 2 == 1;
  }

  AccessMetadata getAccess();
}
