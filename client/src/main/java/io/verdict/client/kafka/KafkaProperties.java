package io.verdict.client.kafka;

import io.verdict.client.VerdictProducer;
import io.verdict.client.internal.InheritedProperties;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Translates the configuration of a Kafka client, ignoring what only tunes Kafka's own client. */
public final class KafkaProperties {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaProperties.class);
  private static final Set<String> CONNECTION_NAMES =
      Set.of("bootstrap.servers", "client.id", "security.protocol");
  private static final Set<String> PRODUCER_NAMES =
      Set.of(
          "client.rack",
          "transactional.id",
          "transaction.timeout.ms",
          "buffer.memory",
          "compression.type",
          "max.block.ms",
          "commit.timeout.ms",
          "quorum.timeout.ms",
          "max.in.flight.transactions");

  /** Ignoring one of these would change the records or their partitions. */
  private static final List<String> UNSUPPORTED_NAMES =
      List.of(
          "partitioner.class",
          "partitioner.ignore.keys",
          "interceptor.classes",
          "config.providers",
          "transaction.two.phase.commit.enable");

  private static final Set<String> DISABLED_VALUES = Set.of("", "[]", "false");

  private final Map<String, Object> properties = new HashMap<>();

  /** Copies a map or a {@link java.util.Properties}. */
  public KafkaProperties(Map<?, ?> source) {
    InheritedProperties.includeDefaults(source)
        .forEach(
            (name, value) -> {
              if (value != null) {
                properties.put(String.valueOf(name), value);
              }
            });
  }

  /** Returns a modifiable copy of all properties. */
  public Map<String, Object> toMap() {
    return new HashMap<>(properties);
  }

  /**
   * Returns the addresses and credentials. The native client rejects those that it cannot apply.
   */
  public Map<String, Object> getConnectionProperties() {
    Map<String, Object> result = toMap();
    result.keySet().removeIf(name -> !CONNECTION_NAMES.contains(name) && !isSecurityProperty(name));
    Object protocol = result.get("security.protocol");
    boolean isPlaintext =
        protocol == null || protocol.toString().strip().equalsIgnoreCase("PLAINTEXT");
    if (isPlaintext) {
      boolean hasIgnoredProperties = result.keySet().removeIf(KafkaProperties::isSecurityProperty);
      if (hasIgnoredProperties && protocol == null) {
        LOG.warn(
            "Without security.protocol, ssl.* and sasl.* are ignored and nothing is encrypted");
      }
    }
    result.computeIfPresent("bootstrap.servers", KafkaProperties::removeListenerNames);
    return result;
  }

  /**
   * Returns the properties of a {@link VerdictProducer}, without its serializers.
   *
   * @throws ConfigException for a custom partitioner, interceptor or configuration provider
   */
  public Map<String, Object> getProducerProperties() {
    for (String name : UNSUPPORTED_NAMES) {
      Object value = properties.getOrDefault(name, "");
      if (!DISABLED_VALUES.contains(value.toString().strip().toLowerCase(Locale.ROOT))) {
        throw new ConfigException(
            name,
            value,
            "Verdict's native client does not support it; remove it or use KafkaProducer");
      }
    }
    Map<String, Object> result = toMap();
    result.keySet().retainAll(PRODUCER_NAMES);
    result.putAll(getConnectionProperties());
    return result;
  }

  /**
   * Returns {@code instance} or, if that is null, the class named by {@code key.serializer} or
   * {@code value.serializer}, configured with all properties.
   */
  @SuppressWarnings("unchecked") // As in Kafka, the caller vouches for the class's type argument.
  public <T> Serializer<T> getOrCreateSerializer(@Nullable Serializer<T> instance, boolean isKey) {
    if (instance != null) {
      return instance;
    }
    String name = isKey ? "key.serializer" : "value.serializer";
    Object value = properties.get(name);
    if (!(ConfigDef.parseType(name, value, ConfigDef.Type.CLASS) instanceof Class<?> type)
        || !Serializer.class.isAssignableFrom(type)) {
      throw new ConfigException(name, value, "It must name a class that implements Serializer");
    }
    Serializer<T> serializer = (Serializer<T>) Utils.newInstance(type);
    serializer.configure(toMap(), isKey);
    return serializer;
  }

  long getMillis(String name, long defaultMillis) {
    long millis =
        (Long)
            ConfigDef.parseType(
                name, properties.getOrDefault(name, defaultMillis), ConfigDef.Type.LONG);
    ConfigDef.Range.atLeast(0).ensureValid(name, millis);
    return Math.min(millis, Integer.MAX_VALUE);
  }

  /** Kafka ignores the prefix of {@code PLAINTEXT://host:port}, whichever protocol it names. */
  private static List<String> removeListenerNames(String name, Object servers) {
    return ((List<?>) ConfigDef.parseType(name, servers, ConfigDef.Type.LIST))
        .stream()
            .map(server -> String.valueOf(server).strip().replaceFirst("^[\\w.%-]*://", ""))
            .toList();
  }

  private static boolean isSecurityProperty(String name) {
    return name.startsWith("ssl.") || name.startsWith("sasl.");
  }
}
