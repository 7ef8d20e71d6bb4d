package io.verdict.server.recovery.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.LossMessage.Generation;
import io.verdict.protocol.message.NodeMessage.Evidence;
import io.verdict.protocol.message.NodeMessage.Founding;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.identity.RestoreMarker;
import io.verdict.server.recovery.inspect.NodeSummary;
import io.verdict.server.recovery.inspect.ReplicaSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The summaries of a stopped cluster, checked to be of one history at one time, and to omit no
 * node.
 */
public final class InspectedCluster {
  private final SortedMap<Integer, NodeSummary> nodes = new TreeMap<>();
  private final Map<Integer, List<ReplicaSummary>> replicasByGroupId = new TreeMap<>();
  private final SortedMap<Integer, NodeSummary> importedNodes = new TreeMap<>();
  private final List<Integer> excludedNodeIds;
  private final SurvivingMetadata metadata;

  /**
   * Ignores the summaries of {@code excludedNodeIds}. The brokers of {@code importedNodeIds} have
   * missed a recovery, so their replicas count for no group.
   *
   * @throws UnrecoverableException if the summaries allow no plan
   */
  public InspectedCluster(
      List<NodeSummary> summaries, Set<Integer> excludedNodeIds, Set<Integer> importedNodeIds)
      throws UnrecoverableException {
    this.excludedNodeIds = List.copyOf(new TreeSet<>(excludedNodeIds));
    for (NodeSummary node : summaries) {
      if (!excludedNodeIds.contains(node.getNodeId())
          && nodes.put(node.getNodeId(), node) != null) {
        throw new UnrecoverableException("Node %d was inspected twice".formatted(node.getNodeId()));
      }
    }
    for (int nodeId : importedNodeIds) {
      NodeSummary node = nodes.remove(nodeId);
      if (node == null) {
        throw new UnrecoverableException(
            "Node %d cannot be imported, because it is excluded or was not inspected"
                .formatted(nodeId));
      }
      importedNodes.put(nodeId, node);
    }
    if (nodes.isEmpty()) {
      throw new UnrecoverableException("No node was inspected, or all are excluded");
    }
    for (NodeSummary node : nodes.values()) {
      checkConsistent(node);
      for (ReplicaSummary replica : node.replicas()) {
        replicasByGroupId
            .computeIfAbsent(replica.groupId(), unused -> new ArrayList<>())
            .add(replica);
      }
    }
    for (NodeSummary node : importedNodes.values()) {
      checkImportable(node);
    }
    for (int groupId = GroupIds.METADATA; groupId <= getFounding().shardCount(); groupId++) {
      if (getGroup(groupId).listSurvivors().isEmpty()) {
        throw new UnrecoverableException(
            "No inspected controller has the log of group %d. Inspect every surviving controller, or restore a backup"
                .formatted(groupId));
      }
    }
    metadata = SurvivingMetadata.selectMetadata(getGroup(GroupIds.METADATA));
    checkNoNodeIsMissing();
  }

  /** Returns the transactions that every node's inspection must have searched for. */
  public List<TransactionId> listUnsettledIds() {
    Set<TransactionId> ids = new LinkedHashSet<>(createSettler().listUnsettledIds());
    for (NodeSummary node : importedNodes.values()) {
      for (ReplicaSummary replica : node.replicas()) {
        if (replica.partition() != null) {
          ids.addAll(replica.partition().listUndecidedIds());
        }
      }
    }
    return List.copyOf(ids);
  }

  /** Returns the nodes that must be inspected again, with {@link #listUnsettledIds}. */
  public List<Integer> listUnsearchedNodeIds() {
    List<TransactionId> ids = listUnsettledIds();
    return listNodesWithImported().stream()
        .filter(node -> !Set.copyOf(node.outcomes().searchedIds()).containsAll(ids))
        .map(NodeSummary::getNodeId)
        .toList();
  }

  OutcomeSettler createSettler() {
    Map<Integer, OutcomeSettler.LostShard> shards = new TreeMap<>();
    for (GroupReplicas group : listLostShards()) {
      shards.put(
          GroupIds.getShard(group.groupId()),
          new OutcomeSettler.LostShard(
              group.findProvenReplica().commitIndex(), List.of(group.selectSurvivor())));
    }
    return new OutcomeSettler(listNodes(), shards);
  }

  /** For imported replicas, the markers of the imported nodes count too. */
  OutcomeSettler createImportSettler() {
    return new OutcomeSettler(listNodesWithImported(), /* shards= */ Map.of());
  }

  List<GroupReplicas> listLostShards() {
    return IntStream.range(0, getFounding().shardCount())
        .mapToObj(shard -> getGroup(GroupIds.getShardGroupId(shard)))
        .filter(group -> !group.hasMajority())
        .toList();
  }

  List<NodeSummary> listNodes() {
    return List.copyOf(nodes.values());
  }

  List<NodeSummary> listImportedNodes() {
    return List.copyOf(importedNodes.values());
  }

