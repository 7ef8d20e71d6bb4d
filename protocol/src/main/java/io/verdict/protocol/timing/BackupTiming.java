package io.verdict.protocol.timing;

/** The timeouts of an online backup. */
public record BackupTiming(Timing timing) {
  /**
   * Returns how long a shard postpones its appends at most, given a measured round trip to all
   * shards.
   */
  public long getHoldTimeoutNanos(long measuredNanos) {
    return Math.min(
        timing.getResponseNanos(), Math.max(timing.getRoundTripNanos() / 4, 4 * measuredNanos));
  }

  /**
   * Returns the time between two holds, so that the shards are held for a tenth of the time at
   * most.
   */
  public long getHoldIntervalNanos(long holdNanos) {
    return Math.max(getRetryDelayNanos(), 9 * holdNanos);
  }

  public long getRetryDelayNanos() {
    return timing.getRoundTripNanos();
  }

  /** Returns how long a controller waits for a leader's answer, which may need a quorum round. */
  public long getLeaderTimeoutNanos() {
    return 2 * timing.getDurableResponseNanos();
  }

  /** Returns how long a controller asks for the ends of the partitions, through a failover. */
  public long getCollectionTimeoutNanos() {
    return timing.getQuorumLeaseNanos();
  }

  /** Returns how long an archiver waits for a cut or a read. */
  public long getRequestTimeoutNanos() {
    return 4 * timing.getQuorumLeaseNanos();
  }
}
