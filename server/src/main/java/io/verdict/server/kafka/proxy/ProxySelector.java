package io.verdict.server.kafka.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.server.kafka.connection.KafkaConnection;
import io.verdict.server.kafka.connection.KafkaRequest;
import java.util.Comparator;
import java.util.function.IntPredicate;

/**
 * Decides which clients are shown one broker, their proxy, as the leader of every partition.
 *
 * <p>kafkajs retries a call only at the brokers that have not answered it, so it drops the records
 * of a partition that moves to a broker that has. With one leader, a call is one request, which is
 * answered or retried as a whole. Another client that resembles kafkajs gets the same results as
 * from the leaders, after one more hop. See journal/decisions/kafkajs-proxy.md.
 */
public final class ProxySelector {
  /** The highest version that kafkajs implements. */
  private static final int METADATA_VERSION = 6;

  private ProxySelector() {}

  /**
   * Returns the proxy that the response to a Metadata request names, or {@code NO_NODE}. Rendezvous
   * hashing makes all brokers agree, and keeps a client's proxy while other brokers fail.
   */
  public static int selectProxyId(
      KafkaRequest request, ProxySupport support, IntPredicate isReachable) {
    KafkaConnection connection = request.getConnection();
    if (request.getVersion() != METADATA_VERSION
        || !connection.mayBeKafkajs()
        || !support.canAllBrokersForward()) {
      return NodeIdentity.NO_NODE;
    }
    ClusterMetadata metadata = connection.loop.getMetadata();
    String client = connection.getClientHost() + "/" + request.getHeader().clientId();
    return metadata.getBrokers().stream()
        .map(BrokerMetadata::nodeId)
        .filter(isReachable::test)
        .max(
            Comparator.<Integer, Boolean>comparing(metadata::isInService)
                .thenComparingLong(nodeId -> computeWeight(client, nodeId)))
        .orElse(NodeIdentity.NO_NODE);
  }

  /**
   * Returns whether this broker serves {@code request} for partitions that it does not lead. It
   * cannot know what the client was told on other connections. The flexible versions, which have a
   * request header of version 2, are several releases newer than {@link #METADATA_VERSION}.
   */
  public static boolean isProxied(KafkaRequest request) {
    KafkaConnection connection = request.getConnection();
    return connection.mayBeKafkajs()
        && request.getHeader().headerVersion() < 2
        && connection.loop.getBroker() != null;
  }

  private static long computeWeight(String client, int nodeId) {
    return Hashing.murmur3_128(nodeId).hashString(client, UTF_8).asLong();
  }
}
