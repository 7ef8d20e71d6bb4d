package io.verdict.client.consumer;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** An immutable set of offsets, as ascending intervals that are neither empty nor adjacent. */
record OffsetIntervals(List<Interval> intervals) {
  static final OffsetIntervals EMPTY = new OffsetIntervals(List.of());
  static final String PATTERN = "[0-9a-z,]*";

  /** With a range's other fields, this fits the 4,096 characters of an offset's metadata. */
  static final int MAX_TEXT_LENGTH = 3_900;

  private static final int RADIX = Character.MAX_RADIX;

  /** The end is exclusive. */
  record Interval(long startOffset, long endOffset) {}

  static OffsetIntervals mergeIntervals(Stream<Interval> intervals) {
    List<Interval> merged = new ArrayList<>();
    intervals
        .filter(interval -> interval.startOffset() < interval.endOffset())
        .sorted(comparingLong(Interval::startOffset))
        .forEachOrdered(
            interval -> {
              int lastIndex = merged.size() - 1;
              if (lastIndex < 0 || merged.get(lastIndex).endOffset() < interval.startOffset()) {
                merged.add(interval);
              } else if (merged.get(lastIndex).endOffset() < interval.endOffset()) {
                merged.set(
                    lastIndex,
                    new Interval(merged.get(lastIndex).startOffset(), interval.endOffset()));
              }
            });
    return new OffsetIntervals(merged);
  }

  /** Requires a result of {@link #encodeIntervals}. */
  static OffsetIntervals decodeIntervals(String text) {
    String[] distances = text.split(",", -1);
    if (distances.length == 1 && !text.isEmpty()) {
      return PackedIntervals.decodeIntervals(text);
    }
    List<Interval> intervals = new ArrayList<>();
    long offset = 0;
    for (int index = 0; index + 1 < distances.length; index += 2) {
      long startOffset = offset + Long.parseLong(distances[index], RADIX);
      offset = startOffset + Long.parseLong(distances[index + 1], RADIX);
      intervals.add(new Interval(startOffset, offset));
    }
    return new OffsetIntervals(intervals);
  }

  /**
   * Writes each boundary's distance from the previous one, or else {@link PackedIntervals}. Only
   * intervals that release 0.4 has stored can exceed both; the last ones are then omitted.
   */
  String encodeIntervals() {
    StringBuilder text = new StringBuilder();
    long offset = 0;
    for (Interval interval : intervals) {
      String distances =
          (text.isEmpty() ? "" : ",")
              + Long.toString(interval.startOffset() - offset, RADIX)
              + ","
              + Long.toString(interval.endOffset() - interval.startOffset(), RADIX);
      if (text.length() + distances.length() > MAX_TEXT_LENGTH) {
        return PackedIntervals.encodeIntervals(this).orElseGet(text::toString);
      }
      text.append(distances);
      offset = interval.endOffset();
    }
    return text.toString();
  }

  boolean containsOffset(long offset) {
    return offset < getEndOffset()
        && intervals.stream()
            .anyMatch(
                interval -> interval.startOffset() <= offset && offset < interval.endOffset());
  }

  /** Returns 0 if the set is empty. */
  long getEndOffset() {
    return intervals.isEmpty() ? 0 : intervals.get(intervals.size() - 1).endOffset();
  }

  long countOffsets() {
    return intervals.stream()
        .mapToLong(interval -> interval.endOffset() - interval.startOffset())
        .sum();
  }
}
