package io.verdict.protocol.timing;

/** The timeouts of the controllers' elected groups: the metadata log and the state-log shards. */
public record ElectionTiming(Timing timing) {
  /**
   * Returns the silence after which a follower campaigns. It spans a heartbeat interval, a one-way
   * delay and a pause of the leader.
   */
  public long getMinLeaderTimeoutNanos() {
    return Math.max(
        timing.getResponseNanos(),
        getHeartbeatIntervalNanos()
            + timing.getRoundTripNanos() / 2
            + timing.getProcessPauseNanos());
  }

  /** Returns the limit to which that timeout grows while several controllers pause. */
  public long getMaxLeaderTimeoutNanos() {
    return Math.min(4 * timing.getResponseNanos(), 2 * timing.getDurableResponseNanos());
  }

  /** Returns how long a successor has that limit, since it starts with cold code and a backlog. */
  public long getSuccessorGraceNanos() {
    return 3 * timing.getDurableResponseNanos();
  }

  /** Returns the interval of a leader's heartbeats, which share packets with the probes. */
  public long getHeartbeatIntervalNanos() {
    return new ReplicationTiming(timing).getProbeIntervalNanos();
  }

  /** Returns the delay between two candidates, within which a request usually arrives. */
  public long getStaggerNanos() {
    return timing.getRoundTripNanos() * 3 / 10;
  }

  /** Returns how long a node that has granted a pre-vote waits for that candidate's request. */
  public long getPostponementNanos() {
    return timing.getResponseNanos();
  }

  /** Returns how long an election or a handover may take, with two consecutive disk stalls. */
  public long getCampaignTimeoutNanos() {
    return timing.getDurableResponseNanos() + timing.getDiskStallNanos();
  }

  /** Returns how long the other nodes of a new group wait for the preferred one to start. */
  public long getFoundingDelayNanos() {
    return 6 * timing.getDurableResponseNanos();
  }

  /** Returns how long a controller's health report counts, and its pause counts as brief. */
  public long getReportLifetimeNanos() {
    return 2 * timing.getDurableResponseNanos();
  }

  /** Returns how long a controller's round trips must stay slow before it is demoted. */
  public long getSlowDurationNanos() {
    return timing.getDurableResponseNanos();
  }

  /** Returns how long a disk, a store or an event loop may stall before its node is demoted. */
  public long getStallTimeoutNanos() {
    return new ReplicationTiming(timing).getDiskTimeoutNanos();
  }

  /** Returns how long a node must be healthy to succeed an impaired one, which limits rotation. */
  public long getSuccessorBackoffResetNanos() {
    return 2 * timing.getDurableResponseNanos();
  }
}
