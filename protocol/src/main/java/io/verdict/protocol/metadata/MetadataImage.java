package io.verdict.protocol.metadata;

import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.MetadataDelta.RemoveBroker;
import io.verdict.protocol.metadata.MetadataDelta.RemoveTopic;
import io.verdict.protocol.metadata.MetadataDelta.SetAddingReplicas;
import io.verdict.protocol.metadata.MetadataDelta.SetBroker;
import io.verdict.protocol.metadata.MetadataDelta.SetClusterSettings;
import io.verdict.protocol.metadata.MetadataDelta.SetLeader;
import io.verdict.protocol.metadata.MetadataDelta.SetNextGroupId;
import io.verdict.protocol.metadata.MetadataDelta.SetRebalancing;
import io.verdict.protocol.metadata.MetadataDelta.SetReplicas;
import io.verdict.protocol.metadata.MetadataDelta.SetTopic;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.timing.Timing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** The metadata as built from deltas, by the same code on controllers, brokers and clients. */
public final class MetadataImage implements ClusterMetadata {
  private static final int[] NO_NODE_IDS = {};

  /**
   * The partitions that an update affected, in increasing order.
   *
   * @param reroutedGroupIds those of {@code changedGroupIds} with a new leader epoch
   */
  public record Update(int[] changedGroupIds, int[] reroutedGroupIds) {}

  private final Int2ObjectHashMap<BrokerMetadata> brokers = new Int2ObjectHashMap<>();
  private final Map<String, TopicMetadata> topicsByName = new TreeMap<>();
  private final Map<UUID, TopicMetadata> topicsById = new HashMap<>();
  private final AccessMetadata access = new AccessMetadata();
  private final Map<Integer, SetAddingReplicas> additions = new TreeMap<>();
  private Int2ObjectHashMap<PartitionMetadata> partitions = createPartitionMap();
  private List<BrokerMetadata> sortedBrokers = List.of();
  private int nextGroupId = GroupIds.FIRST_PARTITION;
  private int reservedEndGroupId;
  private List<Integer> unlocatedGroupBounds = List.of();
  private boolean rebalancing;
  private boolean isFenced;
  private List<Impairment> impairments = List.of();
  private int clusterVersion = Versions.V1;
  private Timing timing = Timing.DEFAULT;
  private long version;
  private final List<TopicMetadata> lastRemovedTopics = new ArrayList<>();

  /** Returns a map whose iterations may be nested, unlike those of Agrona's default. */
  private static Int2ObjectHashMap<PartitionMetadata> createPartitionMap() {
    return new Int2ObjectHashMap<>(8, 0.65f, false);
  }

  /** Returns an image of version 0, for inspection. */
  public static MetadataImage createFromSnapshot(MetadataDelta snapshot) {
    MetadataImage image = new MetadataImage();
    image.applySnapshot(0, snapshot);
    return image;
  }

  /** Returns an independent image, which shares the immutable values of this one. */
  public MetadataImage createCopy() {
    MetadataImage copy = new MetadataImage();
    copy.brokers.putAll(brokers);
    copy.topicsByName.putAll(topicsByName);
    copy.topicsById.putAll(topicsById);
    List<Change> accessChanges = new ArrayList<>();
    access.appendSnapshot(accessChanges);
    accessChanges.forEach(change -> copy.access.applyChange((MetadataDelta.AccessChange) change));
    copy.additions.putAll(additions);
    copy.partitions = new Int2ObjectHashMap<>(partitions);
    copy.sortedBrokers = sortedBrokers;
    copy.nextGroupId = nextGroupId;
    copy.reservedEndGroupId = reservedEndGroupId;
    copy.unlocatedGroupBounds = unlocatedGroupBounds;
    copy.rebalancing = rebalancing;
    copy.isFenced = isFenced;
    copy.impairments = impairments;
    copy.clusterVersion = clusterVersion;
    copy.timing = timing;
    copy.version = version;
    return copy;
  }

  public Update applyDelta(long newVersion, MetadataDelta delta) {
    lastRemovedTopics.clear();
    IntHashSet changed = new IntHashSet();
    IntHashSet rerouted = new IntHashSet();
    for (Change change : delta.changes()) {
      applyChange(change, changed, rerouted);
    }
    sortedBrokers =
        brokers.values().stream().sorted(Comparator.comparingInt(BrokerMetadata::nodeId)).toList();
    version = newVersion;
    return new Update(toSortedArray(changed), toSortedArray(rerouted));
  }

  /** Returns the topics that the latest delta removed, which it names only by their ids. */
  public List<TopicMetadata> getLastRemovedTopics() {
    return List.copyOf(lastRemovedTopics);
  }

