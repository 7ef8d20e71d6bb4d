package io.verdict.server.coordinator.format;

import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.transaction.TransactionId;

/** The stored state of an idempotency key that is not unused. */
public sealed interface KeyRecord {
  /** Returns the index of the entry that committed or closed the key. */
  long logIndex();

  /** A committed key. */
  sealed interface Commit extends KeyRecord {
    TransactionId winner();

    /** Returns whether the key is exempt from expiry. */
    default boolean permanent() {
      return false;
    }

    /** Returns the leader's clock at the commit, in seconds since 1970, or 0 if it is unknown. */
    default long commitTimeSeconds() {
      return 0;
    }
  }

  /** A key without a commit time, which a handle may have retained. */
  @Tag(1)
  record Committed(TransactionId winner, long logIndex, boolean permanent) implements Commit {}

  /** A key that committed in cluster version 4. It takes 4 bytes more than {@link Committed}. */
  @Tag(4)
  record DatedCommit(TransactionId winner, long logIndex, long commitTimeSeconds)
      implements Commit {}

  /** A {@link DatedCommit} that a handle has retained, from cluster version 5 on. */
  @Tag(5)
  record RetainedCommit(TransactionId winner, long logIndex, long commitTimeSeconds)
      implements Commit {
    @Override
    public boolean permanent() {
      return true;
    }
  }

  /** A closed key. It never expires, but is no answer for a commit that had already expired. */
  sealed interface Closure extends KeyRecord {
    /** Returns the log time from which a key handle was resolvable at the closure. */
    long handleHorizonMillis();

    /** Returns a log time from which no commit had expired at the closure. */
    long keyHorizonMillis();

    /**
     * Returns the earliest creation log time that the key horizon admitted at the closure, or
     * {@link Long#MAX_VALUE} if the closing request had no creation time.
     */
    default long minCreationMillis() {
      return Long.MAX_VALUE;
    }
  }

  /** A closure without its key horizon, which the handle horizon bounds. */
  @Tag(2)
  record Closed(long handleHorizonMillis, long logIndex) implements Closure {
    @Override
    public long keyHorizonMillis() {
      return handleHorizonMillis;
    }
  }

  /** A closure of cluster version 3, with a key retention. */
  @Tag(3)
  record ClosedWithHorizons(
      long handleHorizonMillis, long keyHorizonMillis, long minCreationMillis, long logIndex)
      implements Closure {}
}
