package io.verdict.bench.workload;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts the entries of a workload file. An entry that nothing takes is an unknown key. */
final class Settings {
  private static final Pattern DURATION = Pattern.compile("([0-9]+(?:\\.[0-9]+)?)\\s*(ms|s|m|h)");
  private static final Duration MAX_DURATION = Duration.ofHours(24);

  private final Map<String, String> remainingEntries;

  /** What an error message calls a key. */
  private final String keyLabel;

  Settings(Map<String, String> entries, String keyLabel) {
    this.keyLabel = keyLabel;
    remainingEntries = new LinkedHashMap<>(entries);
  }

  <T> T takeValue(String key, String defaultValue, Function<String, T> parser) {
    String value =
        Objects.requireNonNullElse(
            remainingEntries.remove(key.toLowerCase(Locale.ROOT)), defaultValue);
    try {
      return parser.apply(value);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "Invalid value '%s' for %s '%s': %s".formatted(value, keyLabel, key, e.getMessage()), e);
    }
  }

  int takeInt(String key, int defaultValue, int min, int max) {
    return takeValue(key, Integer.toString(defaultValue), value -> parseInt(value, min, max));
  }

  double takeNumber(String key, double defaultValue, int max) {
    return takeValue(key, Double.toString(defaultValue), value -> parseNumber(value, max));
  }

  /** Returns a percentage as a fraction. */
  double takePercent(String key) {
    return takeNumber(key, 0, 100) / 100;
  }

  Duration takeDuration(String key, String defaultValue) {
    return takeValue(key, defaultValue, Settings::parseDuration);
  }

  boolean takeBoolean(String key, boolean defaultValue) {
    return takeChoice(key, Boolean.toString(defaultValue), List.of(true, false));
  }

  <T> T takeChoice(String key, String defaultValue, List<T> choices) {
    return takeValue(
        key,
        defaultValue,
        value ->
            choices.stream()
                .filter(choice -> choice.toString().equalsIgnoreCase(value))
                .findFirst()
                .orElseThrow(
                    () ->
                        new IllegalArgumentException(
                            "expected one of " + choices.toString().toLowerCase(Locale.ROOT))));
  }

  /** Returns the entries whose keys start with {@code prefix}, without the prefix. */
  Map<String, String> takeProperties(String prefix) {
    Map<String, String> properties = new TreeMap<>();
    remainingEntries.forEach(
        (key, value) -> {
          if (key.startsWith(prefix)) {
            properties.put(key.substring(prefix.length()), value);
          }
        });
    remainingEntries.keySet().removeIf(key -> key.startsWith(prefix));
    return properties;
  }

  void rejectUnknownKeys() {
    if (!remainingEntries.isEmpty()) {
      throw new IllegalArgumentException("Unknown " + keyLabel + "s: " + remainingEntries.keySet());
    }
  }

  static List<String> splitList(String value, String separator) {
    return Arrays.stream(value.split(separator, -1)).map(String::strip).toList();
  }

  static int parseInt(String value, int min, int max) {
    long number = value.matches("[0-9]{1,10}") ? Long.parseLong(value) : -1;
    if (number < min || number > max) {
      throw new IllegalArgumentException("expected an integer from " + min + " to " + max);
    }
    return (int) number;
  }

  static double parseNumber(String value, int max) {
    if (!value.matches("[0-9]+(\\.[0-9]+)?") || Double.parseDouble(value) > max) {
      throw new IllegalArgumentException("expected a number from 0 to " + max);
    }
    return Double.parseDouble(value);
  }

  static Duration parseDuration(String value) {
    Matcher matcher = DURATION.matcher(value.toLowerCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw new IllegalArgumentException("expected a duration such as 250ms, 30s, 5m or 1h");
    }
    long unitNanos =
        switch (matcher.group(2)) {
          case "ms" -> Duration.ofMillis(1).toNanos();
          case "s" -> Duration.ofSeconds(1).toNanos();
          case "m" -> Duration.ofMinutes(1).toNanos();
          default -> Duration.ofHours(1).toNanos();
        };
    BigDecimal nanos = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unitNanos));
    if (nanos.doubleValue() > MAX_DURATION.toNanos()) {
      throw new IllegalArgumentException("expected at most " + MAX_DURATION.toHours() + "h");
    }
    return Duration.ofNanos(nanos.longValue());
  }
}
