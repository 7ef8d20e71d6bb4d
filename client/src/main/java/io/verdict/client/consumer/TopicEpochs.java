package io.verdict.client.consumer;

import io.verdict.client.TopicDescription;
import io.verdict.protocol.transaction.Limits;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Orders records and losses without a clock, by each topic's most recently seen leader epochs. */
final class TopicEpochs {
  private final Function<String, Optional<TopicDescription>> findTopic;
  private final Map<String, TopicDescription> topics = new HashMap<>();

  TopicEpochs(Function<String, Optional<TopicDescription>> findTopic) {
    this.findTopic = findTopic;
  }

  void refreshTopic(String name) {
    topics.compute(name, (key, unused) -> findTopic.apply(key).orElse(null));
  }

  /** Refreshes the topic, and returns its id if it exists. */
  Optional<UUID> findTopicId(String name) {
    refreshTopic(name);
    return Optional.ofNullable(topics.get(name)).map(TopicDescription::topicId);
  }

  /**
   * Returns whether a restore or a recovery has skipped epochs since {@code record} was written.
   */
  boolean precedesLoss(ConsumerRecord<?, ?> record) {
    TopicDescription topic = topics.get(record.topic());
    if (topic == null || record.partition() >= topic.partitions().size()) {
      return false;
    }
    int currentEpoch = topic.partitions().get(record.partition()).leaderEpoch();
    return currentEpoch - record.leaderEpoch().orElse(currentEpoch) >= Limits.SKIPPED_EPOCH_COUNT;
  }
}
