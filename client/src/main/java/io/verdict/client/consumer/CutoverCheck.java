package io.verdict.client.consumer;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.toMap;

import io.verdict.protocol.metadata.TimestampedIds;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Stops a group on a mirrored topic. Its records may have been processed on the source cluster,
 * which left no claims here. Offsets that MirrorMaker has translated are only lower bounds, so they
 * do not replace a {@link Cutover}.
 */
record CutoverCheck(Consumer<?, ?> source, RangeStore store, UUID clusterId) {
  /** config/mirror-maker-migrate.properties adds it to every record. */
  static final String MIRRORED_HEADER = "verdict.mirrored";

  /** A producer may create a record just before its topic, or by a clock that is behind. */
  private static final Duration MAX_TOPIC_CLOCK_SKEW = Duration.ofSeconds(5);

  /**
   * @param range the completed range of the record's partition
   * @throws CutoverRequiredException if {@code record} has the mirror's header, is not complete,
   *     and its partition has no declared cutover
   */
  void checkRecord(ConsumerRecord<?, ?> record, @Nullable CompletedRange range) {
    if (record.headers().lastHeader(MIRRORED_HEADER) != null
        && (range == null || !(range.hasCutover() || range.containsOffset(record.offset())))) {
      throw createException(
          new TopicPartition(record.topic(), record.partition()),
          "record at offset %d has the header %s".formatted(record.offset(), MIRRORED_HEADER));
    }
  }

  /**
   * Covers the mirrors that add no header. It checks every partition of {@code topic}, because a
   * mirror also copies records that are newer than its target, and some partitions may have only
   * those.
   *
   * @throws CutoverRequiredException if a partition without a completed range begins with a record
   *     that is older than the cluster or the topic, or if the group is new and the topic cannot
   *     have such evidence
   */
  void checkTopic(String topic, UUID topicId) {
    Set<TopicPartition> partitions = Cutover.listPartitions(source, topic);
    var groupOffsets = source.committed(partitions);
    var storedOffsets = store.readOffsets(partitions);
    boolean hasProgress =
        partitions.removeIf(
            partition ->
                CompletedRange.decodeCopy(clusterId, groupOffsets.get(partition)).isPresent()
                    || CompletedRange.decodeRange(clusterId, storedOffsets.get(partition))
                        .isPresent());
    Optional<Instant> topicTime = TimestampedIds.findCreationTime(topicId);
    if (!hasProgress) {
      source
          .beginningOffsets(partitions)
          .forEach(
              (partition, offset) -> {
                if (topicTime.isEmpty()) {
                  throw createException(partition, "topic was created before release 0.4");
                }
                if (offset > 0) {
                  throw createException(partition, "first records have been deleted");
                }
              });
    }
    Instant earliestLocalTime =
        Collections.max(
            List.of(
                TimestampedIds.findCreationTime(clusterId).orElse(Instant.EPOCH),
                topicTime.orElse(Instant.EPOCH).minus(MAX_TOPIC_CLOCK_SKEW)));
    source
        .offsetsForTimes(partitions.stream().collect(toMap(identity(), partition -> 0L)))
        .forEach(
            (partition, first) -> {
              if (first != null && first.timestamp() < earliestLocalTime.toEpochMilli()) {
                throw createException(
                    partition,
                    "first record (%s) is older than the cluster or the topic"
                        .formatted(Instant.ofEpochMilli(first.timestamp())));
              }
            });
  }

  private CutoverRequiredException createException(TopicPartition partition, String evidence) {
    return new CutoverRequiredException(
        ("Group '%1$s' has no cutover in %2$s, whose %3$s. If the topic was mirrored, its records"
                + " may have been processed already. Stop the group's consumers, and declare which"
                + " ones with 'verdict cutover --group %1$s --topic %4$s' and one of"
                + " --end-offsets, --offsets or --none")
            .formatted(source.groupMetadata().groupId(), partition, evidence, partition.topic()));
  }
}