  /** Replaces everything. Every old or new partition counts as changed. */
  public Update applySnapshot(long newVersion, MetadataDelta snapshot) {
    Int2ObjectHashMap<PartitionMetadata> previous = partitions;
    partitions = createPartitionMap();
    brokers.clear();
    access.clear();
    additions.clear();
    isFenced = false;
    reservedEndGroupId = 0;
    unlocatedGroupBounds = List.of();
    topicsByName.clear();
    topicsById.clear();
    impairments = List.of();
    clusterVersion = Versions.V1;
    timing = Timing.DEFAULT;
    Update update = applyDelta(newVersion, snapshot);
    if (previous.isEmpty()) {
      return update;
    }
    IntHashSet changed = new IntHashSet();
    IntHashSet rerouted = new IntHashSet();
    changed.addAll(previous.keySet());
    for (PartitionMetadata partition : partitions.values()) {
      PartitionMetadata old = previous.get(partition.groupId());
      changed.add(partition.groupId());
      if (old == null || old.leaderEpoch() != partition.leaderEpoch()) {
        rerouted.add(partition.groupId());
      }
    }
    return new Update(toSortedArray(changed), toSortedArray(rerouted));
  }

  public MetadataDelta createSnapshot() {
    List<Change> changes = new ArrayList<>();
    if (clusterVersion >= Versions.V2) {
      changes.add(new SetClusterSettings(clusterVersion, timing));
    }
    changes.add(new SetNextGroupId(nextGroupId));
    if (reservedEndGroupId > nextGroupId) {
      changes.add(new MetadataDelta.ReserveGroupIds(reservedEndGroupId));
    }
    if (!unlocatedGroupBounds.isEmpty()) {
      changes.add(new MetadataDelta.SetUnlocatedGroups(unlocatedGroupBounds));
    }
    changes.add(new SetRebalancing(rebalancing));
    if (isFenced) {
      changes.add(new MetadataDelta.SetFenced(true));
    }
    if (!impairments.isEmpty()) {
      changes.add(new MetadataDelta.SetImpairments(impairments));
    }
    sortedBrokers.forEach(broker -> changes.add(new SetBroker(broker)));
    PartitionChanges values = new PartitionChanges();
    for (TopicMetadata topic : topicsByName.values()) {
      changes.add(new SetTopic(topic));
      for (int groupId : topic.groupIds()) {
        values.copyPartition(requirePartition(groupId));
      }
    }
    changes.addAll(values.toChanges());
    changes.addAll(additions.values());
    access.appendSnapshot(changes);
    return new MetadataDelta(changes);
  }

  private void applyChange(Change change, IntHashSet changed, IntHashSet rerouted) {
    if (change instanceof SetBroker set) {
      brokers.put(set.broker().nodeId(), set.broker());
    } else if (change instanceof RemoveBroker remove) {
      brokers.remove(remove.nodeId());
    } else if (change instanceof SetTopic set) {
      setTopic(set.topic(), changed);
    } else if (change instanceof RemoveTopic remove) {
      removeTopic(remove.topicId(), changed);
    } else if (change instanceof SetReplicas set) {
      setReplicas(set, changed);
    } else if (change instanceof SetAddingReplicas set) {
      additions.compute(set.groupId(), (groupId, previous) -> set.nodeIds().isEmpty() ? null : set);
    } else if (change instanceof SetLeader set) {
      setLeader(set, changed, rerouted);
    } else if (change instanceof MetadataDelta.AccessChange accessChange) {
      access.applyChange(accessChange);
    } else if (change instanceof SetClusterSettings set) {
      clusterVersion = set.clusterVersion();
      timing = set.timing();
    } else if (change instanceof MetadataDelta.SetImpairments set) {
      impairments = set.impairments();
    } else if (change instanceof MetadataDelta.SetUnlocatedGroups set) {
      unlocatedGroupBounds = set.bounds();
    } else if (change instanceof MetadataDelta.ReserveGroupIds reserve) {
      reservedEndGroupId = reserve.endGroupId();
    } else if (change instanceof MetadataDelta.SetFenced set) {
      isFenced = set.isFenced();
    } else if (change instanceof SetNextGroupId set) {
      nextGroupId = set.nextGroupId();
    } else {
      rebalancing = ((SetRebalancing) change).rebalancing();
    }
  }

