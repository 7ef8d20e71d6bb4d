package io.verdict.protocol.codec;

import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.net.Versions;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A reusable, growing output buffer. {@link ByteReader} reads what it writes. */
public final class ByteWriter {
  static final VarHandle FIXED_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** Up to 8 bytes of a varint, which are then coded without a branch for each. */
  static final VarHandle VARINT_WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  static final long CONTINUATION_BITS = 0x8080808080808080L;

  /** In place of the reader's version, it makes a tagged field an error. */
  static final int UNKNOWN_VERSION = 0;

  private static final byte[] EMPTY_SECTION = {};
  private static final int INITIAL_CAPACITY = 1024;
  private static final int FIELD_CAPACITY = 32;
  private static final int MAX_RETAINED_CAPACITY = 2 << 20;
  static final int MAX_VARINT_BYTES = 10;

  private byte[] array;
  private int size;
  private final @Nullable Consumer<ByteBuffer> sink;

  // The state of the current root value.
  private int readerVersion;
  private int endedRecordCount;
  private @Nullable ByteWriter taggedFields;

  public ByteWriter() {
    this(null, INITIAL_CAPACITY);
  }

  /** Creates a writer that passes its contents to {@code sink} instead of growing. */
  ByteWriter(Consumer<ByteBuffer> sink) {
    this(sink, INITIAL_CAPACITY);
  }

  private ByteWriter(@Nullable Consumer<ByteBuffer> sink, int capacity) {
    this.sink = sink;
    this.array = new byte[capacity];
  }

  /** Returns the backing array, which is valid until the next write or {@link #clear}. */
  public byte[] getArray() {
    return array;
  }

  public int getSize() {
    return size;
  }

  /** Discards the contents, and the memory that an unusually large value needed. */
  public void clear() {
    size = 0;
    if (array.length > MAX_RETAINED_CAPACITY) {
      array = new byte[INITIAL_CAPACITY];
    }
  }

  /** Appends {@code byteCount} undefined bytes, and returns the index of the first. */
  public int skipBytes(int byteCount) {
    reserveBytes(byteCount);
    size += byteCount;
    return size - byteCount;
  }

  /** Appends a value, after its field section if it has one. This writer must have no sink. */
  void writeRootValue(Format format, Object value, int version) {
    int start = size;
    byte[] section = writeUntaggedPart(format, value, version);
    if (section.length > 0) {
      reserveBytes(section.length);
      System.arraycopy(array, start, array, start + section.length, size - start);
      System.arraycopy(section, 0, array, start, section.length);
      size += section.length;
    }
  }

  /**
   * Appends a value without its tagged fields, and returns its field section, which may be empty.
   */
  byte[] writeUntaggedPart(Format format, Object value, int version) {
    readerVersion = version;
    endedRecordCount = 0;
    taggedFields = null;
    format.write(this, value);
    return takeFieldSection(format);
  }

  private byte[] takeFieldSection(Format format) {
    ByteWriter fields = taggedFields;
    if (fields == null) {
      return EMPTY_SECTION;
    }
    taggedFields = null;
    if (!format.startsWithVarint()) {
      throw new InvariantViolation(
          "A value that starts with a byte, a double or a UUID cannot have tagged fields");
    }
    ByteWriter section = new ByteWriter(null, FIELD_CAPACITY);
    for (byte markerByte : FieldSection.MARKER) {
      section.writeByte(markerByte);
    }
    section.writeBytes(fields.copyBytes());
    return section.copyBytes();
  }

  /** Adds a field of the current record, whose untagged components have been written. */
  void writeTaggedField(int tag, Format format, Object value) {
    if (readerVersion == UNKNOWN_VERSION) {
      throw new IllegalArgumentException(
          "Tagged field " + tag + " is set, so Codec.encode needs the reader's version");
    }
    if (readerVersion >= Versions.V4) {
      ByteWriter field = new ByteWriter(null, FIELD_CAPACITY);
      field.writeRootValue(format, value, readerVersion);
      if (taggedFields == null) {
        taggedFields = new ByteWriter(null, FIELD_CAPACITY);
      }
      taggedFields.writeUnsigned(endedRecordCount);
      taggedFields.writeUnsigned(tag);
      taggedFields.writeBytes(field.copyBytes());
    }
  }

