package io.verdict.client.consumer;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * For each partition, a range of offsets whose records were all processed or reconciled. It keeps a
 * replay from reporting the whole history for reconciliation. The ranges are stored as the offsets
 * of a second group, which a reset of the first does not touch.
 *
 * <p>A range has a start, because an operator may have skipped records. Every range ever stored
 * remains true, so a lost or overwritten one only causes more reconciliation.
 */
final class CompletedRanges implements ConsumerRebalanceListener {
  private static final Pattern START_OFFSET = Pattern.compile("\\d{1,18}");

  private final Consumer<?, ?> source;
  private final Consumer<?, ?> store;
  private final Map<TopicPartition, Range> ranges = new HashMap<>();

  /** From where this consumer has read each partition without a gap. */
  private final Map<TopicPartition, Long> startOffsets = new HashMap<>();

  /** The end is exclusive. */
  private record Range(long startOffset, long endOffset) {
    /** Returns the union if it has no gap, and otherwise the later range. */
    Range mergeRange(Range other) {
      if (startOffset > other.startOffset) {
        return other.mergeRange(this);
      }
      return endOffset < other.startOffset
          ? other
          : new Range(startOffset, Math.max(endOffset, other.endOffset));
    }
  }

  CompletedRanges(Consumer<?, ?> source, Consumer<?, ?> store) {
    this.source = source;
    this.store = store;
  }

  /** Reads the ranges of the partitions that return their first records since their assignment. */
  void loadRanges(ConsumerRecords<?, ?> records) {
    Set<TopicPartition> partitions = new HashSet<>(records.partitions());
    partitions.removeIf(startOffsets::containsKey);
    if (partitions.isEmpty()) {
      return;
    }
    Map<TopicPartition, OffsetAndMetadata> groupOffsets = source.committed(partitions);
    Map<TopicPartition, OffsetAndMetadata> storedOffsets = store.committed(partitions);
    for (TopicPartition partition : partitions) {
      OffsetAndMetadata stored = storedOffsets.get(partition);
      if (stored != null && START_OFFSET.matcher(stored.metadata()).matches()) {
        ranges.put(partition, new Range(Long.parseLong(stored.metadata()), stored.offset()));
      }
      // Only aborted or deleted records lie between the group's offset and the first record.
      long firstOffset = records.records(partition).get(0).offset();
      OffsetAndMetadata groupOffset = groupOffsets.get(partition);
      startOffsets.put(
          partition,
          groupOffset == null ? firstOffset : Math.min(firstOffset, groupOffset.offset()));
    }
  }

  /** Several threads may call this while no other method runs. */
  boolean containsRecord(ConsumerRecord<?, ?> record) {
    Range range = ranges.get(new TopicPartition(record.topic(), record.partition()));
    return range != null
        && range.startOffset() <= record.offset()
        && record.offset() < range.endOffset();
  }

  /** Requires that every record before {@code endOffsets} that this consumer polled is complete. */
  void storeRanges(Map<TopicPartition, OffsetAndMetadata> endOffsets) {
    Map<TopicPartition, OffsetAndMetadata> storedOffsets = new HashMap<>();
    endOffsets.forEach(
        (partition, end) -> {
          Range added =
              new Range(Objects.requireNonNull(startOffsets.get(partition)), end.offset());
          Range range = ranges.merge(partition, added, Range::mergeRange);
          storedOffsets.put(
              partition,
              new OffsetAndMetadata(range.endOffset(), Long.toString(range.startOffset())));
        });
    store.commitSync(storedOffsets);
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    onPartitionsRevoked(partitions);
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    partitions.forEach(ranges::remove);
    partitions.forEach(startOffsets::remove);
  }
}
