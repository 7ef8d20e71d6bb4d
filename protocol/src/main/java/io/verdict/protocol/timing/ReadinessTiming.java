package io.verdict.protocol.timing;

/** The intervals of the evidence behind a node's readiness probe. */
public record ReadinessTiming(Timing timing) {

  /** Returns the age at which a node asks a controller to confirm its reachability again. */
  public long getConfirmationIntervalNanos() {
    return 5 * timing.getResponseNanos();
  }

  /** Returns how long a confirmation counts. It covers a move to a tunnel. */
  public long getConfirmationTimeoutNanos() {
    return 4 * getConfirmationIntervalNanos();
  }

  /** Returns how long a disk operation may take before the node is not ready. */
  public long getStallTimeoutNanos() {
    return 10 * timing.getDurableResponseNanos();
  }
}
