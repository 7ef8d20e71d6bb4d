package io.verdict.client.internal.producer;

import io.verdict.client.FinalOutcome;
import io.verdict.client.Outcome;
import io.verdict.client.RefusedException;
import io.verdict.client.Unknown;
import io.verdict.client.internal.Decisions;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.transaction.AbortReason;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One commit call. Any thread can end it without the event loop's help, which is what bounds its
 * duration.
 */
public abstract sealed class CommitCall permits TransactionCommitCall, KeyedCommitCall {
  final TransactionRegistry registry;
  final long startNanos;
  public final long deadlineNanos;

  /** The application may complete or cancel this, so nothing here depends on its state. */
  public final CompletableFuture<Outcome> future = new CompletableFuture<>();

  /** Whether it has a slot but no transaction yet. The registry's lock guards it. */
  boolean isWaiting;

  private final AtomicReference<@Nullable Outcome> outcome = new AtomicReference<>();

  CommitCall(TransactionRegistry registry, long startNanos, long timeoutNanos) {
    this.registry = registry;
    this.startNanos = startNanos;
    this.deadlineNanos = startNanos + timeoutNanos;
  }

  /** Aborts what can still be aborted locally, and returns what is then known. */
  abstract Outcome abandonCall(Unknown.Reason reason, String detail);

  /**
   * Called on the event loop when the call's transaction has its outcome.
   *
   * @param failure why another attempt would fail in the same way, or null if it might succeed
   */
  abstract void receiveOutcome(FinalOutcome decided, Unknown.@Nullable Reason failure);

  abstract String describeWait();

  /** Called once, before the application learns the outcome. */
  void releaseResources() {}

  final boolean isDone() {
    return outcome.get() != null;
  }

  /** Ends the call now, unless it has ended. Returns its outcome. */
  public final Outcome expireCall(Unknown.Reason reason, String detail) {
    Outcome earlier = outcome.get();
    return earlier != null ? earlier : completeCall(abandonCall(reason, detail));
  }

  public final void refuseCall(RefusedException refusal) {
    expireCall(refusal.getReason(), String.valueOf(refusal.getMessage()));
  }

  /** Ends the call because its shard answered with an error that is not retriable. */
  final void expireWithError(ErrorCode error) {
    switch (error) {
      case EXPIRED -> expireCall(Unknown.Reason.EXPIRED, Decisions.EXPIRED_DETAIL);
      case OUTCOME_LOST, UNKNOWN_PRODUCER ->
          expireCall(Unknown.Reason.OUTCOME_LOST, Decisions.LOST_DETAIL);
      default ->
          expireCall(Unknown.Reason.REJECTED, "The state log rejected the request: " + error);
    }
  }

  final Outcome expireAtDeadline() {
    return expireCall(
        Unknown.Reason.TIMED_OUT, "commit.timeout.ms elapsed while waiting for " + describeWait());
  }

  /** Runs the application's callbacks, so no lock may be held. Returns the first outcome. */
  final Outcome completeCall(Outcome proposed) {
    Outcome earlier = outcome.compareAndExchange(null, proposed);
    if (earlier != null) {
      return earlier;
    }
    registry.removeCall(this, proposed);
    releaseResources();
    future.complete(proposed);
    return proposed;
  }

  public final Outcome awaitOutcome(long nowNanos) {
    try {
      return future.get(deadlineNanos - nowNanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      return expireCall(Unknown.Reason.INTERRUPTED, "The calling thread was interrupted");
    } catch (TimeoutException | ExecutionException exception) {
      return expireAtDeadline();
    }
  }

  static AbortReason toAbortReason(Unknown.Reason reason) {
    return switch (reason) {
      case TIMED_OUT -> AbortReason.TIMED_OUT;
      case FENCED -> AbortReason.FENCED;
      case CLOSED, INTERRUPTED -> AbortReason.CLIENT_CLOSED;
      case NO_QUORUM, DISK_FULL, OVERLOADED, REJECTED, EXPIRED, OUTCOME_LOST ->
          AbortReason.WRITE_FAILED;
    };
  }
}
