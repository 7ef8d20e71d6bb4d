package io.verdict.client.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.config.ConfigDef;

/**
 * The settings with which Kafka's Java consumer leaves silent brokers. With Kafka's defaults it
 * waits 30 s for them, and then reconnects to them so often that it never requests metadata: it
 * opens no connection for that request while another one is being opened.
 */
public final class ConsumerDefaults {
  private static final int RESPONSE_TIMEOUT_MILLIS = 4_500;

  /** Kafka combines the settings of each map, so an explicit one disables that map's defaults. */
  private static final List<Map<String, Object>> RELATED_DEFAULTS =
      List.of(
          // Each reconnection is followed by a longer pause, in which metadata can be requested.
          Map.of(
              "socket.connection.setup.timeout.ms", 1_000,
              "socket.connection.setup.timeout.max.ms", 3_000),
          Map.of("reconnect.backoff.ms", 1_000, "reconnect.backoff.max.ms", 5_000),
          // Every disconnection raises the metadata's backoff, which must end within that pause.
          Map.of("retry.backoff.ms", 100, "retry.backoff.max.ms", 200),
          // The reconnections to very many brokers can leave no pause. Kafka 3.9 lacks this.
          Map.of("metadata.recovery.rebootstrap.trigger.ms", 10_000),
          // A response that does not arrive within the request timeout is requested forever.
          Map.of("fetch.max.bytes", 1 << 20, "max.partition.fetch.bytes", 1 << 20));

  private ConsumerDefaults() {}

  /**
   * Returns the timeouts, backoffs and fetch limits for a consumer with {@code properties}. Those
   * that {@code properties} has keep their values.
   */
  public static Map<String, Object> resolveSettings(Map<String, ?> properties) {
    Map<String, Object> settings = new HashMap<>();
    RELATED_DEFAULTS.forEach(defaults -> settings.putAll(selectValues(properties, defaults)));
    int timeoutMillis =
        (int) Math.min(getFetchWaitMillis(properties) + RESPONSE_TIMEOUT_MILLIS, Integer.MAX_VALUE);
    settings.putAll(selectValues(properties, Map.of("request.timeout.ms", timeoutMillis)));
    return settings;
  }

  private static Map<String, Object> selectValues(
      Map<String, ?> properties, Map<String, Object> defaults) {
    Map<String, Object> explicitValues = new HashMap<>();
    for (String name : defaults.keySet()) {
      Object value = properties.get(name);
      if (value != null) {
        explicitValues.put(name, value);
      }
    }
    return explicitValues.isEmpty() ? defaults : explicitValues;
  }

  private static long getFetchWaitMillis(Map<String, ?> properties) {
    String name = ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG;
    Object value = properties.get(name);
    return value == null
        ? ConsumerConfig.DEFAULT_FETCH_MAX_WAIT_MS
        : (Integer) ConfigDef.parseType(name, value, ConfigDef.Type.INT);
  }
}
