package io.verdict.client.internal;

import static org.apache.kafka.common.config.ConfigDef.Range.atLeast;
import static org.apache.kafka.common.config.ConfigDef.Range.between;

import io.verdict.client.BrokerExclusion;
import io.verdict.protocol.cluster.RetryScheduler;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.security.Credentials;
import io.verdict.protocol.transaction.Limits;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.CaseInsensitiveValidString;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Validated client properties. The producer and the admin client accept the same names, so that one
 * file serves both.
 */
public final class ClientConfig {
  private static final String DEFAULT_CLIENT_ID = "verdict-client";

  /** Leaves time to deliver the outcome within the promised 10 s, even from the watchdog. */
  private static final int MAX_COMMIT_TIMEOUT_MILLIS = 9_500;

  /** Also leaves time for a pause of the whole process. */
  private static final int DEFAULT_COMMIT_TIMEOUT_MILLIS = 9_000;

  private static final ConfigDef DEFINITION = new ConfigDef();

  static {
    defineProperty("bootstrap.servers", ConfigDef.Type.LIST, ConfigDef.NO_DEFAULT_VALUE, null);
    defineProperty("client.id", ConfigDef.Type.STRING, DEFAULT_CLIENT_ID, null);
    defineProperty("client.rack", ConfigDef.Type.STRING, "", null);
    defineProperty("default.api.timeout.ms", ConfigDef.Type.INT, 30_000, atLeast(1));
    defineProperty("retry.backoff.ms", ConfigDef.Type.INT, 10, between(1, 1_000));
    defineProperty("retry.backoff.max.ms", ConfigDef.Type.INT, 200, between(1, 1_000));
    defineProperty("max.block.ms", ConfigDef.Type.INT, 30_000, atLeast(1));
    defineProperty("quorum.timeout.ms", ConfigDef.Type.INT, Integer.MAX_VALUE, atLeast(1));
    defineProperty("transactional.id", ConfigDef.Type.STRING, null, null);
    defineProperty(
        "transaction.timeout.ms",
        ConfigDef.Type.INT,
        Limits.DEFAULT_TRANSACTION_TIMEOUT_MILLIS,
        between(1, Limits.MAX_TRANSACTION_TIMEOUT_MILLIS));
    defineProperty(
        "commit.timeout.ms",
        ConfigDef.Type.INT,
        DEFAULT_COMMIT_TIMEOUT_MILLIS,
        between(1, MAX_COMMIT_TIMEOUT_MILLIS));
    defineProperty(
        "max.in.flight.transactions",
        ConfigDef.Type.INT,
        1_000,
        between(1, Limits.MAX_IN_FLIGHT_TRANSACTIONS));
    defineProperty("max.leader.connections", ConfigDef.Type.INT, 128, atLeast(0));
    defineProperty("buffer.memory", ConfigDef.Type.LONG, 32L << 20, atLeast(1));
    defineProperty(
        "compression.type",
        ConfigDef.Type.STRING,
        "none",
        CaseInsensitiveValidString.in("none", "gzip", "snappy", "lz4", "zstd"));
    defineProperty("key.serializer", ConfigDef.Type.CLASS, null, null);
    defineProperty("value.serializer", ConfigDef.Type.CLASS, null, null);
    // Common in Kafka configurations; the only accepted values describe what always happens.
    defineProperty(
        "acks", ConfigDef.Type.STRING, "all", CaseInsensitiveValidString.in("all", "-1"));
    defineProperty("enable.idempotence", ConfigDef.Type.BOOLEAN, true, ClientConfig::requireTrue);
  }

  private final Map<String, Object> properties = new TreeMap<>();
  private final Map<String, Object> values;
  private final List<Address> bootstrapAddresses;
  private final @Nullable Credentials credentials;
  private BrokerExclusion brokerExclusion = broker -> false;
  private boolean isNodeClient;

