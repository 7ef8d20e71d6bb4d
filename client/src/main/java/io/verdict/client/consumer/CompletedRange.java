package io.verdict.client.consumer;

import static java.util.Objects.requireNonNull;

import io.verdict.client.consumer.OffsetIntervals.Interval;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Offsets of one partition whose records were all processed or reconciled. The end is exclusive.
 *
 * @param laterOffsets the completed offsets beyond the incomplete record at the end
 * @param identity null if release 0.2 stored the range, which then has no later offsets
 */
record CompletedRange(
    long startOffset, long endOffset, OffsetIntervals laterOffsets, @Nullable Identity identity) {
  static final long NO_CUTOVER = -1;

  private static final String UUID_PATTERN = "\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";

  private static final Pattern METADATA =
      Pattern.compile(
          "(\\d{1,18})(?: ("
              + UUID_PATTERN
              + ") ("
              + UUID_PATTERN
              + ") (-?\\d{1,10}) (\\p{XDigit}{1,16})(?: (\\d{1,18}))?(?: \\+("
              + OffsetIntervals.PATTERN
              + "))?)?");

  /**
   * Tells the range's records from later ones at the same offsets, which a recreated topic, a
   * restore or a recovery causes.
   *
   * @param cutoverOffset the topic's records below it are complete even outside the range; {@link
   *     #NO_CUTOVER} without a declaration
   */
  record Identity(UUID topicId, long maxLeaderEpoch, long maxTimestamp, long cutoverOffset) {
    boolean matchesRecord(ConsumerRecord<?, ?> record) {
      return record.leaderEpoch().orElse(-1) <= maxLeaderEpoch
          && record.timestamp() <= maxTimestamp;
    }

    /** Leader epochs rise with the offset, and timestamps need not. */
    Identity appendRecords(long leaderEpoch, long timestamp) {
      return new Identity(topicId, leaderEpoch, Math.max(maxTimestamp, timestamp), cutoverOffset);
    }
  }

  /** Returns the empty range with which a group starts after its {@link Cutover}. */
  static CompletedRange createCutover(UUID topicId, long cutoverOffset) {
    return new CompletedRange(
        cutoverOffset,
        cutoverOffset,
        OffsetIntervals.EMPTY,
        new Identity(topicId, -1, ConsumerRecord.NO_TIMESTAMP, cutoverOffset));
  }

  /** Ignores the metadata of another cluster, which MirrorMaker copies with a translated offset. */
  static Optional<CompletedRange> decodeRange(UUID clusterId, @Nullable OffsetAndMetadata stored) {
    Matcher matcher = METADATA.matcher(stored == null ? "" : stored.metadata());
    if (stored == null
        || !matcher.matches()
        || (matcher.group(2) != null && !matcher.group(2).equals(clusterId.toString()))) {
      return Optional.empty();
    }
    Identity identity =
        matcher.group(2) == null
            ? null
            : new Identity(
                UUID.fromString(matcher.group(3)),
                Long.parseLong(matcher.group(4)),
                Long.parseUnsignedLong(matcher.group(5), 16),
                matcher.group(6) == null ? NO_CUTOVER : Long.parseLong(matcher.group(6)));
    return Optional.of(
        new CompletedRange(
            Long.parseLong(matcher.group(1)),
            stored.offset(),
            OffsetIntervals.decodeIntervals(Objects.requireNonNullElse(matcher.group(7), "")),
            identity));
  }

  /**
   * Decodes the copy in the consuming group's own offset. Another client may have written that
   * offset, so a bare number is not release 0.2's range.
   */
  static Optional<CompletedRange> decodeCopy(UUID clusterId, @Nullable OffsetAndMetadata stored) {
    return decodeRange(clusterId, stored).filter(range -> range.identity() != null);
  }

  boolean matchesTopic(UUID topicId) {
    return identity == null || identity.topicId().equals(topicId);
  }

  OffsetAndMetadata encodeRange(UUID clusterId) {
    return new OffsetAndMetadata(
        endOffset,
        identity == null
            ? Long.toString(startOffset)
            : startOffset
                + " "
                + clusterId
                + " "
                + identity.topicId()
                + " "
                + identity.maxLeaderEpoch()
                + " "
                + Long.toHexString(identity.maxTimestamp())
                // Release 0.3 ignores a range with either of these fields.
                + (hasCutover() ? " " + identity.cutoverOffset() : "")
                + (laterOffsets.intervals().isEmpty()
                    ? ""
                    : " +" + laterOffsets.encodeIntervals()));
  }

  long getCutoverOffset() {
    return identity == null ? NO_CUTOVER : identity.cutoverOffset();
  }

  boolean hasCutover() {
    return getCutoverOffset() != NO_CUTOVER;
  }

  /** Adds a cutover to a group that had started without one. Its progress remains complete. */
  CompletedRange addCutover(UUID topicId, long cutoverOffset) {
    if (identity == null || cutoverOffset >= endOffset) {
      return createCutover(topicId, Math.max(cutoverOffset, endOffset));
    }
    return new CompletedRange(
        startOffset,
        endOffset,
        laterOffsets,
        new Identity(topicId, identity.maxLeaderEpoch(), identity.maxTimestamp(), cutoverOffset));
  }

  boolean containsOffset(long offset) {
    return offset < getCutoverOffset()
        || (startOffset <= offset && offset < endOffset)
        || laterOffsets.containsOffset(offset);
  }

  /** Returns the offset after the last completed one. */
  long getLastEndOffset() {
    return Math.max(endOffset, laterOffsets.getEndOffset());
  }

  /**
   * Ends this range before the first of {@code records} that has replaced a completed record. They
   * were read from {@code readOffset}.
   */
  CompletedRange excludeReplacedRecords(
      long readOffset, List<? extends ConsumerRecord<?, ?>> records) {
    long nextOffset = readOffset;
    for (ConsumerRecord<?, ?> record : records) {
      if (identity != null
          && record.offset() < getLastEndOffset()
          && !identity.matchesRecord(record)) {
        return new CompletedRange(
            Math.min(startOffset, nextOffset),
            Math.min(endOffset, nextOffset),
            OffsetIntervals.EMPTY,
            identity);
      }
      nextOffset = record.offset() + 1;
    }
    return this;
  }

  /**
   * Returns the union if it has no gap, and otherwise the later range. {@code added} has an
   * identity.
   */
  CompletedRange mergeRange(CompletedRange added) {
    if (endOffset < added.startOffset) {
      return added;
    }
    if (added.endOffset < startOffset) {
      return this;
    }
    Identity addedIdentity = requireNonNull(added.identity);
    Identity union = null;
    if (identity != null) {
      union =
          addedIdentity.appendRecords(
              (added.getLastEndOffset() >= getLastEndOffset() ? addedIdentity : identity)
                  .maxLeaderEpoch(),
              identity.maxTimestamp());
    } else if (added.endOffset >= endOffset) {
      union =
          addedIdentity.appendRecords(addedIdentity.maxLeaderEpoch(), System.currentTimeMillis());
    }
    long unionEnd = Math.max(endOffset, added.endOffset);
    List<Interval> laterIntervals = new ArrayList<>();
    if (union != null) {
      for (Interval interval :
          OffsetIntervals.mergeIntervals(
                  Stream.of(this, added).flatMap(range -> range.laterOffsets.intervals().stream()))
              .intervals()) {
        if (interval.startOffset() <= unionEnd) {
          unionEnd = Math.max(unionEnd, interval.endOffset());
        } else {
          laterIntervals.add(interval);
        }
      }
    }
    return new CompletedRange(
        Math.min(startOffset, added.startOffset),
        unionEnd,
        new OffsetIntervals(laterIntervals),
        union);
  }
}
