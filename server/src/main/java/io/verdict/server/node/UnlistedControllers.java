package io.verdict.server.node;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.cluster.ClusterClient;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.metadata.ClusterDescription.Controller;
import io.verdict.protocol.net.Address;
import io.verdict.server.raft.Replica;
import io.verdict.server.raft.core.RaftHost;
import io.verdict.server.recovery.rollback.PositionStore;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The voters of this node's elected logs that its setting {@code controllers} omits. They can lead,
 * and a majority can need them, so every event loop must reach them. Their addresses are those that
 * they have reported, which exclude the original cluster of a clone. Thread-safe.
 */
final class UnlistedControllers {
  private final PositionStore positions;
  private final Map<Integer, Set<Integer>> nodeIdsByLoopIndex = new ConcurrentHashMap<>();

  UnlistedControllers(PositionStore positions) {
    this.positions = positions;
  }

  /** Must be called periodically on each event loop, with that loop's components. */
  void updateDescription(int loopIndex, RaftHost raft, ClusterClient cluster) {
    ClusterDescription description = requireNonNull(cluster.getDescription());
    nodeIdsByLoopIndex.put(loopIndex, findUnlistedVoterIds(raft, description));
    List<Controller> unlisted = listControllers();
    if (!unlisted.equals(description.unlistedControllers())) {
      cluster.setDescription(
          new ClusterDescription(
              description.clusterId(),
              description.shardCount(),
              description.controllers(),
              unlisted));
    }
  }

  /** The committed membership can be outdated after a restart, and the latest one can be undone. */
  private static Set<Integer> findUnlistedVoterIds(RaftHost raft, ClusterDescription description) {
    Set<Integer> nodeIds = new TreeSet<>();
    for (int groupId = 0; groupId < GroupIds.getShardGroupId(description.shardCount()); groupId++) {
      Replica replica = raft.getReplica(groupId);
      if (replica != null) {
        replica.getVoters().forEach(voter -> nodeIds.add(voter.nodeId()));
        replica.getLatestVotersIfVoter().forEach(voter -> nodeIds.add(voter.nodeId()));
      }
    }
    description.controllers().forEach(controller -> nodeIds.remove(controller.nodeId()));
    return nodeIds;
  }

  private List<Controller> listControllers() {
    Set<Integer> nodeIds = new TreeSet<>();
    nodeIdsByLoopIndex.values().forEach(nodeIds::addAll);
    Map<Integer, Address> addresses = nodeIds.isEmpty() ? Map.of() : positions.getAddresses();
    return nodeIds.stream()
        .filter(addresses::containsKey)
        .map(nodeId -> new Controller(nodeId, requireNonNull(addresses.get(nodeId))))
        .toList();
  }
}
