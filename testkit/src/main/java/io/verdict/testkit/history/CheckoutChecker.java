package io.verdict.testkit.history;

import static io.verdict.testkit.history.CheckoutSummary.NEVER;

import io.verdict.testkit.history.Event.Answer;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Arrival;
import io.verdict.testkit.history.Event.Begin;
import io.verdict.testkit.history.Event.Delivery;
import io.verdict.testkit.history.Event.Result;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The second pass: joins the events of each checkout and checks its attempts and its key. */
final class CheckoutChecker {
  private static final Comparator<Event> TIME_ORDER = Comparator.comparingLong(Event::timeNanos);

  private final Findings findings;
  private final AnswerChecker answerChecker;
  private final DeliveryChecker deliveryChecker;
  private final FencingChecker fencingChecker = new FencingChecker();
  private final Consumer<CheckoutSummary> observer;
  private long checkoutCount;
  private long committedCount;

  CheckoutChecker(
      RunFacts facts,
      Findings findings,
      Consumer<CommittedRecord> output,
      Consumer<CheckoutSummary> observer) {
    this.findings = findings;
    this.observer = observer;
    answerChecker = new AnswerChecker(facts, findings);
    deliveryChecker = new DeliveryChecker(facts, findings, output);
  }

  long getCheckoutCount() {
    return checkoutCount;
  }

  long getCommittedCount() {
    return committedCount;
  }

  FencingChecker getFencingChecker() {
    return fencingChecker;
  }

  /** Checks a bucket, which holds all the events of its checkouts. */
  void checkBucket(List<Event> events) {
    var eventsByCheckout = new Long2ObjectHashMap<List<Event>>();
    List<List<Event>> checkouts = new ArrayList<>();
    for (Event event : events) {
      List<Event> checkout =
          eventsByCheckout.computeIfAbsent(event.checkoutId(), key -> new ArrayList<>());
      if (checkout.isEmpty()) {
        checkouts.add(checkout);
      }
      checkout.add(event);
    }
    checkouts.forEach(this::checkCheckout);
  }

  private void checkCheckout(List<Event> events) {
    checkoutCount++;
    events.sort(TIME_ORDER);
    Map<Integer, Attempt> attempts = createAttempts(events);
    Arrival arrival = null;
    List<Answer> answers = new ArrayList<>(2);
    for (Event event : events) {
      if (event instanceof Arrival checkoutArrival) {
        arrival = checkoutArrival;
      } else if (addEvent(attempts.get(event.attempt()), event) && event instanceof Answer answer) {
        answers.add(answer);
      }
    }

    Answer committedAnswer = findCommittedAnswer(answers);
    Answer closedAnswer = findClosedAnswer(answers);
    Attempt winner = null;
    long completionNanos = NEVER;
    for (Attempt attempt : attempts.values()) {
      answerChecker.checkAttempt(attempt);
      if (attempt.isCommitted()) {
        boolean isKeyed = attempt.begin.api().isKeyed();
        if (isKeyed) {
          checkKeyWinner(attempt, winner, closedAnswer);
        }
        winner = attempt;
        // An answer about the key is evidence for whichever attempt won it.
        Answer evidence =
            isKeyed && committedAnswer != null && committedAnswer.result() != Result.COMMITTED
                ? committedAnswer
                : attempt.committedAnswer;
        completionNanos = Math.min(completionNanos, checkCommittedAttempt(attempt, evidence));
      }
    }
    checkKeyAnswers(answers, committedAnswer, closedAnswer, winner);
    if (closedAnswer == null) {
      checkOutcomesAreKnown(attempts, winner != null || committedAnswer != null);
    }
    if (arrival != null) {
      int producer = attempts.isEmpty() ? -1 : attempts.values().iterator().next().begin.producer();
      List<Delivery> deliveries = winner == null ? List.of() : winner.deliveries;
      observer.accept(
          new CheckoutSummary(
              arrival, winner != null, completionNanos, answers, producer, deliveries));
    }
  }

  private Map<Integer, Attempt> createAttempts(List<Event> events) {
    Map<Integer, Attempt> attempts = new TreeMap<>();
    for (Event event : events) {
      if (event instanceof Begin begin
          && attempts.put(begin.attempt(), new Attempt(begin)) != null) {
        findings.addViolation(Violation.INCOMPLETE_HISTORY, "The attempt began twice", begin);
      }
    }
    return attempts;
  }

