package io.verdict.server.node;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.security.Acl;
import io.verdict.protocol.security.SecurityProtocol;
import io.verdict.protocol.security.TlsContext;
import io.verdict.server.security.AccessPolicy;
import io.verdict.server.security.NodeAuthenticator;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.security.ssl.SslPrincipalMapper;
import org.jspecify.annotations.Nullable;

/** Interprets a node's security settings; relative stores are in {@code baseDirectory}. */
public record SecuritySettings(Settings settings, Path baseDirectory) {
  /** A trust store is required, because the JVM's default one trusts every public authority. */
  private static final List<Setting> REQUIRED_WITH_TLS =
      List.of(
          Setting.SSL_KEYSTORE_LOCATION, Setting.SSL_TRUSTSTORE_LOCATION, Setting.NODE_PRINCIPALS);

  /** Returns client properties that authenticate with the node's own certificate. */
  public Map<String, String> createClientProperties() {
    Map<String, String> properties = new HashMap<>();
    if (getProtocol() == SecurityProtocol.PLAINTEXT) {
      return properties;
    }
    properties.put(Setting.SECURITY_PROTOCOL.getKey(), SecurityProtocol.SSL.name());
    for (Setting setting : Setting.values()) {
      String key = setting.getKey();
      if (TlsContext.PROPERTY_NAMES.contains(key)) {
        String text = settings.getText(setting);
        if (key.endsWith(".location")) {
          properties.put(key, baseDirectory.resolve(text).toString());
        } else if (!text.isEmpty() || setting == Setting.SSL_ENDPOINT_IDENTIFICATION_ALGORITHM) {
          properties.put(key, text);
        }
      }
    }
    return properties;
  }

  /** Rejects incomplete TLS settings, and an exposed listener without authentication. */
  void checkListener(Setting listenerSetting, Address listener) throws UnknownHostException {
    boolean plaintext = getProtocol() == SecurityProtocol.PLAINTEXT;
    for (Setting setting : REQUIRED_WITH_TLS) {
      if (settings.getText(setting).isEmpty() != plaintext) {
        throw new IllegalArgumentException(
            setting.getKey() + " must be set if and only if security.protocol is SSL or SASL_SSL");
      }
    }
    if (!settings.getBoolean(Setting.ALLOW_UNAUTHENTICATED)
        && plaintext
        && !InetAddress.getByName(listener.host()).isLoopbackAddress()) {
      throw new IllegalArgumentException(
          listenerSetting.getKey()
              + "="
              + listener
              + " is not a loopback address, and clients are not authenticated."
              + " Set security.protocol to SSL or SASL_SSL, or allow.unauthenticated=true");
    }
  }

  AccessPolicy createPolicy() {
    return new AccessPolicy(
        getProtocol() != SecurityProtocol.PLAINTEXT,
        Set.copyOf(
            Sets.union(
                getPrincipals(Setting.SUPER_USERS), getPrincipals(Setting.NODE_PRINCIPALS))));
  }

  /** Loads the stores. Returns null for PLAINTEXT. */
  @Nullable NodeAuthenticator createAuthenticator(NodeConfig config) {
    return createAuthenticator(createClientProperties(), config);
  }

  /** As {@link #createClientProperties}, for loopback ports that this process has bound. */
  public Map<String, String> createLoopbackProperties() {
    Map<String, String> properties = createClientProperties();
    // The certificate need not name the loopback address.
    properties.replace(Setting.SSL_ENDPOINT_IDENTIFICATION_ALGORITHM.getKey(), "");
    return properties;
  }

  /** For a further node inside this process, which has the same certificate. */
  public @Nullable NodeAuthenticator createLoopbackAuthenticator(NodeConfig config) {
    return createAuthenticator(createLoopbackProperties(), config);
  }

  private @Nullable NodeAuthenticator createAuthenticator(
      Map<String, String> tlsProperties, NodeConfig config) {
    return getProtocol() == SecurityProtocol.PLAINTEXT
        ? null
        : new NodeAuthenticator(
            tlsProperties,
            config.listAdvertisedAddresses(),
            settings.parseValue(Setting.SSL_PRINCIPAL_MAPPING_RULES, SslPrincipalMapper::fromRules),
            getPrincipals(Setting.NODE_PRINCIPALS),
            getProtocol() == SecurityProtocol.SASL_SSL);
  }

  private SecurityProtocol getProtocol() {
    return SecurityProtocol.parse(settings.getText(Setting.SECURITY_PROTOCOL));
  }

  private Set<String> getPrincipals(Setting setting) {
    return settings.parseValue(
        setting,
        text -> {
          List<String> principals =
              Splitter.on(';').trimResults().omitEmptyStrings().splitToList(text);
          principals.forEach(Acl::checkPrincipal);
          return Set.copyOf(principals);
        });
  }
}
