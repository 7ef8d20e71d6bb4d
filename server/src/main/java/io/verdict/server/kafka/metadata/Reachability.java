package io.verdict.server.kafka.metadata;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.Impairment;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.server.kafka.common.PendingResponse;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.partition.Partition;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The brokers and leaders that this node may name to a Kafka client.
 *
 * @param hiddenBrokerIds demoted brokers that lead nothing; a client that asked one of them for
 *     metadata could wait until its request timeout
 * @param cutOffGroupIds partitions that may have a leader which this node cannot hear of
 */
public record Reachability(
    ClusterMetadata metadata, Set<Integer> hiddenBrokerIds, Set<Integer> cutOffGroupIds) {
  /**
   * Sends a response that names brokers. A node that is cut off then closes the connection: a
   * client prefers an open one, and would never ask a node with newer metadata.
   */
  static void answerRequest(
      KafkaLoop loop, KafkaRequest request, Consumer<Reachability> responder) {
    collectReachability(
        loop,
        reachability -> {
          responder.accept(reachability);
          if (reachability.isCutOff()) {
            request.getConnection().closeAfterFlush();
          }
        });
  }

  /** Runs {@code callback} on {@code loop}, and at once unless the metadata may be outdated. */
  private static void collectReachability(KafkaLoop loop, Consumer<Reachability> callback) {
    ClusterMetadata metadata = loop.getMetadata();
    Set<Integer> cutOffGroupIds = new HashSet<>();
    PendingResponse pending =
        new PendingResponse(
            () ->
                callback.accept(
                    new Reachability(metadata, listHiddenBrokers(metadata), cutOffGroupIds)));
    if (loop.getBroker() != null && !loop.getContext().cluster().hasQuorum(GroupIds.METADATA)) {
      for (int loopIndex = 0; loopIndex < loop.getContext().loopCount(); loopIndex++) {
        // Each loop owns the group whose id equals its index.
        loop.<List<Integer>>callGroupLoop(
            loopIndex,
            (owner, result) -> result.accept(listCutOffGroups(owner)),
            pending.addPart(cutOffGroupIds::addAll));
      }
    }
    pending.completePart();
  }

  /** Returns the ids of the brokers that a node with a quorum names, in ascending order. */
  public static List<Integer> listReachableBrokers(ClusterMetadata metadata) {
    Reachability reachability = new Reachability(metadata, listHiddenBrokers(metadata), Set.of());
    return metadata.getBrokers().stream()
        .map(BrokerMetadata::nodeId)
        .filter(reachability::isReachable)
        .sorted()
        .toList();
  }

  boolean isCutOff() {
    return !cutOffGroupIds.isEmpty();
  }

  boolean isReachable(int nodeId) {
    BrokerMetadata broker = metadata.getBroker(nodeId);
    return broker != null && broker.alive() && !hiddenBrokerIds.contains(nodeId);
  }

  boolean hasLeader(PartitionMetadata partition) {
    return isReachable(partition.leaderId()) && !cutOffGroupIds.contains(partition.groupId());
  }

  private static List<Integer> listCutOffGroups(KafkaLoop loop) {
    return Objects.requireNonNull(loop.getBroker()).getPartitions().stream()
        .filter(partition -> partition.getReplica().isCutOff())
        .map(Partition::getGroupId)
        .toList();
  }

  private static Set<Integer> listHiddenBrokers(ClusterMetadata metadata) {
    Set<Integer> nodeIds = new HashSet<>();
    for (Impairment impairment : metadata.getImpairments()) {
      if (impairment.demoted() && impairment.cause() != Impairment.Cause.DISK) {
        nodeIds.add(impairment.nodeId());
      }
    }
    if (!nodeIds.isEmpty()) {
      metadata.getPartitions().forEach(partition -> nodeIds.remove(partition.leaderId()));
    }
    return nodeIds;
  }
}
