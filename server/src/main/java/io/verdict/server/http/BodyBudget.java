package io.verdict.server.http;

import io.verdict.protocol.ErrorCode;
import io.verdict.server.runtime.MemoryBudget;
import io.verdict.server.runtime.MemoryUse;
import io.verdict.server.runtime.NodeMemory;

/** The memory that the bodies of requests and of large responses share, until those are sent. */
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
      return tryReserveBytes(neededBytes - reservedBytes);
    }

    /** Reserves the memory for a further part of the response, or throws OVERLOADED. */
    synchronized void reserveResponseBytes(long byteCount) {
      if (!tryReserveBytes(HEAP_BYTES_PER_BODY_BYTE * byteCount)) {
        throw HttpError.fromErrorCode(ErrorCode.OVERLOADED, "Too many large responses are pending");
      }
    }

    private boolean tryReserveBytes(long byteCount) {
      if (isReleased || byteCount <= 0) {
        return !isReleased;
      }
      synchronized (largeBodies) {
        if (byteCount > largeBodies.getAvailableBytes()) {
          return false;
        }
        largeBodies.reserveBytes(byteCount);
      }
      reservedBytes += byteCount;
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
