package io.verdict.independent.check;

import io.verdict.independent.history.Event.Answer;
import io.verdict.independent.history.Event.Ending;
import io.verdict.independent.history.Event.Result;
import io.verdict.independent.history.Event.State;
import io.verdict.independent.history.Event.Submission;
import io.verdict.independent.history.History;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks that exactly the transactions and keys that were reported as committed were delivered. */
record OutcomeChecks(Map<String, Answer> finalAnswers, Set<Long> deliveredIds, Report report) {
  void checkOutcomes(History history) {
    report.require(!deliveredIds.isEmpty(), Violation.EMPTY_HISTORY);
    history.streamEvents(Submission.class).forEach(this::checkSubmission);
    history
        .streamEvents(Submission.class)
        .filter(submission -> submission.key() != null)
        .collect(Collectors.groupingBy(Submission::key))
        .forEach(this::checkKey);
  }

  private boolean isDelivered(Submission submission) {
    return deliveredIds.contains(submission.submissionId());
  }

  private void checkSubmission(Submission submission) {
    boolean delivered = isDelivered(submission);
    report.incrementCount(
        "submissions, %s %s %s%s"
            .formatted(
                submission.ending(),
                submission.result(),
                submission.reason(),
                delivered ? " (delivered)" : ""));
    boolean mayCommit =
        switch (submission.result()) {
          case COMMITTED, FAILED -> true;
          case UNKNOWN -> submission.attemptCount() > 0;
          case DUPLICATE, ABORTED, REFUSED, NONE -> false;
        };
    report.require(
        !delivered || (mayCommit && submission.ending() != Ending.ABORT),
        Violation.ABORTED_READ,
        submission);
    report.require(
        delivered || submission.result() != Result.COMMITTED,
        Violation.LOST_TRANSACTION,
        submission);
    if (submission.ending().answersForKey() || submission.handle() == null) {
      return;
    }
    Answer answer = finalAnswers.get(submission.handle());
    if (answer == null) {
      report.require(false, Violation.UNRESOLVED, submission);
    } else if (answer.state() == State.COMMITTED) {
      report.require(delivered, Violation.LOST_TRANSACTION, submission, answer);
    } else {
      report.require(!delivered, Violation.ABORTED_READ, submission, answer);
    }
  }

  private void checkKey(String key, List<Submission> submissions) {
    List<Submission> delivered = submissions.stream().filter(this::isDelivered).toList();
    report.require(delivered.size() <= 1, Violation.KEY_COMMITTED_TWICE, delivered);
    Answer answer = finalAnswers.get(key);
    if (answer == null) {
      report.require(false, Violation.UNRESOLVED, submissions);
    } else if (answer.state() == State.ABORTED) {
      report.require(delivered.isEmpty(), Violation.CLOSED_KEY_COMMITTED, answer, delivered);
    } else if (delivered.isEmpty()) {
      report.require(false, Violation.LOST_TRANSACTION, answer, submissions);
    } else {
      Submission winner = delivered.get(0);
      // An unknown outcome of commitRecords has a key handle, which names no transaction.
      if (!winner.ending().answersForKey() || winner.result() == Result.COMMITTED) {
        boolean named = winner.handle() != null && winner.handle().equals(answer.winner());
        report.require(named, Violation.WRONG_WINNER, answer, winner);
      }
    }
  }
}
