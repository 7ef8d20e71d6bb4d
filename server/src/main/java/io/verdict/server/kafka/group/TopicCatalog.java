package io.verdict.server.kafka.group;

import com.google.common.collect.Sets;
import com.google.common.primitives.ImmutableIntArray;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.server.kafka.common.KafkaTypes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataDelta;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard.DeletedTopic;

/** An immutable copy of the topics, as Kafka's state machine reads them. */
public record TopicCatalog(
    long version, Map<String, Topic> topicsByName, Map<Uuid, Topic> topicsById)
    implements CoordinatorMetadataImage {

  /** Only leaders serve fetches, so racks are omitted, and moving a replica starts no rebalance. */
  public record Topic(String name, Uuid id, ImmutableIntArray groupIds) implements TopicMetadata {
    @Override
    public int partitionCount() {
      return groupIds.length();
    }

    @Override
    public List<String> partitionRacks(int partitionIndex) {
      return new ArrayList<>(); // The caller sorts it.
    }
  }

  /**
   * The difference between two catalogs.
   *
   * @param image the earlier catalog
   * @param changedTopicIds includes the created topics
   */
  record Delta(
      TopicCatalog image,
      List<Uuid> createdTopicIds,
      List<Uuid> changedTopicIds,
      Set<Uuid> deletedTopicIds)
      implements CoordinatorMetadataDelta {
    List<DeletedTopic> listDeletedTopics() {
      return deletedTopicIds.stream()
          .map(id -> new DeletedTopic(id, image.topicMetadata(id).orElseThrow().name()))
          .toList();
    }
  }

  static TopicCatalog copyTopics(ClusterMetadata metadata) {
    TopicCatalog catalog =
        new TopicCatalog(metadata.getVersion(), new HashMap<>(), new HashMap<>());
    for (var source : metadata.getTopics()) {
      Topic topic =
          new Topic(
              source.name(),
              KafkaTypes.toKafkaUuid(source.topicId()),
              ImmutableIntArray.copyOf(source.groupIds()));
      catalog.topicsByName.put(topic.name(), topic);
      catalog.topicsById.put(topic.id(), topic);
    }
    return catalog;
  }

  /** Returns whether a partition has another log in {@code next}. */
  boolean hasRecreatedPartition(TopicCatalog next) {
    for (Topic topic : topicsById.values()) {
      Topic nextTopic = next.topicsById.getOrDefault(topic.id(), topic);
      int count = Math.min(topic.partitionCount(), nextTopic.partitionCount());
      if (!topic.groupIds().subArray(0, count).equals(nextTopic.groupIds().subArray(0, count))) {
        return true;
      }
    }
    return false;
  }

  Delta computeDelta(TopicCatalog next) {
    return new Delta(
        this,
        List.copyOf(Sets.difference(next.topicIds(), topicIds())),
        next.topicsById.values().stream()
            .filter(topic -> !topic.equals(topicsById.get(topic.id())))
            .map(Topic::id)
            .toList(),
        Sets.difference(topicIds(), next.topicIds()).immutableCopy());
  }

  @Override
  public Set<Uuid> topicIds() {
    return topicsById.keySet();
  }

  @Override
  public Set<String> topicNames() {
    return topicsByName.keySet();
  }

  @Override
  public Optional<TopicMetadata> topicMetadata(String name) {
    return Optional.ofNullable(topicsByName.get(name));
  }

  @Override
  public Optional<TopicMetadata> topicMetadata(Uuid id) {
    return Optional.ofNullable(topicsById.get(id));
  }

  @Override
  public CoordinatorMetadataDelta emptyDelta() {
    return computeDelta(this);
  }

  @Override
  public boolean isEmpty() {
    return topicsById.isEmpty();
  }
}
