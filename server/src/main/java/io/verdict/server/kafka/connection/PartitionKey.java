package io.verdict.server.kafka.connection;

import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.server.kafka.common.KafkaTypes;
import java.util.Comparator;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A partition as a request names it: by topic name or, in later versions, by topic id. It is
 * comparable so that colliding hash codes cannot make a hash map slow.
 *
 * @param topicId zero if the topic is given by name
 */
public record PartitionKey(String topicName, Uuid topicId, int index)
    implements Comparable<PartitionKey> {
  public static final int NO_GROUP = -1;

  private static final Comparator<PartitionKey> ORDER =
      Comparator.comparingInt(PartitionKey::index)
          .thenComparing(PartitionKey::topicId)
          .thenComparing(PartitionKey::topicName);

  public PartitionKey(String topicName, int index) {
    this(topicName, Uuid.ZERO_UUID, index);
  }

  /** Returns a key that is equal for all partitions of the topic. */
  public PartitionKey getTopicKey() {
    return new PartitionKey(topicName, topicId, 0);
  }

  /** Returns the partition's group id, or {@link #NO_GROUP}. */
  public int findGroupId(ClusterMetadata metadata) {
    TopicMetadata topic = findTopic(metadata);
    return topic != null && index >= 0 && index < topic.groupIds().length
        ? topic.groupIds()[index]
        : NO_GROUP;
  }

  /** Returns the error for a partition without a group id. */
  public Errors getUnknownError(ClusterMetadata metadata) {
    return topicName.isEmpty() && findTopic(metadata) == null
        ? Errors.UNKNOWN_TOPIC_ID
        : Errors.UNKNOWN_TOPIC_OR_PARTITION;
  }

  /** Returns whether the client may use the topic. An unknown topic id reveals nothing. */
  public boolean isAllowed(KafkaRequest request, Operation operation, ClusterMetadata metadata) {
    KafkaConnection connection = request.getConnection();
    if (connection.getAuthorizer().isUnrestricted(connection.getPrincipal())) {
      return true;
    }
    TopicMetadata topic = findTopic(metadata);
    return (topic == null && topicName.isEmpty())
        || connection
                .createGuard()
                .checkResource(
                    operation, ResourceType.TOPIC, topic == null ? topicName : topic.name())
            == Errors.NONE;
  }

  private @Nullable TopicMetadata findTopic(ClusterMetadata metadata) {
    return topicName.isEmpty()
        ? metadata.getTopic(KafkaTypes.toJavaUuid(topicId))
        : metadata.getTopic(topicName);
  }

  // A record's generated methods are not inlined, and each fetched partition calls these twice.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PartitionKey key
        && index == key.index
        && topicId.equals(key.topicId)
        && topicName.equals(key.topicName);
  }

  @Override
  public int hashCode() {
    return 31 * (31 * topicName.hashCode() + topicId.hashCode()) + index;
  }

  @Override
  public int compareTo(PartitionKey other) {
    return ORDER.compare(this, other);
  }
}
