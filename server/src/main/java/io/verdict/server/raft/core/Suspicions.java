package io.verdict.server.raft.core;

import io.verdict.protocol.message.RaftMessage.Suspicion;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.timing.ElectionTiming;
import io.verdict.server.raft.Member;
import io.verdict.server.raft.health.GroupHealth;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The voters of an elected group that suspect its leader, and the ends of their logs. They tell
 * each other, so all compute the same successor, which needs no pre-vote. This only selects a
 * candidate: safety rests on the votes.
 */
final class Suspicions {
  private record Report(Suspicion suspicion, long timeNanos) {}

  private final RaftHost host;
  private final RaftReplica replica;
  private final ReplicaLog log;
  private final GroupHealth health;
  private final ElectionTiming timing;

  /** This node's report is the one that it has last sent. */
  private final Map<Integer, Report> reportsByNodeId = new HashMap<>();

  private long ownStartNanos;

  /** Until then, another voter may act on this node's previous suspicion. */
  private long ownChangeEndNanos;

  Suspicions(RaftHost host, RaftReplica replica, GroupHealth health, ElectionTiming timing) {
    this.host = host;
    this.replica = replica;
    this.health = health;
    this.timing = timing;
    log = replica.getReplicaLog();
  }

  void recordSuspicion(int nodeId, Suspicion suspicion) {
    reportsByNodeId.put(nodeId, new Report(suspicion, host.getNowNanos()));
  }

  /** Sends this node's suspicion if it is new, has changed, or is due for a repetition. */
  void sendOwnSuspicion(boolean canLead) {
    int groupId = replica.getGroupId();
    Suspicion suspicion =
        new Suspicion(
            groupId,
            replica.getTerm(),
            log.getCommitIndex(),
            log.getLastIndex(),
            log.getLastTerm(),
            canLead,
            health.getImpairment(host.getNodeId()) != null);
    Report sent = reportsByNodeId.get(host.getNodeId());
    if (sent != null
        && sent.suspicion.equals(suspicion)
        && host.getNowNanos() - sent.timeNanos < timing.getHeartbeatIntervalNanos()) {
      return;
    }
    if (sent == null) {
      ownStartNanos = host.getNowNanos();
    } else if (sent.suspicion.canLead() != canLead
        || sent.suspicion.isImpaired() != suspicion.isImpaired()) {
      ownChangeEndNanos =
          host.getNowNanos() + Math.max(timing.getStaggerNanos(), getRoundTripNanos());
    }
    recordSuspicion(host.getNodeId(), suspicion);
    for (int nodeId : listFollowerIds()) {
      Connection connection =
          nodeId == host.getNodeId() ? null : host.getOpenConnection(nodeId, groupId);
      if (connection != null && connection.supportsVersion(Versions.V4)) {
        connection.send(suspicion);
      }
    }
  }

  /** The other voters' copies expire. */
  void withdrawOwnSuspicion() {
    reportsByNodeId.remove(host.getNodeId());
  }

  /** Returns whether another voter suspects the leader. Release 0.3 never says so. */
  boolean hasPeerSuspicion() {
    return listFollowerIds().stream()
        .anyMatch(nodeId -> nodeId != host.getNodeId() && findSuspicion(nodeId) != null);
  }

  private long getRoundTripNanos() {
    return listFollowerIds().stream()
        .filter(nodeId -> findSuspicion(nodeId) != null)
        .mapToLong(host.getPeerMonitor()::getRoundTripNanos)
        .max()
        .orElse(0);
  }

  /** Returns when {@link #isFirstSuccessor} may next change without a message. */
  long getNextCheckNanos() {
    long nowNanos = host.getNowNanos();
    return Math.min(
        nowNanos < ownChangeEndNanos ? ownChangeEndNanos : Long.MAX_VALUE,
        nowNanos < getSkewEndNanos() ? getSkewEndNanos() : Long.MAX_VALUE);
  }

  /** Returns the time from which a voter without a suspicion is no successor. */
  private long getSkewEndNanos() {
    return ownStartNanos + timing.getSuspicionSkewNanos();
  }

  /** Returns whether this node would win, and no better successor might. */
  boolean isFirstSuccessor() {
    Comparator<Integer> order = health.getSuccessorOrder(this::isImpaired);
    return host.getNowNanos() >= ownChangeEndNanos
        && canWin(host.getNodeId(), /* countsUnknownVoters= */ false)
        && listFollowerIds().stream()
            .filter(nodeId -> order.compare(nodeId, host.getNodeId()) < 0)
            .noneMatch(nodeId -> canWin(nodeId, /* countsUnknownVoters= */ true));
  }

  /** When a stall of all disks ends, each node knows of its own recovery first. */
  private boolean isImpaired(int nodeId) {
    Suspicion suspicion = findSuspicion(nodeId);
    return suspicion != null && suspicion.isImpaired();
  }

  private boolean canWin(int nodeId, boolean countsUnknownVoters) {
    Suspicion candidate = findSuspicion(nodeId);
    if (candidate == null) {
      return countsUnknownVoters && isExpected(nodeId);
    }
    return candidate.canLead()
        && log.getMembership()
            .hasMajority(
                voter -> {
                  Suspicion suspicion = findSuspicion(voter.nodeId());
                  return suspicion == null
                      ? countsUnknownVoters && isExpected(voter.nodeId())
                      : wouldGrantVote(suspicion, candidate);
                });
  }

  private boolean isExpected(int nodeId) {
    return nodeId != replica.getLeaderId()
        && !health.isUnresponsive(nodeId)
        && host.getNowNanos() < getSkewEndNanos();
  }

  /** A voter has its uncommitted entries in memory, and passes them on with its vote. */
  private static boolean wouldGrantVote(Suspicion voter, Suspicion candidate) {
    return candidate.lastTerm() == voter.lastTerm()
        ? candidate.lastIndex() >= voter.commitIndex()
        : candidate.lastTerm() > voter.lastTerm();
  }

  private @Nullable Suspicion findSuspicion(int nodeId) {
    Report report = reportsByNodeId.get(nodeId);
    return report != null
            && report.suspicion.term() == replica.getTerm()
            && host.getNowNanos() - report.timeNanos < timing.getSuspicionLifetimeNanos()
        ? report.suspicion
        : null;
  }

  private List<Integer> listFollowerIds() {
    return log.getMembership().voters().stream()
        .map(Member::nodeId)
        .filter(nodeId -> nodeId != replica.getLeaderId())
        .toList();
  }
}
