package io.verdict.protocol.timing;

/**
 * The durations of flow control. A <em>credit time</em> is how much of its recent throughput a
 * producer may have in flight, so by Little's law it bounds the latency. See
 * journal/decisions/credits.md.
 */
public record CreditTiming(Timing base) {
  /** Returns the credit time of a loop without load, which spans a handover. */
  public long getMaxCreditNanos() {
    return Math.min(6 * getDurableResponseNanos(), PromiseLimits.COMMIT_NANOS / 2);
  }

  /** Returns the credit time of a saturated loop, which still fills its batches. */
  public long getMinCreditNanos() {
    return getResponseNanos() * 9 / 10;
  }

  /**
   * Returns the least that a producer keeps while its demand has not risen. The load is then the
   * backlog of a fault, and a lower limit would slow its drain.
   */
  public long getRecoveryCreditNanos() {
    return getMaxCreditNanos() / 2;
  }

  /** Returns the longest latency of a healthy cluster without load. */
  public long getMaxUnloadedNanos() {
    return Math.max(new ClientTiming(base).getMaxUnqueuedCommitNanos(), 2 * getResponseNanos());
  }

  /** Returns the time in which the credit time of a surge doubles, unless a grant limits it. */
  public long getSurgeGrowthNanos() {
    return 3 * getDurableResponseNanos();
  }

  /**
   * Returns the highest credit time while a producer refuses calls. It bounds the queue of a
   * bottleneck that no node reports, such as the uplink.
   */
  public long getOverloadedCreditNanos(long gatewayRoundTripNanos) {
    return Math.min(
        getMaxUnloadedNanos() * 21 / 20 + 4 * gatewayRoundTripNanos, getMaxCreditNanos());
  }

  /** Returns the longest pause in which a producer repays a debt. */
  public long getMaxDebtPauseNanos() {
    return 2 * getDurableResponseNanos();
  }

  /** Returns the interval at which a loop repeats a reduced grant. */
  public long getReportIntervalNanos() {
    return getResponseNanos();
  }

  /** Returns for how long a reduced grant applies without a repetition. */
  public long getGrantLifetimeNanos() {
    return 3 * getDurableResponseNanos();
  }

  /** Returns how long a call may wait for credit. It spans a failover and the backlog's drain. */
  public long getMaxWaitNanos() {
    return Math.min(
        getMaxCreditNanos() + 4 * getDurableResponseNanos(), PromiseLimits.COMMIT_NANOS / 2);
  }

  /**
   * Returns how long a call may wait during an overload. Without any wait, the fluctuation of a
   * load below the capacity would cause refusals, and so prolong the overload.
   */
  public long getOverloadWaitNanos(long creditNanos) {
    return Math.max(getMinCreditNanos(), creditNanos / 3) / 3;
  }

  /** Returns the time in which a backlog must shrink clearly, or else refuses calls of that age. */
  public long getStandingBacklogNanos() {
    return 2 * getDurableResponseNanos();
  }

  /** Returns for how long after a refusal the calls without credit are refused early. */
  public long getOverloadMemoryNanos() {
    return 2 * getDurableResponseNanos();
  }

  /** A faster network or disk shortens neither the batches of a saturated loop nor a backlog. */
  private long getResponseNanos() {
    return Math.max(base.getResponseNanos(), Timing.DEFAULT.getResponseNanos());
  }

  private long getDurableResponseNanos() {
    return Math.max(base.getDurableResponseNanos(), Timing.DEFAULT.getDurableResponseNanos());
  }
}
