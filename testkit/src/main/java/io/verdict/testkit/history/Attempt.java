package io.verdict.testkit.history;

import io.verdict.testkit.history.Event.Answer;
import io.verdict.testkit.history.Event.Begin;
import io.verdict.testkit.history.Event.Call;
import io.verdict.testkit.history.Event.CommitCall;
import io.verdict.testkit.history.Event.Delivery;
import io.verdict.testkit.history.Event.Flush;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The events of one attempt, each list in time order. */
final class Attempt {
  final Begin begin;
  final List<Flush> flushes = new ArrayList<>(0);
  final List<Delivery> deliveries = new ArrayList<>(4);
  @Nullable CommitCall commitCall;

  /** The answer of the producer's own begin or commit call. */
  @Nullable Answer producerAnswer;

  /** The first answer that says that this attempt committed. */
  @Nullable Answer committedAnswer;

  /** The first answer that says that this attempt never commits. */
  @Nullable Answer abortedAnswer;

  Attempt(Begin begin) {
    this.begin = begin;
  }

  void addEvent(Event event) {
    if (event instanceof Delivery delivery) {
      deliveries.add(delivery);
    } else if (event instanceof Flush flush) {
      flushes.add(flush);
    } else if (event instanceof CommitCall call && commitCall == null) {
      commitCall = call;
    } else if (event instanceof Answer answer) {
      addAnswer(answer);
    }
  }

  private void addAnswer(Answer answer) {
    if (producerAnswer == null && (answer.call() == Call.BEGIN || answer.call() == Call.COMMIT)) {
      producerAnswer = answer;
    }
    switch (answer.result()) {
      case COMMITTED -> committedAnswer = committedAnswer == null ? answer : committedAnswer;
      case ABORTED, DUPLICATE_KEY, REFUSED ->
          abortedAnswer = abortedAnswer == null ? answer : abortedAnswer;
      case KEY_COMMITTED, KEY_CLOSED, UNKNOWN, OPEN, ERROR -> {}
    }
  }

  /** Returns whether an answer or a delivery shows that this attempt committed. */
  boolean isCommitted() {
    return committedAnswer != null || !deliveries.isEmpty();
  }
}
