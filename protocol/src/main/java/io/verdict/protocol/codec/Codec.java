package io.verdict.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A thread-safe binary codec, derived from the declaration of {@code T}.
 *
 * <ul>
 *   <li>A record is its components in declaration order, without names. A released record can only
 *       gain a {@link TaggedField}.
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
  private final String typeName;
  private final Format format;

  private Codec(Class<T> type, Format format) {
    this.type = type;
    this.typeName = type.getSimpleName();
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

  /** Encodes a value that has no {@link TaggedField} set, which every version can decode. */
  public byte[] encode(T value) {
    return encode(value, ByteWriter.UNKNOWN_VERSION);
  }

  /**
   * Encodes a value for a reader of {@code version}: the wire version of a message's receiver, or
   * the cluster version for stored data. Below version 4, tagged fields are omitted.
   */
  public byte[] encode(T value, int version) {
    ByteWriter writer = WRITERS.get();
    try {
      encode(value, version, writer);
      return writer.copyBytes();
    } finally {
      writer.clear();
    }
  }

  /** As {@link #encode(Object, int)}, but appends the result to {@code writer}. */
  public void encode(T value, int version, ByteWriter writer) {
    writer.writeRootValue(format, value, version);
  }

  /**
   * As {@link #encode(Object)}, in two passes, without a buffer of up to twice the result's size.
   */
  public byte[] encodeLargeValue(T value) {
    return encodeLargeValue(value, ByteWriter.UNKNOWN_VERSION);
  }

  /** As {@link #encode(Object, int)}, in two passes. */
  public byte[] encodeLargeValue(T value, int version) {
    int[] sizeBytes = {0};
    byte[] section =
        writeToSink(
            value, version, part -> sizeBytes[0] = Math.addExact(sizeBytes[0], part.remaining()));
    byte[] encoded = new byte[Math.addExact(section.length, sizeBytes[0])];
    writeToSink(value, version, ByteBuffer.wrap(encoded).put(section)::put);
    return encoded;
  }

  /** Returns the field section, which {@code sink} does not receive. */
  private byte[] writeToSink(T value, int version, Consumer<ByteBuffer> sink) {
    ByteWriter writer = new ByteWriter(sink);
    byte[] section = writer.writeUntaggedPart(format, value, version);
    writer.flushToSink();
    return section;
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
  @SuppressWarnings("unchecked") // The format creates only values of the type.
  public T decode(byte[] source, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, source.length);
    ByteReader reader = new ByteReader(source, offset, length);
    return (T) Objects.requireNonNull(reader.readRootValue(format, typeName));
  }

  /** Decodes the start of {@code source}, which has no tagged fields, and ignores the rest. */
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
