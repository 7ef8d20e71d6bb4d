package io.verdict.server.controller;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.message.ControllerMessage.PartitionReport;
import io.verdict.protocol.metadata.AdminOperation.ReassignPartition;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.MetadataDelta.SetAddingReplicas;
import io.verdict.protocol.metadata.MetadataDelta.SetRebalancing;
import io.verdict.protocol.metadata.PartitionChanges;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.server.controller.AdminValidator.Rejection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts and completes reassignments. A reassignment adds the target brokers to the replicas; the
 * partition's leader changes the membership; once it reports the target as its voters, the other
 * replicas are removed.
 */
final class ReassignmentPlanner {
  private static final Logger LOG = LoggerFactory.getLogger(ReassignmentPlanner.class);

  private final ClusterMetadata metadata;
  private final BrokerLiveness liveness;
  private final PartitionStates states;
  private final int maxConcurrentCount;
  private @Nullable String loggedRefusal;

  ReassignmentPlanner(
      ClusterMetadata metadata,
      BrokerLiveness liveness,
      PartitionStates states,
      ControllerConfig config) {
    this.metadata = metadata;
    this.liveness = liveness;
    this.states = states;
    maxConcurrentCount = config.maxConcurrentReassignments();
  }

  /**
   * Sets a partition's target. New members need a new leader epoch: a report made for an earlier
   * target could otherwise complete this reassignment, and delete a replica that has become a voter
   * since.
   */
  static void setTargets(
      PartitionChanges changes, PartitionMetadata partition, int[] targetNodeIds) {
    int[] replicaNodeIds = NodeIds.createUnion(targetNodeIds, partition.replicaNodeIds());
    changes.setReplicas(
        partition.groupId(), replicaNodeIds, targetNodeIds, partition.initialVoters());
    if (!NodeIds.haveSameMembers(targetNodeIds, partition.targetNodeIds())) {
      changes.setLeader(
          partition.groupId(),
          partition.leaderId(),
          partition.leaderIncarnationId(),
          partition.leaderEpoch() + 1);
    }
  }

  /** Completes finished reassignments, or else starts the next ones of a drain or rebalance. */
  List<Change> planChanges() {
    PartitionChanges completions = new PartitionChanges();
    int activeCount = 0;
    for (PartitionMetadata partition : metadata.getPartitions()) {
      if (partition.isReassigning()) {
        activeCount++;
        if (hasReachedTarget(partition)) {
          LOG.info(
              "Partition group {} has moved to brokers {}",
              partition.groupId(),
              Arrays.toString(partition.targetNodeIds()));
          completions.setReplicas(
              partition.groupId(), partition.targetNodeIds(), partition.targetNodeIds(), List.of());
        }
      }
    }
    List<Change> changes = completions.toChanges();
    if (changes.isEmpty() && metadata.getBrokers().stream().anyMatch(BrokerMetadata::draining)) {
      changes = planDrain(maxConcurrentCount - activeCount);
    }
    if (changes.isEmpty() && metadata.isRebalancing() && activeCount == 0) {
      changes = new ArrayList<>(planRebalance());
    }
    for (PartitionMetadata partition : metadata.getPartitions()) {
      if (!metadata.getAddingReplicaIds(partition.groupId()).isEmpty()
          && hasReachedTarget(partition)) {
        changes.add(new SetAddingReplicas(partition.groupId(), List.of()));
      }
    }
    return changes;
  }

  private boolean hasReachedTarget(PartitionMetadata partition) {
    PartitionReport report = states.getCurrentReport(partition);
    return report != null
        && NodeIds.contains(partition.targetNodeIds(), partition.leaderId())
        && NodeIds.haveSameMembers(
            report.voters().stream().mapToInt(ReplicaId::nodeId).distinct().toArray(),
            partition.targetNodeIds());
  }

  /** Refuses a valid reassignment whose state does not fit its new brokers. */
  void checkReassignment(ReassignPartition request) throws Rejection {
    int groupId =
        requireNonNull(metadata.getTopic(request.name())).groupIds()[request.partitionIndex()];
    BrokerCapacity capacity = measureCapacity();
    for (int nodeId : request.targetNodeIds()) {
      if (!capacity.admitsReplica(requireNonNull(metadata.getPartition(groupId)), nodeId)) {
        throw new Rejection(ErrorCode.LIMIT_EXCEEDED, requireNonNull(capacity.getLastRefusal()));
      }
    }
  }

  private BrokerCapacity measureCapacity() {
    return new BrokerCapacity(metadata, states::getStateSize);
  }

  private List<Change> planDrain(int availableCount) {
    BrokerCapacity capacity = measureCapacity();
    ReplicaLayout layout = new ReplicaLayout(metadata, liveness::isDiskImpaired, capacity);
    PartitionChanges changes = new PartitionChanges();
    int startedCount = 0;
    for (PartitionMetadata partition : metadata.getPartitions()) {
      // A partition that is already moving needs no slot, so a move onto a lost broker can be
      // redirected.
      boolean mayStart = startedCount < availableCount && states.isServing(partition);
      if (partition.isReassigning() || mayStart) {
        int[] targetNodeIds = layout.replaceDrainingBrokers(partition);
        if (!Arrays.equals(targetNodeIds, partition.targetNodeIds())) {
          setTargets(changes, partition, targetNodeIds);
          startedCount++;
        }
      }
    }
    String refusal = capacity.getLastRefusal();
    if (startedCount == 0 && refusal != null && !refusal.equals(loggedRefusal)) {
      LOG.warn("A drain waits for another broker or larger heaps: {}", refusal);
      loggedRefusal = refusal;
    }
    return changes.toChanges();
  }

  private List<Change> planRebalance() {
    ReplicaLayout layout = new ReplicaLayout(metadata, liveness::isDiskImpaired, measureCapacity());
    List<ReplicaLayout.Move> moves = layout.planRackMoves(maxConcurrentCount);
    if (moves.isEmpty()) {
      moves = layout.planBalancingMoves(maxConcurrentCount);
    }
    if (moves.isEmpty()) {
      moves = layout.planPreferredLeaderSwaps();
    }
    if (moves.isEmpty()) {
      LOG.info("The rebalance is complete");
      return List.of(new SetRebalancing(false));
    }
    PartitionChanges changes = new PartitionChanges();
    moves.forEach(move -> setTargets(changes, move.partition(), move.targetNodeIds()));
    return changes.toChanges();
  }
}
