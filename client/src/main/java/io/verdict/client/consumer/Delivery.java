package io.verdict.client.consumer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.verdict.client.Outcome;
import io.verdict.client.RefusedException;
import io.verdict.client.Unknown;
import io.verdict.client.VerdictException;
import io.verdict.client.consumer.ReconciliationCause.Reason;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.protocol.transaction.Limits;
import io.verdict.protocol.transaction.TransactionHandle;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** One record, from its claim to the end of its handler's call. One step runs at a time. */
final class Delivery<K, V> {
  /** What follows a step. */
  enum Result {
    NEXT_STEP,
    /** The cluster refused or did not answer. */
    RETRY,
    /** The call was not sent, and its claim is released. */
    RELEASED,
    COMPLETED
  }

  private sealed interface State {}

  private record Unclaimed(String claimKey) implements State {}

  /** No further attempt starts before this one is resolved, so a duplicate key is never its own. */
  private record InDoubt(String claimKey, Handle handle) implements State {}

  /** Another delivery has the claim, and may have released it. */
  private record Duplicate(TransactionHandle claim) implements State {}

  private record Claimed(TransactionHandle claim) implements State {}

  private record NotSent(TransactionHandle claim, Instant reportTime) implements State {}

  private record Unreconciled(ReconciliationCause cause) implements State {}

  private record Completed() implements State {}

  final ConsumerRecord<K, V> record;
  private final AsyncRecordHandler<K, V> handler;
  private final Claims claims;
  private final Instant earliestClaimTime;
  private final boolean wasCompleted;
  private String key = "";
  private State state;

  /** {@code range} is null unless it contains {@code record}. */
  Delivery(
      ConsumerRecord<K, V> record,
      AsyncRecordHandler<K, V> handler,
      Claims claims,
      Instant earliestClaimTime,
      @Nullable CompletedRange range,
      @Nullable Exception deserializationFailure) {
    this.record = record;
    this.handler = handler;
    this.claims = claims;
    this.earliestClaimTime = earliestClaimTime;
    wasCompleted = range != null;
    // A range without an identity may be that of other records, so the claim still decides.
    if (range != null && range.identity() != null) {
      state = new Completed();
      return;
    }
    if (deserializationFailure != null) {
      state = createUnreconciled(Reason.INVALID_KEY, deserializationFailure);
      return;
    }
    try {
      key = handler.getIdempotencyKey(record);
      Limits.checkKey("idempotencyKey", key);
      state = new Unclaimed(key);
    } catch (Exception failure) {
      state = createUnreconciled(Reason.INVALID_KEY, failure);
    }
  }

  boolean isCompleted() {
    return state instanceof Completed;
  }

  /** Returns whether another consumer would reconcile the record if this one stopped now. */
  boolean mayHoldClaim() {
    return state instanceof InDoubt || state instanceof Claimed || state instanceof NotSent;
  }

  /** Starts one request or handler call. After a failure, another call retries that step. */
  CompletableFuture<Result> runStep() {
    if (state instanceof Unclaimed unclaimed) {
      return commitKey(
          unclaimed.claimKey(),
          earliestClaimTime,
          outcome -> applyClaimOutcome(unclaimed.claimKey(), outcome));
    }
    if (state instanceof InDoubt inDoubt) {
      return claims
          .resolver()
          .resolveOutcomeAsync(inDoubt.handle())
          .thenApply(outcome -> applyClaimOutcome(inDoubt.claimKey(), outcome))
          .exceptionally(failure -> applyQueryFailure(failure, Reason.CLAIM_UNVERIFIABLE));
    }
    if (state instanceof Duplicate duplicate) {
      return claims
          .lookupKey()
          .apply(Claims.getReleaseKey(key, duplicate.claim()))
          .thenApply(
              release ->
                  enterState(
                      release.state() == KeyState.COMMITTED
                          ? new Unclaimed(Claims.getRetryKey(key, duplicate.claim()))
                          : createUnreconciled(Reason.ALREADY_CLAIMED, null)))
          .exceptionally(failure -> applyQueryFailure(failure, Reason.ALREADY_CLAIMED));
    }
    if (state instanceof Claimed claimed) {
      // Set first, so that not even an Error can lead to a second call.
      state = createUnreconciled(Reason.PROCESSING_FAILED, null);
      return callHandler(() -> handler.processRecord(record))
          .handle((unused, failure) -> applyCallResult(claimed.claim(), failure));
    }
    if (state instanceof NotSent notSent) {
      return commitKey(
          Claims.getReleaseKey(key, notSent.claim()),
          notSent.reportTime(),
          outcome -> applyReleaseOutcome(notSent.claim(), outcome));
    }
    if (state instanceof Unreconciled unreconciled
        && (unreconciled.cause().reason() == Reason.PROCESSING_FAILED || !wasCompleted)) {
      return callHandler(() -> handler.reconcileRecord(record, unreconciled.cause()))
          .handle((unused, failure) -> applyReconciliationResult(failure));
    }
    return completedFuture(enterState(new Completed()));
  }

