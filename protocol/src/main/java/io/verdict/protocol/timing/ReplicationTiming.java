package io.verdict.protocol.timing;

/** The timeouts of replication, and of the leadership of partitions. */
public record ReplicationTiming(Timing timing) {
  /** Returns the interval of the probes between replicas, which adds to every detection time. */
  public long getProbeIntervalNanos() {
    return timing.getResponseNanos() / 4;
  }

  /**
   * Returns the silence, beyond the measured round trip, after which a replica suspects a peer. It
   * is only a little above a healthy pause, because a wrong suspicion costs a few round trips.
   */
  public long getSuspicionNanos() {
    return timing.getProcessPauseNanos() * 5 / 4;
  }

  /** Returns whether a median round trip is slow, compared with that of the other nodes. */
  public boolean isSlow(long roundTripNanos, long referenceNanos) {
    return roundTripNanos > 2 * referenceNanos + timing.getRoundTripNanos() / 4;
  }

  /** Returns how often a broker sends a heartbeat to each controller. */
  public long getHeartbeatIntervalNanos() {
    return timing.getResponseNanos();
  }

  /** Returns the silence after which a controller, without witnesses, declares a broker down. */
  public long getBrokerTimeoutNanos() {
    return 5 * getHeartbeatIntervalNanos();
  }

  /** Returns how long a broker's fsync or read may take; a few stalls may follow each other. */
  public long getDiskTimeoutNanos() {
    return 3 * timing.getDiskStallNanos() + timing.getResponseNanos();
  }
}