  /** Returns false, and reports a violation, if the event has no attempt to belong to. */
  private boolean addEvent(@Nullable Attempt attempt, Event event) {
    if (event instanceof Delivery delivery
        && (attempt == null
            || !delivery.intact()
            || delivery.recordIndex() < 0
            || delivery.recordIndex() >= attempt.begin.recordCount())) {
      findings.addViolation(Violation.CORRUPT_RECORD, "No such record was sent", delivery);
      return false;
    }
    if (attempt == null) {
      findings.addViolation(Violation.INCOMPLETE_HISTORY, "The attempt never began", event);
      return false;
    }
    attempt.addEvent(event);
    if (event instanceof Answer answer) {
      answerChecker.checkAnswer(attempt.begin, answer);
    }
    return true;
  }

  /** Returns when the attempt was both answered by {@code evidence} and delivered. */
  private long checkCommittedAttempt(Attempt attempt, @Nullable Answer evidence) {
    if (attempt.abortedAnswer != null && !attempt.deliveries.isEmpty()) {
      findings.addViolation(
          Violation.ABORTED_READ,
          "The attempt was aborted",
          attempt.abortedAnswer,
          attempt.deliveries.get(0));
      return NEVER;
    }
    committedCount++;
    long answerNanos = evidence == null ? NEVER : evidence.timeNanos();
    long commitNanos =
        attempt.deliveries.isEmpty()
            ? answerNanos
            : Math.min(answerNanos, attempt.deliveries.get(0).timeNanos());
    answerChecker.checkCommit(attempt, commitNanos);
    if (attempt.commitCall != null) {
      fencingChecker.addCommit(attempt.begin.producer(), attempt.commitCall);
    }
    return Math.max(answerNanos, deliveryChecker.checkDeliveries(attempt, commitNanos));
  }

  private void checkKeyWinner(
      Attempt winner, @Nullable Attempt previousWinner, @Nullable Answer closedAnswer) {
    if (previousWinner != null) {
      findings.addViolation(
          Violation.KEY_COMMITTED_TWICE,
          "Both attempts committed",
          previousWinner.begin,
          winner.begin);
    }
    if (closedAnswer != null) {
      findings.addViolation(
          Violation.CLOSED_KEY_COMMITTED, "The attempt committed", winner.begin, closedAnswer);
    }
  }

  private void checkKeyAnswers(
      List<Answer> answers,
      @Nullable Answer committedAnswer,
      @Nullable Answer closedAnswer,
      @Nullable Attempt winner) {
    if (committedAnswer == null) {
      return;
    }
    if (closedAnswer != null) {
      findings.addViolation(
          Violation.CHANGED_ANSWER, "The key has two outcomes", committedAnswer, closedAnswer);
    } else if (winner == null) {
      findings.addViolation(
          Violation.LOST_TRANSACTION, "No attempt with this key was delivered", committedAnswer);
    }
    Answer firstWithWinner = null;
    for (Answer answer : answers) {
      if (answer.winnerDigest() == Answer.NO_DIGEST) {
        continue;
      }
      if (firstWithWinner == null) {
        firstWithWinner = answer;
      } else if (firstWithWinner.winnerDigest() != answer.winnerDigest()) {
        findings.addViolation(
            Violation.CHANGED_ANSWER, "The key has two winning handles", firstWithWinner, answer);
      }
    }
  }

  /** Without a final answer, the absence of an attempt's records could hide their loss. */
  private void checkOutcomesAreKnown(Map<Integer, Attempt> attempts, boolean isCheckoutCommitted) {
    for (Attempt attempt : attempts.values()) {
      Api api = attempt.begin.api();
      if (attempt.commitCall != null
          && attempt.producerAnswer != null
          && attempt.abortedAnswer == null
          && !attempt.isCommitted()
          && !api.isKafka()
          && !(api.isKeyed() && isCheckoutCommitted)) {
        findings.addViolation(
            Violation.INCOMPLETE_HISTORY, "The outcome was never resolved", attempt.producerAnswer);
      }
    }
  }

  /** Returns the first answer that says that some attempt committed. */
  private static @Nullable Answer findCommittedAnswer(List<Answer> answers) {
    for (Answer answer : answers) {
      if (answer.result().isCheckoutCommitted()) {
        return answer;
      }
    }
    return null;
  }

  private static @Nullable Answer findClosedAnswer(List<Answer> answers) {
    for (Answer answer : answers) {
      if (answer.result() == Result.KEY_CLOSED) {
        return answer;
      }
    }
    return null;
  }
}