  private void setTopic(TopicMetadata topic, IntHashSet changed) {
    topicsByName.put(topic.name(), topic);
    topicsById.put(topic.topicId(), topic);
    for (int index = 0; index < topic.groupIds().length; index++) {
      int groupId = topic.groupIds()[index];
      changed.add(groupId);
      nextGroupId = Math.max(nextGroupId, groupId + 1);
      if (!partitions.containsKey(groupId)) {
        partitions.put(
            groupId,
            new PartitionMetadata(
                groupId,
                topic.topicId(),
                index,
                NO_NODE_IDS,
                NO_NODE_IDS,
                List.of(),
                NodeIdentity.NO_NODE,
                0,
                0));
      }
    }
  }

  private void removeTopic(UUID topicId, IntHashSet changed) {
    TopicMetadata topic = topicsById.remove(topicId);
    if (topic == null) {
      throw new InvariantViolation("Metadata delta removes unknown topicId=" + topicId);
    }
    lastRemovedTopics.add(topic);
    topicsByName.remove(topic.name());
    for (int groupId : topic.groupIds()) {
      partitions.remove(groupId);
      additions.remove(groupId);
      changed.add(groupId);
    }
  }

  private void setReplicas(SetReplicas change, IntHashSet changed) {
    for (int groupId : change.groupIds()) {
      PartitionMetadata old = requirePartition(groupId);
      partitions.put(
          groupId,
          new PartitionMetadata(
              groupId,
              old.topicId(),
              old.partitionIndex(),
              change.replicaNodeIds(),
              change.targetNodeIds(),
              change.initialVoters(),
              old.leaderId(),
              old.leaderIncarnationId(),
              old.leaderEpoch()));
      changed.add(groupId);
    }
  }

  private void setLeader(SetLeader change, IntHashSet changed, IntHashSet rerouted) {
    for (int index = 0; index < change.groupIds().length; index++) {
      int groupId = change.groupIds()[index];
      int leaderEpoch = change.leaderEpochs()[index];
      PartitionMetadata old = requirePartition(groupId);
      InvariantViolation.check(
          leaderEpoch > old.leaderEpoch(),
          "Leader epoch must increase: groupId=%d, previousEpoch=%d, leaderEpoch=%d",
          groupId,
          old.leaderEpoch(),
          leaderEpoch);
      partitions.put(
          groupId,
          new PartitionMetadata(
              groupId,
              old.topicId(),
              old.partitionIndex(),
              old.replicaNodeIds(),
              old.targetNodeIds(),
              old.initialVoters(),
              change.leaderId(),
              change.incarnationId(),
              leaderEpoch));
      changed.add(groupId);
      rerouted.add(groupId);
    }
  }

  private PartitionMetadata requirePartition(int groupId) {
    PartitionMetadata partition = partitions.get(groupId);
    if (partition == null) {
      throw new InvariantViolation("Metadata refers to unknown groupId=" + groupId);
    }
    return partition;
  }

  private static int[] toSortedArray(IntHashSet values) {
    return values.stream().mapToInt(Integer::intValue).sorted().toArray();
  }

  @Override
  public long getVersion() {
    return version;
  }

  @Override
  public int getClusterVersion() {
    return clusterVersion;
  }

  @Override
  public Timing getTiming() {
    return timing;
  }

  @Override
  public @Nullable BrokerMetadata getBroker(int nodeId) {
    return brokers.get(nodeId);
  }

  @Override
  public List<BrokerMetadata> getBrokers() {
    return sortedBrokers;
  }

  @Override
  public List<Impairment> getImpairments() {
    return impairments;
  }

  @Override
  public @Nullable TopicMetadata getTopic(String name) {
    return topicsByName.get(name);
  }

  @Override
  public @Nullable TopicMetadata getTopic(UUID topicId) {
    return topicsById.get(topicId);
  }

  @Override
  public Collection<TopicMetadata> getTopics() {
    return Collections.unmodifiableCollection(topicsByName.values());
  }

  @Override
  public @Nullable PartitionMetadata getPartition(int groupId) {
    return partitions.get(groupId);
  }

  @Override
  public Collection<PartitionMetadata> getPartitions() {
    return Collections.unmodifiableCollection(partitions.values());
  }

  @Override
  public List<Integer> getAddingReplicaIds(int groupId) {
    SetAddingReplicas addition = additions.get(groupId);
    return addition == null ? List.of() : addition.nodeIds();
  }

  @Override
  public int getNextGroupId() {
    return nextGroupId;
  }

  @Override
  public int getUnreservedGroupId() {
    return Math.max(nextGroupId, reservedEndGroupId);
  }

  @Override
  public List<Integer> getUnlocatedGroupBounds() {
    return unlocatedGroupBounds;
  }

  @Override
  public boolean isFenced() {
    return isFenced;
  }

  @Override
  public boolean isRebalancing() {
    return rebalancing;
  }

  @Override
  public AccessMetadata getAccess() {
    return access;
  }
}
