package io.verdict.server.http;

import com.google.common.primitives.Ints;
import java.util.concurrent.Semaphore;

/** The memory that the bodies of all requests share, until their responses are sent. */
final class BodyBudget {
  private final int limitBytes;
  private final Semaphore availableBytes;

  /** Parsing and serializing take up to eight times a body's size. */
  BodyBudget(long maxHeapBytes) {
    limitBytes =
        Math.max(BodyAggregator.MAX_COMMIT_BODY_BYTES, Ints.saturatedCast(maxHeapBytes / 32));
    availableBytes = new Semaphore(limitBytes);
  }

  Reservation createReservation() {
    return new Reservation();
  }

  /** One request's part of the budget. It is thread-safe. */
  final class Reservation {
    private int reservedBytes;
    private boolean isReleased;

    /** Returns false if the budget lacks the memory. A request that is alone always fits. */
    synchronized boolean growTo(long bodyBytes) {
      long neededBytes = Math.min(limitBytes, bodyBytes - BodyAggregator.SMALL_BODY_BYTES);
      int missingBytes = (int) Math.max(0, neededBytes - reservedBytes);
      if (isReleased || !availableBytes.tryAcquire(missingBytes)) {
        return false;
      }
      reservedBytes += missingBytes;
      return true;
    }

    synchronized void releaseMemory() {
      isReleased = true;
      availableBytes.release(reservedBytes);
      reservedBytes = 0;
    }
  }
}
