package io.verdict.client.consumer;

import io.verdict.client.consumer.CompletedRange.Identity;
import io.verdict.client.consumer.OffsetIntervals.Interval;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * The offsets of one partition that this consumer has read without a gap, and which of their
 * records are incomplete. Its size depends only on the latter.
 */
final class ReadProgress {
  /** Where reading continues to get a record, and the leader epoch of the record before it. */
  private record Position(long offset, Optional<Integer> leaderEpoch) {}

  private final NavigableMap<Long, Position> incompleteRecords = new TreeMap<>();
  private long startOffset;
  private Position next;

  /** The offset after the last completed record. */
  private long completedEndOffset;

  private long lastLeaderEpoch = -1;
  private long maxTimestamp = ConsumerRecord.NO_TIMESTAMP;

  ReadProgress(long startOffset) {
    this.startOffset = startOffset;
    next = new Position(startOffset, Optional.empty());
  }

  /**
   * Forgets the records from {@code offset} on, which a restore or a recovery has replaced. Returns
   * the offset from which the next record is read.
   */
  long rewindToOffset(long offset) {
    if (offset < next.offset()) {
      incompleteRecords.tailMap(offset).clear();
      startOffset = Math.min(startOffset, offset);
      completedEndOffset = Math.min(completedEndOffset, offset);
      next = new Position(offset, Optional.empty());
    }
    return next.offset();
  }

  /** Returns the action that marks {@code record} as complete. */
  Runnable addRecord(ConsumerRecord<?, ?> record) {
    long offset = record.offset();
    Position position = new Position(next.offset(), next.leaderEpoch());
    incompleteRecords.put(offset, position);
    next = new Position(offset + 1, record.leaderEpoch());
    // Kafka's consumer reports no leader epoch for a record that it cannot deserialize.
    lastLeaderEpoch = record.leaderEpoch().orElse(Integer.MAX_VALUE);
    maxTimestamp = Math.max(maxTimestamp, record.timestamp());
    return () -> removeRecord(offset, position);
  }

  /** Returns the group's offset, which precedes the first incomplete record. */
  OffsetAndMetadata getGroupOffset(String metadata) {
    Position position = getFirstIncompletePosition();
    return new OffsetAndMetadata(position.offset(), position.leaderEpoch(), metadata);
  }

  /** Each incomplete record excludes only its own offset, as {@link CompletionWindow} assumes. */
  CompletedRange createRange(UUID topicId, long cutoverOffset) {
    Stream.Builder<Interval> intervals = Stream.builder();
    long intervalEnd = completedEndOffset;
    for (long offset : incompleteRecords.headMap(intervalEnd, false).descendingKeySet()) {
      intervals.add(new Interval(offset + 1, intervalEnd));
      intervalEnd = offset;
    }
    return new CompletedRange(
        startOffset,
        getFirstIncompletePosition().offset(),
        OffsetIntervals.mergeIntervals(intervals.build()),
        new Identity(topicId, lastLeaderEpoch, maxTimestamp, cutoverOffset));
  }

  /** After a rewind, another record can have an equal offset and position. */
  @SuppressWarnings("ReferenceEquality")
  private void removeRecord(long offset, Position position) {
    if (incompleteRecords.get(offset) == position) {
      incompleteRecords.remove(offset);
      completedEndOffset = Math.max(completedEndOffset, offset + 1);
    }
  }

  private Position getFirstIncompletePosition() {
    return incompleteRecords.isEmpty() ? next : incompleteRecords.firstEntry().getValue();
  }
}
