package io.verdict.client.consumer;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toCollection;

import io.verdict.client.VerdictAdmin;
import io.verdict.client.kafka.KafkaProperties;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Declares which records of a mirrored topic an {@link AtMostOnceConsumer} group has processed on
 * the source cluster. The group starts at the cutover offsets, and calls no handler for an earlier
 * record, even in a replay.
 *
 * <p>Each method takes a client's connection properties, and returns the declared offsets by
 * partition. It omits a partition in which the group has passed a declared cutover, and changes
 * nothing there. It throws {@link IllegalStateException} while the group has members.
 */
public final class Cutover {
  private Cutover() {}

  /** Declares that the group has processed every record that {@code topic} has now. */
  public static SortedMap<Integer, Long> declareEndOffsets(
      Map<?, ?> properties, String groupId, String topic) {
    return declareCutover(
        properties, groupId, topic, /* expectsNoOffsets= */ false, endOffsets -> endOffsets);
  }

  /**
   * Declares that the group has processed no record of {@code topic}.
   *
   * @throws IllegalArgumentException if the group's offsets or its cutover contradict that
   */
  public static SortedMap<Integer, Long> declareNone(
      Map<?, ?> properties, String groupId, String topic) {
    return declareCutover(
        properties,
        groupId,
        topic,
        /* expectsNoOffsets= */ true,
        endOffsets -> {
          Map<Integer, Long> offsets = new HashMap<>(endOffsets);
          offsets.replaceAll((partition, endOffset) -> 0L);
          return offsets;
        });
  }

  /**
   * Declares each partition's first unprocessed offset in this cluster.
   *
   * @throws IllegalArgumentException unless {@code offsets} has one for each partition, from 0 to
   *     its end offset
   */
  public static SortedMap<Integer, Long> declareOffsets(
      Map<?, ?> properties, String groupId, String topic, Map<Integer, Long> offsets) {
    return declareCutover(
        properties,
        groupId,
        topic,
        /* expectsNoOffsets= */ false,
        endOffsets -> checkOffsets(topic, offsets, endOffsets));
  }

  static Set<TopicPartition> listPartitions(Consumer<?, ?> consumer, String topic) {
    return consumer.partitionsFor(topic).stream()
        .map(info -> new TopicPartition(topic, info.partition()))
        .collect(toCollection(HashSet::new));
  }

  private static SortedMap<Integer, Long> declareCutover(
      Map<?, ?> properties,
      String groupId,
      String topic,
      boolean expectsNoOffsets,
      UnaryOperator<Map<Integer, Long>> selectOffsets) {
    KafkaProperties source = new KafkaProperties(properties);
    try (VerdictAdmin admin = VerdictAdmin.open(source.getConnectionProperties());
        Consumer<?, ?> group = OffsetGroups.openGroup(source, groupId);
        Consumer<?, ?> store = OffsetGroups.openRangeStore(source, groupId)) {
      UUID clusterId = admin.describeCluster().clusterId();
      UUID topicId = admin.describeTopic(topic).topicId();
      if (expectsNoOffsets) {
        checkNothingProcessed(group, store, clusterId, topic, topicId);
      }
      return storeCutover(group, store, clusterId, topic, topicId, selectOffsets);
    } catch (CommitFailedException failure) {
      throw new IllegalStateException(
          "Group '%s' has members. Stop its consumers, and wait until they have left it"
              .formatted(groupId));
    }
  }

