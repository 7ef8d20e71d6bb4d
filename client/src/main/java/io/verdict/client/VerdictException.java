package io.verdict.client;

import io.verdict.protocol.ErrorCode;

/** A failed request. Commit calls never throw it, and it never implies an abort. */
public class VerdictException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode errorCode;

  VerdictException(ErrorCode errorCode, String message) {
    super(message);
    this.errorCode = errorCode;
  }

  /** Returns the cause of the failure. */
  public ErrorCode getErrorCode() {
    return errorCode;
  }

  /** Returns whether the cluster was unavailable, so that the same call may succeed later. */
  public boolean isRetriable() {
    return switch (errorCode) {
      case TIMED_OUT, NO_QUORUM, NOT_LEADER, OVERLOADED, DISK_FULL -> true;
      default -> false;
    };
  }
}
