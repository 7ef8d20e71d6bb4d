package io.verdict.server.health;

import io.verdict.client.ClusterStatus;
import io.verdict.client.OpenTransaction;
import io.verdict.protocol.message.HealthMessage.NodeHealth;
import io.verdict.protocol.message.NodeMessage.NodeStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What every node of a cluster answered at one time.
 *
 * @param nodes one for each controller and registered broker, by id
 * @param blockers the transactions that have held back readers longest, oldest first
 */
public record ClusterSurvey(ClusterStatus cluster, List<Node> nodes, List<Blocker> blockers) {

  /**
   * One node's answers.
   *
   * @param status null if it did not answer in time
   * @param health null in that case too, and while the cluster version is 1
   */
  public record Node(int id, @Nullable NodeStatus status, @Nullable NodeHealth health) {}

  /** A transaction that holds back readers, with as much about its producer as is known. */
  public record Blocker(OpenTransaction transaction, String owner) {}

  /** Returns the partitions that no answering node leads with a quorum. */
  public int countOfflinePartitions() {
    return Math.max(
        0, cluster.partitionCount() - nodes.stream().mapToInt(this::countServedPartitions).sum());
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
