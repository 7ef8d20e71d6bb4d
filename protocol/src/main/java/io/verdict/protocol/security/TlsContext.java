package io.verdict.protocol.security;

import io.verdict.protocol.net.Address;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Key material and TLS settings, given as Kafka's {@code ssl.*} properties. A store file that
 * changes is loaded again and, if it is usable, applies to later connections. It is thread-safe.
 */
public final class TlsContext {
  private static final Logger LOG = LoggerFactory.getLogger(TlsContext.class);
  private static final ConfigDef DEFINITION = new ConfigDef().withClientSslSupport();
  private static final List<String> STORE_LOCATION_PROPERTIES =
      List.of(SslConfigs.SSL_KEYSTORE_LOCATION_CONFIG, SslConfigs.SSL_TRUSTSTORE_LOCATION_CONFIG);

  /** Reads the files on the JDK's shared threads, because an event loop never waits for a disk. */
  private static final Executor RELOAD_EXECUTOR =
      CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS);

  private static final long EXPIRY_LOG_INTERVAL_MILLIS = TimeUnit.HOURS.toMillis(1);

  public static final Set<String> PROPERTY_NAMES =
      DEFINITION.names().stream()
          .filter(name -> !name.equals(SslConfigs.SSL_ENGINE_FACTORY_CLASS_CONFIG))
          .collect(Collectors.toUnmodifiableSet());

  private final Map<String, Object> values;
  private final String hostVerification;
  private final @Nullable NodeRequirements node;
  private volatile DefaultSslEngineFactory factory;
  private volatile @Nullable CertificateStatus certificateStatus;
  private volatile @Nullable String rejection;
  private @Nullable String loggedExpiry;
  private long expiryLogMillis;

  /**
   * What other nodes require of a node's certificate.
   *
   * @param addresses by which they reach it; not empty
   * @param isNodeSession whether a session's peer may act as a node
   */
  public record NodeRequirements(List<Address> addresses, Predicate<SSLSession> isNodeSession) {}

  /** Loads a client's stores, or throws {@link IllegalArgumentException}. */
  public TlsContext(Map<String, ?> properties) {
    this(properties, null);
  }

  /** Loads the stores, or throws {@link IllegalArgumentException}. Ignores other properties. */
  public TlsContext(Map<String, ?> properties, @Nullable NodeRequirements node) {
    this.node = node;
    try {
      values = new HashMap<>(DEFINITION.parse(properties));
      values.put("ssl.client.auth", "requested");
      hostVerification =
          Objects.toString(values.get(SslConfigs.SSL_ENDPOINT_IDENTIFICATION_ALGORITHM_CONFIG), "");
      factory = createFactory(values);
      // A client may never present its certificate, and its first handshake names any defect.
      certificateStatus = node == null ? null : validateStores(factory);
    } catch (KafkaException | IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "Invalid ssl.* properties: " + exception.getMessage(), exception);
    }
    logExpiry(System.currentTimeMillis());
    scheduleReload(new WeakReference<>(this));
  }

  /** Returns null for a client. */
  public @Nullable CertificateStatus getCertificateStatus() {
    CertificateStatus status = certificateStatus;
    return status == null ? null : status.withRejection(rejection);
  }

  /** Returns an engine that verifies that the server's certificate names {@code server}. */
  public SSLEngine createClientEngine(Address server) {
    return factory.createClientSslEngine(server.host(), server.port(), hostVerification);
  }

  /** Returns an engine that asks for a client certificate but does not require one. */
  public SSLEngine createServerEngine() {
    return factory.createServerSslEngine(null, -1);
  }

  private static DefaultSslEngineFactory createFactory(Map<String, Object> values) {
    DefaultSslEngineFactory factory = new DefaultSslEngineFactory();
    factory.configure(values);
    // Unknown protocols and cipher suites would otherwise fail only at each connection.
    factory.createServerSslEngine(null, -1);
    return factory;
  }

  /** The reference is weak, so the checks end once the context's client is garbage collected. */
  private static void scheduleReload(WeakReference<TlsContext> reference) {
    RELOAD_EXECUTOR.execute(
        () -> {
          TlsContext context = reference.get();
          if (context != null) {
            context.reloadChangedStores();
            context.logExpiry(System.currentTimeMillis());
            scheduleReload(reference);
          }
        });
  }

  /**
   * Returns whether the current files are in use. Rejected ones are tried again at each call,
   * because a certificate may become valid.
   */
  synchronized boolean reloadChangedStores() {
    try {
      checkStoreFilesExist();
      if (factory.shouldBeRebuilt(values)) {
        DefaultSslEngineFactory candidate = createFactory(values);
        certificateStatus = validateStores(candidate);
        factory = candidate;
        LOG.info("Reloaded the TLS key store and trust store");
      }
      rejection = null;
    } catch (RuntimeException failure) {
      String cause = String.valueOf(failure.getMessage());
      if (!cause.equals(rejection)) {
        LOG.warn("Keeping the previous TLS stores: {}", cause);
      }
      rejection = cause;
    }
    return rejection == null;
  }

  synchronized void logExpiry(long nowMillis) {
    CertificateStatus status = certificateStatus;
    if (status != null && status.isExpiring(nowMillis)) {
      String expiry = status.describeExpiry(nowMillis);
      if (!expiry.equals(loggedExpiry)
          || nowMillis - expiryLogMillis > EXPIRY_LOG_INTERVAL_MILLIS) {
        loggedExpiry = expiry;
        expiryLogMillis = nowMillis;
        LOG.warn("Renew the TLS stores: {}", expiry);
      }
    }
  }

  /** Returns the status of a node's certificate, or null for a client. */
  private @Nullable CertificateStatus validateStores(DefaultSslEngineFactory candidate) {
    Object keyPassword = values.get(SslConfigs.SSL_KEY_PASSWORD_CONFIG);
    Object password =
        keyPassword != null ? keyPassword : values.get(SslConfigs.SSL_KEYSTORE_PASSWORD_CONFIG);
    try {
      StoreValidator.checkKeyEntries(
          candidate.keystore(),
          password instanceof Password text ? text.value().toCharArray() : null);
      return node == null
          ? null
          : StoreValidator.checkNodeStores(candidate, node, hostVerification);
    } catch (GeneralSecurityException defect) {
      throw new IllegalArgumentException(defect.getMessage(), defect);
    } catch (SSLException defect) {
      throw new IllegalArgumentException(
          "The node's handshake with itself fails: " + defect.getMessage(), defect);
    }
  }

  /** For a missing file, Kafka's factory would log an error at every check. */
  private void checkStoreFilesExist() {
    for (String property : STORE_LOCATION_PROPERTIES) {
      if (values.get(property) instanceof String location && !Files.exists(Path.of(location))) {
        throw new IllegalArgumentException(property + "=" + location + " does not exist");
      }
    }
  }
}
