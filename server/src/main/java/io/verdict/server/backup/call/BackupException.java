package io.verdict.server.backup.call;

import io.verdict.protocol.ErrorCode;

/** A refused or unanswered request of a backup. */
public final class BackupException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private final ErrorCode error;

  public BackupException(ErrorCode error, String detail) {
    super(detail);
    this.error = error;
  }

  public ErrorCode getError() {
    return error;
  }

  /** Returns false if only the operator can remove the cause. */
  public boolean isRetriable() {
    return error != ErrorCode.NOT_AUTHORIZED && error != ErrorCode.INVALID_REQUEST;
  }
}
