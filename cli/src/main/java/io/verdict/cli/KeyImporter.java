package io.verdict.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.OutcomeProducer;
import io.verdict.client.RefusedException;
import io.verdict.client.Unknown;
import io.verdict.client.VerdictException;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.PastedText;
import io.verdict.protocol.transaction.AbortReason;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Commits keys without records, many at a time. A repeated attempt is at worst a duplicate. */
final class KeyImporter {
  private static final int MAX_IN_FLIGHT_COUNT = 500;
  private static final int MAX_LISTED_KEY_COUNT = 100;
  private static final Duration RETRY_BACKOFF = Duration.ofMillis(50);
  private static final Duration KEY_TIMEOUT = Duration.ofMinutes(1);

  /**
   * @param existingCount the keys that were committed before, or by an unanswered attempt
   * @param closedKeys the first of those that a resolution has closed
   */
  record Report(long importedCount, long existingCount, long closedCount, List<String> closedKeys) {
    String formatText() {
      return "Imported %d keys; %d were already committed.".formatted(importedCount, existingCount)
          + (closedCount == 0
              ? ""
              : "\n%d keys are closed, so their orders are reported as failed: %s"
                  .formatted(
                      closedCount, closedKeys.stream().map(PastedText::formatVisibly).toList()));
    }
  }

  private record Attempt(String key, long firstStartNanos, CompletableFuture<Outcome> outcome) {}

  private final OutcomeProducer<?, ?> producer;
  private final Queue<Attempt> attempts = new ArrayDeque<>();
  private final List<String> closedKeys = new ArrayList<>();
  private long importedCount;
  private long existingCount;
  private long closedCount;

  KeyImporter(OutcomeProducer<?, ?> producer) {
    this.producer = producer;
  }

  void addKey(String key) {
    while (attempts.size() >= MAX_IN_FLIGHT_COUNT) {
      finishAttempt(attempts.remove());
    }
    startAttempt(key, System.nanoTime());
  }

  Report finishImport() {
    while (!attempts.isEmpty()) {
      finishAttempt(attempts.remove());
    }
    return new Report(importedCount, existingCount, closedCount, closedKeys);
  }

  private void startAttempt(String key, long firstStartNanos) {
    while (true) {
      try {
        var outcome = producer.commitTransactionAsync(producer.beginTransaction(key));
        attempts.add(new Attempt(key, firstStartNanos, outcome));
        return;
      } catch (RefusedException refusal) {
        checkRetry(key, firstStartNanos, refusal.isRetriable(), refusal.getMessage());
        Uninterruptibles.sleepUninterruptibly(RETRY_BACKOFF);
      }
    }
  }

  private void finishAttempt(Attempt attempt) {
    Outcome outcome = attempt.outcome().join();
    AbortReason reason = outcome instanceof Aborted aborted ? aborted.reason() : null;
    if (outcome instanceof Committed) {
      importedCount++;
    } else if (reason == AbortReason.DUPLICATE_KEY) {
      existingCount++;
    } else if (reason == AbortReason.KEY_CLOSED) {
      if (closedCount++ < MAX_LISTED_KEY_COUNT) {
        closedKeys.add(attempt.key());
      }
    } else {
      checkRetry(
          attempt.key(),
          attempt.firstStartNanos(),
          !(outcome instanceof Unknown unknown
              && (unknown.reason() == Unknown.Reason.REJECTED
                  || unknown.reason() == Unknown.Reason.OUTCOME_LOST)),
          outcome.match(committed -> "", Aborted::detail, Unknown::detail));
      startAttempt(attempt.key(), attempt.firstStartNanos());
    }
  }

  private static void checkRetry(
      String key, long firstStartNanos, boolean isRetriable, @Nullable String detail) {
    if (!isRetriable || System.nanoTime() - firstStartNanos > KEY_TIMEOUT.toNanos()) {
      throw new VerdictException(
          isRetriable ? ErrorCode.TIMED_OUT : ErrorCode.INVALID_REQUEST,
          "The import is incomplete, so run it again. The key %s failed: %s"
              .formatted(PastedText.formatVisibly(key), detail));
    }
  }
}
