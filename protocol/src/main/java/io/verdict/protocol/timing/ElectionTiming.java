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

  /**
   * Returns that silence for a leader whose messages have recently been at most {@code gapNanos}
   * apart. Under load it is as short as the suspicion of a broker.
   */
  public long getMinLeaderTimeoutNanos(long gapNanos) {
    return Math.min(
        gapNanos + new ReplicationTiming(timing).getSuspicionNanos(), getMinLeaderTimeoutNanos());
  }

  /** Returns for how long a gap between a leader's messages extends its timeout. */
  public long getGapMemoryNanos() {
    return timing.getDurableResponseNanos();
  }

  /** Returns how long before its timeout a voter suspects its leader: one message's delay. */
  public long getSuspicionLeadNanos() {
    return Math.min(timing.getRoundTripNanos(), timing.getProcessPauseNanos()) / 2;
  }

  /** Returns how long a voter's suspicion counts. It is repeated in each heartbeat interval. */
  public long getSuspicionLifetimeNanos() {
    return getHeartbeatIntervalNanos() + timing.getRoundTripNanos() / 2;
  }

  /** Returns how long a voter that suspects its leader waits for a better successor's suspicion. */
  public long getSuspicionSkewNanos() {
    return timing.getRoundTripNanos();
  }

  /** Returns how long requests go to a candidate that has not announced its election. */
  public long getCandidacyTimeoutNanos() {
    return timing.getDurableResponseNanos();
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

  /**
   * Returns how long a controller's processor must stay slow. An election repeats every pending
   * commit of the shard, so it outlasts the slow start of a leader with cold code.
   */
  public long getSlowProcessorNanos() {
    return 2 * getSuccessorGraceNanos();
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
