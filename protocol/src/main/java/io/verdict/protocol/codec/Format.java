package io.verdict.protocol.codec;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The encoding of one type. Every value but a tagged field takes at least one byte. */
public interface Format {
  void write(ByteWriter writer, Object value);

  @Nullable Object read(ByteReader reader);

  /** Returns false if a value can start with any bytes, and so with a field section's marker. */
  default boolean startsWithVarint() {
    return true;
  }

  /** Returns the type's name, and adds each named type that it reaches to {@code definitions}. */
  String describeType(Map<String, String> definitions);
}
