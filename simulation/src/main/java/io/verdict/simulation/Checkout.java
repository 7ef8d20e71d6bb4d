package io.verdict.simulation;

import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.testkit.history.Event.Answer;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Call;
import io.verdict.testkit.history.Event.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One unit of work, its attempts, and the checks of its key that depend on the retention period.
 */
final class Checkout {
  final long id;
  final boolean isKeyed;
  final long arrivalNanos;
  final List<CheckoutAttempt> attempts = new ArrayList<>();

  private final RunContext context;
  private final CoordinatorConfig config;
  private long committedNanos = Long.MAX_VALUE;

  /** Says that the key is closed, but came too late to rule out a forgotten commit. */
  private @Nullable Answer lateClosure;

  Checkout(RunContext context, CoordinatorConfig config, long id, boolean isKeyed) {
    this.context = context;
    this.config = config;
    this.id = id;
    this.isKeyed = isKeyed;
    arrivalNanos = context.getNowNanos();
  }

  String getKey() {
    return "order-" + id;
  }

  boolean isCommitted() {
    return committedNanos != Long.MAX_VALUE;
  }

  Duration getAge() {
    return Duration.ofNanos(context.getNowNanos() - arrivalNanos);
  }

  /** Records an answer, unless the retention period exempts it from the promises. */
  void recordAnswer(Answer answer, boolean isForKeyHandle) {
    boolean isKeyRetained = getAge().compareTo(config.keyRetention()) < 0;
    if (answer.result().isCheckoutCommitted()) {
      committedNanos = Math.min(committedNanos, answer.timeNanos());
    }
    if (answer.call() == Call.LOOKUP_KEY
        && answer.result() == Result.OPEN
        && isKeyRetained
        && committedNanos < answer.callStartNanos()) {
      throw new AssertionError("A committed key was not found: " + answer);
    }
    if (answer.result() != Result.KEY_CLOSED || isKeyRetained || isForKeyHandle) {
      context.recordEvent(answer);
    } else if (answer.call() == Call.RESOLVE_KEY) {
      lateClosure = answer;
    } else if (answer.call() != Call.LOOKUP_KEY) {
      // It is still an answer about the transaction, unless the call answers for the key.
      boolean isKeyAnswer = attempts.get(answer.attempt()).api == Api.COMMIT_RECORDS;
      context.recordEvent(
          new Answer(
              answer.timeNanos(),
              id,
              answer.attempt(),
              answer.call(),
              answer.callStartNanos(),
              isKeyAnswer ? Result.UNKNOWN : Result.ABORTED));
      lateClosure = createClosure(answer);
    }
  }

  private Answer createClosure(Answer answer) {
    long timeNanos = answer.timeNanos();
    return new Answer(
        timeNanos, id, answer.attempt(), Call.RESOLVE_KEY, timeNanos, Result.KEY_CLOSED);
  }

  /** Ends a checkout that no reader received: a late closure is then its final answer. */
  void recordLateClosure() {
    if (lateClosure != null) {
      context.recordEvent(lateClosure);
    }
  }

  /** Checks the error {@code EXPIRED} for a key handle of this checkout. */
  void checkHandleMayExpire(boolean wasResolvedBefore) {
    context.incrementCounter("RESOLVE_KEY EXPIRED");
    if (wasResolvedBefore || context.getNowNanos() < config.resolveWindow().toNanos()) {
      throw new AssertionError(
          "A key handle expired: key=%s, wasResolvedBefore=%b"
              .formatted(getKey(), wasResolvedBefore));
    }
  }
}
