package io.verdict.server.http;

import io.verdict.client.VerdictException;
import io.verdict.protocol.ErrorCode;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A failed request. It never implies an outcome. */
final class HttpError extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final Logger LOG = LoggerFactory.getLogger(HttpError.class);

  private final int statusCode;
  private final String code;
  private final boolean isMalformed;

  private record Body(String error, @Nullable String message, @Nullable Boolean malformed) {}

  HttpError(int statusCode, String code, @Nullable String message) {
    this(statusCode, code, message, /* isMalformed= */ false);
  }

  private HttpError(int statusCode, String code, @Nullable String message, boolean isMalformed) {
    super(message, null, false, false);
    this.isMalformed = isMalformed;
    this.statusCode = statusCode;
    this.code = code;
  }

  static HttpError createUnavailable(String message) {
    return new HttpError(503, "UNAVAILABLE", message);
  }

  static HttpError createUnknownPath() {
    return new HttpError(404, "UNKNOWN_PATH", "No such path; see /openapi.yaml");
  }

  static HttpError fromErrorCode(ErrorCode error, @Nullable String message) {
    int statusCode =
        switch (error) {
          case INVALID_REQUEST, LIMIT_EXCEEDED, UNKNOWN_PRODUCER -> 400;
          case NOT_AUTHORIZED -> 403;
          case EXPIRED, OUTCOME_LOST -> 410;
          default -> 503;
        };
    return new HttpError(statusCode, error.name(), message);
  }

  static HttpError fromFailure(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return fromFailure(failure.getCause());
    } else if (failure instanceof HttpError error) {
      return error;
    } else if (failure instanceof VerdictException exception) {
      return fromErrorCode(exception.getErrorCode(), exception.getMessage());
    } else if (failure instanceof IllegalArgumentException) {
      return fromErrorCode(ErrorCode.INVALID_REQUEST, failure.getMessage());
    } else if (failure instanceof TimeoutException) {
      return fromErrorCode(ErrorCode.TIMED_OUT, "An event loop of this node does not answer");
    } else if (failure instanceof RejectedExecutionException) {
      return fromErrorCode(ErrorCode.OVERLOADED, "Too many password checks are pending");
    }
    LOG.error("An HTTP request failed", failure);
    return new HttpError(500, "INTERNAL", "The request failed; see the node's log");
  }

  /** A failure to open one of the node's own clients is never the request's fault. */
  static HttpError fromOpenFailure(Throwable failure) {
    HttpError error = fromFailure(failure);
    return error.statusCode >= 500
        ? error
        : createUnavailable("The node cannot open its client: " + error.getMessage());
  }

  /**
   * Returns this error as one that every copy of a commit gets. It must follow from the body and
   * its media type alone, because an intermediary may change the rest of a request.
   */
  HttpError markMalformed() {
    return new HttpError(statusCode, code, getMessage(), /* isMalformed= */ true);
  }

  boolean isMalformed() {
    return isMalformed;
  }

  String getCode() {
    return code;
  }

  Response toResponse() {
    return Response.createJson(statusCode, new Body(code, getMessage(), isMalformed ? true : null));
  }
}
