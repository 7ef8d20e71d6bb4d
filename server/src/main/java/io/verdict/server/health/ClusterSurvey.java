package io.verdict.server.health;

import io.verdict.client.ClusterLoss;
import io.verdict.client.ClusterStatus;
import io.verdict.client.OpenTransaction;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.HealthMessage;
import io.verdict.protocol.message.HealthMessage.BackupAge;
import io.verdict.protocol.message.HealthMessage.GroupStates;
import io.verdict.protocol.message.HealthMessage.LedGroup;
import io.verdict.protocol.message.HealthMessage.NodeHealth;
import io.verdict.protocol.message.NodeMessage.NodeStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What every node of a cluster answered at one time.
 *
 * @param nodes one for each controller and registered broker, by id
 * @param blockers the transactions that have held back readers longest, oldest first
 * @param loss empty unless every shard answered
 * @param queryNanos the value of {@link System#nanoTime} at which the nodes were asked
 */
public record ClusterSurvey(
    ClusterStatus cluster,
    List<Node> nodes,
    List<Blocker> blockers,
    ClusterLoss loss,
    long queryNanos) {

  /**
   * One node's answers.
   *
   * @param status null if it did not answer in time
   * @param health null in that case too, and while the cluster version is 1
   * @param groups null in that case too, and for a node whose wire version is below 3
   */
  public record Node(
      int id,
      @Nullable NodeStatus status,
      @Nullable NodeHealth health,
      @Nullable GroupStates groups) {
    int countUnderReplicatedGroups() {
      if (groups != null) {
        return (int) groups.ledGroups().stream().filter(group -> !group.fullyReplicated()).count();
      }
      return status == null ? 0 : status.underReplicatedGroupCount();
    }
  }

  /** A transaction that holds back readers, with as much about its producer as is known. */
  public record Blocker(OpenTransaction transaction, String owner) {}

  /** Returns the partitions that no answering node leads with a quorum. */
  public int countOfflinePartitions() {
    // A deposed leader reports its group for a while too, so the groups are counted by id.
    Set<Integer> servedIds =
        listLedGroupIds().filter(GroupIds::isPartition).collect(Collectors.toSet());
    int unservedCount =
        (int) listPartitionIds().stream().filter(groupId -> !servedIds.contains(groupId)).count();
    return Math.max(
        0,
        Math.max(unservedCount, cluster.partitionCount() - servedIds.size())
            - listOlderNodes().mapToInt(this::countServedPartitions).sum());
  }

  /** Returns each backup's newest restore point that a running controller knows. */
  public List<BackupAge> listBackupAges() {
    Map<Long, BackupAge> agesById = new TreeMap<>();
    List<HealthMessage.NodeHealth> reports =
        nodes.stream().flatMap(node -> Stream.ofNullable(node.health)).toList();
    List<BackupAge> ages =
        reports.stream().flatMap(health -> health.backupAges().stream()).toList();
    // A controller of release 0.4 merges all backups, so it counts only if no other has a report.
    (ages.isEmpty()
            ? reports.stream().flatMap(health -> Stream.ofNullable(health.backupAge()))
            : ages.stream())
        .forEach(
            age ->
                agesById.merge(
                    age.backupId(),
                    age,
                    BinaryOperator.minBy(Comparator.comparingLong(BackupAge::ageMillis))));
    return List.copyOf(agesById.values());
  }

  public Optional<BackupAge> findBackupAge() {
    return BackupAge.selectSummary(listBackupAges());
  }

  /** Includes the partitions that the client may not describe. */
  int countPartitions() {
    return Math.max(cluster.partitionCount(), listPartitionIds().size());
  }

  /** Returns how many of the metadata log and the shards no answering node leads with a quorum. */
  int countLeaderlessElectedGroups() {
    int ledCount =
        (int)
            listLedGroupIds().filter(groupId -> !GroupIds.isPartition(groupId)).distinct().count();
    return Math.max(
        0,
        cluster.getElectedLeaders().size()
            - ledCount
            - listOlderNodes().mapToInt(this::countServedElectedGroups).sum());
  }

  Stream<GroupStates> listGroupStates() {
    return nodes.stream().flatMap(node -> Stream.ofNullable(node.groups));
  }

  private Stream<Integer> listLedGroupIds() {
    return listGroupStates().flatMap(states -> states.ledGroups().stream()).map(LedGroup::groupId);
  }

  /** The controllers' list includes the topics that this client may not describe. */
  private List<Integer> listPartitionIds() {
    return listGroupStates()
        .filter(states -> states.partitionIds() != null)
        .max(Comparator.comparingLong(GroupStates::metadataVersion))
        .map(GroupStates::partitionIds)
        .orElse(List.of());
  }

  /** Returns the nodes that report only how many groups they lead. */
  private Stream<Node> listOlderNodes() {
    return nodes.stream().filter(node -> node.groups == null);
  }

  private int countServedElectedGroups(Node node) {
    return node.status == null || !cluster.isController(node.id)
        ? 0
        : Math.max(0, node.status.servingGroupCount() - countServedPartitions(node));
  }

  private int countServedPartitions(Node node) {
    if (node.health != null) {
      return node.health.servedPartitionCount();
    }
    long electedCount =
        cluster.getElectedLeaders().stream()
            .filter(leader -> leader.hasQuorum() && leader.nodeId() == node.id)
            .count();
    return node.status == null
        ? 0
        : Math.max(0, node.status.servingGroupCount() - (int) electedCount);
  }
}
