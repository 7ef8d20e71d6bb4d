package io.verdict.cli;

import com.google.common.reflect.ClassPath;
import io.verdict.protocol.codec.Codec;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Map;
import java.util.TreeMap;

/** Finds the codecs in the static fields of the protocol and the server. */
final class CodecFinder {
  private CodecFinder() {}

  /** Returns the codecs by their fields' names, such as {@code Handshake.CODEC}. */
  static Map<String, Codec<?>> findCodecs() throws IOException, IllegalAccessException {
    Map<String, Codec<?>> codecs = new TreeMap<>();
    for (ClassPath.ClassInfo info : ClassPath.from(Codec.class.getClassLoader()).getAllClasses()) {
      if (!info.getName().matches("io\\.verdict\\.(protocol|server)\\..*")) {
        continue;
      }
      for (Field field : info.load().getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers())
            && field.getType().getSimpleName().matches(".*Codec|RecordFile")) {
          field.setAccessible(true);
          addCodecs(info.getSimpleName() + "." + field.getName(), field.get(null), codecs);
        }
      }
    }
    return codecs;
  }

  /** Adds a codec, or the one inside a wrapper that prepends a format version. */
  private static void addCodecs(String name, Object holder, Map<String, Codec<?>> codecs)
      throws IllegalAccessException {
    if (holder instanceof Codec<?> codec) {
      codecs.put(name, codec);
      return;
    }
    for (Field field : holder.getClass().getDeclaredFields()) {
      if (field.getType() == Codec.class) {
        field.setAccessible(true);
        codecs.put(name, (Codec<?>) field.get(holder));
      }
    }
  }
}