  private CompletableFuture<Result> commitKey(
      String committedKey, Instant creationTime, Function<Outcome, Result> applyOutcome) {
    try {
      return claims
          .commitKey(committedKey, creationTime)
          .thenApply(
              outcome -> {
                Result result = applyOutcome.apply(outcome);
                if (outcome instanceof Unknown unknown
                    && unknown.reason() == Unknown.Reason.REJECTED) {
                  throw new KafkaException(
                      "Cannot commit key '%s': %s".formatted(committedKey, unknown.detail()));
                }
                return result;
              });
    } catch (RefusedException refusal) {
      if (!refusal.isRetriable()) {
        throw refusal;
      }
      return completedFuture(Result.RETRY);
    }
  }

  private Result applyClaimOutcome(String claimKey, Outcome outcome) {
    State next =
        outcome.<State>match(
            committed -> new Claimed(committed.handle()),
            aborted ->
                switch (aborted.reason()) {
                  case DUPLICATE_KEY ->
                      aborted.keyWinner() == null
                          ? createUnreconciled(Reason.ALREADY_CLAIMED, null)
                          : new Duplicate(aborted.keyWinner());
                  case KEY_CLOSED -> createUnreconciled(Reason.KEY_CLOSED, null);
                  default -> new Unclaimed(claimKey);
                },
            unknown ->
                switch (unknown.reason()) {
                  case EXPIRED, OUTCOME_LOST -> createUnreconciled(Reason.CLAIM_UNVERIFIABLE, null);
                  default -> new InDoubt(claimKey, unknown.handle());
                });
    Result result = enterState(next);
    return next instanceof Unclaimed || next instanceof InDoubt ? Result.RETRY : result;
  }

  /** Only this delivery commits the release, so a duplicate is its own earlier attempt. */
  private Result applyReleaseOutcome(TransactionHandle claim, Outcome outcome) {
    return outcome.match(
        committed -> enterReleasedState(claim),
        aborted ->
            switch (aborted.reason()) {
              case DUPLICATE_KEY -> enterReleasedState(claim);
              case KEY_CLOSED -> enterState(createUnreconciled(Reason.KEY_CLOSED, null));
              default -> Result.RETRY;
            },
        unknown ->
            switch (unknown.reason()) {
              case EXPIRED, OUTCOME_LOST ->
                  enterState(createUnreconciled(Reason.CLAIM_UNVERIFIABLE, null));
              default -> Result.RETRY;
            });
  }

  private Result applyQueryFailure(Throwable failure, Reason reasonIfLost) {
    if (unwrapFailure(failure) instanceof VerdictException cause) {
      if (cause.getErrorCode() == ErrorCode.OUTCOME_LOST) {
        return enterState(createUnreconciled(reasonIfLost, null));
      }
      if (cause.isRetriable()) {
        return Result.RETRY;
      }
    }
    throw new CompletionException(unwrapFailure(failure));
  }

  private Result applyCallResult(TransactionHandle claim, @Nullable Throwable failure) {
    if (failure == null) {
      return enterState(new Completed());
    }
    if (!(unwrapFailure(failure) instanceof Exception cause)) {
      throw new CompletionException(unwrapFailure(failure));
    }
    return enterState(
        cause instanceof CallNotSentException
            ? new NotSent(claim, Instant.now())
            : createUnreconciled(Reason.PROCESSING_FAILED, cause));
  }

  private Result applyReconciliationResult(@Nullable Throwable failure) {
    if (failure != null) {
      throw new KafkaException(
          "reconcileRecord failed for offset %d of %s-%d"
              .formatted(record.offset(), record.topic(), record.partition()),
          unwrapFailure(failure));
    }
    return enterState(new Completed());
  }

  private Result enterReleasedState(TransactionHandle claim) {
    state = new Unclaimed(Claims.getRetryKey(key, claim));
    return Result.RELEASED;
  }

  private Result enterState(State next) {
    state = next;
    return next instanceof Completed ? Result.COMPLETED : Result.NEXT_STEP;
  }

  private static CompletableFuture<?> callHandler(Callable<CompletionStage<?>> call) {
    try {
      return call.call().toCompletableFuture();
    } catch (Exception failure) {
      if (failure instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      return CompletableFuture.failedFuture(failure);
    }
  }

  static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  private static State createUnreconciled(Reason reason, @Nullable Exception failure) {
    return new Unreconciled(new ReconciliationCause(reason, failure));
  }
}
