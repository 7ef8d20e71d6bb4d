package io.verdict.simulation;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.timing.Timing;
import io.verdict.server.node.NodeConfig;
import io.verdict.server.node.NodeConfig.Role;
import io.verdict.server.node.NodeLoop;
import io.verdict.server.partition.Partition;
import io.verdict.server.raft.Replica;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The nodes of one run, and what an observer with access to all of them can tell. */
final class SimulatedCluster {
  static final int REPLICATION_FACTOR = 3;

  private static final int PORT = 9092;

  final ClusterPlan plan;
  final List<SimulatedNode> nodes = new ArrayList<>();
  final List<SimulatedNode> controllers;
  final List<SimulatedNode> brokers;

  /** The node that has lost data and has not yet rejoined all its groups. */
  @Nullable SimulatedNode damagedNode;

  private ClusterMetadata latestMetadata = new MetadataImage();

  SimulatedCluster(RunContext context, ClusterPlan plan) {
    this.plan = plan;
    List<ClusterDescription.Controller> controllerAddresses =
        IntStream.range(0, plan.controllerCount())
            .mapToObj(nodeId -> new ClusterDescription.Controller(nodeId, createAddress(nodeId)))
            .toList();
    for (int nodeId = 0; nodeId < plan.getNodeCount(); nodeId++) {
      Set<Role> roles = EnumSet.noneOf(Role.class);
      if (nodeId < plan.controllerCount()) {
        roles.add(Role.CONTROLLER);
      }
      if (nodeId >= plan.getNodeCount() - plan.brokerCount()) {
        roles.add(Role.BROKER);
      }
      Address address = createAddress(nodeId);
      NodeConfig config =
          new NodeConfig(
              nodeId,
              roles,
              controllerAddresses,
              address,
              address,
              context.rackCount == 0 ? null : "rack" + nodeId % context.rackCount,
              plan.shardCount(),
              Timing.DEFAULT);
      nodes.add(new SimulatedNode(context, config, plan.components()));
    }
    controllers = nodes.stream().filter(SimulatedNode::isController).toList();
    brokers = nodes.stream().filter(SimulatedNode::isBroker).toList();
  }

  private static Address createAddress(int nodeId) {
    return new Address("node" + nodeId, PORT);
  }

  /** Returns a modifiable client configuration. */
  Map<String, Object> createClientConfig() {
    Map<String, Object> config = new TreeMap<>();
    config.put(
        "bootstrap.servers",
        nodes.stream().map(node -> node.config.listener().toString()).toList());
    return config;
  }

  void startNodes() {
    nodes.forEach(SimulatedNode::startProcess);
  }

  /** Returns the latest metadata that any node has been seen with. */
  ClusterMetadata getMetadata() {
    for (SimulatedNode node : nodes) {
      for (NodeLoop loop : node.getLoops()) {
        ClusterMetadata metadata = loop.context().cluster().getMetadata();
        if (metadata.getVersion() > latestMetadata.getVersion()) {
          latestMetadata = metadata;
        }
      }
    }
    return latestMetadata;
  }

  /** Returns the metadata group, the shards and the partitions, in ascending order. */
  List<Integer> getGroupIds() {
    return IntStream.concat(
            IntStream.rangeClosed(0, plan.shardCount()),
            getMetadata().getPartitions().stream().mapToInt(PartitionMetadata::groupId).sorted())
        .boxed()
        .toList();
  }

  /** Returns the node that leads {@code groupId} in the highest term. */
  @Nullable SimulatedNode findLeader(int groupId) {
    SimulatedNode leader = null;
    long leaderTerm = -1;
    for (SimulatedNode node : nodes) {
      Replica replica = node.findReplica(groupId);
      if (replica != null && replica.isLeader() && replica.getTerm() > leaderTerm) {
        leader = node;
        leaderTerm = replica.getTerm();
      }
    }
    return leader;
  }

  /** Returns whether every group has a leader, and all its target nodes vote with current disks. */
  boolean isFullyReplicated() {

    for (SimulatedNode node : brokers) {
      BrokerMetadata broker = getMetadata().getBroker(node.getNodeId());
      if (broker == null || broker.directoryId() != node.getDirectoryId()) {
        return false;
      }
    }
    for (int groupId : getGroupIds()) {
      SimulatedNode leader = findLeader(groupId);
      if (leader == null) {
        return false;
      }
      List<ReplicaId> voters = requireNonNull(leader.findReplica(groupId)).getVoters();
      List<ReplicaId> expectedVoters =
          getHosts(groupId).stream()
              .map(node -> new ReplicaId(node.getNodeId(), node.getDirectoryId()))
              .toList();
      if (!voters.equals(expectedVoters)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the nodes that should have a replica of {@code groupId}, by node id. */
  List<SimulatedNode> getHosts(int groupId) {
    PartitionMetadata partition = getMetadata().getPartition(groupId);
    return partition == null
        ? controllers
        : Arrays.stream(partition.replicaNodeIds()).sorted().mapToObj(nodes::get).toList();
  }

  /** Returns one line per replica, for failure reports. */
  String describeReplicas() {
    StringBuilder text = new StringBuilder();
    for (int groupId : getGroupIds()) {
      for (SimulatedNode node : nodes) {
        Replica replica = node.findReplica(groupId);
        if (replica != null) {
          text.append(
              "%n  group %d on %s: term=%d leaderId=%d leads=%b appliedIndex=%d lastIndex=%d %s"
                  .formatted(
                      groupId,
                      node,
                      replica.getTerm(),
                      replica.getLeaderId(),
                      replica.isLeader(),
                      replica.getAppliedIndex(),
                      replica.getLastIndex(),
                      replica.getVoters().stream()
                          .map(
                              voter ->
                                  voter.directoryId() == nodes.get(voter.nodeId()).getDirectoryId()
                                      ? Integer.toString(voter.nodeId())
                                      : voter.nodeId() + "(old disk)")
                          .toList()));
        }
        Partition partition = node.findPartition(groupId);
        if (partition != null) {
          text.append(
              " offsets=%d..%d open=%s"
                  .formatted(
                      partition.getLogStartOffset(),
                      partition.getLogEndOffset(),
                      partition.listOpenTransactions(1)));
        }
      }
    }
    return text.toString();
  }
}
