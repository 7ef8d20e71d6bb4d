package io.verdict.protocol.timing;

/** The timeouts with which clients and nodes find leaders and resend requests. */
public record ClientTiming(Timing base) {
  /**
   * Returns the shortest response timeout. A faster network must not make a pause cause resends.
   */
  public long getMinResendNanos() {
    return base.getResponseNanos() + base.getRoundTripNanos() / 2;
  }

  /** Returns the response timeout before any measurement: that of a commit's two quorum rounds. */
  public long getInitialResendNanos() {
    return 2 * base.getDurableResponseNanos();
  }

  /** Returns the longest response timeout, which leaves a commit call time for two resends. */
  public long getMaxResendNanos() {
    return 4 * base.getDurableResponseNanos();
  }

  /** Returns the wait after which no budget withholds a resend, so that its call can succeed. */
  public long getUnconditionalResendNanos() {
    return PromiseLimits.COMMIT_NANOS / 3;
  }

  /**
   * Returns how long after its transaction's timeout a shard accepts a commit request. It exceeds
   * the age of a reported log time, and leaves time for the shard's next entry.
   */
  public long getCommitDeadlineMarginNanos() {
    return 2 * PromiseLimits.ABORT_NANOS / 3;
  }

  /** Returns for how long a node's report of a slow transfer holds. It spans retransmissions. */
  public long getTransferProgressNanos() {
    return 2 * base.getDurableResponseNanos();
  }

  /** Returns the interval of a producer's checks of its gateways. */
  public long getGatewayCheckNanos() {
    return base.getResponseNanos() / 4;
  }

  /** Returns by how much a gateway must lose against its standby. It exceeds the jitter. */
  public long getGatewayMarginNanos() {
    return base.getRoundTripNanos() + base.getProcessPauseNanos() / 2;
  }

  /**
   * Returns for how long after a change of gateway only a much larger difference causes another.
   */
  public long getGatewayCooldownNanos() {
    return 5 * getGatewayProbeIntervalNanos();
  }

  /** Returns the longest time between two comparisons of the gateways, which test the standby. */
  public long getStandbyProbeIntervalNanos() {
    return 5 * getGatewayProbeIntervalNanos();
  }

  /** Returns the longest time between two probes of the active gateway. */
  public long getGatewayProbeIntervalNanos() {
    return 2 * base.getDurableResponseNanos();
  }

  /** Returns the time over which the producers of a failed broker replace it as their standby. */
  public long getStandbyReplacementNanos() {
    return 2 * getGatewayProbeIntervalNanos();
  }

  /** Returns the delay before a producer's next attempt to connect, after some that failed. */
  public long getGatewayAttemptDelayNanos(int attemptCount, boolean hasGateway) {
    long maxNanos = hasGateway ? getGatewayProbeIntervalNanos() : base.getRoundTripNanos();
    return Math.min(Math.max(attemptCount - 2L, 0) * (base.getRoundTripNanos() / 10), maxNanos);
  }

  /** Returns the interval at which a gateway renews its evidence of the shards' quorums. */
  public long getLeasePollNanos() {
    return base.getResponseNanos();
  }

  /**
   * Returns for how long a producer accepts evidence of a quorum. An acknowledgement can reach a
   * leader after the quorum is lost, so it is one round trip below the promised limit.
   */
  public long getLeaseLifetimeNanos() {
    return base.getQuorumLeaseNanos() - base.getRoundTripNanos();
  }

  /** Returns the age at which a producer renews its evidence, whose rest must span an election. */
  public long getLeaseRenewalNanos() {
    return base.getDurableResponseNanos() + base.getResponseNanos();
  }

  /** Returns the longest mean duration of a commit, of 4 round trips, that waits in no queue. */
  public long getMaxUnqueuedCommitNanos() {
    return 3 * base.getRoundTripNanos() + base.getResponseNanos();
  }

  /** Returns how long a flush waits for the metadata of a topic that may have just been created. */
  public long getMetadataTimeoutNanos() {
    return 2 * base.getDurableResponseNanos();
  }

  /**
   * Returns how long a close waits for aborts to be recorded, which only releases readers sooner.
   */
  public long getAbortTimeoutNanos() {
    return 2 * base.getDurableResponseNanos();
  }

  /** Returns the silence after which a connection in use is tested. */
  public long getPingAfterNanos() {
    return 3 * base.getDurableResponseNanos();
  }

  /** Returns how long a handshake or a test may stay unanswered before a reconnect. */
  public long getConnectionTimeoutNanos() {
    return 6 * base.getDurableResponseNanos();
  }

  /** Returns the longest delay between attempts to connect. A new leader is tried at once. */
  public long getMaxReconnectBackoffNanos() {
    return 2 * base.getResponseNanos();
  }

  /** Returns the silence after which a controller has missed two announcements. */
  public long getControllerSilenceNanos() {
    return 2 * getAnnouncementIntervalNanos() + base.getRoundTripNanos();
  }

  /** Returns the interval at which a controller announces its leaderships. */
  public long getAnnouncementIntervalNanos() {
    return 2 * base.getResponseNanos();
  }
}
