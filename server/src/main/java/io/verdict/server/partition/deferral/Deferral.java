package io.verdict.server.partition.deferral;

import com.google.common.collect.Iterables;
import io.verdict.server.partition.log.PartitionTransaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of one producer that give up their offsets in a partition. They leave together,
 * and return in the order of that producer's batches.
 */
final class Deferral {
  /** Bounds the time for which the copying holds other writes. */
  static final long MAX_BYTES = 16 << 20;

  final long producerId;

  /** Those that stay deferred, in the order of their first batches. */
  final List<Blocker> blockers = new ArrayList<>();

  /** Those that {@link #mover} copies. All their batches precede those of {@link #blockers}. */
  final List<Blocker> movingBlockers = new ArrayList<>(0);

  /** Those that an earlier move left open, before a committed one. They cannot leave again. */
  final Set<PartitionTransaction> movedTransactions = new HashSet<>();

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
    /** Every copy of the move is appended, so later writes follow them. Some are not applied. */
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
    for (Blocker blocker : phase == Phase.MOVED ? blockers : getAllBlockers()) {
      readId = Math.min(readId, blocker.confirmedReadId);
    }
    return readId;
  }

  boolean isMoving() {
    return phase == Phase.MOVING || phase == Phase.MOVED;
  }

  /** Returns whether all copies are appended, so that the producer's later writes follow them. */
  boolean isCompletelyMoved() {
    return phase == Phase.MOVED && blockers.isEmpty();
  }

  /**
   * Selects the transactions to copy: all if the deferral is revoked, or else the shortest prefix
   * that has the committed ones and precedes every remaining batch. Requires that none of the
   * producer's writes is pending.
   */
  void selectMovingBlockers() {
    int requiredCount = 0;
    for (int index = 0; index < blockers.size(); index++) {
      if (isRevoked || blockers.get(index).transaction.isCommitKnown) {
        requiredCount = index + 1;
      }
    }
    int count = 0;
    long lastOffset = -1;
    while (count < blockers.size()
        && (count < requiredCount
            || blockers.get(count).transaction.getFirstOffset() < lastOffset)) {
      lastOffset = Math.max(lastOffset, blockers.get(count++).transaction.getLastOffset());
    }
    List<Blocker> prefix = blockers.subList(0, count);
    movingBlockers.addAll(prefix);
    prefix.clear();
  }

  private Iterable<Blocker> getAllBlockers() {
    return movingBlockers.isEmpty() ? blockers : Iterables.concat(movingBlockers, blockers);
  }

  boolean hasTransaction(Predicate<PartitionTransaction> condition) {
    for (Blocker blocker : getAllBlockers()) {
      if (condition.test(blocker.transaction)) {
        return true;
      }
    }
    return false;
  }
}
