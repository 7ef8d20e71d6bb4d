package io.verdict.client;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterDescription;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The nodes and leaders of a cluster, as one client sees them.
 *
 * @param shardLeaders the leader of each state-log shard, by shard
 */
public record ClusterStatus(
    UUID clusterId,
    List<ClusterDescription.Controller> controllers,
    List<BrokerMetadata> brokers,
    Leader metadataLeader,
    List<Leader> shardLeaders,
    int partitionCount) {
  /**
   * The leader of the metadata log or of a shard.
   *
   * @param nodeId the last known leader, or -1
   * @param hasQuorum whether it has shown a quorum within the last 2 s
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
    return metadataLeader.hasQuorum() && shardLeaders.stream().allMatch(Leader::hasQuorum);
  }

  static ClusterStatus describeCluster(ClusterDescription description, ClusterView view) {
    return new ClusterStatus(
        description.clusterId(),
        description.controllers(),
        view.getMetadata().getBrokers().stream()
            .sorted(Comparator.comparingInt(BrokerMetadata::nodeId))
            .toList(),
        describeLeader(GroupIds.METADATA, view),
        IntStream.range(0, description.shardCount())
            .mapToObj(shard -> describeLeader(GroupIds.getShardGroupId(shard), view))
            .toList(),
        view.getMetadata().getPartitions().size());
  }

  private static Leader describeLeader(int groupId, ClusterView view) {
    return new Leader(view.getLeaderId(groupId), view.hasQuorum(groupId));
  }
}
