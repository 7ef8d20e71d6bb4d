package io.verdict.server.kafka.group;

import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.server.kafka.common.KafkaTypes;
import io.verdict.server.runtime.LoopContext;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.function.ToIntFunction;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;

/** Checks the names in one client's request against the ACLs and the metadata. */
public record RequestValidator(LoopContext context, String principal) {
  private static final int MAX_GROUP_ID_LENGTH = 1_024;

  /**
   * A topic as a request names it, completed from the metadata.
   *
   * @param name empty if the id is unknown
   * @param id zero if the name is unknown, or if the client may not use it
   */
  public record Topic(String name, Uuid id, int partitionCount, Errors error) {
    /** Removes the partitions that may not be used, and reports each one's error and index. */
    public <P> void removeInvalidPartitions(
        List<P> partitions, ToIntFunction<P> getIndex, ObjIntConsumer<Errors> onRemoval) {
      partitions.removeIf(
          partition -> {
            int index = getIndex.applyAsInt(partition);
            if (error == Errors.NONE && index >= 0 && index < partitionCount) {
              return false;
            }
            onRemoval.accept(
                error == Errors.NONE ? Errors.UNKNOWN_TOPIC_OR_PARTITION : error, index);
            return true;
          });
    }
  }

  public boolean isAllowed(Operation operation, ResourceType type, String name) {
    return context.authorizer().isAllowed(principal, operation, type, name);
  }

  public boolean mayDescribeTopic(String name) {
    return isAllowed(Operation.DESCRIBE, ResourceType.TOPIC, name);
  }

  public Errors checkGroup(Operation operation, String consumerGroupId) {
    if (context.cluster().getMetadata().getVersion() == 0
        || !context.cluster().isMetadataCaughtUp()) {
      return Errors.COORDINATOR_NOT_AVAILABLE;
    }
    if (!isAllowed(operation, ResourceType.GROUP, consumerGroupId)) {
      return Errors.GROUP_AUTHORIZATION_FAILED;
    }
    return consumerGroupId.isEmpty() || consumerGroupId.length() > MAX_GROUP_ID_LENGTH
        ? Errors.INVALID_GROUP_ID
        : Errors.NONE;
  }

  /** Looks a topic up by {@code id}, or by {@code name} if the id is zero. */
  public Topic resolveTopic(Operation operation, String name, Uuid id) {
    ClusterMetadata metadata = context.cluster().getMetadata();
    boolean hasId = !id.equals(Uuid.ZERO_UUID);
    TopicMetadata topic =
        hasId ? metadata.getTopic(KafkaTypes.toJavaUuid(id)) : metadata.getTopic(name);
    if (hasId && topic == null) {
      return new Topic(name, id, 0, Errors.UNKNOWN_TOPIC_ID);
    }
    if (!isAllowed(operation, ResourceType.TOPIC, topic == null ? name : topic.name())) {
      return new Topic(name, id, 0, Errors.TOPIC_AUTHORIZATION_FAILED);
    }
    return topic == null
        ? new Topic(name, id, 0, Errors.UNKNOWN_TOPIC_OR_PARTITION)
        : new Topic(
            topic.name(),
            KafkaTypes.toKafkaUuid(topic.topicId()),
            topic.groupIds().length,
            Errors.NONE);
  }
}
