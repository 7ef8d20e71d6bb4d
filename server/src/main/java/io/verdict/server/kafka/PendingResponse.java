package io.verdict.server.kafka;

import java.util.function.Consumer;

/** Runs an action when all asynchronous parts of a response are complete. */
final class PendingResponse {

  private final Runnable action;

  /** Includes one for the caller, which completes it after it has added all parts. */
  private int pendingCount = 1;

  PendingResponse(Runnable action) {
    this.action = action;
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
