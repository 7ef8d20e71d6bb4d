package io.verdict.client;

/**
 * A transaction was not begun, so it has no handle and wrote nothing. This says nothing about other
 * attempts with the same idempotency key. The exception is immutable and has no stack trace,
 * because refusals are frequent under overload.
 */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Unknown.Reason reason;

  public RefusedException(Unknown.Reason reason, String message) {
    super(message, null, false, false);
    this.reason = reason;
  }

  /**
   * Returns {@code NO_QUORUM}, {@code DISK_FULL}, {@code OVERLOADED}, {@code FENCED} or {@code
   * CLOSED}.
   */
  public Unknown.Reason getReason() {
    return reason;
  }

  /** Returns whether this producer may accept a transaction later. */
  public boolean isRetriable() {
    return reason == Unknown.Reason.NO_QUORUM
        || reason == Unknown.Reason.DISK_FULL
        || reason == Unknown.Reason.OVERLOADED;
  }
}
