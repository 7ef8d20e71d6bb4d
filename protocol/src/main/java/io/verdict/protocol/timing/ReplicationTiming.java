package io.verdict.protocol.timing;

import io.verdict.protocol.net.TransportRules;

/** The timeouts of replication, and of the leadership of partitions. */
public record ReplicationTiming(Timing timing) {
  /** Returns the interval of the probes between replicas, which adds to every detection time. */
  public long getProbeIntervalNanos() {
    return timing.getResponseNanos() / 4;
  }

  /**
   * Returns the silence, beyond the usual gap between its packets, after which a replica suspects a
   * peer. It is only a little above a healthy pause, because a wrong suspicion costs a few round
   * trips.
   */
  public long getSuspicionNanos() {
    return timing.getProcessPauseNanos() * 5 / 4;
  }

  /**
   * Returns the silence or round trip that saturation explains, when the timers of other nodes run
   * {@code loopDelayNanos} late. A failover would then only add work.
   */
  public long getSaturatedResponseNanos(long loopDelayNanos) {
    return Math.min(getQueuedResponseNanos(loopDelayNanos), getBrokerTimeoutNanos());
  }

  /** Returns the silence or round trip that a loop's mean queue delay explains. */
  public long getQueuedResponseNanos(long queueDelayNanos) {
    return 6 * queueDelayNanos;
  }

  /** Returns the silence that is no fault while healthy nodes pause for {@code pauseNanos}. */
  public long getToleratedSilenceNanos(long pauseNanos) {
    return pauseNanos * 3 / 2;
  }

  /** Returns for how long a load that a node has served quickly counts as harmless. */
  public long getLoadMemoryNanos() {
    return 6 * getPauseMemoryNanos();
  }

  /** Returns how long a broker's processor must stay slow before the broker is demoted. */
  public long getSlowProcessorNanos() {
    return timing.getDurableResponseNanos();
  }

  /** Returns whether a median round trip is slow, compared with that of the other nodes. */
  public boolean isSlow(long roundTripNanos, long referenceNanos) {
    return roundTripNanos > 2 * referenceNanos + timing.getRoundTripNanos() / 4;
  }

  /**
   * Returns the delay before an unanswered message is repeated, just below a healthy response time
   * so that a poll does not miss it.
   */
  public long getRetryDelayNanos() {
    return timing.getResponseNanos() * 19 / 20;
  }

  /** Returns how often an elected leader renews the evidence of its quorum. */
  public long getConfirmationIntervalNanos() {
    return timing.getResponseNanos() * 3 / 4;
  }

  /**
   * Returns the longest round trip that the queues of a busy but healthy broker explain, given the
   * median of all brokers. The queues grow much faster than the load.
   */
  public long getBusyRoundTripNanos(long medianNanos) {
    return Math.min(timing.getRoundTripNanos(), timing.getRoundTripNanos() / 4 + 10 * medianNanos);
  }

  /** Returns how often a broker sends a heartbeat to each controller. */
  public long getHeartbeatIntervalNanos() {
    return timing.getResponseNanos();
  }

  /** Returns the silence after which a controller, without witnesses, declares a broker down. */
  public long getBrokerTimeoutNanos() {
    return 5 * getHeartbeatIntervalNanos();
  }

  /** Returns how often a broker repeats its measurements while they do not change. */
  public long getReportIntervalNanos() {
    return getBrokerTimeoutNanos();
  }

  /** Returns how long a broker must run well before it has reconnected and been measured. */
  public long getStabilizationNanos() {
    return 3 * getBrokerTimeoutNanos();
  }

  /** Returns how long a controller that has started, or was cut off, waits for the brokers. */
  public long getReconnectGraceNanos() {
    return Math.max(TransportRules.HANDSHAKE_TIMEOUT_NANOS, getStabilizationNanos());
  }

  /** Returns for how long the pauses of healthy brokers extend the timeouts of all. */
  public long getPauseMemoryNanos() {
    return 10 * getBrokerTimeoutNanos();
  }

  /** Returns how long a follower may be silent and still count towards its leader's quorum. */
  public long getContactTimeoutNanos() {
    return 3 * timing.getDurableResponseNanos();
  }

  /** Returns how long a follower that counts as caught up may lack a committed entry. */
  public long getReplicaLagNanos() {
    return 2 * timing.getDurableResponseNanos();
  }

  /** Returns how long a leader's disk, or its commit index, may make no progress. */
  public long getStallTimeoutNanos() {
    return 2 * getContactTimeoutNanos();
  }

  /** Returns how long an appointee may lack a quorum: it fences, fetches, syncs and commits. */
  public long getQuorumTimeoutNanos() {
    return 4 * timing.getDurableResponseNanos();
  }

  /** Returns how long a snapshot download may make no progress before its source is changed. */
  public long getDownloadStallNanos() {
    return 4 * getFetchTimeoutNanos();
  }

  /** Returns the silence after which a new connection recovers sooner than TCP's backoff. */
  public long getReconnectTimeoutNanos() {
    return 10 * timing.getDurableResponseNanos();
  }

  /**
   * Returns how long the first election after a restart waits for a voter that runs but does not
   * answer. That voter may have to finish its start, and to replace a connection. The limit leaves
   * a resolution the time for a leader timeout, a vote, the leader's first entry and its own entry.
   */
  public long getVoterTimeoutNanos() {
    return Math.min(
        new NodeTiming(timing).getWitnessTimeoutNanos() + getReconnectTimeoutNanos(),
        PromiseLimits.RESOLVE_NANOS - 6 * timing.getDurableResponseNanos());
  }

  /** Returns how long a replica waits for entries or a snapshot chunk before it asks again. */
  public long getFetchTimeoutNanos() {
    return timing.getDurableResponseNanos();
  }

  /** Returns the fsync time at which a broker is unfit to lead, even if others are as slow. */
  public long getSyncTimeoutNanos() {
    return 4 * timing.getDurableResponseNanos();
  }

  /** Returns how long a broker's fsync or read may take; a few stalls may follow each other. */
  public long getDiskTimeoutNanos() {
    return 3 * timing.getDiskStallNanos() + timing.getResponseNanos();
  }

  /** Returns by how much one loop's reports may trail another's, which covers a reconnection. */
  public long getReportSkewNanos() {
    return getReportIntervalNanos() + getBrokerTimeoutNanos();
  }
}
