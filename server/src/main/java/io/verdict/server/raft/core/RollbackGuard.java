package io.verdict.server.raft.core;

import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.server.raft.Member;
import java.util.function.Predicate;

/**
 * Keeps a replica whose disk has lost its latest writes from making a majority forget them.
 *
 * <p>Peers store a node's WAL position late, so they cannot prove such a loss after their own
 * crash. One of them still has each committed entry, though. So a replica is unverified from its
 * node's start until it has caught up with a leader, and a majority that needs its vote also waits
 * for every other voter that has not failed. See journal/bugs/recovery/unwitnessed-rollback.md.
 */
final class RollbackGuard {
  private static final long NOT_WAITING = Long.MAX_VALUE;

  private final RaftHost host;
  private final ReplicaLog log;
  private final int groupId;
  private boolean isVerified;

  /** It spans terms, so that repeated campaigns and appointments do not prolong the wait. */
  private long waitEndNanos = NOT_WAITING;

  RollbackGuard(RaftHost host, ReplicaLog log, int groupId) {
    this.host = host;
    this.log = log;
    this.groupId = groupId;
  }

  boolean isVerified() {
    return isVerified;
  }

  /** Notes that this log has held everything that a leader had committed. */
  void markVerified() {
    isVerified = true;
    restartWait();
  }

  /** Notes progress: the group has had a leader, or a voter has sent entries. */
  void restartWait() {
    waitEndNanos = NOT_WAITING;
  }

  /**
   * Returns whether the leader of {@code term} may be established.
   *
   * @param isCovered whether a voter supports this replica, and has no entry that it lacks
   * @param hasVerifiedLog whether such a voter has reported itself as verified
   * @param hasAnswered whether a voter has nothing more to contribute, under any identity
   */
  boolean hasSafeMajority(
      long term,
      Predicate<Member> isCovered,
      Predicate<Member> hasVerifiedLog,
      Predicate<Member> hasAnswered) {
    if (!log.getMembership().hasMajority(isCovered)) {
      return false;
    }
    if (term == 1
        || log.getMembership().hasMajority(isCovered.and(hasVerifiedLog))
        || log.getMembership().voters().stream()
            .allMatch(isCovered.or(hasAnswered).or(this::hasFailed))) {
      return true;
    }
    long nowNanos = host.getNowNanos();
    waitEndNanos = Math.min(waitEndNanos, nowNanos + host.getTiming().getVoterTimeoutNanos());
    return nowNanos >= waitEndNanos;
  }

  private boolean hasFailed(Member voter) {
    // A starting node closes its connections, and answers no probe.
    NodeIdentity startedRun = host.findStartedRun(voter.nodeId());
    if (startedRun != null && !host.getPeerMonitor().hasResponded(startedRun)) {
      return startedRun.directoryId() != voter.directoryId();
    }
    // The usual suspicion would mistake the pauses of a process that has just started.
    Connection connection = host.getOpenConnection(voter.nodeId(), groupId);
    return connection == null
        || !Member.createFromPeer(connection, voter.generation()).equals(voter)
        || host.getPeerMonitor().getSilenceNanos(voter.nodeId())
            >= host.getTiming().getBrokerTimeoutNanos()
        || host.getPeerMonitor().isDiskStalled(voter.nodeId());
  }
}
