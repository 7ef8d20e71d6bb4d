package io.verdict.server.node;

import io.verdict.protocol.net.Versions;
import io.verdict.protocol.timing.Timing;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The settings of a node. The configuration reference is generated from this table. */
public enum Setting {
  NODE_ID(null, "This node's id, from 0 to 65535, unique in the cluster."),
  PROCESS_ROLES(null, "`controller`, `broker`, or both, separated by a comma."),
  CONTROLLERS(null, "Every controller, as `id@host:port`, separated by commas."),
  DATA_DIR(
      null, "The data directory, relative to the configuration file. It is created if absent."),
  LISTENER("127.0.0.1:9092", "The address for nodes, native clients and Kafka clients."),
  ADVERTISED_LISTENER("", "The address by which others reach this node. Empty means `listener`."),
  HTTP_LISTENER("", "The address of the status page, metrics and HTTP API. Empty disables them."),
  HTTP_ALLOWED_HOSTS(
      "",
      "Further host names by which a `PLAINTEXT` node's `http.listener` may be addressed, separated by commas."),
  SECURITY_PROTOCOL(
      "PLAINTEXT",
      "`PLAINTEXT`; `SSL`, where clients need a certificate; or `SASL_SSL`, which also accepts SCRAM."),
  SSL_KEYSTORE_LOCATION(
      "", "This node's private key and certificate, relative to the configuration file."),
  SSL_KEYSTORE_TYPE("PKCS12", "`PKCS12`, `JKS` or `PEM`."),
  SSL_KEYSTORE_PASSWORD("", "The key store's password. A PEM file has none."),
  SSL_KEY_PASSWORD("", "The private key's password, if it differs from the key store's."),
  SSL_TRUSTSTORE_LOCATION("", "The authorities that sign the certificates of nodes and clients."),
  SSL_TRUSTSTORE_TYPE("PKCS12", "`PKCS12`, `JKS` or `PEM`."),
  SSL_TRUSTSTORE_PASSWORD("", "The trust store's password. A PEM file has none."),
  SSL_ENABLED_PROTOCOLS("TLSv1.2,TLSv1.3", "The TLS versions, separated by commas."),
  SSL_CIPHER_SUITES("", "The cipher suites, separated by commas. Empty means the JVM's default."),
  SSL_ENDPOINT_IDENTIFICATION_ALGORITHM(
      "https", "Verifies that other nodes' certificates name their hosts. Empty disables that."),
  SSL_PRINCIPAL_MAPPING_RULES(
      "DEFAULT", "Maps a certificate's subject to a user name, in Kafka's syntax."),
  NODE_PRINCIPALS("", "The certificate principals that may act as nodes, separated by semicolons."),
  SUPER_USERS("", "The principals that no ACL restricts, separated by semicolons."),
  MAX_CONNECTIONS("50000", "The limit on native and Kafka client connections to this node."),
  ALLOW_UNAUTHENTICATED(
      "false",
      "Permits a `listener` or `http.listener` beyond loopback without authentication, which gives full control to anyone who can reach it."),
  BROKER_RACK(
      "",
      "This node's rack, zone or region. A partition's replicas are placed on different racks."),
  LEADER_PREFERRED_RACKS(
      "",
      "The racks whose nodes [should lead](operations.md#three-regions), best first, separated by commas. Give every controller the same value."),
  EVENT_LOOP_COUNT(
      "0",
      "The number of event loops. 0 means half the processors, rounded up: at most 8 on a broker, and 2 on a node that is only a controller."),
  WARM_UP_ENABLE(
      "true",
      "Lets a node that starts without traffic [compile its code](operations.md#the-warm-up) on scratch data."),
  TIMING_ROUND_TRIP_MS(
      Integer.toString(Timing.DEFAULT.roundTripMillis()),
      "The longest round trip of a healthy network. The protocol's timeouts derive from the three `timing` values, which must total at most 1000. Give every node the same ones."),
  TIMING_DISK_STALL_MS(
      Integer.toString(Timing.DEFAULT.diskStallMillis()),
      "The longest fsync or read of a healthy disk."),
  TIMING_PROCESS_PAUSE_MS(
      Integer.toString(Timing.DEFAULT.processPauseMillis()),
      "The longest pause of a healthy process, such as a garbage collection."),
  LEADER_BALANCE_MIN_WRITE_RATE(
      "1000",
      "The writes per second from which a broker with 1.5 times a peer's traffic gives it [preferred leaderships](operations.md#a-hot-key). 2147483647 keeps every preferred leader as assigned."),
  CLUSTER_VERSION_MAX(
      Integer.toString(Versions.LATEST),
      "The highest cluster version that a controller enables once every node supports it. A node of an older release cannot rejoin afterwards."),
  KEY_RETENTION_MS(
      "-1",
      "How long a committed idempotency key rejects duplicates; -1 is permanently. Give every controller the same value."),
  KEY_RESOLVE_WINDOW_MS(
      "21600000",
      "How long a key handle can wait for its first resolution, unless keys are permanent."),
  KEY_STORE_MEMORY_MIB(
      "1024", "A controller's memory, outside the heap, for keys and old outcomes."),
  KAFKA_END_TXN_RETRY(
      "true",
      "Makes a stock Kafka producer repeat each commit and abort, which keeps its transactions atomic. Disable it only if every producer calls `flush()` before both."),
  TRANSACTION_MAX_TIMEOUT_MS(
      "900000",
      "The largest `transaction.timeout.ms` of a stock Kafka producer, up to 7 days. Use one value on all brokers. Flink's default needs `3600000`."),
  TRANSACTION_DEFERRAL_DELAY_PERCENT(
      "100",
      "Scales the age at which a slow native transaction [lets readers pass](architecture.md#slow-transactions). -1 turns that off, and the blocking timeout with it."),
  TRANSACTION_BLOCKING_TIMEOUT_MS(
      "10000",
      "How long a native transaction that readers [cannot pass](guarantees.md#6-no-hanging-transaction) may hold back other producers' records before it is aborted. -1 aborts none."),
  GATEWAY_RELAY_MIN_BROKERS(
      "129",
      "The number of brokers from which gateways [merge writes through relays](architecture.md#large-clusters). That saves packets, and adds a hop."),
  CATCH_UP_RATE_MIB(
      "64",
      "The most MiB per second that each event loop reads from disk for replicas that are behind. The rate falls while that loop's commits wait for the disk. The copy of a shard's store gets twice as much. A replica that a quorum waits for is not limited."),
  FAULT_INJECTION_ENABLE(
      "false", "Lets clients inject faults, including the loss of all data. For tests only."),
  STATE_LOG_RETENTION_BYTES(
      "268435456",
      "How much of each shard's log a controller keeps; a replica that is further behind copies the shard's store."),
  STATE_SHARD_RELAY_RATE("20000", "Has no effect, since producers always commit through brokers."),
  STATE_SHARD_COUNT("5", "The number of state-log shards. Read only when the cluster is founded.");

  private final @Nullable String defaultValue;
  private final String description;

  Setting(@Nullable String defaultValue, String description) {
    this.defaultValue = defaultValue;
    this.description = description;
  }

  /** Returns the key in a configuration file, such as {@code node.id}. */
  public String getKey() {
    return name().toLowerCase(Locale.ROOT).replace('_', '.');
  }

  /** Returns the environment variable that overrides the file. */
  public String getVariableName() {
    return "VERDICT_" + name();
  }

  /** Returns null for a required setting. */
  public @Nullable String getDefaultValue() {
    return defaultValue;
  }

  public String getDescription() {
    return description;
  }
}
