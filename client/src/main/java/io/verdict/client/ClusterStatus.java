package io.verdict.client;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.metadata.Impairment;
import io.verdict.protocol.net.Address;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The nodes and leaders of a cluster, as one client sees them.
 *
 * @param shardLeaders the leader of each state-log shard, by shard
 * @param impairments the brokers that serve worse than their peers
 * @param clusterVersion the highest protocol version that every node supports
 */
public record ClusterStatus(
    UUID clusterId,
    List<ClusterDescription.Controller> controllers,
    List<BrokerMetadata> brokers,
    Leader metadataLeader,
    List<Leader> shardLeaders,
    int partitionCount,
    List<Impairment> impairments,
    int clusterVersion) {
  /**
   * The leader of the metadata log or of a shard.
   *
   * @param nodeId the last known leader, or -1
   * @param hasQuorum whether it has shown a quorum recently
   */
  public record Leader(int nodeId, boolean hasQuorum) {}

  /** Returns the ids of all controllers and brokers, in ascending order. */
  public List<Integer> getNodeIds() {
    return Stream.concat(
            controllers.stream().map(ClusterDescription.Controller::nodeId),
            brokers.stream().map(BrokerMetadata::nodeId))
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns whether the metadata log and every shard have a quorum. */
  public boolean hasQuorum() {
    return getElectedLeaders().stream().allMatch(Leader::hasQuorum);
  }

  /** Returns the leader of the metadata log, and then those of the shards. */
  public List<Leader> getElectedLeaders() {
    return Stream.concat(Stream.of(metadataLeader), shardLeaders.stream()).toList();
  }

  /** Returns whether {@code nodeId} is a controller. */
  public boolean isController(int nodeId) {
    return controllers.stream().anyMatch(controller -> controller.nodeId() == nodeId);
  }

  /** Returns the address of one of {@link #getNodeIds}. */
  public Address getAddress(int nodeId) {
    return Stream.concat(
            controllers.stream()
                .filter(controller -> controller.nodeId() == nodeId)
                .map(ClusterDescription.Controller::address),
            brokers.stream()
                .filter(broker -> broker.nodeId() == nodeId)
                .map(BrokerMetadata::address))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("The cluster has no node " + nodeId));
  }

  public static ClusterStatus describeCluster(ClusterDescription description, ClusterView view) {
    return new ClusterStatus(
        description.clusterId(),
        description.listKnownControllers(),
        view.getMetadata().getBrokers().stream()
            .sorted(Comparator.comparingInt(BrokerMetadata::nodeId))
            .toList(),
        describeLeader(GroupIds.METADATA, view),
        IntStream.range(0, description.shardCount())
            .mapToObj(shard -> describeLeader(GroupIds.getShardGroupId(shard), view))
            .toList(),
        view.getMetadata().getPartitions().size(),
        List.copyOf(view.getMetadata().getImpairments()),
        view.getMetadata().getClusterVersion());
  }

  private static Leader describeLeader(int groupId, ClusterView view) {
    return new Leader(view.getLeaderId(groupId), view.hasQuorum(groupId));
  }
}
