package io.verdict.server.controller;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.message.ControllerMessage.PartitionReport;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.PartitionChanges;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.net.Clock;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.timing.ReplicationTiming;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Long2LongCounterMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which partitions need another leader, and which replica that is. Any choice is safe,
 * because an appointee adopts the best log of a majority; a good choice saves it that transfer.
 */
final class LeaderSelector {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderSelector.class);

  private static final int RETURN_GROWTH_FACTOR = 3;

  /** One batch moves at most this fraction of the partitions, so it delays few checkouts. */
  private static final int RETURN_SHARE_DIVISOR = 10;

  private static final int MAX_PLANNED_MOVES_PER_BROKER = 32;

  /**
   * Each batch of returning leaderships makes Java consumers refresh their metadata. Frequent
   * refreshes back off for up to 1 s, and may then go to a paused broker and wait for it.
   */
  private static final long RETURN_INTERVAL_NANOS = SECONDS.toNanos(4);

  private enum Reason {
    LEADER_DOWN,
    LEADER_RESTARTED,
    LEADER_SHUTTING_DOWN,
    DISK_IMPAIRED,
    LEADER_DEMOTED,
    NO_QUORUM,
    REASSIGNMENT,
    PREFERRED_LEADER
  }

  private record Appointment(BrokerSession broker, Reason reason) {}

  private final Clock clock;
  private final ClusterMetadata metadata;
  private final BrokerLiveness liveness;
  private final PartitionStates states;
  private final PartitionTraffic traffic;
  private final RackPreference rackPreference;
  private final long preferredLeaderDelayNanos;
  private final long stabilizationNanos;
  private final long quorumTimeoutNanos;
  private final Int2IntCounterMap leaderCounts = new Int2IntCounterMap(0);
  private final Int2IntCounterMap preferredCounts = new Int2IntCounterMap(0);
  private final Int2IntCounterMap plannedMoveCounts = new Int2IntCounterMap(0);
  private final Long2LongCounterMap leaderWeights = new Long2LongCounterMap(0);
  private final Long2LongCounterMap preferredWeights = new Long2LongCounterMap(0);
  private long meanEntriesPerSecond;
  private long nextReturnNanos;
  private boolean isReturnDue;
  private int remainingReturnCount;

  LeaderSelector(
      Clock clock,
      ClusterMetadata metadata,
      BrokerLiveness liveness,
      PartitionStates states,
      PartitionTraffic traffic,
      ControllerConfig config,
      ReplicationTiming timing) {
    this.clock = clock;
    this.metadata = metadata;
    this.liveness = liveness;
    this.states = states;
    this.traffic = traffic;
    rackPreference = config.rackPreference();
    stabilizationNanos = timing.getStabilizationNanos();
    quorumTimeoutNanos = timing.getQuorumTimeoutNanos();
    preferredLeaderDelayNanos = config.preferredLeaderDelay().toNanos();
  }

  /** Returns new appointments; with {@code balance}, also a few that no failure requires. */
  List<Change> selectLeaders(boolean balance) {
    countLeaderships();
    plannedMoveCounts.clear();
    remainingReturnCount =
        Math.max(
            MAX_PLANNED_MOVES_PER_BROKER, metadata.getPartitions().size() / RETURN_SHARE_DIVISOR);
    isReturnDue = clock.getActiveNanos() >= nextReturnNanos && !liveness.isAnyBrokerLate();
    PartitionChanges changes = new PartitionChanges();
    Map<String, Integer> moveCounts = new TreeMap<>();
    for (PartitionMetadata partition : listPartitionsInMoveOrder()) {
      Appointment appointment = findAppointment(partition, balance);
      if (appointment != null) {
        if (appointment.reason == Reason.PREFERRED_LEADER) {
          nextReturnNanos = clock.getActiveNanos() + RETURN_INTERVAL_NANOS;
          remainingReturnCount--;
        }
        NodeIdentity leader = appointment.broker.identity;
        changes.setLeader(
            partition.groupId(),
            leader.nodeId(),
            leader.incarnationId(),
            partition.leaderEpoch() + 1);
        leaderCounts.decrementAndGet(partition.leaderId());
        leaderCounts.incrementAndGet(leader.nodeId());
        leaderWeights.addAndGet(partition.leaderId(), -getWeight(partition));
        leaderWeights.addAndGet(leader.nodeId(), getWeight(partition));
        moveCounts.merge(
            "from broker %d to broker %d: %s"
                .formatted(partition.leaderId(), leader.nodeId(), appointment.reason),
            1,
            Integer::sum);
      }
    }
    moveCounts.forEach(
        (move, count) -> LOG.info("Moving {} partition leaderships {}", count, move));
    return changes.toChanges();
  }

  private void countLeaderships() {
    leaderCounts.clear();
    preferredCounts.clear();
    leaderWeights.clear();
    preferredWeights.clear();
    meanEntriesPerSecond = traffic.getTotalRate() / Math.max(1, metadata.getPartitions().size());
    for (PartitionMetadata partition : metadata.getPartitions()) {
      leaderCounts.incrementAndGet(partition.leaderId());
      preferredCounts.incrementAndGet(getPreferredId(partition));
      leaderWeights.addAndGet(partition.leaderId(), getWeight(partition));
      preferredWeights.addAndGet(getPreferredId(partition), getWeight(partition));
    }
  }

  private int getPreferredId(PartitionMetadata partition) {
    int[] nodeIds = partition.targetNodeIds();
    return nodeIds[rackPreference.selectLeaderIndex(metadata, nodeIds)];
  }

  /** Returns for how many average partitions the traffic of {@code partition} counts. */
  private long getWeight(PartitionMetadata partition) {
    return Math.max(1, traffic.getRate(partition) / (meanEntriesPerSecond + 1));
  }

  /**
   * A failed broker's heaviest partitions are placed first, so that the others even out the load.
   * They return last, when the broker's code is compiled.
   */
  private List<PartitionMetadata> listPartitionsInMoveOrder() {
    List<PartitionMetadata> partitions = new ArrayList<>(metadata.getPartitions());
    partitions.sort(
        Comparator.comparingLong(
            partition ->
                (getWeight(partition) - 1)
                    * (liveness.isHealthyFor(partition.leaderId(), 0) ? 1 : -1)));
    return partitions;
  }

  private @Nullable Appointment findAppointment(PartitionMetadata partition, boolean balance) {
    BrokerSession leader = liveness.getUpSession(partition.leaderId());
    if (leader == null) {
      // Without a candidate the appointee stays, since it may be serving unheard.
      return liveness.getStatus(partition.leaderId()) == BrokerLiveness.Status.DOWN
          ? appointBest(partition, Reason.LEADER_DOWN, nodeId -> true)
          : null;
    }
    if (leader.identity.incarnationId() != partition.leaderIncarnationId()) {
      return appointBest(partition, Reason.LEADER_RESTARTED, nodeId -> true);
    }
    if (leader.heartbeat.shuttingDown()) {
      return appointBest(
          partition, Reason.LEADER_SHUTTING_DOWN, nodeId -> liveness.isHealthyFor(nodeId, 0));
    }
    PartitionReport report = states.getCurrentReport(partition);
    if (leader.heartbeat.diskImpaired()) {
      if (hasHealthyMajority(partition)) {
        return appointBest(partition, Reason.DISK_IMPAIRED, this::isStable);
      }
      // A reassignment cannot free a full leader's disk before another replica leads.
      boolean isLeaving = !NodeIds.contains(partition.targetNodeIds(), partition.leaderId());
      return isLeaving && balance && report != null && report.serving()
          ? findPlannedMove(partition, report)
          : null;
    }
    if (leader.service.isDemoted()) {
      return appointBest(
          partition, Reason.LEADER_DEMOTED, nodeId -> isReadyToLead(partition, nodeId));
    }
    if (report != null && !report.serving()) {
      return replaceLeaderWithoutQuorum(partition);
    }
    return report != null && balance ? findPlannedMove(partition, report) : null;
  }

  /** If not, as when a shared disk stalls, no other leader could commit either. */
  private boolean hasHealthyMajority(PartitionMetadata partition) {
    long healthyCount =
        Arrays.stream(partition.replicaNodeIds())
            .filter(nodeId -> !liveness.isDiskStalled(nodeId))
            .boxed()
            .flatMap(nodeId -> Stream.ofNullable(liveness.getUpSession(nodeId)))
            .filter(BrokerSession::isHealthy)
            .count();
    return 2 * healthyCount > partition.targetNodeIds().length;
  }

  private @Nullable Appointment replaceLeaderWithoutQuorum(PartitionMetadata partition) {
    PartitionStates.State state = states.getState(partition);
    int[] stableNodeIds =
        Arrays.stream(partition.replicaNodeIds()).filter(this::isStable).toArray();
    long nowNanos = clock.getActiveNanos();
    // Each appointee gets more time than the last, in case it has a long log to adopt.
    long backoffNanos =
        Math.min(4 * quorumTimeoutNanos, state.quorumFailureCount * quorumTimeoutNanos / 2);
    boolean majorityPossible =
        partition.isReassigning() || 2 * stableNodeIds.length > partition.replicaNodeIds().length;
    if (!majorityPossible || nowNanos - state.lastChangeNanos < backoffNanos) {
      return null;
    }
    // If the best candidate failed too, all take turns: any one may be the one that reaches a
    // majority.
    int nextNodeId =
        stableNodeIds.length == 0
            ? NodeIdentity.NO_NODE
            : stableNodeIds[
                (NodeIds.findIndex(stableNodeIds, partition.leaderId()) + 1)
                    % stableNodeIds.length];
    Appointment appointment =
        appointBest(
            partition,
            Reason.NO_QUORUM,
            nodeId ->
                nodeId != partition.leaderId()
                    && (state.quorumFailureCount == 0 ? isStable(nodeId) : nodeId == nextNodeId));
    if (appointment != null) {
      state.quorumFailureCount++;
      state.earliestReturnNanos = nowNanos + 2 * preferredLeaderDelayNanos;
    }
    return appointment;
  }

  private @Nullable Appointment findPlannedMove(
      PartitionMetadata partition, PartitionReport report) {
    int[] targetNodeIds = partition.targetNodeIds();
    int preferredId = getPreferredId(partition);
    if (partition.leaderId() == preferredId) {
      return null;
    }
    boolean leaderIsLeaving = !NodeIds.contains(targetNodeIds, partition.leaderId());
    if (!leaderIsLeaving
        && (!isReturnDue
            || wouldOverloadPreferred(partition.leaderId(), preferredId)
            || clock.getActiveNanos() < states.getState(partition).earliestReturnNanos)) {
      return null;
    }
    boolean isUrgent = leaderIsLeaving || isOverloaded(partition.leaderId());
    int[] preferredIds = {preferredId};
    for (int nodeId :
        leaderIsLeaving ? NodeIds.createUnion(preferredIds, targetNodeIds) : preferredIds) {
      BrokerSession broker = liveness.getUpSession(nodeId);
      if (broker != null
          && liveness.isHealthyFor(
              nodeId, isUrgent ? stabilizationNanos : preferredLeaderDelayNanos)
          && report.voters().contains(getReplicaId(broker))
          && report.caughtUpNodeIds().contains(nodeId)
          && !broker.service.isImpaired()
          && (isUrgent || broker.service.isBackoffOver(clock.getActiveNanos()))
          && plannedMoveCounts.get(nodeId)
              < (leaderIsLeaving ? MAX_PLANNED_MOVES_PER_BROKER : getReturnLimit(nodeId))) {
        plannedMoveCounts.incrementAndGet(nodeId);
        return new Appointment(
            broker, leaderIsLeaving ? Reason.REASSIGNMENT : Reason.PREFERRED_LEADER);
      }
    }
    return null;
  }

  /** A preferred broker that also leads for a failed peer may have more than its share already. */
  private boolean wouldOverloadPreferred(int leaderId, int preferredId) {
    long weight = leaderWeights.get(preferredId);
    return weight >= preferredWeights.get(preferredId)
        && weight > leaderWeights.get(leaderId)
        && rackPreference.getPriority(metadata, preferredId)
            == rackPreference.getPriority(metadata, leaderId);
  }

  /** The batches grow, so that few requests wait while a restarted broker links its code. */
  private int getReturnLimit(int nodeId) {
    int previousCount = leaderCounts.get(nodeId) - plannedMoveCounts.get(nodeId);
    return remainingReturnCount == 0 ? 0 : Math.max(1, RETURN_GROWTH_FACTOR * previousCount);
  }

  /** A demoted leader may still serve, so a replica that is being rebuilt must not replace it. */
  private boolean isReadyToLead(PartitionMetadata partition, int nodeId) {
    BrokerSession broker = liveness.getUpSession(nodeId);
    PartitionReport report = states.getState(partition).lastServingReport;
    return broker != null
        && broker.isFitToLead()
        && (report == null || report.voters().contains(getReplicaId(broker)));
  }

  private @Nullable Appointment appointBest(
      PartitionMetadata partition, Reason reason, IntPredicate isCandidate) {
    PartitionReport report = states.getState(partition).lastServingReport;
    List<ReplicaId> voters = report != null ? report.voters() : partition.initialVoters();
    Comparator<BrokerSession> ranking =
        Comparator.comparing(BrokerSession::isFitToLead)
            .thenComparing(broker -> voters.contains(getReplicaId(broker)))
            .thenComparing(broker -> isStable(broker.identity.nodeId()))
            .thenComparing(
                broker ->
                    report != null && report.caughtUpNodeIds().contains(broker.identity.nodeId()))
            // An empty new replica knows only the targets, which may all be empty too.
            .thenComparing(
                broker ->
                    report == null
                        && !NodeIds.contains(partition.targetNodeIds(), broker.identity.nodeId()))
            .thenComparing(broker -> broker.identity.nodeId() == partition.leaderId())
            .thenComparing(
                broker -> NodeIds.contains(partition.targetNodeIds(), broker.identity.nodeId()))
            .thenComparingInt(broker -> rackPreference.getPriority(broker.heartbeat.rack()))
            .thenComparing(broker -> isWarmEnough(broker, partition))
            .thenComparingLong(broker -> -leaderWeights.get(broker.identity.nodeId()));
    BrokerSession best = null;
    for (int nodeId : partition.replicaNodeIds()) {
      BrokerSession broker = liveness.getUpSession(nodeId);
      if (broker != null
          && isCandidate.test(nodeId)
          && (best == null || ranking.compare(broker, best) > 0)) {
        best = broker;
      }
    }
    return best == null ? null : new Appointment(best, reason);
  }

  /** A restarted broker serves many partitions at once far worse than a warm one serves all. */
  private boolean isWarmEnough(BrokerSession broker, PartitionMetadata partition) {
    long addedCount = Math.min(getWeight(partition), MAX_PLANNED_MOVES_PER_BROKER);
    return leaderCounts.get(broker.identity.nodeId()) + addedCount
        <= 1 + (1 + RETURN_GROWTH_FACTOR) * broker.maxLeaderCount;
  }

  /** Returns whether a broker leads more than twice its share, as after two peers' failures. */
  private boolean isOverloaded(int nodeId) {
    return leaderCounts.get(nodeId) > 2 * preferredCounts.get(nodeId) + 1
        && leaderWeights.get(nodeId) > 2 * preferredWeights.get(nodeId);
  }

  private boolean isStable(int nodeId) {
    return liveness.isHealthyFor(nodeId, stabilizationNanos);
  }

  private static ReplicaId getReplicaId(BrokerSession broker) {
    return new ReplicaId(broker.identity.nodeId(), broker.identity.directoryId());
  }
}
