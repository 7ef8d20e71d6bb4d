package io.verdict.server.recovery.plan;

import java.io.IOException;

/** The summaries allow no plan. The message says what the operator can do. */
public final class UnrecoverableException extends IOException {
  private static final long serialVersionUID = 1;

  UnrecoverableException(String message) {
    super(message);
  }
}
