package io.verdict.protocol.timing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The longest delays of a healthy cluster, and the durations that several components share. A
 * longer delay may cause a retry or a failover, but never a wrong answer.
 *
 * @param roundTripMillis a network round trip between any two nodes, or a client and a node
 * @param diskStallMillis one fsync or read
 * @param processPauseMillis one pause of a process, such as a garbage collection
 */
public record Timing(int roundTripMillis, int diskStallMillis, int processPauseMillis) {
  public static final int MIN_BASE_MILLIS = 20;

  /** Above this sum of the base values, a failover and a retry exceed {@link PromiseLimits}. */
  public static final int MAX_TOTAL_MILLIS = 1_000;

  public static final Timing DEFAULT = new Timing(100, 300, 100);

  public Timing {
    if (Math.min(roundTripMillis, Math.min(diskStallMillis, processPauseMillis)) < MIN_BASE_MILLIS
        || (long) roundTripMillis + diskStallMillis + processPauseMillis > MAX_TOTAL_MILLIS) {
      throw new IllegalArgumentException(
          ("The round trip (%d ms), disk stall (%d ms) and process pause (%d ms) must each be at"
                  + " least %d ms, and at most %d ms together")
              .formatted(
                  roundTripMillis,
                  diskStallMillis,
                  processPauseMillis,
                  MIN_BASE_MILLIS,
                  MAX_TOTAL_MILLIS));
    }
  }

  public long getRoundTripNanos() {
    return MILLISECONDS.toNanos(roundTripMillis);
  }

  public long getDiskStallNanos() {
    return MILLISECONDS.toNanos(diskStallMillis);
  }

  public long getProcessPauseNanos() {
    return MILLISECONDS.toNanos(processPauseMillis);
  }

  /** Returns the longest time in which a healthy node answers from memory. */
  public long getResponseNanos() {
    return getRoundTripNanos() + getProcessPauseNanos();
  }

  /** Returns the longest time in which a healthy node answers after one disk operation. */
  public long getDurableResponseNanos() {
    return getResponseNanos() + getDiskStallNanos();
  }

  /**
   * Returns the limit of promise 7: how long after the loss of a quorum a new transaction may still
   * be admitted. Evidence of a quorum is valid for this time, which spans its own renewal, the
   * detection of a failed leader and an election, so that a failover causes no refusal.
   */
  public long getQuorumLeaseNanos() {
    return 4 * getDurableResponseNanos() + 2 * getResponseNanos();
  }
}
