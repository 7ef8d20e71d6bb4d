package io.verdict.protocol.timing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The timeouts of the transactions in a partition. */
public record TransactionTiming(Timing timing) {
  private static final double SATURATED_UTILIZATION = 0.75;

  /** Returns how often a partition leader checks the timers of an open transaction. */
  public long getCheckIntervalNanos() {
    return timing.getResponseNanos();
  }

  /** Returns how long a transaction stays open before its shard is asked, so that few ever are. */
  public long getInquiryDelayNanos() {
    return 2 * timing.getResponseNanos();
  }

  /**
   * Returns how often an inquiry is repeated. The shard remembers it, so this covers only losses.
   */
  public long getInquiryIntervalNanos() {
    return 2 * timing.getDurableResponseNanos();
  }

  /**
   * Returns the queue delay of a controller's loop above which brokers send it less. A loop with a
   * low {@code utilization} waits for a processor, and smaller windows would add a backlog to that
   * wait.
   */
  public long getCongestionDelayNanos(double utilization) {
    return timing.getProcessPauseNanos() * (utilization >= SATURATED_UTILIZATION ? 1 : 4) / 2;
  }

  /** Returns for how long after such a delay a controller counts as congested. */
  public long getCongestionMemoryNanos() {
    return 2 * timing.getDurableResponseNanos();
  }

  /**
   * Returns the period whose votes a shard's new leader gets at once. It spans a failover, and the
   * decided votes that a broker still keeps.
   */
  public long getVoteBurstNanos() {
    return timing.getDurableResponseNanos() + timing.getResponseNanos();
  }

  /** Returns by how much the outcome of a later transaction may overtake that of an earlier one. */
  public long getPushReorderingNanos() {
    return timing.getResponseNanos();
  }

  /** Returns how long an inquiry may be postponed while its shard has a backlog. */
  public long getMaxInquiryPostponementNanos() {
    return PromiseLimits.ABORT_NANOS / 3;
  }

  /**
   * Returns the silence after which a native producer's open transactions are aborted. It spans
   * several pings and a reconnection, and does not shrink with the nodes' base values, which say
   * nothing about an application's pauses.
   */
  public long getProducerSilenceNanos() {
    return 4 * Math.max(timing.getDurableResponseNanos(), Timing.DEFAULT.getDurableResponseNanos());
  }

  /** Returns how often a producer pings the leaders that hold its open transactions. */
  public long getPingIntervalNanos() {
    return getProducerSilenceNanos() / 6;
  }

  /** Returns the age of a transaction at its first ping. It exceeds the latency under jitter. */
  public long getFirstPingNanos() {
    return 2 * getPingIntervalNanos();
  }

  /** Returns the timeout of a Kafka transaction from a version 1 snapshot, which stores none. */
  public long getUnknownTimeoutNanos() {
    return 2 * getProducerSilenceNanos();
  }

  /** Returns how long requests wait for a takeover, which needs two rounds of fsyncs. */
  public long getTakeoverTimeoutNanos() {
    return 2 * timing.getDurableResponseNanos();
  }

  /** Returns how long writes wait for that check, which outlasts a failover of the shard. */
  public long getProducerCheckTimeoutNanos() {
    return timing.getQuorumLeaseNanos() + timing.getDurableResponseNanos();
  }

  /** Returns the age below which no transaction is deferred, however fast the others are. */
  public long getMinDeferralDelayNanos() {
    return timing.getRoundTripNanos() / 10;
  }

  /** Returns the age at which a blocker is deferred even if most transactions last longer. */
  public long getMaxDeferralDelayNanos() {
    return timing.getResponseNanos() / 2;
  }

  /**
   * Returns the delay above which deferrals take effect only as a failover ends, and slow down its
   * recovery. Only a blocker that outlasts a failover is then deferred.
   */
  public long getMaxUsefulDeferralDelayNanos() {
    return timing.getResponseNanos() + timing.getRoundTripNanos();
  }

  /** Returns how long writes wait for the controllers' evidence, which they serve from memory. */
  public long getDecisionReadTimeoutNanos() {
    return timing.getResponseNanos();
  }

  /** Returns how long a commit call waits for final offsets, which take one more quorum round. */
  public long getLocationTimeoutNanos() {
    return timing.getDurableResponseNanos() + timing.getRoundTripNanos();
  }

  /** Returns how long a transaction may block readers after its deferral has been revoked. */
  public long getMinBlockingTimeoutNanos() {
    return timing.getProcessPauseNanos();
  }

  /** Returns the longest wait of a commit for a deferred transaction of its own producer. */
  public long getCommitHoldTimeoutNanos(int remainingTimeoutMillis) {
    return Math.min(MILLISECONDS.toNanos(remainingTimeoutMillis), PromiseLimits.COMMIT_NANOS) / 2;
  }

  /** Returns how long a write waits for a deferred transaction to end, which spans a failover. */
  public long getHoldTimeoutNanos() {
    return 2 * timing.getDurableResponseNanos();
  }
}
