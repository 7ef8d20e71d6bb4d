package io.verdict.testkit.history;

import io.verdict.testkit.history.Event.Answer;
import io.verdict.testkit.history.Event.Arrival;
import java.util.List;

/**
 * The events of one checkout, joined across processes.
 *
 * @param committed whether an attempt committed, even if no client learned of it
 * @param completionNanos when it was both known to be committed and delivered to every reader, or
 *     {@link #NEVER}
 * @param producer the instance that made its first attempt, or -1
 * @param deliveries those of the attempt that committed
 */
public record CheckoutSummary(
    Arrival arrival,
    boolean committed,
    long completionNanos,
    List<Answer> answers,
    int producer,
    List<Event.Delivery> deliveries) {
  public static final long NEVER = Long.MAX_VALUE;

  /** Returns the completion, or the last answer if the application gave up without a commit. */
  public long getEndNanos() {
    return committed
        ? completionNanos
        : answers.stream().mapToLong(Answer::timeNanos).max().orElse(NEVER);
  }
}
