package io.verdict.testkit.history;

import static io.verdict.testkit.history.Event.Result.ABORTED;
import static io.verdict.testkit.history.Event.Result.COMMITTED;
import static io.verdict.testkit.history.Event.Result.DUPLICATE_KEY;
import static io.verdict.testkit.history.Event.Result.ERROR;
import static io.verdict.testkit.history.Event.Result.KEY_CLOSED;
import static io.verdict.testkit.history.Event.Result.KEY_COMMITTED;
import static io.verdict.testkit.history.Event.Result.OPEN;
import static io.verdict.testkit.history.Event.Result.REFUSED;
import static io.verdict.testkit.history.Event.Result.UNKNOWN;

import io.verdict.testkit.history.Event.Answer;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Begin;
import io.verdict.testkit.history.Event.Call;
import io.verdict.testkit.history.Event.CommitCall;
import io.verdict.testkit.history.Event.QuorumLoss;
import io.verdict.testkit.history.Event.Result;
import java.util.concurrent.TimeUnit;

/** Checks that the answers about one attempt are allowed, on time and consistent. */
final class AnswerChecker {
  private final RunFacts facts;
  private final Findings findings;

  AnswerChecker(RunFacts facts, Findings findings) {
    this.facts = facts;
    this.findings = findings;
  }

  void checkAnswer(Begin begin, Answer answer) {
    if (!isAllowed(begin.api(), answer.call(), answer.result())) {
      findings.addViolation(
          Violation.INVALID_ANSWER, "The call cannot have this result", begin, answer);
    }
    long startNanos = answer.callStartNanos();
    if (answer.call() == Call.COMMIT) {
      if (answer.timeNanos() > getDeadlineNanos(begin, startNanos)) {
        findings.addViolation(Violation.LATE_ANSWER, describeDuration(answer), answer);
      }
    } else if (answer.call() == Call.RESOLVE || answer.call() == Call.RESOLVE_KEY) {
      // A failure is excused by a disruption from which the cluster may still have been recovering.
      boolean hasFailed =
          answer.result() == ERROR
              && !facts.hasDisruption(startNanos - TimeLimits.RESOLVE_NANOS, answer.timeNanos());
      if (hasFailed
          || facts.exceedsLimit(startNanos, answer.timeNanos(), TimeLimits.RESOLVE_NANOS)) {
        findings.addViolation(Violation.LATE_RESOLUTION, describeDuration(answer), answer);
      }
    }
  }

  void checkAttempt(Attempt attempt) {
    Begin begin = attempt.begin;
    CommitCall commitCall = attempt.commitCall;
    if (attempt.committedAnswer != null && attempt.abortedAnswer != null) {
      findings.addViolation(
          Violation.CHANGED_ANSWER,
          "The transaction has two outcomes",
          attempt.committedAnswer,
          attempt.abortedAnswer);
    }
    if (commitCall != null
        && attempt.producerAnswer == null
        && !facts.hasKill(
            begin.producer(),
            commitCall.timeNanos(),
            getDeadlineNanos(begin, commitCall.timeNanos()))) {
      findings.addViolation(Violation.MISSING_ANSWER, "The call did not return", begin, commitCall);
    }
    if (!begin.api().isKafka()) {
      checkRefusal(attempt);
    }
  }

  /** Checks that an attempt, first seen as committed at {@code commitNanos}, could commit. */
  void checkCommit(Attempt attempt, long commitNanos) {
    Begin begin = attempt.begin;
    CommitCall commitCall = attempt.commitCall;
    if (commitCall == null || facts.isBefore(commitNanos, commitCall.timeNanos())) {
      findings.addViolation(
          Violation.UNREQUESTED_COMMIT,
          "Committed or delivered at " + commitNanos + " ns, before any commit call",
          begin);
      return;
    }
    // Kafka's begin is local and has no timer, so its timeout runs from the first stored write.
    long startNanos =
        begin.api() == Api.KAFKA && !attempt.flushes.isEmpty()
            ? attempt.flushes.get(0).timeNanos()
            : begin.timeNanos();
    long expiryNanos = startNanos + TimeUnit.MILLISECONDS.toNanos(begin.timeoutMillis());
    if (facts.exceedsLimit(expiryNanos, commitCall.timeNanos(), TimeLimits.ABORT_NANOS)) {
      findings.addViolation(
          Violation.EXPIRED_COMMIT, "Committed long after its timeout", begin, commitCall);
    }
    QuorumLoss loss = facts.findQuorumLoss(commitCall.timeNanos(), commitNanos);
    if (loss != null && begin.api() != Api.KAFKA_BATCH) {
      findings.addViolation(
          Violation.COMMIT_WITHOUT_QUORUM, "Committed by " + commitNanos + " ns", commitCall, loss);
    }
  }

  /** Returns the time at which a commit call has run for 10 s. A stock producer has no limit. */
  private long getDeadlineNanos(Begin begin, long callStartNanos) {
    return begin.api().isKafka()
        ? Long.MAX_VALUE
        : facts.addRunningTime(begin.producer(), callStartNanos, TimeLimits.COMMIT_NANOS);
  }

  private void checkRefusal(Attempt attempt) {
    long beginNanos = attempt.begin.timeNanos();
    long deadlineNanos = beginNanos + TimeLimits.REFUSAL_NANOS;
    long detectionStartNanos = beginNanos - TimeLimits.QUORUM_LOSS_DETECTION_NANOS;
    QuorumLoss loss = facts.findQuorumLoss(detectionStartNanos, deadlineNanos);
    if (loss == null
        || facts.hasOutage(attempt.begin.producer(), detectionStartNanos, deadlineNanos)) {
      return;
    }
    Answer answer = attempt.producerAnswer;
    boolean isRefused =
        answer != null
            && answer.timeNanos() <= deadlineNanos
            && (answer.result() == REFUSED
                || (answer.result() == UNKNOWN && attempt.begin.api().isOneCall()));
    if (!isRefused) {
      findings.addViolation(
          Violation.MISSING_REFUSAL, "Not refused within 1 s", attempt.begin, loss);
    }
  }

  private static boolean isAllowed(Api api, Call call, Result result) {
    boolean isTransactionOutcome = result == COMMITTED || result == ABORTED;
    boolean isKeyOutcome = api.isKeyed() && (result == KEY_COMMITTED || result == KEY_CLOSED);
    boolean isKeyAbort = api.isKeyed() && (result == DUPLICATE_KEY || result == KEY_CLOSED);
    return switch (call) {
      case BEGIN -> result == REFUSED;
      case COMMIT ->
          api.isOneCall()
              // It answers for the key, which an attempt's abort says nothing about.
              ? result != ABORTED && result != OPEN && result != ERROR
              : isTransactionOutcome || isKeyAbort || result == UNKNOWN;
      case ABORT -> result == ABORTED;
      case RESOLVE -> isTransactionOutcome || isKeyAbort || result == ERROR;
      case STATUS -> isTransactionOutcome || isKeyAbort || result == OPEN || result == ERROR;
      case RESOLVE_KEY -> isKeyOutcome || result == ERROR;
      case LOOKUP_KEY -> isKeyOutcome || result == OPEN || result == ERROR;
    };
  }

  private static String describeDuration(Answer answer) {
    long millis = TimeUnit.NANOSECONDS.toMillis(answer.timeNanos() - answer.callStartNanos());
    return "Returned " + answer.result() + " after " + millis + " ms";
  }
}
