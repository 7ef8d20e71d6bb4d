package io.verdict.protocol.codec;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The formats other than scalars and records. The JIT treats their fields as constants. */
final class CompositeFormats {
  private CompositeFormats() {}

  /** A presence flag, then the value. */
  record NullableFormat(Format valueFormat) implements Format {
    @Override
    public void write(ByteWriter writer, @Nullable Object value) {
      writer.writeBoolean(value != null);
      if (value != null) {
        valueFormat.write(writer, value);
      }
    }

    @Override
    public @Nullable Object read(ByteReader reader) {
      return reader.readBoolean() ? valueFormat.read(reader) : null;
    }

    @Override
    public String describeType(Map<String, String> definitions) {
      return valueFormat.describeType(definitions) + "?";
    }
  }

  /** The serialization proxy of a {@link Proxied} value. */
  record ProxyFormat(Format proxyFormat) implements Format {
    @Override
    public void write(ByteWriter writer, Object value) {
      proxyFormat.write(writer, ((Proxied) value).createProxy());
    }

    @Override
    public Object read(ByteReader reader) {
      return ((Proxied.Proxy) Objects.requireNonNull(proxyFormat.read(reader))).resolveValue();
    }

    @Override
    public boolean startsWithVarint() {
      return proxyFormat.startsWithVarint();
    }

    @Override
    public String describeType(Map<String, String> definitions) {
      return proxyFormat.describeType(definitions);
    }
  }

  /** The ordinal. */
  record EnumFormat(String name, Enum<?>[] constants) implements Format {
    @Override
    @SuppressWarnings("EnumOrdinal") // Constants may only be appended; see Codec.
    public void write(ByteWriter writer, Object value) {
      writer.writeUnsigned(((Enum<?>) value).ordinal());
    }

    @Override
    public Object read(ByteReader reader) {
      return constants[reader.readIndex(constants.length)];
    }

    @Override
    public String describeType(Map<String, String> definitions) {
      StringJoiner definition = new StringJoiner(", ", "enum(", ")");
      for (Enum<?> constant : constants) {
        definition.add(constant.name());
      }
      definitions.put(name, definition.toString());
      return name;
    }
  }

  /** The count, then the elements. */
  record ListFormat(Format elementFormat) implements Format {
    private static final int MAX_INITIAL_CAPACITY = 256;

    @Override
    public void write(ByteWriter writer, Object value) {
      List<?> elements = (List<?>) value;
      writer.writeUnsigned(elements.size());
      for (Object element : elements) {
        elementFormat.write(writer, element);
      }
    }

    @Override
    public Object read(ByteReader reader) {
      int elementCount = reader.readLength();
      if (elementCount == 0) {
        return List.of();
      }
      List<@Nullable Object> elements =
          new ArrayList<>(Math.min(elementCount, MAX_INITIAL_CAPACITY));
      for (int index = 0; index < elementCount; index++) {
        elements.add(elementFormat.read(reader));
      }
      return Collections.unmodifiableList(elements);
    }

    @Override
    public String describeType(Map<String, String> definitions) {
      return "List<" + elementFormat.describeType(definitions) + ">";
    }
  }

  /** The count, then alternating keys and values in iteration order. */
  record MapFormat(Format keyFormat, Format valueFormat) implements Format {
    @Override
    public void write(ByteWriter writer, Object value) {
      Map<?, ?> entries = (Map<?, ?>) value;
      writer.writeUnsigned(entries.size());
      for (Map.Entry<?, ?> entry : entries.entrySet()) {
        keyFormat.write(writer, entry.getKey());
        valueFormat.write(writer, entry.getValue());
      }
    }

    @Override
    public Object read(ByteReader reader) {
      int entryCount = reader.readLength();
      Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
      for (int index = 0; index < entryCount; index++) {
        entries.put(keyFormat.read(reader), valueFormat.read(reader));
        if (entries.size() <= index) {
          throw new MalformedDataException("Map entry " + index + " repeats a key");
        }
      }
      return Collections.unmodifiableMap(entries);
    }

    @Override
    public String describeType(Map<String, String> definitions) {
      return "Map<%s, %s>"
          .formatted(keyFormat.describeType(definitions), valueFormat.describeType(definitions));
    }
  }

  /**
   * The tag, then the value in that tag's format.
   *
   * @param formatsByTag has null at unused tags
   */
  record UnionFormat(
      String name, @Nullable Format[] formatsByTag, IdentityHashMap<Class<?>, Integer> tagsByClass)
      implements Format {
    @Override
    public void write(ByteWriter writer, Object value) {
      Integer tag = tagsByClass.get(value.getClass());
      Format format = tag == null ? null : formatsByTag[tag];
      if (tag == null || format == null) {
        throw new IllegalArgumentException(value.getClass() + " has no tag in " + name);
      }
      writer.writeUnsigned(tag);
      format.write(writer, value);
    }

    @Override
    public @Nullable Object read(ByteReader reader) {
      int tag = reader.readIndex(Integer.MAX_VALUE);
      Format format = tag < formatsByTag.length ? formatsByTag[tag] : null;
      if (format == null) {
        throw new MalformedDataException(name + " has no tag " + tag);
      }
      return format.read(reader);
    }

    @Override
    public String describeType(Map<String, String> definitions) {
      if (definitions.putIfAbsent(name, "") == null) {
        Map<Integer, String> namesByTag = new TreeMap<>();
        for (int tag = 0; tag < formatsByTag.length; tag++) {
          Format format = formatsByTag[tag];
          if (format != null) {
            namesByTag.put(tag, format.describeType(definitions));
          }
        }
        definitions.put(name, "union" + namesByTag);
      }
      return name;
    }
  }
}
