package io.verdict.testkit.history;

import static io.verdict.testkit.history.CheckoutSummary.NEVER;

import io.verdict.testkit.history.Event.Answer;
import io.verdict.testkit.history.Event.Begin;
import io.verdict.testkit.history.Event.Delivery;
import io.verdict.testkit.history.Event.Flush;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks that every reader received each record of a committed attempt, at one offset. */
final class DeliveryChecker {
  private static final Comparator<Delivery> LOG_ORDER =
      Comparator.comparingInt(Delivery::topic)
          .thenComparingInt(Delivery::partition)
          .thenComparingLong(Delivery::offset);

  private final Findings findings;
  private final int[] readers;
  private final Consumer<CommittedRecord> output;

  DeliveryChecker(RunFacts facts, Findings findings, Consumer<CommittedRecord> output) {
    this.findings = findings;
    this.output = output;
    readers = facts.getSubscriptionTimes().keySet().stream().mapToInt(Integer::intValue).toArray();
  }

  /** Returns the time by which every reader had every record, or {@link CheckoutSummary#NEVER}. */
  long checkDeliveries(Attempt attempt, long commitNanos) {
    checkPositions(attempt);
    Begin begin = attempt.begin;
    long completionNanos = begin.timeNanos();
    for (int reader : readers) {
      boolean[] isReceived = new boolean[begin.recordCount()];
      int receivedCount = 0;
      for (Delivery delivery : attempt.deliveries) {
        if (delivery.reader() == reader && !isReceived[delivery.recordIndex()]) {
          isReceived[delivery.recordIndex()] = true;
          receivedCount++;
          completionNanos = Math.max(completionNanos, delivery.timeNanos());
          output.accept(createCommittedRecord(attempt, delivery, commitNanos));
        }
      }
      if (receivedCount < begin.recordCount()) {
        completionNanos = NEVER;
        findings.addViolation(
            receivedCount == 0 ? Violation.LOST_TRANSACTION : Violation.PARTIAL_TRANSACTION,
            "Reader " + reader + " received " + receivedCount + " of the records",
            begin);
      }
    }
    return completionNanos;
  }

  private void checkPositions(Attempt attempt) {
    @Nullable Delivery[] positions = new Delivery[attempt.begin.recordCount()];
    int positionCount = 0;
    int positionDigest = 0;
    for (Delivery delivery : attempt.deliveries) {
      Delivery first = positions[delivery.recordIndex()];
      if (first == null) {
        positions[delivery.recordIndex()] = delivery;
        positionCount++;
        positionDigest +=
            Answer.hashPosition(delivery.recordIndex(), delivery.partition(), delivery.offset());
      } else if (LOG_ORDER.compare(first, delivery) != 0) {
        findings.addViolation(
            Violation.DUPLICATE_RECORD, "The record has two positions", first, delivery);
        return;
      }
    }
    if (positionCount < positions.length) {
      return;
    }
    Answer answer = attempt.producerAnswer;
    if (answer != null
        && answer.positionDigest() != Answer.NO_DIGEST
        && answer.positionDigest() != positionDigest) {
      findings.addViolation(
          Violation.WRONG_OFFSET, "The answer has other positions", answer, attempt.deliveries);
    }
    Arrays.sort(positions, LOG_ORDER);
    for (int index = 1; index < positions.length; index++) {
      Delivery first = Objects.requireNonNull(positions[index - 1]);
      Delivery second = Objects.requireNonNull(positions[index]);
      if (first.topic() == second.topic()
          && first.partition() == second.partition()
          && first.recordIndex() > second.recordIndex()) {
        findings.addViolation(
            Violation.SEND_ORDER, "The second record was sent before the first", first, second);
      }
    }
  }

  /**
   * A size limit can flush a record as soon as it is sent, so its flush lies between the previous
   * flush call and the one that covers it. Both times come from the producer's own clock.
   */
  private static CommittedRecord createCommittedRecord(
      Attempt attempt, Delivery delivery, long commitNanos) {
    Begin begin = attempt.begin;
    long earliestFlushNanos = begin.timeNanos();
    long latestFlushNanos = attempt.commitCall == null ? NEVER : attempt.commitCall.timeNanos();
    for (Flush flush : attempt.flushes) {
      if (flush.recordCount() > delivery.recordIndex()) {
        latestFlushNanos = flush.timeNanos();
        break;
      }
      earliestFlushNanos = flush.timeNanos();
    }
    Answer answer = attempt.producerAnswer;
    if (begin.api() == Event.Api.HTTP
        && answer != null
        && answer.result() == Event.Result.UNKNOWN) {
      latestFlushNanos = NEVER;
    } else if (begin.api().isOneCall() && (answer == null || answer.retried())) {
      // A retry takes a new position, at some time before the call returns.
      latestFlushNanos = answer == null ? NEVER : answer.timeNanos();
    }
    return new CommittedRecord(
        delivery.topic(),
        delivery.partition(),
        delivery.offset(),
        delivery.reader(),
        delivery.checkoutId(),
        delivery.attempt(),
        delivery.recordIndex(),
        begin.producer(),
        begin.timeNanos(),
        earliestFlushNanos,
        latestFlushNanos,
        commitNanos,
        delivery.timeNanos());
  }
}
