package io.verdict.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A thread-safe binary codec, derived from the declaration of {@code T}.
 *
 * <ul>
 *   <li>A record is its components in declaration order, without names. To change a released
 *       record, add another one with a new {@link Tag}.
 *   <li>A sealed interface is the {@link Tag} of a permitted record, then that record.
 *   <li>An enum is its ordinal, so constants may only be appended.
 *   <li>{@code short}, {@code int} and {@code long} are zigzag varints, and share one encoding.
 *   <li>{@code boolean}, {@code byte}, {@code double} and {@code UUID} have a fixed size.
 *   <li>{@code String} (UTF-8), {@code byte[]}, {@code int[]}, {@code long[]}, {@code List} and
 *       {@code Map} start with a count. Decoded collections are ordered and unmodifiable.
 *   <li>A {@code @Nullable} type starts with a presence flag.
 *   <li>A {@link Proxied} type is its proxy record.
 * </ul>
 *
 * <p>Decoding throws only {@link MalformedDataException}, also when a record's constructor rejects
 * a value, and allocates in proportion to the input's size.
 */
public final class Codec<T> {
  private static final ThreadLocal<ByteWriter> WRITERS = ThreadLocal.withInitial(ByteWriter::new);

  private static final ClassValue<Format> FORMATS =
      new ClassValue<>() {
        @Override
        protected Format computeValue(Class<?> type) {
          return new FormatResolver().resolveClass(type);
        }
      };

  private final Class<T> type;
  private final Format format;

  private Codec(Class<T> type, Format format) {
    this.type = type;
    this.format = format;
  }

  /**
   * Returns the codec of a record or sealed interface.
   *
   * @throws IllegalArgumentException if {@code type} reaches an unsupported type
   */
  public static <T> Codec<T> of(Class<T> type) {
    return new Codec<>(type, FORMATS.get(type));
  }

  /** Returns a codec that writes the number of a value's sealed family before the value. */
  public static <T> Codec<T> ofFamilies(
      Class<T> type, Map<Integer, Class<? extends T>> familiesByNumber) {
    return new Codec<>(type, new FormatResolver().resolveUnion(type, familiesByNumber));
  }

  public byte[] encode(T value) {
    ByteWriter writer = WRITERS.get();
    try {
      format.write(writer, value);
      return Arrays.copyOf(writer.getArray(), writer.getSize());
    } finally {
      writer.clear();
    }
  }

  /**
   * As {@link #encode(Object)}, in two passes, without a buffer of up to twice the result's size.
   */
  public byte[] encodeLargeValue(T value) {
    int[] sizeBytes = {0};
    writeToSink(value, part -> sizeBytes[0] = Math.addExact(sizeBytes[0], part.remaining()));
    byte[] encoded = new byte[sizeBytes[0]];
    writeToSink(value, ByteBuffer.wrap(encoded)::put);
    return encoded;
  }

  private void writeToSink(T value, Consumer<ByteBuffer> sink) {
    ByteWriter writer = new ByteWriter(sink);
    format.write(writer, value);
    writer.flushToSink();
  }

  /** Appends {@code value} to {@code writer}. */
  public void encode(T value, ByteWriter writer) {
    format.write(writer, value);
  }

  public T decode(byte[] source) {
    return decode(source, 0, source.length);
  }

  /** Decodes and consumes all readable bytes of {@code source}. */
  public T decode(ByteBuf source) {
    byte[] bytes = ByteBufUtil.getBytes(source);
    source.skipBytes(bytes.length);
    return decode(bytes);
  }

  /** Decodes exactly {@code length} bytes. The result does not refer to {@code source}. */
  public T decode(byte[] source, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, source.length);
    ByteReader reader = new ByteReader(source, offset, length);
    Object value = Objects.requireNonNull(format.read(reader));
    if (reader.getRemainingBytes() > 0) {
      throw new MalformedDataException(
          reader.getRemainingBytes() + " unexpected bytes follow " + type.getSimpleName());
    }
    return type.cast(value);
  }

  /** Decodes the start of {@code source}, and ignores the bytes after it. */
  public T decodePrefix(byte[] source) {
    return type.cast(Objects.requireNonNull(format.read(new ByteReader(source, 0, source.length))));
  }

  /** Returns one line for each record, enum and sealed interface in the format, sorted by name. */
  public String describeSchema() {
    Map<String, String> definitions = new TreeMap<>();
    format.describeType(definitions);
    StringBuilder schema = new StringBuilder();
    definitions.forEach((name, definition) -> schema.append(name + " = " + definition + "\n"));
    return schema.toString();
  }
}
