package io.verdict.server.controller;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.NodeMessage.StoredReplica;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The replicas on the nodes' disks, which may be newer than recovered metadata. */
public final class ReplicaInventory {
  private static final Comparator<StoredReplica> LOG_END_ORDER =
      Comparator.comparingLong(StoredReplica::lastTerm).thenComparingLong(StoredReplica::lastIndex);
  private static final Comparator<StoredReplica> LOG_ORDER =
      LOG_END_ORDER.thenComparing(StoredReplica::voter);

  private final Set<Integer> nodeIds = new TreeSet<>();
  private final Map<Integer, List<StoredReplica>> replicasByGroupId = new TreeMap<>();

  public void addNode(int nodeId, List<StoredReplica> replicas) {
    nodeIds.add(nodeId);
    for (StoredReplica replica : replicas) {
      replicasByGroupId
          .computeIfAbsent(replica.groupId(), unused -> new ArrayList<>())
          .add(replica);
    }
  }

  void removeGroup(int groupId) {
    replicasByGroupId.remove(groupId);
  }

  public boolean hasNode(int nodeId) {
    return nodeIds.contains(nodeId);
  }

  /** Returns the groups that have a replica, in ascending order. */
  public List<Integer> getGroupIds() {
    return List.copyOf(replicasByGroupId.keySet());
  }

  public List<StoredReplica> getReplicas(int groupId) {
    return replicasByGroupId.getOrDefault(groupId, List.of());
  }

  /** Returns the replicas that have entries or vote, the most up-to-date first. */
  public List<StoredReplica> listSurvivors(int groupId) {
    return getReplicas(groupId).stream()
        .filter(replica -> replica.lastIndex() > 0 || replica.voter())
        .sorted(LOG_ORDER.reversed())
        .toList();
  }

  /**
   * Returns the replicas from which a group may continue: the voters with the most up-to-date log,
   * or else one learner. A replica that lags may not know the current voters.
   */
  public List<StoredReplica> listBestSurvivors(int groupId) {
    List<StoredReplica> survivors = listSurvivors(groupId);
    return survivors.stream()
        .takeWhile(
            replica ->
                replica.equals(survivors.get(0))
                    || (replica.voter() && LOG_ORDER.compare(replica, survivors.get(0)) == 0))
        .toList();
  }

  /**
   * Returns a learner with space that has copied a partition's best log, if all its best survivors
   * have full disks. The metadata leader appoints none of those while other replicas have space.
   */
  public Optional<StoredReplica> findSubstituteLeader(int groupId) {
    List<StoredReplica> best = listBestSurvivors(groupId);
    if (!GroupIds.isPartition(groupId) || !best.stream().allMatch(StoredReplica::diskFull)) {
      return Optional.empty();
    }
    // Its vote could form a majority without a member that has not answered and has a longer log.
    if (!nodeIds.containsAll(getMemberIds(groupId))) {
      return Optional.empty();
    }
    return listSurvivors(groupId).stream()
        .filter(replica -> !replica.diskFull())
        .filter(replica -> LOG_END_ORDER.compare(replica, best.get(0)) == 0)
        .findFirst();
  }

  /** Returns the incomplete survivors that lack compacted records that another one has. */
  public List<StoredReplica> listSupersededSurvivors(int groupId) {
    List<StoredReplica> survivors = listSurvivors(groupId);
    long maxOffset =
        survivors.stream().mapToLong(StoredReplica::firstMissingOffset).max().orElse(0);
    return survivors.stream()
        .filter(replica -> replica.firstMissingOffset() >= 0)
        .filter(replica -> replica.incomplete() && replica.firstMissingOffset() < maxOffset)
        .toList();
  }

  /** Returns the members that a group's most up-to-date replica knows, or none. */
  public List<Integer> getMemberIds(int groupId) {
    return listSurvivors(groupId).stream()
        .findFirst()
        .map(StoredReplica::memberIds)
        .orElse(List.of());
  }

  /** If not, the other members may have moved the group to brokers that have not answered. */
  boolean hasVoterMajority(int groupId) {
    List<Integer> memberIds = getMemberIds(groupId);
    long voterCount =
        getReplicas(groupId).stream()
            .filter(replica -> replica.voter() && memberIds.contains(replica.nodeId()))
            .count();
    return 2 * voterCount > memberIds.size();
  }

  /** Returns whether a partition has a member that its placement does not name. */
  public boolean hasMoved(PartitionMetadata partition) {
    return !getMemberIds(partition.groupId()).stream()
        .allMatch(nodeId -> NodeIds.contains(partition.replicaNodeIds(), nodeId));
  }

  /** Returns the partitions with entries that {@code metadata} lacks, and has not deleted. */
  public List<Integer> listUnknownPartitions(ClusterMetadata metadata) {
    return getGroupIds().stream()
        .filter(
            groupId ->
                groupId >= metadata.getNextGroupId()
                    || (metadata.isGroupUnlocated(groupId)
                        && metadata.getPartition(groupId) == null))
        .filter(
            groupId -> getReplicas(groupId).stream().anyMatch(replica -> replica.lastIndex() > 0))
        .toList();
  }

  /** Returns the unlocated groups that have entries on a broker outside their placement, if any. */
  List<Integer> listUnplacedPartitions(ClusterMetadata metadata) {
    return getGroupIds().stream()
        .filter(metadata::isGroupUnlocated)
        .filter(
            groupId ->
                getReplicas(groupId).stream()
                    .anyMatch(replica -> replica.lastIndex() > 0 && !isPlaced(metadata, replica)))
        .toList();
  }

  private static boolean isPlaced(ClusterMetadata metadata, StoredReplica replica) {
    PartitionMetadata partition = metadata.getPartition(replica.groupId());
    return partition != null && NodeIds.contains(partition.replicaNodeIds(), replica.nodeId());
  }
}
