package io.verdict.client.consumer;

import org.jspecify.annotations.Nullable;

/**
 * A handler's report that its side effect has not happened and never will, as after a refused
 * connection. The consumer releases the record's claim, and processes it again after a backoff.
 *
 * <p>Never throw it after a timeout: that request may still arrive.
 */
public final class CallNotSentException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CallNotSentException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
