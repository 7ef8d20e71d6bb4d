package io.verdict.server.controller;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.MetadataDelta.SetClusterSettings;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Versions;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the cluster version once every node supports it, and publishes the timing for clients.
 *
 * @param maxClusterVersion the operator's limit, which keeps a downgrade possible
 */
record ClusterSettingsPlanner(
    ClusterView cluster, ClusterMetadata metadata, int maxClusterVersion) {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterSettingsPlanner.class);

  List<Change> planChanges() {
    int currentVersion = metadata.getClusterVersion();
    int version = Math.max(currentVersion, Math.min(maxClusterVersion, findCommonVersion()));
    if (version > currentVersion) {
      LOG.info("Raising the cluster version from {} to {}", currentVersion, version);
    } else if (cluster.getTiming().equals(metadata.getTiming())) {
      return List.of();
    }
    return List.of(new SetClusterSettings(version, cluster.getTiming()));
  }

  private int findCommonVersion() {
    return IntStream.concat(
            Objects.requireNonNull(cluster.getDescription()).listKnownControllers().stream()
                .mapToInt(ClusterDescription.Controller::nodeId),
            metadata.getBrokers().stream().mapToInt(BrokerMetadata::nodeId))
        .map(this::getSupportedVersion)
        .reduce(getNextVersion(), Math::min);
  }

  /** An upgrade passes through every version, so that only adjacent ones meet in a transition. */
  private int getNextVersion() {
    return metadata.getVersion() == 0
        ? maxClusterVersion
        : Math.max(Versions.OLDEST, metadata.getClusterVersion() + 1);
  }

  /** An unreachable node may run an older release, unless the cluster has just been founded. */
  private int getSupportedVersion(int nodeId) {
    Connection connection = cluster.getConnection(nodeId, GroupIds.METADATA);
    if (connection != null && connection.isOpen()) {
      return connection.getPeer().wireVersion();
    }
    if (metadata.getVersion() == 0) {
      return Versions.LATEST;
    }
    // An older node cannot connect, so the data of an older version is migrated without it.
    return Versions.OLDEST;
  }
}
