package io.verdict.simulation;

import io.verdict.bench.driver.Driver.Reply;
import io.verdict.bench.driver.Replies;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictException;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.KeyHandle;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.testkit.history.Event.Call;
import io.verdict.testkit.history.Event.Result;
import io.verdict.testkit.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** An admin client in a process of its own, which asks for outcomes and records the answers. */
final class Resolver {
  final SimulatedProcess process;
  final VerdictAdmin admin;

  private final RunContext context;
  private int pendingCallCount;

  Resolver(RunContext context, SimulatedCluster cluster, String host) {
    this.context = context;
    process = context.simulator.startProcess(host, 1);
    admin = VerdictAdmin.open(cluster.createClientConfig(), process.getLoops().get(0));
  }

  boolean isIdle() {
    return pendingCallCount == 0;
  }

  /** Asks for the final outcome of {@code attempt} by its handle, until there is an answer. */
  void resolveHandle(CheckoutAttempt attempt, Handle handle) {
    boolean isKey = handle instanceof KeyHandle;
    Call call = isKey ? Call.RESOLVE_KEY : Call.RESOLVE;
    long startNanos = context.createTimestamp();
    boolean wasResolved = attempt.isKeyHandleResolved;
    trackCall(
        admin.resolveOutcomeAsync(handle),
        (outcome, failure) -> {
          if (outcome != null) {
            attempt.isKeyHandleResolved |= isKey;
            attempt.recordAnswer(
                call,
                startNanos,
                isKey ? Replies.convertKeyResolution(outcome) : Replies.convertOutcome(outcome));
          } else if (hasErrorCode(failure, ErrorCode.EXPIRED)) {
            attempt.checkout.checkHandleMayExpire(wasResolved);
            resolveBareKey(attempt);
          } else {
            recordFailure(attempt, call, startNanos, failure);
            retryLater(() -> resolveHandle(attempt, handle));
          }
        });
  }

  void resolveBareKey(CheckoutAttempt attempt) {
    long startNanos = context.createTimestamp();
    trackCall(
        admin.resolveKeyAsync(attempt.checkout.getKey()),
        (status, failure) -> {
          if (status != null) {
            attempt.recordAnswer(Call.RESOLVE_KEY, startNanos, Replies.convertKeyStatus(status));
          } else {
            recordFailure(attempt, Call.RESOLVE_KEY, startNanos, failure);
            retryLater(() -> resolveBareKey(attempt));
          }
        });
  }

  void lookupKey(CheckoutAttempt attempt) {
    long startNanos = context.createTimestamp();
    trackCall(
        admin.lookupKeyAsync(attempt.checkout.getKey()),
        (status, failure) -> {
          if (status != null) {
            attempt.recordAnswer(Call.LOOKUP_KEY, startNanos, Replies.convertKeyStatus(status));
          }
        });
  }

  void readStatus(CheckoutAttempt attempt, TransactionHandle handle) {
    long startNanos = context.createTimestamp();
    trackCall(
        admin.getStatusAsync(handle),
        (status, failure) -> {
          if (status != null) {
            attempt.recordAnswer(Call.STATUS, startNanos, Replies.convertStatus(status));
          }
        });
  }

  /** Repeats {@code operation} until it succeeds, or fails with {@code acceptedError}. */
  void performOperation(AdminOperation operation, ErrorCode acceptedError) {
    trackCall(
        admin.performOperationAsync(operation),
        (unused, failure) -> {
          if (failure != null && !hasErrorCode(failure, acceptedError)) {
            retryLater(() -> performOperation(operation, acceptedError));
          }
        });
  }

  private void recordFailure(
      CheckoutAttempt attempt, Call call, long startNanos, @Nullable Throwable failure) {
    if (!hasErrorCode(failure, ErrorCode.TIMED_OUT)
        && !hasErrorCode(failure, ErrorCode.NO_QUORUM)) {
      throw new AssertionError(call + " failed: " + failure, failure);
    }
    attempt.recordAnswer(call, startNanos, new Reply(Result.ERROR, null, ""));
  }

  private static boolean hasErrorCode(@Nullable Throwable failure, ErrorCode errorCode) {
    return failure instanceof VerdictException exception && exception.getErrorCode() == errorCode;
  }

  private void retryLater(Runnable call) {
    pendingCallCount++;
    context.simulator.schedule(
        Duration.ofMillis(200),
        () -> {
          pendingCallCount--;
          call.run();
        });
  }

  private <T> void trackCall(
      CompletableFuture<T> future, BiConsumer<@Nullable T, @Nullable Throwable> handler) {
    pendingCallCount++;
    context.handleCompletion(
        future,
        (result, failure) -> {
          pendingCallCount--;
          handler.accept(result, failure);
        });
  }
}
