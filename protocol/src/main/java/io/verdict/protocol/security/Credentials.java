package io.verdict.protocol.security;

import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.config.types.Password;
import org.jspecify.annotations.Nullable;

/**
 * How the initiator of a connection authenticates.
 *
 * @param login null to authenticate by the certificate in {@code tls}
 */
public record Credentials(TlsContext tls, @Nullable ScramLogin login) {
  private static final String PROTOCOL = "security.protocol";
  private static final String MECHANISM = "sasl.mechanism";
  private static final String JAAS_CONFIG = "sasl.jaas.config";

  /** Returns the properties of a client in this process that shares {@code tls} with a node. */
  public static Map<String, Object> createSharingProperties(TlsContext tls) {
    return Map.of(PROTOCOL, tls);
  }

  /** Returns whether {@link #parse} reads the property {@code name}. */
  public static boolean isSecurityProperty(String name) {
    return name.equals(PROTOCOL)
        || name.equals(MECHANISM)
        || name.equals(JAAS_CONFIG)
        || TlsContext.PROPERTY_NAMES.contains(name);
  }

  /**
   * Reads Kafka's client properties, and returns null for PLAINTEXT.
   *
   * @throws IllegalArgumentException with a message that contains no secret
   */
  public static @Nullable Credentials parse(Map<String, ?> properties) {
    if (properties.get(PROTOCOL) instanceof TlsContext sharedTls) {
      return new Credentials(sharedTls, null);
    }
    // Otherwise a forgotten security.protocol would silently send everything unencrypted.
    if (properties.get(PROTOCOL) == null
        && properties.keySet().stream().anyMatch(Credentials::isSecurityProperty)) {
      throw new IllegalArgumentException("ssl.* and sasl.* properties need security.protocol");
    }
    return switch (SecurityProtocol.parse(
        Objects.toString(properties.get(PROTOCOL), "PLAINTEXT"))) {
      case PLAINTEXT -> null;
      case SSL -> new Credentials(new TlsContext(properties), null);
      case SASL_SSL -> new Credentials(new TlsContext(properties), parseLogin(properties));
    };
  }

  private static ScramLogin parseLogin(Map<String, ?> properties) {
    Object mechanism = properties.get(MECHANISM);
    Object jaasConfig = properties.get(JAAS_CONFIG);
    if (mechanism == null || jaasConfig == null) {
      throw new IllegalArgumentException(
          "security.protocol=SASL_SSL needs sasl.mechanism and sasl.jaas.config");
    }
    return ScramLogin.parse(
        mechanism.toString().strip().toUpperCase(Locale.ROOT),
        jaasConfig instanceof Password password ? password : new Password(jaasConfig.toString()));
  }
}
