package io.verdict.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.verdict.protocol.transaction.KeyHandle;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The time by which a commit request is answered. It counts from the request's arrival at the node,
 * and so includes every wait for the HTTP thread. See journal/decisions/http-commit.md.
 */
final class CommitDeadline {
  /** The rest of the 10 s of promise 1 is for the network, and for a stall that begins late. */
  private static final long RESPONSE_TIMEOUT_NANOS = MILLISECONDS.toNanos(9_000);

  /** Within this time of its arrival a request is passed to the producer, or refused. */
  static final long ADMISSION_TIMEOUT_MILLIS = 2_000;

  private final EventExecutor executor;
  private final long lagNanos;
  private final long arrivalNanos;
  private volatile Supplier<@Nullable KeyHandle> handleSource = () -> null;

  /** {@code lagNanos} is how long the request may have waited before it was read. */
  CommitDeadline(EventExecutor executor, long lagNanos) {
    this.executor = executor;
    this.lagNanos = lagNanos;
    arrivalNanos = executor.ticker().nanoTime() - lagNanos;
  }

  /** Sets what gives the handle of an {@code UNKNOWN} at the deadline. */
  void setHandleSource(Supplier<@Nullable KeyHandle> handleSource) {
    this.handleSource = handleSource;
  }

  /** Returns the time that is left for the admission, which may be negative. */
  long getAdmissionNanos() {
    return MILLISECONDS.toNanos(ADMISSION_TIMEOUT_MILLIS) - getElapsedNanos();
  }

  /** Returns {@code response}, or {@code UNKNOWN} at the deadline. The commit continues. */
  @SuppressWarnings("FutureReturnValueIgnored") // The action cannot fail.
  CompletableFuture<Response> limitResponse(CompletableFuture<Response> response) {
    CompletableFuture<Response> limited = response.copy();
    // The timer and the response will wait for the thread as long as the request did.
    Future<?> timer =
        executor.schedule(
            () -> {
              HttpError error =
                  HttpError.createUnavailable("The node has found no outcome in time");
              limited.complete(CommitResponses.describeError(error, handleSource.get()));
            },
            RESPONSE_TIMEOUT_NANOS - getElapsedNanos() - lagNanos,
            TimeUnit.NANOSECONDS);
    limited.whenComplete((answer, failure) -> timer.cancel(false));
    return limited;
  }

  private long getElapsedNanos() {
    return executor.ticker().nanoTime() - arrivalNanos;
  }
}
