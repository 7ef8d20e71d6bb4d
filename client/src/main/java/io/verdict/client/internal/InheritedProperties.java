package io.verdict.client.internal;

import java.util.HashMap;
import java.util.Map;
import java.util.Properties;

/** The defaults of a {@link Properties}, which its {@link Map} methods omit. */
public final class InheritedProperties {
  private InheritedProperties() {}

  /** Returns a copy of {@code source} with its defaults, if it has any. */
  public static Map<?, ?> includeDefaults(Map<?, ?> source) {
    Map<Object, Object> result = new HashMap<>(source);
    if (source instanceof Properties properties) {
      properties
          .stringPropertyNames()
          .forEach(name -> result.putIfAbsent(name, properties.getProperty(name)));
    }
    return result;
  }
}
