package io.verdict.server.runtime;

import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.ThrottledLog;
import java.io.UncheckedIOException;
import java.util.Arrays;

/** Separates the failures that end a client's connection from those that halt the node. */
public final class HandlerFailures {
  private static final ThrottledLog FAILURES = new ThrottledLog(HandlerFailures.class);
  private static final int LOGGED_FRAME_COUNT = 12;

  private HandlerFailures() {}

  /** Throws {@code failure} if it is a broken invariant or a storage error. */
  public static void rethrowIfFatal(RuntimeException failure) {
    if (failure instanceof InvariantViolation || failure instanceof UncheckedIOException) {
      throw failure;
    }
  }

  /** Logs a defect in a handler of client input, or throws it if it is fatal. */
  public static void reportFailure(RuntimeException failure) {
    rethrowIfFatal(failure);
    FAILURES.logEvent(
        () ->
            "A handler of client input failed: %s at %s"
                .formatted(
                    failure,
                    Arrays.stream(failure.getStackTrace()).limit(LOGGED_FRAME_COUNT).toList()));
  }
}
