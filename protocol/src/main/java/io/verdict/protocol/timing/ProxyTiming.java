package io.verdict.protocol.timing;

/** The timeouts of a broker that forwards a Kafka client's operations to partition leaders. */
public record ProxyTiming(Timing timing) {

  /** Returns how long an operation is retried, through a failover, before its client is told. */
  public long getRetryTimeoutNanos() {
    return 10 * timing.getDurableResponseNanos();
  }

  public long getRetryIntervalNanos() {
    return timing.getRoundTripNanos() / 10;
  }

  /** Returns how long a broker that has lost a leadership gets to answer an earlier operation. */
  public long getFormerLeaderTimeoutNanos() {
    return timing.getDurableResponseNanos();
  }

  /** Returns how long a leader holds a read without records. A failover fits in the remainder. */
  public long getReadTimeoutNanos() {
    return getRetryTimeoutNanos() / 2;
  }
}
