package io.verdict.server.kafka.transaction;

import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Assigns transactional ids to brokers. Any broker can serve any id, so it prefers those that are
 * known to serve well: only a broker with partitions has peers that measure it.
 */
public final class TransactionCoordinators {
  private final ClusterMetadata metadata;
  private long metadataVersion = -1;
  private List<BrokerMetadata> candidates = List.of();

  public TransactionCoordinators(ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  public @Nullable BrokerMetadata selectBroker(String transactionalId) {
    List<BrokerMetadata> brokers = getCandidates();
    return brokers.isEmpty()
        ? null
        : brokers.get(Math.floorMod(transactionalId.hashCode(), brokers.size()));
  }

  public List<BrokerMetadata> getCandidates() {
    if (metadataVersion != metadata.getVersion()) {
      metadataVersion = metadata.getVersion();
      Set<Integer> leaderIds =
          metadata.getPartitions().stream()
              .map(PartitionMetadata::leaderId)
              .collect(Collectors.toSet());
      candidates = metadata.getBrokers().stream().filter(BrokerMetadata::alive).toList();
      preferCandidates(metadata::isInService);
      preferCandidates(leaderIds::contains);
    }
    return candidates;
  }

  /** Returns whether the producers of {@code nodeId} should move, because it is demoted. */
  public boolean shouldRedirect(int nodeId) {
    return metadata.getImpairments().stream()
            .anyMatch(impairment -> impairment.nodeId() == nodeId && impairment.demoted())
        && metadata.getBrokers().stream().anyMatch(broker -> metadata.isInService(broker.nodeId()));
  }

  private void preferCandidates(IntPredicate isPreferred) {
    List<BrokerMetadata> preferred =
        candidates.stream().filter(broker -> isPreferred.test(broker.nodeId())).toList();
    if (!preferred.isEmpty()) {
      candidates = preferred;
    }
  }
}
