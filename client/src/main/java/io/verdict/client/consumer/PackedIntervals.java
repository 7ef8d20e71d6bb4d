package io.verdict.client.consumer;

import io.verdict.client.consumer.OffsetIntervals.Interval;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Encodes completed offsets in a size that has a bound before they are known. Each incomplete
 * offset is a gap, and the number of completed offsets after each gap is stored as a Rice code.
 * Whatever {@link #fitsGaps fits} still does after any of its gaps are completed.
 *
 * <p>The text is in base 32: the first completed offset, the number of bits of each code's
 * remainder, and the codes. It has no comma, so release 0.4 reads it as no interval.
 */
final class PackedIntervals {
  private static final int RADIX = 32;
  private static final int DIGIT_BITS = 5;
  private static final int OFFSET_LENGTH = 13;
  private static final int HEADER_LENGTH = OFFSET_LENGTH + 1;
  private static final int MAX_BIT_COUNT =
      (OffsetIntervals.MAX_TEXT_LENGTH - HEADER_LENGTH) * DIGIT_BITS;

  private PackedIntervals() {}

  /**
   * @param span the number of offsets from the first gap to the last completed offset, inclusive
   */
  static boolean fitsGaps(long gapCount, long span) {
    return findRemainderBits(gapCount, span).isPresent();
  }

  /** Returns nothing if they do not fit. Requires at least one interval. */
  static Optional<String> encodeIntervals(OffsetIntervals offsets) {
    long firstOffset = offsets.intervals().get(0).startOffset();
    long span = offsets.getEndOffset() - firstOffset + 1;
    OptionalInt found = findRemainderBits(span - offsets.countOffsets(), span);
    if (found.isEmpty()) {
      return Optional.empty();
    }
    int remainderBits = found.getAsInt();
    BitSet bits = new BitSet();
    int bitCount = 0;
    long gapOffset = firstOffset - 1;
    for (Interval interval : offsets.intervals()) {
      for (; gapOffset < interval.startOffset() - 1; gapOffset++) {
        bitCount = writeCode(bits, bitCount, 0, remainderBits);
      }
      bitCount =
          writeCode(bits, bitCount, interval.endOffset() - interval.startOffset(), remainderBits);
      gapOffset = interval.endOffset();
    }
    String offsetDigits = Long.toString(firstOffset, RADIX);
    StringBuilder text = new StringBuilder("0".repeat(OFFSET_LENGTH - offsetDigits.length()));
    text.append(offsetDigits).append(Character.forDigit(remainderBits, RADIX));
    for (int index = 0; index < bitCount; index += DIGIT_BITS) {
      text.append(Character.forDigit((int) readBits(bits, index, DIGIT_BITS), RADIX));
    }
    return Optional.of(text.toString());
  }

  /** Requires a result of {@link #encodeIntervals}. */
  static OffsetIntervals decodeIntervals(String text) {
    long offset = Long.parseLong(text, 0, OFFSET_LENGTH, RADIX);
    int remainderBits = Character.digit(text.charAt(OFFSET_LENGTH), RADIX);
    BitSet bits = new BitSet();
    for (int index = HEADER_LENGTH; index < text.length(); index++) {
      int digit = Character.digit(text.charAt(index), RADIX);
      writeBits(bits, (index - HEADER_LENGTH) * DIGIT_BITS, digit, DIGIT_BITS);
    }
    List<Interval> intervals = new ArrayList<>();
    for (int index = 0; index < bits.length(); ) {
      int stopIndex = bits.nextSetBit(index);
      long length =
          ((long) (stopIndex - index) << remainderBits)
              | readBits(bits, stopIndex + 1, remainderBits);
      if (length > 0) {
        intervals.add(new Interval(offset, offset + length));
      }
      offset += length + 1;
      index = stopIndex + 1 + remainderBits;
    }
    return new OffsetIntervals(intervals);
  }

  private static OptionalInt findRemainderBits(long gapCount, long span) {
    for (int bits = 0; bits < RADIX && gapCount * (bits + 1) <= MAX_BIT_COUNT; bits++) {
      if (gapCount * (bits + 1) + ((span - gapCount) >> bits) <= MAX_BIT_COUNT) {
        return OptionalInt.of(bits);
      }
    }
    return OptionalInt.empty();
  }

  /** Writes the quotient as that many zeros, a one, and the remainder. Returns the next index. */
  private static int writeCode(BitSet bits, int index, long value, int remainderBits) {
    int stopIndex = index + (int) (value >> remainderBits);
    bits.set(stopIndex);
    writeBits(bits, stopIndex + 1, value, remainderBits);
    return stopIndex + 1 + remainderBits;
  }

  private static void writeBits(BitSet bits, int index, long value, int bitCount) {
    for (int bit = 0; bit < bitCount; bit++) {
      bits.set(index + bit, ((value >> bit) & 1) == 1);
    }
  }

  private static long readBits(BitSet bits, int index, int bitCount) {
    long[] words = bits.get(index, index + bitCount).toLongArray();
    return words.length == 0 ? 0 : words[0];
  }
}
