package io.verdict.server.node;

import io.verdict.protocol.PropertiesFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;

/** The text of every setting. Each failure is an {@link IllegalArgumentException} with the key. */
public final class Settings {
  private final Map<Setting, String> values = new EnumMap<>(Setting.class);

  /** Combines {@code environment}, {@code entries} and the defaults, in that precedence. */
  public Settings(Map<String, String> entries, Map<String, String> environment) {
    Map<String, String> unusedEntries = new HashMap<>(entries);
    for (Setting setting : Setting.values()) {
      String entry = unusedEntries.remove(setting.getKey());
      String value =
          environment.getOrDefault(
              setting.getVariableName(), entry != null ? entry : setting.getDefaultValue());
      if (value != null && !(value.isBlank() && setting.getDefaultValue() == null)) {
        values.put(setting, value.strip());
      }
    }
    if (!unusedEntries.isEmpty()) {
      throw new IllegalArgumentException(
          "Unknown settings " + new TreeSet<>(unusedEntries.keySet()));
    }
  }

  public static Settings readFile(Path file, Map<String, String> environment) throws IOException {
    return new Settings(PropertiesFile.readEntries(file), environment);
  }

  public String getText(Setting setting) {
    String value = values.get(setting);
    if (value == null) {
      throw new IllegalArgumentException("Setting " + setting.getKey() + " is required");
    }
    return value;
  }

  public <T> T parseValue(Setting setting, Function<String, T> parser) {
    String text = getText(setting);
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "Invalid %s='%s': %s".formatted(setting.getKey(), text, exception.getMessage()),
          exception);
    }
  }

  public boolean getBoolean(Setting setting) {
    return parseValue(
        setting,
        text -> {
          if (!text.matches("(?i)true|false")) {
            throw new IllegalArgumentException("expected true or false");
          }
          return Boolean.parseBoolean(text);
        });
  }

  public int getInteger(Setting setting, int minimum, int maximum) {
    return (int) getLong(setting, minimum, maximum);
  }

  public long getLong(Setting setting, long minimum, long maximum) {
    return parseValue(setting, text -> parseInteger(text, minimum, maximum));
  }

  static long parseInteger(String text, long minimum, long maximum) {
    if (!text.matches("-?[0-9]{1,18}")
        || Long.parseLong(text) < minimum
        || Long.parseLong(text) > maximum) {
      throw new IllegalArgumentException(
          "expected an integer from %d to %d".formatted(minimum, maximum));
    }
    return Long.parseLong(text);
  }
}
