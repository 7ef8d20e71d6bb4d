package io.verdict.client.consumer;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * For each partition, a {@link CompletedRange}. It keeps a replay from reporting the whole history
 * for reconciliation. The ranges are stored as the offsets of a second group, which a reset of the
 * first does not touch.
 *
 * <p>A range has a start, because an operator may have skipped records. A lost range only causes
 * more reconciliation. The first group's offset has a copy as its metadata, which a former member
 * cannot overwrite.
 *
 * <p>Kafka's consumer names a topic only by its name. Records count as those of a topic id if the
 * name had that id both before and after their fetch.
 */
final class CompletedRanges<K, V> implements ConsumerRebalanceListener {
  private final Consumer<K, V> source;
  private final Consumer<?, ?> store;
  private final UUID clusterId;
  private final Function<String, Optional<UUID>> findTopicId;
  private final CutoverCheck cutoverCheck;

  /** As they were before the latest fetch. */
  private final Map<TopicPartition, UUID> topicIds = new HashMap<>();

  private final Map<TopicPartition, CompletedRange> ranges = new HashMap<>();

  /** What this consumer last read from the store or wrote to it. */
  private final Map<TopicPartition, OffsetAndMetadata> lastStoredOffsets = new HashMap<>();

  /** What was completed since the assignment, which may not have reached the stored range yet. */
  private final Map<TopicPartition, CompletedRange> ownRanges = new HashMap<>();

  /** From where this consumer reads each partition's current or next records without a gap. */
  private final Map<TopicPartition, Long> readOffsets = new HashMap<>();

  CompletedRanges(
      Consumer<K, V> source,
      Consumer<?, ?> store,
      UUID clusterId,
      Function<String, Optional<UUID>> findTopicId) {
    this.source = source;
    this.store = store;
    this.clusterId = clusterId;
    this.findTopicId = findTopicId;
    cutoverCheck = new CutoverCheck(source, store, clusterId, Instant.now());
  }

  /**
   * Prepares the ranges for {@code polled}, and returns the records to handle. It rewinds the other
   * partitions. After an exception, nothing has changed.
   */
  Map<TopicPartition, List<ConsumerRecord<K, V>>> admitRecords(ConsumerRecords<K, V> polled) {
    Map<TopicPartition, UUID> currentIds = findTopicIds(polled.partitions());
    Set<TopicPartition> unloaded = new HashSet<>(currentIds.keySet());
    unloaded.removeIf(readOffsets::containsKey);
    Map<TopicPartition, OffsetAndMetadata> groupOffsets =
        unloaded.isEmpty() ? Map.of() : source.committed(unloaded);
    Map<TopicPartition, OffsetAndMetadata> storedOffsets =
        unloaded.isEmpty() ? Map.of() : store.committed(unloaded);
    Map<String, UUID> newTopicIds = new HashMap<>();
    for (TopicPartition partition : unloaded) {
      if (CompletedRange.decodeRange(clusterId, groupOffsets.get(partition)).isEmpty()
          && CompletedRange.decodeRange(clusterId, storedOffsets.get(partition)).isEmpty()) {
        newTopicIds.put(partition.topic(), requireNonNull(currentIds.get(partition)));
      }
    }
    newTopicIds.forEach(cutoverCheck::checkTopic);

    Map<TopicPartition, List<ConsumerRecord<K, V>>> admitted = new LinkedHashMap<>();
    for (TopicPartition partition : polled.partitions()) {
      List<ConsumerRecord<K, V>> records = polled.records(partition);
      long firstOffset = records.get(0).offset();
      UUID topicId = currentIds.get(partition);
      UUID earlierId = topicId == null ? null : topicIds.put(partition, topicId);
      if (topicId == null || earlierId == null) {
        source.seek(partition, firstOffset);
        continue;
      }
      if (!topicId.equals(earlierId)) {
        resetPartition(partition);
        continue;
      }
      if (unloaded.contains(partition)) {
        OffsetAndMetadata groupOffset = groupOffsets.get(partition);
        lastStoredOffsets.compute(partition, (key, unused) -> storedOffsets.get(key));
        Stream.of(storedOffsets, groupOffsets)
            .flatMap(
                offsets -> CompletedRange.decodeRange(clusterId, offsets.get(partition)).stream())
            .filter(range -> range.matchesTopic(topicId))
            .max(Comparator.comparingLong(CompletedRange::endOffset))
            .ifPresent(range -> ranges.put(partition, range));
        // A commit that Kafka's consumer retries can reach a new topic of the same name.
        if (CompletedRange.decodeRange(clusterId, groupOffset)
            .filter(range -> !range.matchesTopic(topicId))
            .isPresent()) {
          rewindPartition(partition);
          continue;
        }
        // Only aborted or deleted records lie between the group's offset and the first record.
        readOffsets.put(partition, groupOffset == null ? firstOffset : groupOffset.offset());
      }
      long readOffset = readOffsets.merge(partition, firstOffset, Math::min);
      for (Map<TopicPartition, CompletedRange> known : List.of(ranges, ownRanges)) {
        known.computeIfPresent(
            partition, (unused, range) -> range.excludeReplacedRecords(readOffset, records));
      }
      admitted.put(partition, records);
    }
    return admitted;
  }

