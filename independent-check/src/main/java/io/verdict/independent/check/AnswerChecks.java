package io.verdict.independent.check;

import io.verdict.independent.history.Event.Answer;
import io.verdict.independent.history.Event.Query;
import io.verdict.independent.history.Event.State;
import io.verdict.independent.history.History;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Checks that all answers about one transaction or key agree. */
final class AnswerChecks {
  private AnswerChecks() {}

  /** Returns the first final answer of each subject that was resolved after the last fault. */
  static Map<String, Answer> checkAnswers(History history, Report report) {
    Map<String, Answer> finalAnswers = new HashMap<>();
    history
        .streamEvents(Answer.class)
        .collect(Collectors.groupingBy(Answer::subject))
        .forEach(
            (subject, answers) ->
                answers.stream()
                    .filter(answer -> answer.state().isFinal())
                    .min(Comparator.comparingLong(answer -> answer.call().endMicros()))
                    .ifPresent(
                        first -> {
                          checkAgreement(first, answers, report);
                          if (answers.stream().anyMatch(AnswerChecks::isFinalResolution)) {
                            finalAnswers.put(subject, first);
                          }
                        }));
    for (Answer answer : finalAnswers.values()) {
      Answer winner = answer.winner() == null ? null : finalAnswers.get(answer.winner());
      if (winner != null) {
        report.require(winner.state() == State.COMMITTED, Violation.WRONG_WINNER, answer, winner);
      }
    }
    return finalAnswers;
  }

  private static boolean isFinalResolution(Answer answer) {
    return answer.query() == Query.FINAL_RESOLVE && answer.state().isFinal();
  }

  private static void checkAgreement(Answer first, List<Answer> answers, Report report) {
    for (Answer answer : answers) {
      report.incrementCount("answers, " + answer.query() + " " + answer.state());
      if (answer.state().isFinal()) {
        report.require(answer.state() == first.state(), Violation.CHANGED_ANSWER, first, answer);
        report.require(
            Objects.equals(answer.winner(), first.winner()), Violation.WRONG_WINNER, first, answer);
      } else if (answer.query() == Query.LOOKUP_KEY && answer.state() == State.UNDECIDED) {
        boolean concurrent = answer.call().startMicros() <= first.call().endMicros();
        report.require(concurrent, Violation.STALE_LOOKUP, first, answer);
      }
    }
    long logIndexCount =
        answers.stream().mapToLong(Answer::logIndex).filter(index -> index > 0).distinct().count();
    report.require(logIndexCount <= 1, Violation.CHANGED_LOG_INDEX, answers);
  }
}