  /**
   * The records below another consumer's offsets or below a cutover have no claims, so a rewind
   * repeats them.
   */
  static void checkNothingProcessed(
      Consumer<?, ?> group, Consumer<?, ?> store, UUID clusterId, String topic, UUID topicId) {
    Set<TopicPartition> partitions = listPartitions(group, topic);
    Map<TopicPartition, OffsetAndMetadata> groupOffsets = group.committed(partitions);
    Map<TopicPartition, OffsetAndMetadata> storedOffsets = store.committed(partitions);
    SortedMap<Integer, Long> processedOffsets = new TreeMap<>();
    group
        .beginningOffsets(partitions)
        .forEach(
            (partition, startOffset) -> {
              OffsetAndMetadata offset = groupOffsets.get(partition);
              Optional<CompletedRange> copy = CompletedRange.decodeCopy(clusterId, offset);
              long processedOffset =
                  Stream.of(
                          copy, CompletedRange.decodeRange(clusterId, storedOffsets.get(partition)))
                      .flatMap(Optional::stream)
                      .filter(range -> range.matchesTopic(topicId))
                      .mapToLong(CompletedRange::getCutoverOffset)
                      .reduce(offset == null || copy.isPresent() ? 0 : offset.offset(), Math::max);
              processedOffsets.put(
                  partition.partition(), processedOffset > startOffset ? processedOffset : 0);
            });
    if (processedOffsets.values().stream().anyMatch(offset -> offset > 0)) {
      throw new IllegalArgumentException(
          "The group has offsets or a cutover in topic '%s'. To continue at them, declare --offsets %s"
              .formatted(
                  topic,
                  processedOffsets.entrySet().stream()
                      .map(Object::toString)
                      .collect(joining(","))));
    }
  }

  /** {@code selectOffsets} maps the end offsets to the cutover offsets. */
  static SortedMap<Integer, Long> storeCutover(
      Consumer<?, ?> group,
      Consumer<?, ?> store,
      UUID clusterId,
      String topic,
      UUID topicId,
      UnaryOperator<Map<Integer, Long>> selectOffsets) {
    Set<TopicPartition> partitions = listPartitions(group, topic);
    Map<Integer, Long> endOffsets = new TreeMap<>();
    group.endOffsets(partitions).forEach((key, offset) -> endOffsets.put(key.partition(), offset));
    SortedMap<Integer, Long> offsets = new TreeMap<>(selectOffsets.apply(endOffsets));
    Map<Integer, CompletedRange> progress = new HashMap<>();
    Map<TopicPartition, OffsetAndMetadata> storedOffsets = store.committed(partitions);
    Map<TopicPartition, OffsetAndMetadata> groupOffsets = group.committed(partitions);
    for (TopicPartition partition : partitions) {
      Stream.of(
              CompletedRange.decodeRange(clusterId, storedOffsets.get(partition)),
              CompletedRange.decodeCopy(clusterId, groupOffsets.get(partition)))
          .flatMap(Optional::stream)
          .filter(range -> range.matchesTopic(topicId))
          .filter(range -> range.endOffset() > range.getCutoverOffset())
          .forEachOrdered(range -> progress.put(partition.partition(), range));
    }
    // A repeated declaration must not mark a running group's backlog as processed.
    offsets
        .keySet()
        .removeIf(index -> progress.containsKey(index) && progress.get(index).hasCutover());
    Map<TopicPartition, Long> startOffsets = group.beginningOffsets(partitions);
    Map<TopicPartition, OffsetAndMetadata> ranges = new HashMap<>();
    offsets.forEach(
        (index, offset) -> {
          TopicPartition partition = new TopicPartition(topic, index);
          long cutoverOffset = Math.max(offset, requireNonNull(startOffsets.get(partition)));
          CompletedRange earlier = progress.get(index);
          CompletedRange declared =
              earlier == null
                  ? CompletedRange.createCutover(topicId, cutoverOffset)
                  : earlier.addCutover(topicId, cutoverOffset);
          ranges.put(partition, declared.encodeRange(clusterId));
        });
    // The first commit fails if the group has members, and then nothing is declared.
    group.commitSync(ranges);
    store.commitSync(ranges);
    return offsets;
  }

  private static Map<Integer, Long> checkOffsets(
      String topic, Map<Integer, Long> offsets, Map<Integer, Long> endOffsets) {
    if (!offsets.keySet().equals(endOffsets.keySet())) {
      throw new IllegalArgumentException(
          "Topic '%s' needs an offset for each of its partitions 0 to %d, but got offsets for %s"
              .formatted(topic, endOffsets.size() - 1, new TreeMap<>(offsets).keySet()));
    }
    offsets.forEach(
        (partition, offset) -> {
          long endOffset = requireNonNull(endOffsets.get(partition));
          if (offset < 0 || offset > endOffset) {
            throw new IllegalArgumentException(
                "The offset of %s-%d must be from 0 to its end offset %d, but is %d"
                    .formatted(topic, partition, endOffset, offset));
          }
        });
    return offsets;
  }
}
