package io.verdict.client.consumer;

import io.verdict.client.TopicDescription;
import io.verdict.protocol.transaction.Limits;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Orders records and losses without a clock, by each topic's most recently seen leader epochs. */
final class TopicEpochs {
  /** Far less than the default resolve window, for which a claim outlives the key retention. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofHours(1);

  private final Function<String, Optional<TopicDescription>> findTopic;
  private final Map<String, TopicDescription> topics = new HashMap<>();

  TopicEpochs(Function<String, Optional<TopicDescription>> findTopic) {
    this.findTopic = findTopic;
  }

  /** Refreshes the topic, and returns its id if it exists. */
  Optional<UUID> findTopicId(String name) {
    topics.compute(name, (key, unused) -> findTopic.apply(key).orElse(null));
    return Optional.ofNullable(topics.get(name)).map(TopicDescription::topicId);
  }

  /**
   * Returns a time before which {@code record} had no claim. It requires that the topic was
   * refreshed after the record's fetch. A timestamp may be missing, or ahead even of a later loss;
   * a loss that follows this call also follows its result.
   */
  Instant getEarliestClaimTime(ConsumerRecord<?, ?> record) {
    Instant timestamp = Instant.ofEpochMilli(Math.max(0, record.timestamp()));
    Instant now = Instant.now();
    if (timestamp.isAfter(now.plus(MAX_CLOCK_SKEW)) || precedesLoss(record)) {
      return Instant.EPOCH;
    }
    return timestamp.isBefore(now) ? timestamp : now;
  }

  /**
   * Returns whether a restore or a recovery has skipped epochs since {@code record} was written.
   */
  private boolean precedesLoss(ConsumerRecord<?, ?> record) {
    TopicDescription topic = topics.get(record.topic());
    if (topic == null || record.partition() >= topic.partitions().size()) {
      return false;
    }
    int currentEpoch = topic.partitions().get(record.partition()).leaderEpoch();
    return currentEpoch - record.leaderEpoch().orElse(currentEpoch) >= Limits.SKIPPED_EPOCH_COUNT;
  }
}
