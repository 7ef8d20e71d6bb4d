package io.verdict.server.partition.transaction;

import io.verdict.protocol.timing.TransactionTiming;

/**
 * Estimates how long one shard needs for the undecided votes of one event loop. A producer cannot:
 * among many producers, each has only a few of those calls.
 */
final class VoteBacklog {
  /** Fewer undecided votes are no load, however old they are. */
  private static final int MIN_VOTE_COUNT = 32;

  private static final int RATE_TICK_COUNT = 10;

  // The sample of the current tick.
  private int pendingCount;
  private int decidedCount;
  private long maxAgeTicks;

  private double decisionsPerTick;
  private long pauseNanos;

  void countDecidedVote() {
    decidedCount++;
  }

  void countPendingVote(long ageTicks) {
    pendingCount++;
    maxAgeTicks = Math.max(maxAgeTicks, ageTicks);
  }

  /**
   * Ends the sample of a tick, which lasts one round trip.
   *
   * @param isCongested whether the shard's leader lacks CPU. Otherwise old votes prove no overload,
   *     since they also wait for a failover or for the votes of a stalled partition.
   */
  void completeTick(TransactionTiming timing, boolean isCongested) {
    long tickNanos = timing.timing().getRoundTripNanos();
    decisionsPerTick += (decidedCount - decisionsPerTick) / RATE_TICK_COUNT;
    long ageNanos = maxAgeTicks * tickNanos;
    pauseNanos = 0;
    if (isCongested && pendingCount >= MIN_VOTE_COUNT && ageNanos >= timing.getMaxVoteAgeNanos()) {
      double drainNanos = pendingCount / decisionsPerTick * (double) tickNanos;
      // The age bounds the estimate for a shard that has decided nothing recently.
      pauseNanos =
          Math.min(
              (long) drainNanos - timing.getTargetBacklogNanos(),
              Math.min(ageNanos, timing.getMaxAdmissionPauseNanos()));
    }
    pendingCount = 0;
    decidedCount = 0;
    maxAgeTicks = 0;
  }

  /** Returns for how long a producer should begin no transaction on the shard, if positive. */
  long getPauseNanos() {
    return pauseNanos;
  }
}
