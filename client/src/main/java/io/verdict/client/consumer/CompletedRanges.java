package io.verdict.client.consumer;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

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
final class CompletedRanges<K, V> {
  /** One partition's part of a write. It is obsolete once the partition has another progress. */
  private record Update(
      ReadProgress progress,
      UUID topicId,
      OffsetAndMetadata range,
      @Nullable OffsetAndMetadata lastStoredRange,
      OffsetAndMetadata groupOffset) {}

  private record Write(
      Map<TopicPartition, Update> updates,
      Future<Map<TopicPartition, OffsetAndMetadata>> writtenRanges) {}

  private final Consumer<K, V> source;
  private final RangeStore store;
  private final UUID clusterId;
  private final Function<String, Optional<UUID>> findTopicId;
  private final CutoverCheck cutoverCheck;

  /**
   * As the rebalance listener has reported them. A poll that loses a partition can still return its
   * prefetched records, which follow those that the loss has dropped.
   */
  private final Set<TopicPartition> assignedPartitions = new HashSet<>();

  /** As they were before the latest fetch. */
  private final Map<TopicPartition, UUID> topicIds = new HashMap<>();

  private final Map<TopicPartition, CompletedRange> ranges = new HashMap<>();

  /** What this consumer last read from the store or wrote to it. */
  private final Map<TopicPartition, OffsetAndMetadata> lastStoredOffsets = new HashMap<>();

  /** What was read and completed since the assignment. It may not have reached the range yet. */
  private final Map<TopicPartition, ReadProgress> progress = new HashMap<>();

  /** The partitions with completions that are not stored. */
  private final Set<TopicPartition> changedPartitions = new HashSet<>();

  private @Nullable Write pendingWrite;

  /** Only a synchronous commit throws its failure, so one follows each asynchronous failure. */
  private boolean hasFailedCommit;

  CompletedRanges(
      Consumer<K, V> source,
      RangeStore store,
      UUID clusterId,
      Function<String, Optional<UUID>> findTopicId) {
    this.source = source;
    this.store = store;
    this.clusterId = clusterId;
    this.findTopicId = findTopicId;
    cutoverCheck = new CutoverCheck(source, store, clusterId);
  }