  /** Throws {@link IllegalArgumentException} for an unknown, repeated or invalid property. */
  public ClientConfig(Map<?, ?> source) {
    for (Map.Entry<?, ?> entry : InheritedProperties.includeDefaults(source).entrySet()) {
      String name = String.valueOf(entry.getKey()).strip().toLowerCase(Locale.ROOT);
      if (name.equals(BrokerExclusion.PROPERTY_NAME)
          && entry.getValue() instanceof BrokerExclusion exclusion) {
        brokerExclusion = exclusion;
        isNodeClient = true;
        continue;
      }
      boolean isForSerializer = SerializerProperties.isSerializerProperty(name);
      if (!DEFINITION.names().contains(name)
          && !Credentials.isSecurityProperty(name)
          && !isForSerializer) {
        throw new IllegalArgumentException(
            "Unknown client property '%s'; the accepted properties are %s, security.protocol, ssl.*, sasl.mechanism and sasl.jaas.config. Prefix a serializer's property with 'serializer.'"
                .formatted(entry.getKey(), new TreeSet<>(DEFINITION.names())));
      }
      if (entry.getValue() != null && properties.put(name, entry.getValue()) != null) {
        throw new IllegalArgumentException("Client property '" + name + "' is set twice");
      }
      if (isForSerializer && entry.getValue() != null) {
        // A serializer's names may be case-sensitive.
        properties.put(String.valueOf(entry.getKey()).strip(), entry.getValue());
      }
    }
    try {
      values = DEFINITION.parse(properties);
    } catch (ConfigException exception) {
      throw new IllegalArgumentException(exception.getMessage(), exception);
    }
    credentials = Credentials.parse(properties);
    List<?> servers = (List<?>) getValue("bootstrap.servers");
    bootstrapAddresses =
        Address.parseList(String.join(",", servers.stream().map(String::valueOf).toList()));
    String transactionalId = getTransactionalId();
    if (transactionalId != null) {
      Limits.checkKey("transactional.id", transactionalId);
    }
  }

  /** Returns null for PLAINTEXT. */
  public @Nullable Credentials getCredentials() {
    return credentials;
  }

  /** Returns whether this client runs inside a node, which alone sets a broker exclusion. */
  public boolean isNodeClient() {
    return isNodeClient;
  }

  public BrokerExclusion getBrokerExclusion() {
    return brokerExclusion;
  }

  public List<Address> getBootstrapAddresses() {
    return bootstrapAddresses;
  }

  /** Returns null unless the application has set {@code client.id}. */
  public @Nullable String getCustomClientId() {
    String clientId = getString("client.id");
    return clientId.isEmpty() || clientId.equals(DEFAULT_CLIENT_ID) ? null : clientId;
  }

  public @Nullable String getTransactionalId() {
    return (String) values.get("transactional.id");
  }

  public String getString(String name) {
    return (String) getValue(name);
  }

  public long getLong(String name) {
    return ((Number) getValue(name)).longValue();
  }

  /** Returns a property given in milliseconds. */
  public long getNanos(String name) {
    return TimeUnit.MILLISECONDS.toNanos(getLong(name));
  }

  public RetryScheduler.Backoff createBackoff(int resendRate) {
    return new RetryScheduler.Backoff(
        getNanos("retry.backoff.ms"), getNanos("retry.backoff.max.ms"), resendRate);
  }

  /** Instantiates and configures the class named by {@code key.serializer} or its counterpart. */
  @SuppressWarnings("unchecked")
  public // As in Kafka, the caller vouches for the class's type argument.
  <T> Serializer<T> createSerializer(boolean isKey) {
    String name = isKey ? "key.serializer" : "value.serializer";
    if (!(values.get(name) instanceof Class<?> type) || !Serializer.class.isAssignableFrom(type)) {
      throw new IllegalArgumentException(
          "Client property '" + name + "' must name a class that implements Kafka's Serializer");
    }
    try {
      Serializer<T> serializer = (Serializer<T>) Utils.newInstance(type);
      serializer.configure(SerializerProperties.selectProperties(properties, isKey), isKey);
      return serializer;
    } catch (KafkaException exception) {
      throw new IllegalArgumentException(
          "Cannot create %s=%s: %s".formatted(name, type.getName(), exception.getMessage()),
          exception);
    }
  }

  private Object getValue(String name) {
    return Objects.requireNonNull(values.get(name), name);
  }

  private static void defineProperty(
      String name,
      ConfigDef.Type type,
      @Nullable Object defaultValue,
      ConfigDef.@Nullable Validator validator) {
    DEFINITION.define(name, type, defaultValue, validator, Importance.MEDIUM, "");
  }

  private static void requireTrue(String name, Object value) {
    if (!value.equals(true)) {
      throw new ConfigException(name, value, "Writes are always idempotent");
    }
  }
}
