package io.verdict.server.kafka.common;

import java.util.function.Consumer;

/** Runs an action when all asynchronous parts of a response are complete. */
public final class PendingResponse {

  private final Runnable action;

  /** Includes one for the caller, which completes it after it has added all parts. */
  private int pendingCount = 1;

  public PendingResponse(Runnable action) {
    this.action = action;
  }

  /** Adds a part, which is complete when the returned callback has run {@code resultHandler}. */
  public <R> Consumer<R> addPart(Consumer<R> resultHandler) {
    pendingCount++;
    return result -> {
      resultHandler.accept(result);
      completePart();
    };
  }

  public void completePart() {
    if (--pendingCount == 0) {
      action.run();
    }
  }
}
