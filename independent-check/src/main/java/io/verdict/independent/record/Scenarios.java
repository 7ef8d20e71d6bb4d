package io.verdict.independent.record;

import io.verdict.client.Outcome;
import io.verdict.client.Unknown;
import io.verdict.independent.history.Event.Query;
import io.verdict.independent.history.Event.Run;
import io.verdict.independent.history.Interval;
import io.verdict.independent.record.ProducerPool.Producer;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.TransactionHandle;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The sequences of calls that applications make, including the ones that race with each other. */
final class Scenarios {
  private static final long SHARED_KEY_MICROS = 50_000;

  private final Run run;
  private final ProducerPool producers;
  private final AnswerRecorder answers;
  private final Executor executor;
  private final IdAllocator ids;

  Scenarios(
      Run run, ProducerPool producers, AnswerRecorder answers, Executor executor, IdAllocator ids) {
    this.ids = ids;
    this.run = run;
    this.producers = producers;
    this.answers = answers;
    this.executor = executor;
  }

  /** Runs one of the frequent scenarios. */
  void runRandomScenario() {
    String key = createKey();
    int percentile = ThreadLocalRandom.current().nextInt(100);
    if (percentile < 40) {
      commitKey(producers.chooseProducer(), key);
    } else if (percentile < 50) {
      runConcurrently(() -> commitKey(producers.chooseProducer(), key), () -> commitAttempt(key));
    } else if (percentile < 55) {
      runConcurrently(
          () -> commitKey(producers.chooseProducer(), key),
          () -> commitKey(producers.chooseProducer(), key));
    } else if (percentile < 60) {
      runConcurrently(
          () -> commitKey(producers.chooseProducer(), key),
          () -> answers.resolveKey(key, Query.RESOLVE));
    } else if (percentile < 65) {
      runTransaction(
          producers.chooseProducer(),
          null,
          (submission, handle) ->
              runConcurrently(
                  () -> followUp(submission.commitTransaction(), null),
                  () -> answers.resolveHandle(handle, Query.RESOLVE)));
    } else if (percentile < 70) {
      runTransaction(
          producers.chooseProducer(),
          percentile % 2 == 0 ? key : null,
          (submission, handle) -> {
            submission.flushRecords();
            submission.abortTransaction();
          });
    } else {
      commitAttempt(null);
    }
  }

  /** Replaces a busy producer once, or twice concurrently, and then commits on the old instance. */
  void commitOnZombie() {
    Producer producer = producers.chooseReplaceableProducer();
    Runnable replace = () -> producers.replaceProducer(producer);
    runTransaction(
        producer,
        null,
        (submission, handle) -> {
          submission.flushRecords();
          runConcurrently(
              replace, ThreadLocalRandom.current().nextInt(4) == 0 ? replace : () -> {});
          followUp(submission.commitTransaction(), null);
        });
    commitKey(producer, createKey());
  }

  /** Flushes a transaction, and then either abandons it or commits it after its timeout. */
  void exceedTimeout() {
    runTransaction(
        producers.chooseProducer(),
        null,
        (submission, handle) -> {
          submission.flushRecords();
          if (ThreadLocalRandom.current().nextBoolean()) {
            submission.abandonTransaction();
          } else {
            LockSupport.parkNanos((run.transactionTimeoutMicros() + 200_000) * 1000);
            followUp(submission.commitTransaction(), null);
          }
        });
  }

  /** Keeps flushed records open for up to 1.3 s at a time, so that other transactions pass them. */
  void commitSlowly() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    runTransaction(
        random.nextInt(4) == 0 ? producers.chooseProducer() : producers.chooseIdleProducer(),
        null,
        (submission, handle) -> {
          do {
            submission.flushRecords();
            LockSupport.parkNanos(random.nextLong(40_000_000L << random.nextInt(6)));
          } while (random.nextInt(3) == 0);
          if (random.nextInt(5) == 0) {
            submission.abortTransaction();
          } else {
            followUp(submission.commitTransaction(), null);
          }
        });
  }

  /** Commits a key over HTTP, while another node or a native producer gets the same key. */
  void commitOverHttp(HttpProducer httpProducer) {
    String key = createKey();
    Runnable post = () -> httpProducer.commitKey(key);
    runConcurrently(
        post,
        ThreadLocalRandom.current().nextBoolean()
            ? post
            : () -> commitKey(producers.chooseProducer(), key));
  }

  /** One key in ten depends only on the time, so all processes contend for it. */
  private String createKey() {
    return ThreadLocalRandom.current().nextInt(10) == 0
        ? "shared-" + run.runId() + "-" + Interval.getNowMicros() / SHARED_KEY_MICROS
        : "key-" + run.runId() + "-" + ids.allocateId();
  }

  /** Calls {@code commitRecords}, and after half of the unknown outcomes on another producer. */
  private void commitKey(Producer producer, String key) {
    Outcome outcome = createSubmission(producer, key).commitRecords();
    if (outcome instanceof Unknown && ThreadLocalRandom.current().nextBoolean()) {
      outcome = createSubmission(producers.chooseProducer(), key).commitRecords();
    }
    followUp(outcome, key);
  }

  private void commitAttempt(@Nullable String key) {
    runTransaction(
        producers.chooseProducer(),
        key,
        (submission, handle) -> {
          while (ThreadLocalRandom.current().nextInt(3) == 0) {
            submission.flushRecords();
          }
          followUp(submission.commitTransaction(), key);
        });
  }

  private void runTransaction(
      Producer producer, @Nullable String key, BiConsumer<RecordedSubmission, Handle> steps) {
    RecordedSubmission submission = createSubmission(producer, key);
    Handle handle = submission.beginTransaction();
    if (handle != null) {
      steps.accept(submission, handle);
    }
  }

  /**
   * Queries some outcomes again. Most refused calls are not resolved here, because those threads
   * would wait for the quorum instead of testing further refusals.
   */
  private void followUp(@Nullable Outcome outcome, @Nullable String key) {
    if (outcome == null) {
      return;
    }
    int permille = ThreadLocalRandom.current().nextInt(1000);
    if (outcome instanceof Unknown unknown) {
      if (permille < (unknown.attemptCount() > 0 ? 500 : 2)) {
        answers.resolveHandle(outcome.handle(), Query.RESOLVE);
      }
    } else if (permille < 50) {
      answers.resolveHandle(outcome.handle(), Query.RESOLVE);
    } else if (permille < 150 && outcome.handle() instanceof TransactionHandle handle) {
      answers.queryStatus(handle);
    } else if (permille < 250 && key != null) {
      answers.lookupKey(key);
    }
  }

  private RecordedSubmission createSubmission(Producer producer, @Nullable String key) {
    return new RecordedSubmission(run, answers, ids.allocateId(), producer, key);
  }

  /** Starts {@code second} 0 to 32 ms after {@code first}, and waits for both. */
  private void runConcurrently(Runnable first, Runnable second) {
    CompletableFuture<Void> future = CompletableFuture.runAsync(first, executor);
    ThreadLocalRandom random = ThreadLocalRandom.current();
    LockSupport.parkNanos(random.nextLong(1_000_000L << random.nextInt(6)));
    second.run();
    future.join();
  }
}