  /** A new partition that ends at its predecessor's position returns no record to admit. */
  void rewindRecreatedPartitions() {
    findTopicIds(topicIds.keySet())
        .forEach(
            (partition, topicId) -> {
              if (!topicId.equals(topicIds.put(partition, topicId))) {
                resetPartition(partition);
              }
            });
  }

  /**
   * Returns the range that contains an admitted {@code record}, or null.
   *
   * @throws CutoverRequiredException if the record is mirrored, and its partition has no cutover
   */
  @Nullable CompletedRange findRange(ConsumerRecord<K, V> record) {
    CompletedRange range = ranges.get(new TopicPartition(record.topic(), record.partition()));
    cutoverCheck.checkRecord(record, range);
    return range != null && range.containsOffset(record.offset()) ? range : null;
  }

  /**
   * Requires that all {@code admitted} records are complete. Returns the offsets for the group to
   * commit, without those of deleted topics.
   */
  Map<TopicPartition, OffsetAndMetadata> storeRanges(
      Map<TopicPartition, List<ConsumerRecord<K, V>>> admitted) {
    Map<TopicPartition, UUID> currentIds = findTopicIds(admitted.keySet());
    Map<TopicPartition, OffsetAndMetadata> latestOffsets = store.committed(currentIds.keySet());
    Map<TopicPartition, OffsetAndMetadata> storedOffsets = new HashMap<>();
    Map<TopicPartition, OffsetAndMetadata> groupOffsets = new HashMap<>();
    admitted.forEach(
        (partition, records) -> {
          UUID topicId = requireNonNull(topicIds.get(partition));
          if (topicId.equals(currentIds.get(partition))) {
            CompletedRange earlier = ranges.get(partition);
            CompletedRange added =
                CompletedRange.coverRecords(
                    topicId,
                    earlier == null ? CompletedRange.NO_CUTOVER : earlier.getCutoverOffset(),
                    requireNonNull(readOffsets.get(partition)),
                    records);
            CompletedRange own = ownRanges.merge(partition, added, CompletedRange::mergeRange);
            OffsetAndMetadata encoded =
                ranges.merge(partition, own, CompletedRange::mergeRange).encodeRange(clusterId);
            if (!hasSuccessor(partition, topicId, latestOffsets.get(partition), encoded.offset())) {
              storedOffsets.put(partition, encoded);
            }
            groupOffsets.put(
                partition,
                new OffsetAndMetadata(
                    added.endOffset(),
                    records.get(records.size() - 1).leaderEpoch(),
                    encoded.metadata()));
          }
        });
    store.commitSync(storedOffsets);
    lastStoredOffsets.putAll(storedOffsets);
    groupOffsets.forEach((partition, end) -> readOffsets.put(partition, end.offset()));
    return groupOffsets;
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    onPartitionsRevoked(partitions);
    topicIds.putAll(findTopicIds(partitions));
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    partitions.forEach(topicIds::remove);
    partitions.forEach(ranges::remove);
    partitions.forEach(ownRanges::remove);
    partitions.forEach(lastStoredOffsets::remove);
    partitions.forEach(readOffsets::remove);
  }

  /** A consumer that was paused during a poll must not replace its successor's longer range. */
  private boolean hasSuccessor(
      TopicPartition partition, UUID topicId, @Nullable OffsetAndMetadata stored, long endOffset) {
    return !Objects.equals(stored, lastStoredOffsets.get(partition))
        && CompletedRange.decodeRange(clusterId, stored)
            .filter(range -> range.matchesTopic(topicId) && range.endOffset() >= endOffset)
            .isPresent();
  }

  private void resetPartition(TopicPartition partition) {
    ranges.remove(partition);
    ownRanges.remove(partition);
    rewindPartition(partition);
  }

  private void rewindPartition(TopicPartition partition) {
    source.seekToBeginning(List.of(partition));
    readOffsets.put(partition, 0L);
  }

  private Map<TopicPartition, UUID> findTopicIds(Collection<TopicPartition> partitions) {
    Map<String, Optional<UUID>> idsByName = new HashMap<>();
    Map<TopicPartition, UUID> ids = new HashMap<>();
    for (TopicPartition partition : partitions) {
      idsByName
          .computeIfAbsent(partition.topic(), findTopicId)
          .ifPresent(topicId -> ids.put(partition, topicId));
    }
    return ids;
  }
}
