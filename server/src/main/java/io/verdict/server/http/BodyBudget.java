package io.verdict.server.http;

import io.verdict.server.runtime.MemoryBudget;
import io.verdict.server.runtime.MemoryUse;
import io.verdict.server.runtime.NodeMemory;

/** The memory that the bodies of all requests share, until their responses are sent. */
final class BodyBudget {
  /** Parsing and serializing take up to this many times a body's size. */
  private static final int HEAP_BYTES_PER_BODY_BYTE = 8;

  private final MemoryBudget largeBodies;
  private final MemoryBudget commits;

  BodyBudget(NodeMemory memory) {
    commits = memory.getBudget(MemoryUse.HTTP_COMMITS);
    largeBodies = memory.getBudget(MemoryUse.HTTP_BODIES);
    largeBodies.setLimitBytes(
        Math.max(
            largeBodies.getLimitBytes(),
            (long) HEAP_BYTES_PER_BODY_BYTE * BodyAggregator.MAX_COMMIT_BODY_BYTES));
  }

  Reservation createReservation() {
    return new Reservation();
  }

  /** One request's part of the budget. It is thread-safe. */
  final class Reservation {
    private long reservedBytes;
    private long commitBytes;
    private boolean isReleased;

    /** Returns false if the budget lacks the memory. No request needs more than its limit. */
    synchronized boolean growTo(long bodyBytes) {
      long neededBytes =
          Math.min(
              largeBodies.getLimitBytes(),
              HEAP_BYTES_PER_BODY_BYTE * (bodyBytes - BodyAggregator.SMALL_BODY_BYTES));
      long missingBytes = neededBytes - reservedBytes;
      if (isReleased || missingBytes <= 0) {
        return !isReleased;
      }
      synchronized (largeBodies) {
        if (missingBytes > largeBodies.getAvailableBytes()) {
          return false;
        }
        largeBodies.reserveBytes(missingBytes);
      }
      reservedBytes = neededBytes;
      return true;
    }

    /** Reserves the memory for the part of a commit's body that {@link #growTo} omits. */
    synchronized boolean admitCommit(int bodyBytes) {
      long neededBytes =
          (long) HEAP_BYTES_PER_BODY_BYTE * Math.min(bodyBytes, BodyAggregator.SMALL_BODY_BYTES);
      if (isReleased || !commits.tryReserveBytes(neededBytes)) {
        return false;
      }
      commitBytes += neededBytes;
      return true;
    }

    synchronized void releaseMemory() {
      if (!isReleased) {
        isReleased = true;
        largeBodies.releaseBytes(reservedBytes);
        commits.releaseBytes(commitBytes);
      }
    }
  }
}
