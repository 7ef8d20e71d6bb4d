package io.verdict.server.raft.core;

import static io.verdict.protocol.net.NodeIdentity.NO_NODE;

import io.verdict.protocol.message.RaftMessage.Resign;
import io.verdict.protocol.metadata.Impairment;
import io.verdict.protocol.timing.ElectionTiming;
import io.verdict.server.raft.Membership;
import io.verdict.server.raft.health.GroupHealth;
import java.util.Comparator;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when the leader of an elected group stops leading, and who succeeds it. */
final class HandoverPolicy {
  private static final Logger LOG = LoggerFactory.getLogger(HandoverPolicy.class);

  /** A controller that keeps relapsing gets its group back after 8 times the rebalance delay. */
  private static final int MAX_RELAPSE_COUNT = 3;

  /** A deferred return is this many rebalance delays later: 10 minutes by default. */
  private static final int DEFERRAL_FACTOR = 20;

  /** Below this utilization of the leader's event loop, a much slower successor keeps up too. */
  private static final double LOW_UTILIZATION = 0.1;

  /** From this utilization on, the leader's event loop is close to congestion. */
  private static final double HIGH_UTILIZATION = 0.7;

  /** The weight of one heartbeat round, which averages the utilization over about 5 s. */
  private static final double UTILIZATION_WEIGHT = 0.01;

  private final RaftHost host;
  private final RaftReplica replica;
  private final ReplicaLog log;
  private final GroupHealth health;
  private final ElectionTiming timing;
  private int successorId = NO_NODE;
  private String reason = "";
  private long handoverEndNanos;
  private long majorityContactNanos;

  /** When this leader last saw free space on its disk. */
  private long diskSpaceNanos;

  /** The leader of the latest term that had one, if it was slow. */
  private int slowLeaderId = NO_NODE;

  private int previousLeaderId = NO_NODE;

  /** Until then, a fault of the reinstated preferred leader is a relapse. */
  private long backoffResetNanos = Long.MIN_VALUE;

  private int repeatedImpairmentCount;

  /** The latest term that an unimpaired leader handed to this node, as in a planned restart. */
  private long plannedTerm;

  /** That of the event loop in {@link #sampledTerm}, since the rebalance delay ended. */
  private double meanUtilization;

  private long sampledTerm;

  HandoverPolicy(RaftHost host, RaftReplica replica, GroupHealth health, ElectionTiming timing) {
    this.host = host;
    this.replica = replica;
    this.health = health;
    this.timing = timing;
    log = replica.getReplicaLog();
  }

  void onLeadershipStart() {
    successorId = NO_NODE;
    majorityContactNanos = host.getNowNanos() + timing.getCampaignTimeoutNanos();
  }

  /** Must be called before this node campaigns as the successor of {@code leaderId}. */
  void recordHandover(int leaderId) {
    if (health.isHealthyFor(leaderId, 0) && !health.isSlow(leaderId)) {
      plannedTerm = replica.getTerm() + 1;
    }
  }

  /** Runs on every replica, since the next leader decides on the preferred one's return. */
  void observeLeader(long nowNanos) {
    int leaderId = replica.getLeaderId();
    if (leaderId != NO_NODE) {
      countRepeatedImpairment(leaderId, nowNanos);
      // The leader may resign before this replica's own judgement is final.
      slowLeaderId = health.isSlow(leaderId) ? leaderId : NO_NODE;
    }
  }

  private void countRepeatedImpairment(int leaderId, long nowNanos) {
    if (previousLeaderId != NO_NODE && previousLeaderId != leaderId) {
      if (getRank(leaderId) == 0) {
        backoffResetNanos = nowNanos + host.getConfig().rebalanceDelayNanos();
      } else if (getRank(previousLeaderId) == 0) {
        boolean isRepeatedImpairment =
            previousLeaderId == slowLeaderId && nowNanos < backoffResetNanos;
        repeatedImpairmentCount =
            isRepeatedImpairment ? Math.min(repeatedImpairmentCount + 1, MAX_RELAPSE_COUNT) : 0;
      }
    }
    previousLeaderId = leaderId;
  }

  void checkLeadership(Leader leader, long nowNanos) {
    if (!host.getStore().isDiskFull()) {
      diskSpaceNanos = nowNanos;
    }
    if (leader.isInContactWithMajority()
        && log.getMembership().hasMajority(voter -> !health.isUnresponsive(voter.nodeId()))) {
      majorityContactNanos = nowNanos;
    } else if (nowNanos - majorityContactNanos >= timing.getCampaignTimeoutNanos() / 2) {
      resign(leader, NO_NODE, "it lost contact with a majority");
      return;
    }
    Impairment impairment = health.getImpairment(host.getNodeId());
    if (successorId != NO_NODE) {
      continueHandover(leader);
    } else if (nowNanos - Math.max(leader.getStartNanos(), diskSpaceNanos)
        >= timing.getCampaignTimeoutNanos()) {
      // Heartbeats have by now shown which followers are full too.
      startHandover(leader, NO_NODE, "its disk is full");
    } else if (!log.getCommittedMembership().voters().contains(replica.getMember())
        && log.isMembershipCommitted()) {
      startHandover(leader, NO_NODE, "it is no longer a voter");
    } else if (impairment != null && (isStall(impairment) || !isStarting(leader, nowNanos))) {
      startHandover(
          leader,
          follower ->
              leader.isCaughtUp(follower)
                  && (isStall(impairment) || !health.isBusy(follower.getNodeId()))
                  && health.isHealthyFor(
                      follower.getNodeId(), timing.getSuccessorBackoffResetNanos()),
          "it is demoted (" + impairment.cause() + "): " + impairment.detail());
    } else {
      rebalanceLeadership(leader, nowNanos);
    }
  }

