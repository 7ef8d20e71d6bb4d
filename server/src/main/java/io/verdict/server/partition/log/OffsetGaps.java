package io.verdict.server.partition.log;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The offsets that recoveries have skipped in a partition. Consumers may hold the offsets of lost
 * records, and would skip any new record that reused one.
 */
public final class OffsetGaps {
  /** In offset order, and never adjacent. */
  private final List<Gap> gaps;

  /** Offsets without records; {@code endOffset} is exclusive. */
  public record Gap(long startOffset, long endOffset) {}

  OffsetGaps(List<Gap> gaps) {
    this.gaps = new ArrayList<>(gaps);
  }

  /**
   * Returns an offset above those of all lost records, whose end no survivor knows. It is the time
   * in microseconds, so it also exceeds a lost gap and a million records per second since then.
   */
  public static long computeUnusedOffset(long wallClockMillis) {
    return TimeUnit.MILLISECONDS.toMicros(wallClockMillis);
  }

  void addGap(long startOffset, long endOffset) {
    Gap merged = new Gap(skipGapBackward(startOffset), endOffset);
    gaps.removeIf(gap -> gap.startOffset() == merged.startOffset());
    gaps.add(merged);
  }

  /** Returns the end of the gap that contains {@code offset}, or else {@code offset}. */
  public long skipGap(long offset) {
    for (int index = 0; index < gaps.size(); index++) {
      Gap gap = gaps.get(index);
      if (gap.startOffset() <= offset && offset < gap.endOffset()) {
        return gap.endOffset();
      }
    }
    return offset;
  }

  /**
   * Returns the start of the gap that contains {@code endOffset - 1}, or else {@code endOffset}.
   */
  public long skipGapBackward(long endOffset) {
    for (Gap gap : gaps) {
      if (gap.startOffset() < endOffset && endOffset <= gap.endOffset()) {
        return gap.startOffset();
      }
    }
    return endOffset;
  }

  /**
   * Returns whether a recovery has followed the log end {@code offset}. A gap's start does not show
   * that, because {@link #addGap} extends a gap that no write follows.
   */
  public boolean hasGapEndingAbove(long offset) {
    return gaps.stream().anyMatch(gap -> gap.endOffset() > offset);
  }

  List<Gap> listGaps() {
    return List.copyOf(gaps);
  }
}
