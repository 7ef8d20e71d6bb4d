package io.verdict.client.internal;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Tells serializers' properties from mistyped client properties. */
final class SerializerProperties {
  private static final Pattern PREFIXED_NAME = Pattern.compile("((key|value)\\.)?serializer\\..+");

  /** Those of Confluent's, Apicurio's and Spring's serializers, and of Kafka's for lists. */
  private static final List<String> KNOWN_PREFIXES =
      List.of(
          "apicurio.",
          "auto.register.",
          "avro.",
          "basic.auth.",
          "bearer.auth.",
          "context.name.",
          "default.list.",
          "id.compatibility.",
          "json.",
          "key.subject.",
          "latest.",
          "normalize.schemas",
          "schema.",
          "spring.",
          "use.latest.",
          "use.schema.",
          "value.subject.");

  private SerializerProperties() {}

  static boolean isSerializerProperty(String lowerCaseName) {
    return PREFIXED_NAME.matcher(lowerCaseName).matches()
        || KNOWN_PREFIXES.stream().anyMatch(lowerCaseName::startsWith);
  }

  /**
   * Returns {@code source}, and also without their prefix the properties that start with {@code
   * serializer.} or, taking precedence, with this serializer's own prefix. Letter case is kept.
   */
  static Map<String, Object> selectProperties(Map<String, Object> source, boolean isKey) {
    Map<String, Object> result = new TreeMap<>(source);
    for (String prefix : List.of("serializer.", isKey ? "key.serializer." : "value.serializer.")) {
      source.forEach(
          (name, value) -> {
            if (name.regionMatches(true, 0, prefix, 0, prefix.length())) {
              result.put(name.substring(prefix.length()), value);
            }
          });
    }
    return result;
  }
}
