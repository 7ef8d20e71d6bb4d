package io.verdict.protocol.timing;

/** The durations with which a failed link is detected and bypassed. */
public record RoutingTiming(Timing timing) {
  /** Returns the time between a response and the next ping. */
  public long getPingIntervalNanos() {
    return 3 * timing.getRoundTripNanos() / 2 + timing.getResponseNanos();
  }

  /** Returns how long a ping or a handshake may be unanswered before another path is tried. */
  public long getResponseTimeoutNanos(int hopCount) {
    return hopCount * timing.getResponseNanos();
  }

  /** Returns how long a new direct connection may take once the node has answered via a relay. */
  public long getConfirmationNanos() {
    return timing.getResponseNanos();
  }

  /** Returns the delay between relays once several have failed, so the node is probably down. */
  public long getRelayBackoffNanos() {
    return 2 * timing.getDurableResponseNanos();
  }

  /** Returns how long a failed link must work before it is used again, since it may flap. */
  public long getRecoveryNanos() {
    return 20 * timing.getDurableResponseNanos();
  }
}