  /**
   * Prepares the ranges for {@code polled}, and returns the records to handle. It rewinds the other
   * assigned partitions. After an exception, nothing has changed.
   */
  List<ConsumerRecord<K, V>> admitRecords(ConsumerRecords<K, V> polled) {
    List<TopicPartition> partitions =
        polled.partitions().stream().filter(this::isAssigned).toList();
    Map<TopicPartition, UUID> currentIds = findTopicIds(partitions);
    Set<TopicPartition> unloaded = new HashSet<>(currentIds.keySet());
    unloaded.removeIf(progress::containsKey);
    Map<TopicPartition, OffsetAndMetadata> groupOffsets =
        unloaded.isEmpty() ? Map.of() : source.committed(unloaded);
    Map<TopicPartition, OffsetAndMetadata> storedOffsets =
        unloaded.isEmpty() ? Map.of() : store.readOffsets(unloaded);
    Map<String, UUID> newTopicIds = new HashMap<>();
    for (TopicPartition partition : unloaded) {
      if (CompletedRange.decodeCopy(clusterId, groupOffsets.get(partition)).isEmpty()
          && CompletedRange.decodeRange(clusterId, storedOffsets.get(partition)).isEmpty()) {
        newTopicIds.put(partition.topic(), requireNonNull(currentIds.get(partition)));
      }
    }
    newTopicIds.forEach(cutoverCheck::checkTopic);

    List<ConsumerRecord<K, V>> admitted = new ArrayList<>();
    for (TopicPartition partition : partitions) {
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
        Optional<CompletedRange> copy = CompletedRange.decodeCopy(clusterId, groupOffset);
        Stream.of(CompletedRange.decodeRange(clusterId, storedOffsets.get(partition)), copy)
            .flatMap(Optional::stream)
            .filter(range -> range.matchesTopic(topicId))
            .max(
                Comparator.comparingLong(CompletedRange::endOffset)
                    .thenComparingLong(range -> range.laterOffsets().countOffsets()))
            .ifPresent(range -> ranges.put(partition, range));
        // A commit that Kafka's consumer retries can reach a new topic of the same name.
        if (copy.filter(range -> !range.matchesTopic(topicId)).isPresent()) {
          rewindPartition(partition);
          continue;
        }
        // Only aborted or deleted records lie between the group's offset and the first record.
        progress.put(
            partition, new ReadProgress(groupOffset == null ? firstOffset : groupOffset.offset()));
      }
      long readOffset = requireNonNull(progress.get(partition)).rewindToOffset(firstOffset);
      ranges.computeIfPresent(
          partition, (unused, range) -> range.excludeReplacedRecords(readOffset, records));
      admitted.addAll(records);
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

  /** Adds the next admitted record, and returns the action that marks it as complete. */
  Runnable addRecord(ConsumerRecord<K, V> record) {
    TopicPartition partition = new TopicPartition(record.topic(), record.partition());
    Runnable markCompleted = requireNonNull(progress.get(partition)).addRecord(record);
    return () -> {
      markCompleted.run();
      changedPartitions.add(partition);
    };
  }

  /** Starts to store the completions, except those of deleted topics. No write may be pending. */
  void startWrite() {
    changedPartitions.retainAll(progress.keySet());
    Map<TopicPartition, UUID> currentIds = findTopicIds(changedPartitions);
    Map<TopicPartition, Update> updates = new HashMap<>();
    Map<TopicPartition, OffsetAndMetadata> encodedRanges = new HashMap<>();
    for (TopicPartition partition : changedPartitions) {
      UUID topicId = requireNonNull(topicIds.get(partition));
      if (!topicId.equals(currentIds.get(partition))) {
        continue;
      }
      ReadProgress own = requireNonNull(progress.get(partition));
      CompletedRange earlier = ranges.get(partition);
      CompletedRange added =
          own.createRange(
              topicId, earlier == null ? CompletedRange.NO_CUTOVER : earlier.getCutoverOffset());
      CompletedRange range = ranges.merge(partition, added, CompletedRange::mergeRange);
      OffsetAndMetadata encoded = range.encodeRange(clusterId);
      encodedRanges.put(partition, encoded);
      updates.put(
          partition,
          new Update(
              own,
              topicId,
              encoded,
              lastStoredOffsets.get(partition),
              own.getGroupOffset(encoded.metadata())));
    }
    pendingWrite =
        new Write(
            updates,
            store.writeOffsets(
                encodedRanges,
                (partition, stored) ->
                    hasSuccessor(requireNonNull(updates.get(partition)), stored)));
    changedPartitions.clear();
  }

  boolean hasPendingWrite() {
    return pendingWrite != null;
  }

  boolean hasEndedWrite() {
    return pendingWrite != null && pendingWrite.writtenRanges().isDone();
  }

  /**
   * Waits for the pending write, and then commits the group's offsets. After an exception, a later
   * write covers the same completions.
   *
   * @param awaitsCommit whether to wait for the commit of the group's offsets too
   */
  void finishWrite(boolean awaitsCommit) {
    Write write = requireNonNull(pendingWrite);
    pendingWrite = null;
    try {
      Map<TopicPartition, OffsetAndMetadata> writtenRanges =
          RangeStore.awaitResult(write.writtenRanges());
      Map<TopicPartition, OffsetAndMetadata> groupOffsets = new HashMap<>();
      write
          .updates()
          .forEach(
              (partition, update) -> {
                if (update.progress().equals(progress.get(partition))) {
                  groupOffsets.put(partition, update.groupOffset());
                  lastStoredOffsets.compute(partition, writtenRanges::getOrDefault);
                }
              });
      commitGroupOffsets(groupOffsets, awaitsCommit);
    } catch (CommitFailedException | RebalanceInProgressException rebalance) {
      // A next owner finds these records in the completed ranges. Otherwise this one commits later.
      changedPartitions.addAll(write.updates().keySet());
      LoggerFactory.getLogger(AtMostOnceConsumer.class)
          .debug("A rebalance prevented an offset commit", rebalance);
    } catch (InterruptException interrupt) {
      pendingWrite = write;
      throw interrupt;
    } catch (RuntimeException failure) {
      changedPartitions.addAll(write.updates().keySet());
      throw failure;
    }
  }

  private void commitGroupOffsets(
      Map<TopicPartition, OffsetAndMetadata> offsets, boolean awaitsCommit) {
    if (awaitsCommit || hasFailedCommit) {
      source.commitSync(offsets);
      hasFailedCommit = false;
      return;
    }
    source.commitAsync(
        offsets,
        (unused, failure) -> {
          if (failure != null) {
            hasFailedCommit = true;
            changedPartitions.addAll(offsets.keySet());
          }
        });
  }

  boolean hasChanges() {
    return !changedPartitions.isEmpty();
  }

  boolean isAssigned(TopicPartition partition) {
    return assignedPartitions.contains(partition);
  }

  void addPartitions(Collection<TopicPartition> partitions) {
    removePartitions(partitions);
    assignedPartitions.addAll(partitions);
    topicIds.putAll(findTopicIds(partitions));
  }

  void removePartitions(Collection<TopicPartition> partitions) {
    partitions.forEach(topicIds::remove);
    partitions.forEach(ranges::remove);
    partitions.forEach(lastStoredOffsets::remove);
    partitions.forEach(progress::remove);
    partitions.forEach(assignedPartitions::remove);
  }

  /**
   * A consumer that was paused during a poll must not replace its successor's longer range. The
   * store's thread calls this.
   */
  private boolean hasSuccessor(Update update, @Nullable OffsetAndMetadata stored) {
    return !Objects.equals(stored, update.lastStoredRange())
        && CompletedRange.decodeRange(clusterId, stored)
            .filter(range -> range.matchesTopic(update.topicId()))
            .filter(range -> range.endOffset() >= update.range().offset())
            .isPresent();
  }

  private void resetPartition(TopicPartition partition) {
    ranges.remove(partition);
    rewindPartition(partition);
  }

  private void rewindPartition(TopicPartition partition) {
    source.seekToBeginning(List.of(partition));
    progress.put(partition, new ReadProgress(0));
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