  /** A successor's slow start stays in the measured round trips for as long again. */
  private boolean isStarting(Leader leader, long nowNanos) {
    return replica.getTerm() > 1
        && nowNanos - leader.getStartNanos() < 2 * timing.getSuccessorGraceNanos();
  }

  private static boolean isStall(Impairment impairment) {
    return switch (impairment.cause()) {
      case DISK, UNRESPONSIVE, STOPPING -> true;
      case SLOW, PACKET_LOSS -> false;
    };
  }

  /** Groups that prefer the same node return to it one at a time. */
  private void rebalanceLeadership(Leader leader, long nowNanos) {
    Membership membership = log.getMembership();
    long delayNanos =
        (host.getConfig().rebalanceDelayNanos() << repeatedImpairmentCount)
            + replica.getGroupId() / membership.voters().size() * timing.getCampaignTimeoutNanos();
    if (getRank(host.getNodeId()) != 0
        && membership.rejoiningNodeIds().isEmpty()
        && nowNanos - leader.getStartNanos() >= delayNanos) {
      sampleUtilization();
      startHandover(
          leader,
          follower ->
              getRank(follower.getNodeId()) == 0
                  && !health.isBusy(follower.getNodeId())
                  && health.isHealthyFor(
                      follower.getNodeId(), delayNanos + getDeferralNanos(follower.getNodeId()))
                  && follower.getLink() != null
                  && nowNanos - follower.getLink().getHealthySinceNanos() >= delayNanos,
          "the preferred leader is healthy");
    }
  }

  private void sampleUtilization() {
    double weight = sampledTerm == replica.getTerm() ? UTILIZATION_WEIGHT : 1;
    meanUtilization += weight * (host.getLoad().getUtilization() - meanUtilization);
    sampledTerm = replica.getTerm();
  }

  /**
   * A follower's health does not show that it can carry a leader's load, and one slow shard delays
   * all readers. So after a fault, a loaded group stays with a leader that has spare capacity. See
   * journal/decisions/deferred-shard-return.md.
   */
  private long getDeferralNanos(int preferredId) {
    boolean isDeferred =
        replica.getTerm() != plannedTerm
            && health.getPriority(preferredId) == host.getLeaderPriority()
            && meanUtilization >= LOW_UTILIZATION
            && meanUtilization < HIGH_UTILIZATION
            && !host.leadsOverTwiceItsShare();
    return isDeferred ? DEFERRAL_FACTOR * host.getConfig().rebalanceDelayNanos() : 0;
  }

  /** Hands over to {@code nodeId}, or to the best follower if -1, provided that it is caught up. */
  void startHandover(Leader leader, int nodeId, String handoverReason) {
    startHandover(
        leader,
        follower ->
            nodeId == NO_NODE ? leader.isCaughtUp(follower) : follower.getNodeId() == nodeId,
        handoverReason);
  }

  private void startHandover(Leader leader, Predicate<Replicator> filter, String handoverReason) {
    leader.getReplicators().stream()
        .filter(follower -> follower.isVoter() && follower.isHealthy() && filter.test(follower))
        .map(Replicator::getNodeId)
        .min(
            Comparator.comparing(
                    (Integer nodeId) ->
                        !health.isHealthyFor(nodeId, host.getConfig().rebalanceDelayNanos()))
                .thenComparing(health.getSuccessorOrder()))
        .ifPresent(
            nodeId -> {
              successorId = nodeId;
              reason = handoverReason;
              handoverEndNanos = host.getNowNanos() + timing.getCampaignTimeoutNanos();
              continueHandover(leader);
            });
  }

  private void continueHandover(Leader leader) {
    leader.flush();
    Replicator successor = leader.findReplicator(successorId);
    if (successor != null && successor.hasSentAllEntries() && leader.isCaughtUp(successor)) {
      // The connection is ordered, so the successor has the whole log when it campaigns.
      resign(leader, successorId, reason);
    } else if (host.getNowNanos() >= handoverEndNanos) {
      successorId = NO_NODE;
    }
  }

  void resign(Leader leader, int nextLeaderId, String resignReason) {
    LOG.info(
        "Resigning: groupId={}, term={}, successorId={}, reason={}",
        replica.getGroupId(),
        replica.getTerm(),
        nextLeaderId,
        resignReason);
    for (Replicator replicator : leader.getReplicators()) {
      PeerLink link = replicator.getLink();
      if (link != null) {
        link.getConnection()
            .send(new Resign(replica.getGroupId(), replica.getTerm(), nextLeaderId));
      }
    }
    replica.stopLeading();
  }

  private int getRank(int nodeId) {
    return health.getRank(nodeId);
  }
}
