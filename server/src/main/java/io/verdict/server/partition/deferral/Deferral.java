package io.verdict.server.partition.deferral;

import io.verdict.server.partition.log.PartitionTransaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of one producer that give up their offsets in a partition. They leave and return
 * together, which keeps the order of that producer's batches.
 */
final class Deferral {
  /**
   * Bounds the time for which the copying holds other writes. Larger transactions block readers.
   */
  static final long MAX_BYTES = 16 << 20;

  final long producerId;
  final List<Blocker> blockers = new ArrayList<>();
  final long startNanos;

  /** A read with at least this id was sent after every write in the log had arrived. */
  final long firstReadId;

  /** The writes of the producer's later transactions, in arrival order. */
  final ArrayDeque<HeldRequest> laterWrites = new ArrayDeque<>(0);

  /** The earliest time at which the wait of one of those writes must end. */
  long holdEndNanos = Long.MAX_VALUE;

  long maxLaterSequence = -1;

  Phase phase = Phase.PROPOSED;

  /** Whether the transactions must take offsets again although none has committed. */
  boolean isRevoked;

  @Nullable BatchMover mover;

  /** The steps of a deferral, by what the leader has appended. */
  enum Phase {
    /**
     * The producer's new writes wait until its pending ones are applied. Only then are its
     * transactions known, so there is no blocker yet.
     */
    DRAINING,
    /** The transactions have their offsets, and the first evidence is being read. */
    PROPOSED,
    DEFERRED,
    MOVING,
    /** Every copy is appended, so later writes follow them. Some are not yet applied. */
    MOVED
  }

  Deferral(long producerId, long startNanos, long firstReadId) {
    this.producerId = producerId;
    this.startNanos = startNanos;
    this.firstReadId = firstReadId;
  }

  /** Returns the latest read id up to which requests may pass these transactions. */
  long getConfirmedReadId() {
    long readId = Long.MAX_VALUE;
    if (phase != Phase.MOVED) {
      for (Blocker blocker : blockers) {
        readId = Math.min(readId, blocker.confirmedReadId);
      }
    }
    return readId;
  }

  boolean hasTransaction(Predicate<PartitionTransaction> condition) {
    for (Blocker blocker : blockers) {
      if (condition.test(blocker.transaction)) {
        return true;
      }
    }
    return false;
  }
}
