package io.verdict.protocol.security;

import io.verdict.protocol.net.Address;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import javax.net.ssl.SSLEngine;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Key material and TLS settings, given as Kafka's {@code ssl.*} properties. A store file that
 * changes is loaded again, and applies to later connections. It is thread-safe.
 */
public final class TlsContext {
  private static final Logger LOG = LoggerFactory.getLogger(TlsContext.class);
  private static final ConfigDef DEFINITION = new ConfigDef().withClientSslSupport();
  private static final List<String> STORE_LOCATION_PROPERTIES =
      List.of(SslConfigs.SSL_KEYSTORE_LOCATION_CONFIG, SslConfigs.SSL_TRUSTSTORE_LOCATION_CONFIG);

  /** Reads the files on the JDK's shared threads, because an event loop never waits for a disk. */
  private static final Executor RELOAD_EXECUTOR =
      CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS);

  public static final Set<String> PROPERTY_NAMES =
      DEFINITION.names().stream()
          .filter(name -> !name.equals(SslConfigs.SSL_ENGINE_FACTORY_CLASS_CONFIG))
          .collect(Collectors.toUnmodifiableSet());

  private final Map<String, Object> values;
  private final String hostVerification;
  private volatile DefaultSslEngineFactory factory;
  private boolean isStoreFileMissing;

  /** Loads the stores, or throws {@link IllegalArgumentException}. Ignores other properties. */
  public TlsContext(Map<String, ?> properties) {
    try {
      values = new HashMap<>(DEFINITION.parse(properties));
      values.put("ssl.client.auth", "requested");
      factory = createFactory(values);
    } catch (KafkaException | IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "Invalid ssl.* properties: " + exception.getMessage(), exception);
    }
    hostVerification =
        Objects.toString(values.get(SslConfigs.SSL_ENDPOINT_IDENTIFICATION_ALGORITHM_CONFIG), "");
    scheduleReload(new WeakReference<>(this));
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
            scheduleReload(reference);
          }
        });
  }

  void reloadChangedStores() {
    try {
      if (checkStoreFilesExist() && factory.shouldBeRebuilt(values)) {
        factory = createFactory(values);
        LOG.info("Reloaded the TLS key store and trust store");
      }
    } catch (RuntimeException failure) {
      LOG.warn("Keeping the previous TLS stores: {}", failure.getMessage());
    }
  }

  /** Warns once of a missing file, for which Kafka's factory would log an error at every check. */
  private boolean checkStoreFilesExist() {
    for (String property : STORE_LOCATION_PROPERTIES) {
      if (values.get(property) instanceof String location && !Files.exists(Path.of(location))) {
        if (!isStoreFileMissing) {
          LOG.warn("Keeping the previous TLS stores: {}={} does not exist", property, location);
        }
        isStoreFileMissing = true;
        return false;
      }
    }
    isStoreFileMissing = false;
    return true;
  }
}
