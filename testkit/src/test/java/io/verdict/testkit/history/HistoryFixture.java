package io.verdict.testkit.history;

import io.verdict.testkit.history.Event.Answer;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Begin;
import io.verdict.testkit.history.Event.Call;
import io.verdict.testkit.history.Event.CommitCall;
import io.verdict.testkit.history.Event.Delivery;
import io.verdict.testkit.history.Event.ProducerOpen;
import io.verdict.testkit.history.Event.Result;
import io.verdict.testkit.history.Event.Subscription;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Builds a history step by step, 1 ms apart. It starts valid, with 40 offsets in topics 0 and 1.
 */
final class HistoryFixture {
  static final int TIMEOUT_MILLIS = 5_000;

  final MemoryHistory history = new MemoryHistory();
  private final Map<Integer, Long> nextOffsets = new HashMap<>();
  private long nowNanos;
  private long nextCheckoutId;

  HistoryFixture() {
    add(new Subscription(advanceTime(), 0));
    openProducer(0, 0);
    openProducer(1, 1);
    for (int index = 0; index < 40; index++) {
      begin(index % 2, Api.TRANSACTION).commit(Result.COMMITTED).deliverAll();
    }
    // With a topic on each side, topic 0 is an inner partition when there is one bucket.
    begin().commit(Result.COMMITTED).deliver(0, -1).deliver(1, -1);
  }

  void add(Event event) {
    history.accept(event);
  }

  long advanceTime() {
    nowNanos += TimeUnit.MILLISECONDS.toNanos(1);
    return nowNanos;
  }

  long advanceSeconds(int seconds) {
    nowNanos += TimeUnit.SECONDS.toNanos(seconds);
    return nowNanos;
  }

  long getTimeAfterSeconds(int seconds) {
    return nowNanos + TimeUnit.SECONDS.toNanos(seconds);
  }

  void openProducer(int transactionalId, int producer) {
    long startNanos = advanceTime();
    add(new ProducerOpen(advanceTime(), startNanos, transactionalId, producer));
  }

  /** Begins a new checkout of two records. Consecutive checkouts fall into different buckets. */
  TestAttempt begin(int producer, Api api) {
    nextCheckoutId += 1024;
    return new TestAttempt(nextCheckoutId, 0, producer, api);
  }

  TestAttempt begin() {
    return begin(0, Api.TRANSACTION);
  }

  TestAttempt beginKeyed() {
    return begin(0, Api.COMMIT_RECORDS);
  }

  final class TestAttempt {
    final long checkoutId;
    final int attempt;
    private final Api api;
    long commitStartNanos;

    private TestAttempt(long checkoutId, int attempt, int producer, Api api) {
      this.checkoutId = checkoutId;
      this.attempt = attempt;
      this.api = api;
      add(new Begin(advanceTime(), checkoutId, attempt, producer, api, 2, TIMEOUT_MILLIS));
    }

    TestAttempt beginRetry() {
      return new TestAttempt(checkoutId, attempt + 1, 1, api);
    }

    TestAttempt flush(int recordCount) {
      add(new Event.Flush(advanceTime(), checkoutId, attempt, recordCount));
      return this;
    }

    TestAttempt callCommit() {
      commitStartNanos = advanceTime();
      add(new CommitCall(commitStartNanos, checkoutId, attempt));
      return this;
    }

    TestAttempt answerCommit(Result result) {
      add(new Answer(advanceTime(), checkoutId, attempt, Call.COMMIT, commitStartNanos, result));
      return this;
    }

    TestAttempt answerCommit(Result result, int winnerDigest, int positionDigest) {
      add(
          new Answer(
              advanceTime(),
              checkoutId,
              attempt,
              Call.COMMIT,
              commitStartNanos,
              result,
              false,
              winnerDigest,
              positionDigest));
      return this;
    }

    TestAttempt commit(Result result) {
      return callCommit().answerCommit(result);
    }

    TestAttempt ask(Call call, Result result) {
      return ask(call, result, 0);
    }

    TestAttempt ask(Call call, Result result, int seconds) {
      long startNanos = advanceTime();
      add(new Answer(advanceSeconds(seconds), checkoutId, attempt, call, startNanos, result));
      return this;
    }

    TestAttempt waitSeconds(int seconds) {
      advanceSeconds(seconds);
      return this;
    }

    TestAttempt deliverAll() {
      return deliver(0, 0).deliver(1, 1);
    }

    TestAttempt deliver(int recordIndex, int topic) {
      return deliverAt(recordIndex, topic, nextOffsets.getOrDefault(topic, 0L), 0, true);
    }

    TestAttempt deliverAt(int recordIndex, int topic, long offset, int consumer, boolean intact) {
      nextOffsets.merge(topic, offset + 1, Math::max);
      add(
          new Delivery(
              advanceTime(),
              checkoutId,
              attempt,
              recordIndex,
              0,
              consumer,
              topic,
              0,
              offset,
              intact));
      return this;
    }
  }
}
