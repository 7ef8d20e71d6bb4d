package io.verdict.testkit.history;

import java.io.IOException;

/** A history's file is missing, truncated, corrupt or of an unsupported version. */
public final class DamagedHistoryException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedHistoryException(String message) {
    super(message);
  }
}
