package io.verdict.protocol.timing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The durations with which a failed link is detected and bypassed. */
public record RoutingTiming(Timing timing) {
  public static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** Returns the time between a response and the next ping. */
  public long getPingIntervalNanos() {
    return 3 * timing.getRoundTripNanos() / 2 + timing.getResponseNanos();
  }

  /** Returns how long a ping or a handshake may be unanswered before another path is tried. */
  public long getResponseTimeoutNanos(int hopCount) {
    return hopCount * timing.getResponseNanos();
  }

  /**
   * Returns how many consecutive round trips through a relay must overtake one on a new direct
   * connection. Unlike a timeout, a count also holds while a node is saturated or still compiles.
   */
  public long getConfirmingPongCount() {
    return getConfirmationNanos() / Math.max(CHECK_INTERVAL_NANOS, 2 * timing.getRoundTripNanos());
  }

  /** Returns how long those round trips take at most between healthy nodes. */
  public long getConfirmationNanos() {
    return 2 * timing.getDurableResponseNanos();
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