  NodeSummary getImportedNode(int nodeId) {
    return requireNonNull(importedNodes.get(nodeId));
  }

  /** Returns the nodes that need the plan, by id. */
  List<NodeSummary> listNodesWithImported() {
    SortedMap<Integer, NodeSummary> allNodes = new TreeMap<>(nodes);
    allNodes.putAll(importedNodes);
    return List.copyOf(allNodes.values());
  }

  @Nullable NodeSummary findNode(int nodeId) {
    return nodes.get(nodeId);
  }

  List<Integer> getExcludedNodeIds() {
    return excludedNodeIds;
  }

  Founding getFounding() {
    return requireNonNull(getFirstNode().identity().founding());
  }

  Generation getGeneration() {
    return getFirstNode().generation();
  }

  SurvivingMetadata getMetadata() {
    return metadata;
  }

  GroupReplicas getGroup(int groupId) {
    return new GroupReplicas(groupId, replicasByGroupId.getOrDefault(groupId, List.of()));
  }

  /** Returns the partitions that have a replica, by group id. */
  List<GroupReplicas> listStoredPartitions() {
    return replicasByGroupId.keySet().stream()
        .filter(GroupIds::isPartition)
        .map(this::getGroup)
        .toList();
  }

  /** Returns null unless some node was restored from a backup. */
  @Nullable RestoreMarker findRestoreMarker() {
    return listNodes().stream()
        .map(NodeSummary::restoreMarker)
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(RestoreMarker::backupWallClockMillis))
        .orElse(null);
  }

  private NodeSummary getFirstNode() {
    return requireNonNull(nodes.get(nodes.firstKey()));
  }

  private void checkConsistent(NodeSummary node) throws UnrecoverableException {
    NodeSummary first = getFirstNode();
    if (!getFounding().equals(node.identity().founding())) {
      throw new UnrecoverableException(
          "Nodes %d and %d belong to different clusters"
              .formatted(first.getNodeId(), node.getNodeId()));
    }
    if (node.generation().id() != first.generation().id()) {
      Map<String, List<Integer>> nodeIdsByGeneration =
          listNodes().stream()
              .collect(
                  Collectors.groupingBy(
                      each -> Long.toHexString(each.generation().id()),
                      TreeMap::new,
                      Collectors.mapping(NodeSummary::getNodeId, Collectors.toList())));
      throw new UnrecoverableException(
          ("The nodes are of different generations: %s. Complete the earlier recovery: apply its plan to the"
                  + " nodes that missed it, and start them. Or exclude those nodes. If that recovery excluded a broker, --import-node serves its records")
              .formatted(nodeIdsByGeneration));
    }
    checkNotOldCopy(node);
  }

  private void checkImportable(NodeSummary node) throws UnrecoverableException {
    if (!getFounding().equals(node.identity().founding())
        || !getGeneration().ancestorIds().contains(node.generation().id())) {
      throw new UnrecoverableException(
          "Node %d cannot be imported, because its data directory does not precede a recovery of this cluster"
              .formatted(node.getNodeId()));
    }
    checkNotOldCopy(node);
  }

  private void checkNotOldCopy(NodeSummary node) throws UnrecoverableException {
    for (NodeSummary witness : nodes.values()) {
      Evidence evidence =
          witness.positions().evidenceByDirectoryId().get(node.identity().directoryId());
      if (evidence != null && !node.identity().containsPosition(evidence)) {
        throw new UnrecoverableException(
            ("Node %d has seen a later state of node %d than its summary has. Stop every node and inspect"
                    + " all of them again. If that changes nothing, node %2$d has an old copy of its data directory: exclude it")
                .formatted(witness.getNodeId(), node.getNodeId()));
      }
    }
  }

  /**
   * Any node that the plan does not see may have later entries, so the operator must give it up.
   */
  private void checkNoNodeIsMissing() throws UnrecoverableException {
    Set<Integer> nodeIds = new TreeSet<>();
    metadata.image().getBrokers().forEach(broker -> nodeIds.add(broker.nodeId()));
    for (int groupId : replicasByGroupId.keySet()) {
      if (!metadata.isDeleted(groupId)) {
        nodeIds.addAll(Ints.asList(getGroup(groupId).getMembership().getNodeIds()));
      }
    }
    for (NodeSummary node : nodes.values()) {
      if (node.location() != null) {
        node.location().controllers().forEach(controller -> nodeIds.add(controller.nodeId()));
      }
      if (metadata.isOutdated()) {
        nodeIds.addAll(node.positions().addressByNodeId().keySet());
      }
    }
    nodeIds.removeAll(nodes.keySet());
    nodeIds.removeAll(importedNodes.keySet());
    excludedNodeIds.forEach(nodeIds::remove);
    if (!nodeIds.isEmpty()) {
      throw new UnrecoverableException(
          ("Nodes %s were not inspected, and may have later entries. Inspect each of them, or give up"
                  + " its data with --exclude-node")
              .formatted(nodeIds));
    }
  }
}
