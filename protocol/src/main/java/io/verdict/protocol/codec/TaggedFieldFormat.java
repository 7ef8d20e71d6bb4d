package io.verdict.protocol.codec;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A {@link TaggedField}. It takes no bytes in its record: its value is in the field section. */
record TaggedFieldFormat(int tag, Format valueFormat, @Nullable Object absentValue)
    implements Format {
  /** The absent value is the one that a zero byte encodes. */
  static TaggedFieldFormat createFormat(int tag, Format valueFormat) {
    if (valueFormat instanceof RecordFormat
        || valueFormat instanceof CompositeFormats.UnionFormat
        || valueFormat instanceof CompositeFormats.ProxyFormat
        || !valueFormat.startsWithVarint()) {
      throw new IllegalArgumentException("A @TaggedField of this type must be @Nullable");
    }
    return new TaggedFieldFormat(
        tag, valueFormat, valueFormat.read(new ByteReader(new byte[1], 0, 1)));
  }

  @Override
  public void write(ByteWriter writer, Object value) {
    if (!Objects.deepEquals(value, absentValue)) {
      writer.writeTaggedField(tag, valueFormat, value);
    }
  }

  @Override
  public @Nullable Object read(ByteReader reader) {
    ByteReader field = reader.findTaggedField(tag);
    return field == null ? absentValue : field.readRootValue(valueFormat, "tagged field");
  }

  @Override
  public String describeType(Map<String, String> definitions) {
    return "@" + tag + " " + valueFormat.describeType(definitions);
  }
}