  public void exitRecord() {
    endedRecordCount++;
  }

  byte[] copyBytes() {
    return Arrays.copyOf(array, size);
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? (byte) 1 : 0);
  }

  public void writeByte(byte value) {
    reserveBytes(1);
    array[size++] = value;
  }

  public void writeShort(short value) {
    writeLong(value);
  }

  public void writeInt(int value) {
    writeLong(value);
  }

  public void writeLong(long value) {
    writeUnsigned((value << 1) ^ (value >> 63));
  }

  public void writeDouble(double value) {
    writeFixedLong(Double.doubleToRawLongBits(value));
  }

  public void writeUuid(UUID value) {
    writeFixedLong(value.getMostSignificantBits());
    writeFixedLong(value.getLeastSignificantBits());
  }

  public void writeString(String value) {
    writeBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  public void writeBytes(byte[] value) {
    writeUnsigned(value.length);
    if (sink != null && value.length > array.length) {
      flushToSink();
      sink.accept(ByteBuffer.wrap(value));
      return;
    }
    reserveBytes(value.length);
    System.arraycopy(value, 0, array, size, value.length);
    size += value.length;
  }

  public void writeInts(int[] values) {
    writeUnsigned(values.length);
    for (int value : values) {
      writeInt(value);
    }
  }

  public void writeLongs(long[] values) {
    writeUnsigned(values.length);
    for (long value : values) {
      writeLong(value);
    }
  }

  void writeUnsigned(long value) {
    reserveBytes(MAX_VARINT_BYTES);
    int start = size;
    if (value >>> 7 == 0) {
      array[start] = (byte) value;
      size = start + 1;
    } else if (value >>> 56 == 0) {
      int byteCount = (Long.SIZE + 6 - Long.numberOfLeadingZeros(value)) / 7;
      long continuationBits = CONTINUATION_BITS >>> (Byte.SIZE * (Long.BYTES + 1 - byteCount));
      VARINT_WORD.set(array, start, spreadGroups(value) | continuationBits);
      size = start + byteCount;
    } else {
      VARINT_WORD.set(array, start, spreadGroups(value) | CONTINUATION_BITS);
      // The value's highest bit is both the ninth byte's continuation bit and the tenth byte.
      array[start + 8] = (byte) (value >>> 56);
      array[start + 9] = 1;
      size = start + 9 + (int) (value >>> 63);
    }
  }

  /** Puts each 7 of the lowest 56 bits of {@code value} in a byte of its own. */
  private static long spreadGroups(long value) {
    long quads = (value & 0x000000000FFFFFFFL) | (value << 4 & 0x0FFFFFFF00000000L);
    long pairs = (quads & 0x00003FFF00003FFFL) | (quads << 2 & 0x3FFF00003FFF0000L);
    return (pairs & 0x007F007F007F007FL) | (pairs << 1 & 0x7F007F007F007F00L);
  }

  private void writeFixedLong(long value) {
    reserveBytes(Long.BYTES);
    FIXED_LONG.set(array, size, value);
    size += Long.BYTES;
  }

  void flushToSink() {
    if (sink != null) {
      sink.accept(ByteBuffer.wrap(array, 0, size));
      size = 0;
    }
  }

  private void reserveBytes(int byteCount) {
    if (array.length - size < byteCount) {
      flushOrGrow(byteCount);
    }
  }

  private void flushOrGrow(int byteCount) {
    flushToSink();
    if (array.length - size < byteCount) {
      array = Arrays.copyOf(array, Math.max(Math.addExact(size, byteCount), array.length * 2));
    }
  }
}
