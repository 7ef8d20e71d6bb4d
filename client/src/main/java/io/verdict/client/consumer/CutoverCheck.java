package io.verdict.client.consumer;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.toMap;

import io.verdict.protocol.metadata.TimestampedIds;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Stops a new group on a mirrored topic. Its records may have been processed on the source cluster,
 * which left no claims here. Offsets that MirrorMaker has translated are only lower bounds, so they
 * do not replace a {@link Cutover}.
 */
record CutoverCheck(Consumer<?, ?> source, Consumer<?, ?> store, UUID clusterId) {
  /** A producer may create a record just before its topic, or by a clock that is behind. */
  private static final Duration MAX_TOPIC_CLOCK_SKEW = Duration.ofSeconds(5);

  /**
   * Checks every partition of {@code topic}, because a mirror also copies records that are newer
   * than its target, and some partitions may have only those.
   *
   * @throws CutoverRequiredException if a partition without a completed range begins with a record
   *     that is older than the cluster or the topic
   */
  void checkTopic(String topic, UUID topicId) {
    Optional<Instant> foundingTime = TimestampedIds.findCreationTime(clusterId);
    if (foundingTime.isEmpty()) {
      return; // Before release 0.4, groups processed such records without a declaration.
    }
    Instant earliestLocalTime =
        Collections.max(
            List.of(
                foundingTime.get(),
                TimestampedIds.findCreationTime(topicId)
                    .orElse(Instant.EPOCH)
                    .minus(MAX_TOPIC_CLOCK_SKEW)));
    Set<TopicPartition> partitions = Cutover.listPartitions(source, topic);
    for (Consumer<?, ?> group : List.of(source, store)) {
      Map<TopicPartition, OffsetAndMetadata> offsets = group.committed(partitions);
      partitions.removeIf(
          partition -> CompletedRange.decodeRange(clusterId, offsets.get(partition)).isPresent());
    }
    source
        .offsetsForTimes(partitions.stream().collect(toMap(identity(), partition -> 0L)))
        .forEach(
            (partition, first) -> {
              if (first != null && first.timestamp() < earliestLocalTime.toEpochMilli()) {
                throw createException(partition, Instant.ofEpochMilli(first.timestamp()));
              }
            });
  }

  private CutoverRequiredException createException(TopicPartition partition, Instant timestamp) {
    return new CutoverRequiredException(
        ("Group '%1$s' is new to %2$s, whose first record (%3$s) is older than the cluster or the"
                + " topic. If the topic was mirrored, its records may have been processed already."
                + " Stop the group's consumers, and declare which ones with 'verdict cutover"
                + " --group %1$s --topic %4$s' and one of --end-offsets, --offsets or --none")
            .formatted(source.groupMetadata().groupId(), partition, timestamp, partition.topic()));
  }
}
