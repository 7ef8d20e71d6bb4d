package io.verdict.protocol.codec;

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

  private static final int INITIAL_CAPACITY = 1024;
  private static final int MAX_RETAINED_CAPACITY = 2 << 20;
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] array = new byte[INITIAL_CAPACITY];
  private int size;
  private final @Nullable Consumer<ByteBuffer> sink;

  public ByteWriter() {
    sink = null;
  }

  /** Creates a writer that passes its contents to {@code sink} instead of growing. */
  ByteWriter(Consumer<ByteBuffer> sink) {
    this.sink = sink;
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
    byte[] target = array;
    int position = size;
    long remainingBits = value;
    while ((remainingBits & ~0x7FL) != 0) {
      target[position++] = (byte) (remainingBits | 0x80);
      remainingBits >>>= 7;
    }
    target[position++] = (byte) remainingBits;
    size = position;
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
