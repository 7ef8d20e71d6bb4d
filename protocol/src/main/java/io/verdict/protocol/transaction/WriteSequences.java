package io.verdict.protocol.transaction;

/**
 * Derives a native producer's write sequences from one shard's log time. The sequences of all
 * producers are then comparable, so one lower bound replaces the sequence state of a partition's
 * idle producers. A wrong time can cost an abort or memory, but never admits a duplicate.
 */
public final class WriteSequences {
  /** The shard whose log time is used. */
  public static final int CLOCK_SHARD = 0;

  /** Clients before release 0.4 count from 0 in each partition, and stay below this sequence. */
  private static final long MIN_TIMED_SEQUENCE = 1L << 48;

  /** Only a producer with over 64,000 writes per second advances faster than the log time. */
  private static final int SEQUENCES_PER_MILLISECOND = 64;

  /** Losses skip log time. This keeps a sequence below the brokers' limit of 2^62. */
  private static final long MAX_LOG_TIME_MILLIS = 1L << 55;

  private WriteSequences() {}

  public static long fromLogTime(long logTimeMillis) {
    return MIN_TIMED_SEQUENCE
        + Math.min(logTimeMillis, MAX_LOG_TIME_MILLIS) * SEQUENCES_PER_MILLISECOND;
  }

  /** Returns whether a native write's {@code sequence} is derived from the log time. */
  public static boolean isTimed(long sequence) {
    return sequence >= MIN_TIMED_SEQUENCE;
  }
}
