package io.verdict.client;

import io.verdict.protocol.ErrorCode;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A failed request. Commit calls never throw it, and it never implies an abort. */
public class VerdictException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode errorCode;
  private final @Nullable UUID clusterId;

  public VerdictException(ErrorCode errorCode, String message) {
    this(errorCode, message, null);
  }

  public VerdictException(ErrorCode errorCode, String message, @Nullable UUID clusterId) {
    super(message);
    this.errorCode = errorCode;
    this.clusterId = clusterId;
  }

  /** Returns the cluster's id if a producer failed to open after a node had answered, or null. */
  public @Nullable UUID getClusterId() {
    return clusterId;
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
