package io.verdict.server.kafka;

import java.util.function.Consumer;
import org.apache.kafka.common.errors.InvalidRequestException;

/** Runs an action when all asynchronous parts of a response are complete. */
final class PendingResponse {
  private static final int MAX_PART_COUNT = 50_000;

  private final Runnable action;

  /** Includes one for the caller, which completes it after it has added all parts. */
  private int pendingCount = 1;

  PendingResponse(Runnable action) {
    this.action = action;
  }

  /** Refuses a request for more partitions or topics than any real client names. */
  static void checkPartCount(long partCount) {
    if (partCount > MAX_PART_COUNT) {
      throw new InvalidRequestException(
          "Request has %d elements; the limit is %d".formatted(partCount, MAX_PART_COUNT));
    }
  }

  /** Adds a part, which is complete when the returned callback has run {@code resultHandler}. */
  <R> Consumer<R> addPart(Consumer<R> resultHandler) {
    pendingCount++;
    return result -> {
      resultHandler.accept(result);
      completePart();
    };
  }

  void completePart() {
    if (--pendingCount == 0) {
      action.run();
    }
  }
}
