package io.verdict.protocol.timing;

/** The timeouts of a node's start and stop, and of the requests that it makes for Kafka clients. */
public record NodeTiming(Timing timing) {

  /** Returns how long a starting node waits for its witnesses: a TLS handshake and a query. */
  public long getWitnessTimeoutNanos() {
    return 5 * timing.getResponseNanos();
  }

  /** Returns how long a starting node keeps a connection on which its query is unanswered. */
  public long getStartupConnectionTimeoutNanos() {
    return 2 * getWitnessTimeoutNanos();
  }

  /** Returns how long a node of another cluster counts as running after it last connected. */
  public long getForeignNodeTimeoutNanos() {
    return 10 * getWitnessTimeoutNanos();
  }

  /**
   * Returns how long a founder waits for nodes of an existing cluster to connect. The first TLS
   * handshake of a new process can take seconds.
   */
  public long getFoundingDelayNanos(boolean usesTls) {
    return usesTls ? getForeignNodeTimeoutNanos() : getWitnessTimeoutNanos();
  }

  /**
   * Returns the interval at which event loops check each other. A running loop can miss two ticks,
   * and every stall timeout is at least three.
   */
  public long getWatchdogTickNanos() {
    return Math.min(
        timing.getRoundTripNanos(),
        Math.min(timing.getDiskStallNanos(), timing.getProcessPauseNanos()));
  }

  /** Returns how long a stopping node waits for its leaderships to move, through an election. */
  public long getHandoverTimeoutNanos() {
    return 6 * timing.getDurableResponseNanos();
  }

  /** Returns how long a metadata request waits for the successors of a suspected broker. */
  public long getFailoverTimeoutNanos() {
    return timing.getDurableResponseNanos();
  }

  /** Returns how often such a request checks whether a suspected broker has answered. */
  public long getFailoverPollNanos() {
    return timing.getRoundTripNanos() / 20;
  }

  /** Returns how long a consumer's unexplained refresh waits: from a broker's exit to its entry. */
  public long getRefreshHoldNanos() {
    return timing.getRoundTripNanos();
  }

  /** Returns how long a broker waits for the close that follows an abandoned Kafka request. */
  public long getCloseWaitNanos() {
    return timing.getDurableResponseNanos();
  }

  /** Returns how long offsets are reserved for a retry: its longest backoff, and its close wait. */
  public long getOffsetReservationNanos() {
    return 4 * getCloseWaitNanos();
  }

  /** Returns how long a broker waits for a coordinator's list of groups, through a failover. */
  public long getGroupQueryTimeoutNanos() {
    return 4 * timing.getDurableResponseNanos();
  }

  /** Returns how long a Kafka client is assumed to need for asking all brokers for their groups. */
  public long getMaxGroupListingNanos() {
    return 5 * getGroupQueryTimeoutNanos();
  }

  /** Returns how long a broker waits for the controllers before it has a Kafka client retry. */
  public long getDelegatedRequestTimeoutNanos() {
    return 10 * timing.getDurableResponseNanos();
  }
}
