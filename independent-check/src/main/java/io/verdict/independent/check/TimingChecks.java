package io.verdict.independent.check;

import io.verdict.independent.history.Event.Answer;
import io.verdict.independent.history.Event.Delivery;
import io.verdict.independent.history.Event.Ending;
import io.verdict.independent.history.Event.Query;
import io.verdict.independent.history.Event.Reader;
import io.verdict.independent.history.Event.Result;
import io.verdict.independent.history.Event.State;
import io.verdict.independent.history.Event.Submission;
import io.verdict.independent.history.Event.Write;
import io.verdict.independent.history.History;
import io.verdict.independent.history.Interval;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks the time limits of the promises, given the periods without a quorum. */
final class TimingChecks {
  private static final long ANSWER_LIMIT_MICROS = 10_000_000;
  private static final long RELEASE_LIMIT_MICROS = 15_000_000;

  private static final long REFUSAL_START_LIMIT_MICROS = 2_400_000;

  /** "At once", with room for a garbage collection in the recorder. */
  private static final long REFUSAL_LIMIT_MICROS = 500_000;

  private final History history;
  private final List<Outage> outages;
  private final Report report;
  private final long timeoutMicros;

  TimingChecks(History history, List<Outage> outages, Report report) {
    this.history = history;
    this.outages = Outage.sortByStart(outages);
    this.report = report;
    timeoutMicros = history.getRun().transactionTimeoutMicros();
  }

  void checkTiming(Map<Long, List<Delivery>> deliveries) {
    for (Submission submission : history.streamEvents(Submission.class).toList()) {
      checkEndCall(submission);
      List<Delivery> received = deliveries.getOrDefault(submission.submissionId(), List.of());
      if (!received.isEmpty()) {
        checkDelivered(submission, received);
      }
      for (Outage outage : outages) {
        if (outage.kind() == Outage.Kind.CONTROLLERS && submission.ending() != Ending.KAFKA_SEND) {
          checkWithoutQuorum(submission, outage.interval());
        }
      }
    }
    checkAvailability();
    List<Outage> controllerOutages =
        outages.stream().filter(outage -> outage.kind() != Outage.Kind.PARTITIONS).toList();
    history
        .streamEvents(Answer.class)
        .filter(answer -> answer.query() != Query.END_TRANSACTION)
        .forEach(answer -> checkQuery(answer, controllerOutages));
  }

  private void checkAvailability() {
    Map<Integer, Long> firstFailureMicros = new HashMap<>();
    for (Submission submission :
        history
            .streamEvents(Submission.class)
            .sorted(Comparator.comparingLong(each -> each.endCall().endMicros()))
            .toList()) {
      long endMicros = submission.endCall().endMicros();
      for (Write write : submission.writes()) {
        if (submission.result() == Result.COMMITTED) {
          firstFailureMicros.remove(write.partition());
        } else if (submission.result() == Result.ABORTED || submission.result() == Result.UNKNOWN) {
          Interval failures =
              new Interval(
                  firstFailureMicros.computeIfAbsent(write.partition(), unused -> endMicros),
                  endMicros);
          long durationMicros = Outage.getLongestAvailableMicros(failures, outages);
          report.updateMaximum("partition without a commit", durationMicros);
          report.require(
              durationMicros <= ANSWER_LIMIT_MICROS,
              Violation.UNAVAILABLE_PARTITION,
              write,
              failures);
        }
      }
    }
  }

  private void checkEndCall(Submission submission) {
    report.require(submission.result() != Result.FAILED, Violation.FAILED_COMMIT_CALL, submission);
    if (submission.ending().isNative()) {
      long durationMicros = submission.endCall().getDurationMicros();
      report.updateMaximum("commit call", durationMicros);
      report.require(durationMicros <= ANSWER_LIMIT_MICROS, Violation.LATE_COMMIT_CALL, submission);
    }
  }

  private void checkDelivered(Submission submission, List<Delivery> received) {
    long ageMicros = submission.endCall().startMicros() - submission.beginMicros();
    // A stock producer's timeout starts only when a broker has its first record.
    report.require(
        ageMicros <= timeoutMicros || !submission.ending().isNative(),
        Violation.EXPIRED_COMMIT,
        submission);
    // Whatever holds these records back was written before their commit call returned.
    for (Delivery delivery : received) {
      if (delivery.reader() == Reader.LIVE) {
        Interval wait = new Interval(submission.endCall().endMicros(), delivery.timeMicros());
        long waitMicros = Outage.getLongestAvailableMicros(wait, outages);
        report.updateMaximum("delivery with quorums", waitMicros);
        report.require(
            waitMicros <= timeoutMicros + RELEASE_LIMIT_MICROS,
            Violation.LATE_DELIVERY,
            delivery,
            wait);
      }
    }
  }

  private void checkWithoutQuorum(Submission submission, Interval outage) {
    long sinceLossMicros = submission.beginMicros() - outage.startMicros();
    if (sinceLossMicros < 0 || submission.beginMicros() > outage.endMicros()) {
      return;
    }
    report.require(
        submission.result() != Result.COMMITTED
            || submission.endCall().endMicros() > outage.endMicros(),
        Violation.COMMIT_WITHOUT_QUORUM,
        submission,
        outage);
    if (!submission.ending().isNative()) {
      return;
    }
    boolean refused = submission.attemptCount() == 0;
    long durationMicros = submission.endCall().getDurationMicros();
    if (refused) {
      report.incrementCount("refusals without a quorum");
      report.updateMaximum("refusal", durationMicros);
    } else {
      report.updateMaximum("admission after the loss of the quorum", sinceLossMicros);
    }
    report.require(
        refused
            ? durationMicros <= REFUSAL_LIMIT_MICROS
            : sinceLossMicros <= REFUSAL_START_LIMIT_MICROS,
        Violation.MISSING_REFUSAL,
        submission,
        outage);
  }

  private void checkQuery(Answer answer, List<Outage> controllerOutages) {
    long waitMicros = Outage.getLongestAvailableMicros(answer.call(), controllerOutages);
    report.updateMaximum(answer.query() + " with a quorum", waitMicros);
    if (answer.query() == Query.RESOLVE || answer.query() == Query.FINAL_RESOLVE) {
      report.require(waitMicros <= ANSWER_LIMIT_MICROS, Violation.LATE_RESOLUTION, answer);
    }
    boolean interrupted = waitMicros < answer.call().getDurationMicros();
    report.require(answer.state() != State.ERROR || interrupted, Violation.FAILED_QUERY, answer);
  }
}
