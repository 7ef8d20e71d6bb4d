package io.verdict.protocol.security;

import io.verdict.protocol.net.Address;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import javax.net.ssl.SSLEngine;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;

/** Key material and TLS settings, given as Kafka's {@code ssl.*} properties. It is thread-safe. */
public final class TlsContext {
  private static final ConfigDef DEFINITION = new ConfigDef().withClientSslSupport();

  public static final Set<String> PROPERTY_NAMES =
      DEFINITION.names().stream()
          .filter(name -> !name.equals(SslConfigs.SSL_ENGINE_FACTORY_CLASS_CONFIG))
          .collect(Collectors.toUnmodifiableSet());

  private final DefaultSslEngineFactory factory = new DefaultSslEngineFactory();
  private final String hostVerification;

  /** Loads the stores, or throws {@link IllegalArgumentException}. Ignores other properties. */
  public TlsContext(Map<String, ?> properties) {
    try {
      Map<String, Object> values = new HashMap<>(DEFINITION.parse(properties));
      values.put("ssl.client.auth", "requested");
      factory.configure(values);
      hostVerification =
          Objects.toString(values.get(SslConfigs.SSL_ENDPOINT_IDENTIFICATION_ALGORITHM_CONFIG), "");
      // Unknown protocols and cipher suites would otherwise fail only at each connection.
      createServerEngine();
    } catch (KafkaException | IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "Invalid ssl.* properties: " + exception.getMessage(), exception);
    }
  }

  /** Returns an engine that verifies that the server's certificate names {@code server}. */
  public SSLEngine createClientEngine(Address server) {
    return factory.createClientSslEngine(server.host(), server.port(), hostVerification);
  }

  /** Returns an engine that asks for a client certificate but does not require one. */
  public SSLEngine createServerEngine() {
    return factory.createServerSslEngine(null, -1);
  }
}
