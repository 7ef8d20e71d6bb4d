package io.verdict.protocol.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads untrusted bytes. Every failure is a {@link MalformedDataException}. */
public final class ByteReader {
  private static final int MAX_NESTING_DEPTH = 32;
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  private final byte[] array;
  private final int limit;
  private int position;
  private int nestingDepth;
  private int endedRecordCount;
  private @Nullable FieldSection fieldSection;

  ByteReader(byte[] array, int offset, int length) {
    this.array = array;
    this.position = offset;
    this.limit = offset + length;
  }

  int getRemainingBytes() {
    return limit - position;
  }

  /** Reads a value that takes all remaining bytes, with its field section if it has one. */
  @Nullable Object readRootValue(Format format, String name) {
    int markerEnd = position + FieldSection.MARKER.length;
    if (markerEnd <= limit
        && array[position] == FieldSection.MARKER[0]
        && array[position + 1] == FieldSection.MARKER[1]
        && format.startsWithVarint()) {
      position = markerEnd;
      fieldSection = new FieldSection(readSlice());
    }
    Object value = format.read(this);
    if (position < limit) {
      throw new MalformedDataException(getRemainingBytes() + " unexpected bytes follow " + name);
    }
    if (fieldSection != null) {
      fieldSection.skipRemainingFields();
    }
    return value;
  }

  /**
   * Returns a reader of a field of the current record, whose untagged components have been read.
   */
  @Nullable ByteReader findTaggedField(int tag) {
    ByteReader field = fieldSection == null ? null : fieldSection.findField(endedRecordCount, tag);
    if (field != null) {
      field.nestingDepth = nestingDepth;
    }
    return field;
  }

  /** Reads a length, and returns a reader of that many following bytes. */
  ByteReader readSlice() {
    int length = readLength();
    return new ByteReader(array, advancePosition(length), length);
  }

  /** Bounds the stack depth that a recursive type can reach. */
  public void enterRecord() {
    if (++nestingDepth > MAX_NESTING_DEPTH) {
      throw new MalformedDataException("Records are nested deeper than " + MAX_NESTING_DEPTH);
    }
  }

  public void exitRecord() {
    nestingDepth--;
    endedRecordCount++;
  }

  public boolean readBoolean() {
    return readIndex(2) == 1;
  }

  public byte readByte() {
    return array[advancePosition(1)];
  }

  public short readShort() {
    return (short) checkRange(readLong(), Short.MIN_VALUE, Short.MAX_VALUE);
  }

  public int readInt() {
    return (int) checkRange(readLong(), Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  public long readLong() {
    long zigzag = readUnsigned();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  public double readDouble() {
    return Double.longBitsToDouble(readFixedLong());
  }

  public UUID readUuid() {
    return new UUID(readFixedLong(), readFixedLong());
  }

  public String readString() {
    int length = readLength();
    int start = advancePosition(length);
    String value = new String(array, start, length, StandardCharsets.UTF_8);
    // The decoder replaces invalid sequences, which would make different keys equal.
    if (value.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      byte[] encoded = value.getBytes(StandardCharsets.UTF_8);
      if (!Arrays.equals(encoded, 0, encoded.length, array, start, position)) {
        throw new MalformedDataException("String is not valid UTF-8");
      }
    }
    return value;
  }

  public byte[] readBytes() {
    int start = advancePosition(readLength());
    return Arrays.copyOfRange(array, start, position);
  }

  public int[] readInts() {
    int[] values = new int[readLength()];
    for (int index = 0; index < values.length; index++) {
      values[index] = readInt();
    }
    return values;
  }

  public long[] readLongs() {
    long[] values = new long[readLength()];
    byte[] source = array;
    int offset = position;
    int index = 0;
    // These values cannot pass the limit, so their bytes need no check of it.
    for (int maxOffset = limit - ByteWriter.MAX_VARINT_BYTES;
        index < values.length && offset <= maxOffset;
        index++) {
      long nextByte = source[offset++];
      long zigzag = nextByte & 0x7F;
      for (int shift = 7; nextByte < 0; shift += 7) {
        nextByte = shift < 63 ? source[offset++] : checkRange(source[offset++], 0, 1);
        zigzag |= (nextByte & 0x7F) << shift;
      }
      values[index] = (zigzag >>> 1) ^ -(zigzag & 1);
    }
    position = offset;
    for (; index < values.length; index++) {
      values[index] = readLong();
    }
    return values;
  }

  /** Reads an element count. Every element takes at least one byte, which bounds allocation. */
  int readLength() {
    long length = readUnsigned();
    return (int) checkRange(length, 0, getRemainingBytes());
  }

  /** Reads an unsigned number below {@code bound}. */
  int readIndex(int bound) {
    return (int) checkRange(readUnsigned(), 0, bound - 1);
  }

  private long readUnsigned() {
    int start = position;
    if (limit - start < Long.BYTES) {
      return readUnsignedBytes(0, 0);
    }
    long word = (long) ByteWriter.VARINT_WORD.get(array, start);
    if ((word & 0x80) == 0) {
      position = start + 1;
      return word & 0x7F;
    }
    long endBits = ~word & ByteWriter.CONTINUATION_BITS;
    if (endBits == 0) {
      position = start + Long.BYTES;
      return readUnsignedBytes(packGroups(word), 7 * Long.BYTES);
    }
    position = start + (Long.numberOfTrailingZeros(endBits) >>> 3) + 1;
    return packGroups(word & (endBits ^ (endBits - 1)));
  }

  /** Concatenates the low 7 bits of each byte of {@code word}. */
  private static long packGroups(long word) {
    long pairs = (word & 0x007F007F007F007FL) | (word & 0x7F007F007F007F00L) >>> 1;
    long quads = (pairs & 0x00003FFF00003FFFL) | (pairs & 0x3FFF00003FFF0000L) >>> 2;
    return (quads & 0x000000000FFFFFFFL) | (quads & 0x0FFFFFFF00000000L) >>> 4;
  }

  /** Continues a varint whose {@code startShift} lowest bits are {@code lowBits}. */
  private long readUnsignedBytes(long lowBits, int startShift) {
    long value = lowBits;
    for (int shift = startShift; shift < 63; shift += 7) {
      byte nextByte = readByte();
      value |= (nextByte & 0x7FL) << shift;
      if (nextByte >= 0) {
        return value;
      }
    }
    return value | checkRange(readByte(), 0, 1) << 63;
  }

  private long readFixedLong() {
    return (long) ByteWriter.FIXED_LONG.get(array, advancePosition(Long.BYTES));
  }

  /** Skips {@code byteCount} bytes and returns the position of the first. */
  private int advancePosition(int byteCount) {
    int start = position;
    if (limit - start < byteCount) {
      throw new MalformedDataException("Input ends in the middle of a value");
    }
    position = start + byteCount;
    return start;
  }

  private static long checkRange(long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw createRangeError(value, minimum, maximum);
    }
    return value;
  }

  private static MalformedDataException createRangeError(long value, long minimum, long maximum) {
    return new MalformedDataException(
        "Value " + value + " is outside the range from " + minimum + " to " + maximum);
  }
}
