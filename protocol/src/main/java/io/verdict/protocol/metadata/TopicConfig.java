package io.verdict.protocol.metadata;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * A topic's settings, with Kafka's names and meanings.
 *
 * @param retentionMillis {@code retention.ms}, or {@link #UNLIMITED}
 * @param retentionBytes {@code retention.bytes} per partition, or {@link #UNLIMITED}
 * @param maxMessageBytes {@code max.message.bytes}, the limit on one record batch
 * @param isCompacted whether {@code cleanup.policy} contains {@code compact}
 * @param hasRetention whether {@code cleanup.policy} contains {@code delete}
 * @param deleteRetentionMillis how long a tombstone remains after its first compaction
 * @param minDirtyRatio the uncompacted share of a partition at which it is compacted
 */
public record TopicConfig(
    long retentionMillis,
    long retentionBytes,
    long segmentBytes,
    long segmentMillis,
    int maxMessageBytes,
    boolean isCompacted,
    boolean hasRetention,
    long deleteRetentionMillis,
    long minCompactionLagMillis,
    double minDirtyRatio) {
  public static final long UNLIMITED = -1;
  public static final int MAX_MESSAGE_BYTES_LIMIT = 8 << 20;

  public static final int DEFAULT_REPLICATION_FACTOR = 3;

  private static final Pattern CLEANUP_POLICY =
      Pattern.compile("(compact|delete)(\\s{0,8},\\s{0,8}(compact|delete))?");
  private static final Pattern TOPIC_NAME = Pattern.compile("(?!\\.{1,2}$)[a-zA-Z0-9._-]{1,249}");

  private static final long DAY_MILLIS = 24 * 3_600_000L;
  private static final long WEEK_MILLIS = 7 * DAY_MILLIS;
  public static final TopicConfig DEFAULT =
      new TopicConfig(
          WEEK_MILLIS,
          UNLIMITED,
          128 << 20,
          WEEK_MILLIS,
          1_048_588,
          /* isCompacted= */ false,
          /* hasRetention= */ true,
          DAY_MILLIS,
          0,
          0.5);

  public static boolean isValidTopicName(String name) {
    return TOPIC_NAME.matcher(name).matches();
  }

  /**
   * Parses settings that override the defaults.
   *
   * @throws IllegalArgumentException naming the key that is unsupported or has an invalid value
   */
  public static TopicConfig parse(Map<String, String> configs) {
    Map<String, String> values = DEFAULT.toMap();
    normalizeConfigs(configs)
        .forEach(
            (key, value) -> {
              checkKey(key);
              values.put(key, value);
            });
    String policy = values.getOrDefault("cleanup.policy", "");
    if (!CLEANUP_POLICY.matcher(policy).matches()) {
      throw new IllegalArgumentException(
          "cleanup.policy='%s' is not 'delete', 'compact' or 'compact,delete'".formatted(policy));
    }
    return new TopicConfig(
        parseNumber(values, "retention.ms", UNLIMITED, Long.MAX_VALUE),
        parseNumber(values, "retention.bytes", UNLIMITED, Long.MAX_VALUE),
        parseNumber(values, "segment.bytes", 1_024, 1 << 30),
        parseNumber(values, "segment.ms", 1, Long.MAX_VALUE),
        (int) parseNumber(values, "max.message.bytes", 1, MAX_MESSAGE_BYTES_LIMIT),
        policy.contains("compact"),
        policy.contains("delete"),
        parseNumber(values, "delete.retention.ms", 0, Long.MAX_VALUE),
        parseNumber(values, "min.compaction.lag.ms", 0, Long.MAX_VALUE),
        parseRatio(values, "min.cleanable.dirty.ratio"));
  }

  /** Returns whether retention deletes a record of {@code ageMillis}. */
  public boolean isExpired(long ageMillis) {
    return hasRetention && retentionMillis != UNLIMITED && ageMillis > retentionMillis;
  }

  /** Returns whether retention deletes the records that precede the last {@code sizeBytes}. */
  public boolean reachesRetentionSize(long sizeBytes) {
    return hasRetention && retentionBytes != UNLIMITED && sizeBytes >= retentionBytes;
  }

  /** Returns {@code configs} sorted, in lower case and without surrounding whitespace. */
  public static Map<String, String> normalizeConfigs(Map<String, String> configs) {
    Map<String, String> normalized = new TreeMap<>();
    configs.forEach(
        (key, value) -> {
          if (normalized.put(normalizeText(key), normalizeText(value)) != null) {
            throw new IllegalArgumentException("Topic setting '" + key + "' is given twice");
          }
        });
    return normalized;
  }

  /** Returns {@code configs} without the settings named in {@code keys}, which must be valid. */
  public static Map<String, String> removeKeys(Map<String, String> configs, List<String> keys) {
    Map<String, String> remaining = normalizeConfigs(configs);
    for (String key : keys) {
      checkKey(normalizeText(key));
      remaining.remove(normalizeText(key));
    }
    return remaining;
  }

  /** Returns every setting by name, in a new map. */
  public Map<String, String> toMap() {
    Map<String, String> values = new LinkedHashMap<>();
    String compactPolicy = hasRetention ? "compact,delete" : "compact";
    values.put("cleanup.policy", isCompacted ? compactPolicy : "delete");
    values.put("delete.retention.ms", Long.toString(deleteRetentionMillis));
    values.put("max.message.bytes", Integer.toString(maxMessageBytes));
    values.put("min.cleanable.dirty.ratio", Double.toString(minDirtyRatio));
    values.put("min.compaction.lag.ms", Long.toString(minCompactionLagMillis));
    values.put("retention.bytes", Long.toString(retentionBytes));
    values.put("retention.ms", Long.toString(retentionMillis));
    values.put("segment.bytes", Long.toString(segmentBytes));
    values.put("segment.ms", Long.toString(segmentMillis));
    return values;
  }

  public static boolean isSupportedKey(String key) {
    return DEFAULT.toMap().containsKey(normalizeText(key));
  }

  private static String normalizeText(String text) {
    return text.strip().toLowerCase(Locale.ROOT);
  }

  private static void checkKey(String key) {
    if (!isSupportedKey(key)) {
      throw new IllegalArgumentException(
          "Topic setting '%s' is not supported; the settings are %s"
              .formatted(key, DEFAULT.toMap().keySet()));
    }
  }

  private static double parseRatio(Map<String, String> values, String key) {
    String text = values.getOrDefault(key, "");
    String problem = "%s='%s' is not a number from 0 to 1".formatted(key, text);
    double value;
    try {
      value = Double.parseDouble(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(problem, e);
    }
    if (!(value >= 0 && value <= 1) || text.length() > 24) {
      throw new IllegalArgumentException(problem);
    }
    return value;
  }

  private static long parseNumber(Map<String, String> values, String key, long min, long max) {
    String text = values.getOrDefault(key, "");
    String problem = "%s='%s' is not an integer from %d to %d".formatted(key, text, min, max);
    long value;
    try {
      value = Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(problem, e);
    }
    if (value < min || value > max || text.length() > 20) {
      throw new IllegalArgumentException(problem);
    }
    return value;
  }
}
