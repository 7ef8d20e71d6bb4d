package io.verdict.independent.check;

import io.verdict.independent.history.Event.Answer;
import io.verdict.independent.history.Event.Delivery;
import io.verdict.independent.history.Event.EndOffsets;
import io.verdict.independent.history.Event.Reader;
import io.verdict.independent.history.Event.ReaderFailure;
import io.verdict.independent.history.Event.Result;
import io.verdict.independent.history.Event.State;
import io.verdict.independent.history.Event.Submission;
import io.verdict.independent.history.History;
import io.verdict.independent.history.Interval;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks that the readers received whole transactions, each record once and in order. */
final class DeliveryChecks {
  private DeliveryChecks() {}

  /** Returns the deliveries by submission id. */
  static Map<Long, List<Delivery>> checkDeliveries(History history, Report report) {
    history
        .streamEvents(ReaderFailure.class)
        .forEach(failure -> report.require(false, Violation.READER_FAILURE, failure));
    Map<Long, Submission> submissions =
        history
            .streamEvents(Submission.class)
            .collect(Collectors.toMap(Submission::submissionId, submission -> submission));
    Map<Long, List<Delivery>> deliveries = new HashMap<>();
    Map<List<Object>, PartitionOrder> orders = new HashMap<>();
    Map<Long, Long> commitTimesMicros = findCommitTimes(history);
    NavigableMap<Long, EndOffsets> queriesByStartMicros = new TreeMap<>();
    history
        .streamEvents(EndOffsets.class)
        .forEach(query -> queriesByStartMicros.put(query.call().startMicros(), query));
    for (Delivery delivery : history.streamEvents(Delivery.class).toList()) {
      report.incrementCount("deliveries, " + delivery.reader());
      Submission submission = submissions.get(delivery.submissionId());
      if (submission == null || !isAsSent(delivery, submission)) {
        report.require(false, Violation.CORRUPT_RECORD, delivery);
        continue;
      }
      deliveries.computeIfAbsent(delivery.submissionId(), id -> new ArrayList<>()).add(delivery);
      long commitMicros = commitTimesMicros.getOrDefault(delivery.submissionId(), Long.MAX_VALUE);
      Map.Entry<Long, EndOffsets> nextQuery = queriesByStartMicros.higherEntry(commitMicros);
      if (nextQuery != null) {
        boolean covered =
            delivery.offset() < nextQuery.getValue().offsets().get(delivery.partition());
        report.require(covered, Violation.STALE_END_OFFSET, delivery, commitMicros, nextQuery);
      }
      orders
          .computeIfAbsent(
              List.of(delivery.reader(), delivery.partition()), unused -> new PartitionOrder())
          .checkNext(delivery, submission, commitMicros, report);
    }
    submissions.forEach(
        (id, submission) -> {
          if (deliveries.containsKey(id)) {
            checkTransaction(submission, deliveries.get(id), report);
          }
        });
    return deliveries;
  }

  /**
   * Returns, by submission id, when any client first knew of the commit. That can be long before
   * the commit call returns, because the call waits for the final offsets.
   */
  private static Map<Long, Long> findCommitTimes(History history) {
    Map<String, Long> answerMicros = new HashMap<>();
    history
        .streamEvents(Answer.class)
        .filter(answer -> answer.state() == State.COMMITTED)
        .forEach(
            answer ->
                answerMicros.merge(
                    Objects.requireNonNullElse(answer.winner(), answer.subject()),
                    answer.call().endMicros(),
                    Math::min));
    Map<Long, Long> commitMicros = new HashMap<>();
    for (Submission submission : history.streamEvents(Submission.class).toList()) {
      commitMicros.put(
          submission.submissionId(),
          Math.min(
              answerMicros.getOrDefault(submission.handle(), Long.MAX_VALUE),
              submission.result() == Result.COMMITTED
                  ? submission.endCall().endMicros()
                  : Long.MAX_VALUE));
    }
    history
        .streamEvents(Delivery.class)
        .forEach(each -> commitMicros.merge(each.submissionId(), each.timeMicros(), Math::min));
    return commitMicros;
  }

  private static boolean isAsSent(Delivery delivery, Submission submission) {
    return delivery.intact()
        && delivery.writeIndex() < submission.writes().size()
        && submission.writes().get(delivery.writeIndex()).partition() == delivery.partition();
  }

  private static void checkTransaction(
      Submission submission, List<Delivery> deliveries, Report report) {
    int writeCount = submission.writes().size();
    Map<Integer, Long> offsets = new HashMap<>();
    for (int index = 0; index < submission.offsets().size(); index++) {
      if (submission.offsets().get(index) >= 0) {
        offsets.put(index, submission.offsets().get(index));
      } else {
        report.incrementCount("positions with an unknown offset");
      }
    }
    for (Reader reader : Reader.values()) {
      List<Delivery> received =
          deliveries.stream().filter(delivery -> delivery.reader() == reader).toList();
      long distinctCount = received.stream().mapToInt(Delivery::writeIndex).distinct().count();
      report.require(distinctCount == received.size(), Violation.DUPLICATE_RECORD, received);
      Violation missing =
          received.isEmpty() ? Violation.LOST_TRANSACTION : Violation.PARTIAL_TRANSACTION;
      report.require(distinctCount == writeCount, missing, reader, submission, received);
      Map<Integer, Integer> lastIndexes = new HashMap<>();
      for (Delivery delivery : received) {
        long offset = offsets.computeIfAbsent(delivery.writeIndex(), index -> delivery.offset());
        report.require(offset == delivery.offset(), Violation.OFFSET_CONFLICT, offset, delivery);
        Integer lastIndex = lastIndexes.put(delivery.partition(), delivery.writeIndex());
        report.require(
            lastIndex == null || lastIndex <= delivery.writeIndex(),
            Violation.SEND_ORDER,
            received);
      }
    }
  }

  /** What one reader has received from one partition so far. */
  private static final class PartitionOrder {
    private final Map<Integer, Long> latestFlushMicros = new HashMap<>();
    private long latestBeginMicros;
    private @Nullable Delivery previous;

    void checkNext(Delivery delivery, Submission submission, long commitMicros, Report report) {
      if (previous != null) {
        report.require(
            previous.offset() < delivery.offset(), Violation.DELIVERY_ORDER, previous, delivery);
      }
      previous = delivery;

      latestBeginMicros = Math.max(latestBeginMicros, submission.beginMicros());
      report.require(
          latestBeginMicros <= commitMicros, Violation.REAL_TIME_ORDER, delivery, submission);

      Interval flush = submission.writes().get(delivery.writeIndex()).flushCall();
      long latestMicros =
          latestFlushMicros.merge(submission.producerId(), flush.startMicros(), Math::max);
      // A retried attempt takes a new position.
      if (submission.attemptCount() <= 1) {
        report.require(
            latestMicros <= flush.endMicros(), Violation.FLUSH_ORDER, delivery, submission);
      }
    }
  }
}
