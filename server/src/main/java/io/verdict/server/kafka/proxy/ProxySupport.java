package io.verdict.server.kafka.proxy;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Versions;
import io.verdict.server.runtime.LoopContext;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells whether the cluster still has a broker that does not forward: one of release 0.3, or one of
 * release 0.4 below cluster version 4. The cluster version proves only its absence, since an
 * operator can limit it.
 *
 * <p>A stopped broker keeps its latest release. Otherwise proxies would begin with the last such
 * broker's stop, and the calls that this stop fails would be retried at a broker that has answered.
 */
public final class ProxySupport {
  private final LoopContext context;
  private final ClusterView cluster;
  private final Map<Integer, Boolean> supportByBrokerId = new HashMap<>();

  private ProxySupport(LoopContext context) {
    this.context = context;
    cluster = context.cluster();
    context
        .loop()
        .scheduleRepeating(cluster.getTiming().getDurableResponseNanos(), this::recordReleases);
  }

  /** Returns the event loop's instance, which observes the brokers from the first call on. */
  public static ProxySupport getShared(LoopContext context) {
    return context.loop().getSharedInstance(ProxySupport.class, () -> new ProxySupport(context));
  }

  boolean canAllBrokersForward() {
    // A wrong proxy only fails an attempt, whereas the real leaders can lose records.
    return isProvenByClusterVersion()
        || cluster.getMetadata().getBrokers().stream()
            .allMatch(broker -> supportByBrokerId.getOrDefault(broker.nodeId(), broker.alive()));
  }

  private void recordReleases() {
    if (isProvenByClusterVersion()) {
      return;
    }
    for (BrokerMetadata broker : cluster.getMetadata().getBrokers()) {
      if (broker.alive() && broker.nodeId() != context.identity().nodeId()) {
        Connection connection = cluster.getConnection(broker.nodeId(), GroupIds.METADATA);
        if (connection != null && connection.isOpen()) {
          supportByBrokerId.put(broker.nodeId(), connection.supportsVersion(Versions.V5));
        }
      }
    }
  }

  private boolean isProvenByClusterVersion() {
    return cluster.getMetadata().getClusterVersion() >= Versions.V4;
  }
}
