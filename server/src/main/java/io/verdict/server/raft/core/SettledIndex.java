package io.verdict.server.raft.core;

/**
 * A leader's commit index of one to two intervals ago. A follower that lacks it is behind, however
 * few entries it lacks: each of them may have megabytes.
 */
final class SettledIndex {
  private final long intervalNanos;

  private long settledIndex;
  private long sampledIndex;
  private long sampleNanos;
  private long latestIndex;
  private long latestNanos;

  SettledIndex(long intervalNanos, long commitIndex, long nowNanos) {
    this.intervalNanos = intervalNanos;
    settledIndex = commitIndex;
    sampledIndex = commitIndex;
    latestIndex = commitIndex;
    sampleNanos = nowNanos;
    latestNanos = nowNanos;
  }

  /** Needs no call while the group is idle. */
  void recordCommitIndex(long commitIndex, long nowNanos) {
    if (nowNanos - sampleNanos >= intervalNanos) {
      settledIndex = getIndex(nowNanos);
      sampledIndex = Math.max(latestIndex, commitIndex);
      sampleNanos = nowNanos;
    }
    if (commitIndex > latestIndex) {
      latestIndex = commitIndex;
      latestNanos = nowNanos;
    }
  }

  long getIndex(long nowNanos) {
    if (nowNanos - latestNanos >= intervalNanos) {
      return latestIndex;
    }
    return nowNanos - sampleNanos >= intervalNanos ? sampledIndex : settledIndex;
  }
}
