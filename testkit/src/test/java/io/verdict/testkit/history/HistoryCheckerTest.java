package io.verdict.testkit.history;

import static io.verdict.testkit.history.Event.Answer.hashPosition;
import static io.verdict.testkit.history.Event.Call.ABORT;
import static io.verdict.testkit.history.Event.Call.BEGIN;
import static io.verdict.testkit.history.Event.Call.LOOKUP_KEY;
import static io.verdict.testkit.history.Event.Call.RESOLVE;
import static io.verdict.testkit.history.Event.Call.RESOLVE_KEY;
import static io.verdict.testkit.history.Event.Call.STATUS;
import static io.verdict.testkit.history.Event.Result.ABORTED;
import static io.verdict.testkit.history.Event.Result.COMMITTED;
import static io.verdict.testkit.history.Event.Result.DUPLICATE_KEY;
import static io.verdict.testkit.history.Event.Result.ERROR;
import static io.verdict.testkit.history.Event.Result.KEY_CLOSED;
import static io.verdict.testkit.history.Event.Result.KEY_COMMITTED;
import static io.verdict.testkit.history.Event.Result.OPEN;
import static io.verdict.testkit.history.Event.Result.REFUSED;
import static io.verdict.testkit.history.Event.Result.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.testkit.history.CheckResult.Finding;
import io.verdict.testkit.history.Event.Answer;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Delivery;
import io.verdict.testkit.history.Event.Disruption;
import io.verdict.testkit.history.Event.Flush;
import io.verdict.testkit.history.Event.ProducerOpen;
import io.verdict.testkit.history.Event.ProducerOutage;
import io.verdict.testkit.history.Event.QuorumLoss;
import io.verdict.testkit.history.Event.Seek;
import io.verdict.testkit.history.Event.Subscription;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Appends one scenario to a valid history, and expects exactly the scenario's violations. */
class HistoryCheckerTest {
  record Scenario(String name, Consumer<HistoryFixture> steps, Violation... expected) {
    @Override
    public String toString() {
      return List.of(expected) + " " + name;
    }
  }

  @TempDir Path temporaryDirectory;

  static List<Scenario> createCorruptScenarios() {
    return List.of(
        new Scenario(
            "commit throws",
            fixture -> fixture.begin().commit(ERROR).ask(RESOLVE, ABORTED),
            Violation.INVALID_ANSWER),
        new Scenario(
            "commitRecords reports an attempt's abort",
            fixture -> fixture.beginKeyed().commit(ABORTED),
            Violation.INVALID_ANSWER),
        new Scenario(
            "resolve does not decide",
            fixture -> fixture.begin().commit(ABORTED).ask(RESOLVE, OPEN),
            Violation.INVALID_ANSWER),
        new Scenario(
            "commit takes 10 s, despite a disruption",
            fixture -> {
              fixture.add(new Disruption(fixture.advanceTime(), fixture.getTimeAfterSeconds(20)));
              fixture.begin().callCommit().waitSeconds(10).answerCommit(ABORTED);
            },
            Violation.LATE_ANSWER),
        new Scenario(
            "commit never returns",
            fixture -> fixture.begin().callCommit(),
            Violation.MISSING_ANSWER),
        new Scenario(
            "the producer was paused only earlier",
            fixture -> {
              fixture.add(new ProducerOutage(fixture.advanceTime(), fixture.advanceTime(), 0));
              fixture.begin().callCommit();
            },
            Violation.MISSING_ANSWER),
        new Scenario(
            "the producer was killed after the commit was overdue",
            fixture -> {
              fixture.begin().callCommit();
              long killNanos = fixture.advanceSeconds(11);
              fixture.add(new ProducerOutage(killNanos, killNanos, 0));
            },
            Violation.MISSING_ANSWER),
        new Scenario(
            "the producer was paused after the commit was overdue",
            fixture -> {
              var attempt = fixture.begin().callCommit().waitSeconds(11);
              fixture.add(new ProducerOutage(fixture.advanceTime(), fixture.advanceTime(), 0));
              attempt.answerCommit(ABORTED);
            },
            Violation.LATE_ANSWER),
        new Scenario(
            "the commit is later than its producer's pause explains",
            fixture -> {
              var attempt = fixture.begin().callCommit();
              fixture.add(new ProducerOutage(fixture.advanceTime(), fixture.advanceSeconds(1), 0));
              attempt.waitSeconds(11).answerCommit(ABORTED);
            },
            Violation.LATE_ANSWER),
        new Scenario(
            "the commit never returns after its producer's pause",
            fixture -> {
              fixture.begin().callCommit();
              fixture.add(new ProducerOutage(fixture.advanceTime(), fixture.advanceSeconds(1), 0));
            },
            Violation.MISSING_ANSWER),
        new Scenario(
            "aborted, then committed",
            fixture -> fixture.begin().commit(ABORTED).ask(STATUS, COMMITTED),
            Violation.CHANGED_ANSWER,
            Violation.LOST_TRANSACTION),
        new Scenario(
            "key closed, then committed",
            fixture -> fixture.beginKeyed().commit(KEY_CLOSED).ask(LOOKUP_KEY, KEY_COMMITTED),
            Violation.CHANGED_ANSWER),
        new Scenario(
            "two winning handles",
            fixture ->
                fixture
                    .beginKeyed()
                    .callCommit()
                    .answerCommit(COMMITTED, 1, 0)
                    .deliverAll()
                    .beginRetry()
                    .callCommit()
                    .answerCommit(DUPLICATE_KEY, 2, 0),
            Violation.CHANGED_ANSWER),
        new Scenario(
            "resolve takes 11 s",
            fixture -> fixture.begin().commit(UNKNOWN).ask(RESOLVE, ABORTED, 11),
            Violation.LATE_RESOLUTION),
        new Scenario(
            "resolve fails",
            fixture -> fixture.begin().commit(UNKNOWN).ask(RESOLVE, ERROR, 9).ask(RESOLVE, ABORTED),
            Violation.LATE_RESOLUTION),
        new Scenario(
            "resolve returns 11 s after a disruption",
            fixture -> {
              fixture.add(new Disruption(fixture.advanceTime(), fixture.getTimeAfterSeconds(20)));
              fixture.begin().commit(UNKNOWN).ask(RESOLVE, ABORTED, 31);
            },
            Violation.LATE_RESOLUTION),
        new Scenario(
            "committed, not delivered",
            fixture -> fixture.begin().commit(COMMITTED),
            Violation.LOST_TRANSACTION),
        new Scenario(
            "resolved as committed, not delivered",
            fixture -> fixture.begin().commit(UNKNOWN).ask(RESOLVE, COMMITTED),
            Violation.LOST_TRANSACTION),
        new Scenario(
            "key committed, not delivered",
            fixture -> fixture.beginKeyed().commit(DUPLICATE_KEY),
            Violation.LOST_TRANSACTION),
        new Scenario(
            "a second reader receives nothing",
            fixture -> fixture.add(new Subscription(0, 1)),
            Violation.LOST_TRANSACTION),
        new Scenario(
            "committed 1 s into a quorum loss",
            fixture -> {
              fixture.add(new QuorumLoss(fixture.advanceTime(), fixture.getTimeAfterSeconds(20)));
              fixture.advanceSeconds(1);
              fixture.begin().commit(COMMITTED).deliverAll();
            },
            Violation.COMMIT_WITHOUT_QUORUM),
        new Scenario(
            "committed",
            fixture -> fixture.begin().commit(COMMITTED).deliver(0, 0),
            Violation.PARTIAL_TRANSACTION),
        new Scenario(
            "unknown to a Kafka producer",
            fixture -> fixture.begin(0, Api.KAFKA).commit(UNKNOWN).deliver(1, 1),
            Violation.PARTIAL_TRANSACTION),
        new Scenario(
            "aborted",
            fixture -> fixture.begin().commit(ABORTED).deliverAll(),
            Violation.ABORTED_READ),
        new Scenario(
            "resolved as aborted",
            fixture -> fixture.begin().commit(UNKNOWN).deliverAll().ask(RESOLVE, ABORTED),
            Violation.ABORTED_READ),
        new Scenario(
            "refused",
            fixture -> fixture.beginKeyed().commit(REFUSED).deliver(0, 0),
            Violation.ABORTED_READ),
        new Scenario(
            "abandoned and delivered",
            fixture -> fixture.begin().deliverAll(),
            Violation.UNREQUESTED_COMMIT),
        new Scenario(
            "delivered before the commit call",
            fixture -> fixture.begin().deliverAll().commit(COMMITTED),
            Violation.UNREQUESTED_COMMIT),
        new Scenario(
            "altered bytes",
            fixture -> fixture.begin().commit(ABORTED).deliverAt(0, 0, 40, 0, false),
            Violation.CORRUPT_RECORD),
        new Scenario(
            "index out of range",
            fixture -> fixture.begin().commit(COMMITTED).deliverAll().deliver(2, 0),
            Violation.CORRUPT_RECORD),
        new Scenario(
            "no such checkout",
            fixture ->
                fixture.add(new Delivery(fixture.advanceTime(), 7, 0, 0, 0, 0, 0, 0, 40, true)),
            Violation.CORRUPT_RECORD),
        new Scenario(
            "appended twice",
            fixture -> fixture.begin().commit(COMMITTED).deliverAll().deliver(0, 0),
            Violation.DUPLICATE_RECORD),
        new Scenario(
            "an offset is reused",
            fixture -> fixture.begin().commit(COMMITTED).deliverAt(0, 0, 39, 1, true).deliver(1, 1),
            Violation.OFFSET_CONFLICT),
        new Scenario(
            "the answer is one offset ahead",
            fixture ->
                fixture
                    .begin()
                    .callCommit()
                    .answerCommit(COMMITTED, 0, hashPosition(0, 0, 40) + hashPosition(1, 0, 41))
                    .deliverAll(),
            Violation.WRONG_OFFSET),
        new Scenario(
            "redelivery without a seek",
            fixture -> fixture.begin().commit(COMMITTED).deliverAll().deliverAt(0, 0, 40, 0, true),
            Violation.DELIVERY_ORDER),
        new Scenario(
            "a skipped record arrives after a seek",
            fixture -> {
              var attempt = fixture.begin().commit(COMMITTED).deliverAt(1, 0, 41, 0, true);
              fixture.add(new Seek(fixture.advanceTime(), 0, 0, 0));
              attempt.deliverAt(0, 0, 40, 0, true);
            },
            Violation.DELIVERY_ORDER),
        new Scenario(
            "records are swapped",
            fixture -> fixture.begin().commit(COMMITTED).deliver(1, 0).deliver(0, 0),
            Violation.SEND_ORDER),
        new Scenario(
            "concurrent commits are swapped",
            fixture -> {
              var first = fixture.begin().callCommit();
              fixture.begin().commit(COMMITTED).deliverAll();
              first.answerCommit(COMMITTED).deliverAll();
            },
            Violation.FLUSH_ORDER),
        new Scenario(
            "an earlier flush is overtaken",
            fixture -> {
              var first = fixture.begin();
              fixture.add(new Flush(fixture.advanceTime(), first.checkoutId, 0, 2));
              fixture.begin().commit(COMMITTED).deliverAll();
              first.commit(COMMITTED).deliverAll();
            },
            Violation.FLUSH_ORDER),
        new Scenario(
            "commitRecords is overtaken without a retry",
            fixture -> {
              var first = fixture.beginKeyed().callCommit();
              fixture.beginKeyed().commit(COMMITTED).deliverAll();
              first.answerCommit(COMMITTED, 0, 0).deliverAll();
            },
            Violation.FLUSH_ORDER),
        new Scenario(
            "another producer overtakes a committed transaction",
            fixture -> {
              var first = fixture.begin().commit(COMMITTED);
              fixture.begin(1, Api.TRANSACTION).commit(COMMITTED).deliverAll();
              first.deliverAll();
            },
            Violation.REAL_TIME_ORDER),
        new Scenario(
            "commit after the replacement opened",
            fixture -> {
              var attempt = fixture.begin();
              fixture.openProducer(0, 2);
              attempt.commit(COMMITTED).deliverAll();
            },
            Violation.FENCED_COMMIT),
        new Scenario(
            "both concurrent openers commit",
            fixture -> {
              long startNanos = fixture.advanceTime();
              fixture.add(new ProducerOpen(fixture.advanceTime(), startNanos, 5, 2));
              fixture.add(new ProducerOpen(fixture.advanceTime(), startNanos, 5, 3));
              fixture.begin(2, Api.TRANSACTION).commit(COMMITTED).deliverAll();
              fixture.begin(3, Api.TRANSACTION).commit(COMMITTED).deliverAll();
            },
            Violation.FENCED_COMMIT),
        new Scenario(
            "commit after timeout + 16 s",
            fixture -> fixture.begin().waitSeconds(21).commit(COMMITTED).deliverAll(),
            Violation.EXPIRED_COMMIT),
        new Scenario(
            "Kafka commit after first write + timeout + 16 s",
            fixture ->
                fixture
                    .begin(0, Api.KAFKA)
                    .flush(1)
                    .waitSeconds(21)
                    .flush(2)
                    .commit(COMMITTED)
                    .deliverAll(),
            Violation.EXPIRED_COMMIT),
        new Scenario(
            "native commit after begin + timeout + 16 s",
            fixture -> fixture.begin().waitSeconds(21).flush(1).commit(COMMITTED).deliverAll(),
            Violation.EXPIRED_COMMIT),
        new Scenario(
            "delivery after timeout + 16 s",
            fixture -> fixture.begin().commit(COMMITTED).waitSeconds(21).deliverAll(),
            Violation.STALLED_READER),
        new Scenario(
            "accepted",
            fixture -> {
              loseQuorum(fixture);
              fixture.begin().commit(ABORTED);
            },
            Violation.MISSING_REFUSAL),
        new Scenario(
            "queued",
            fixture -> {
              loseQuorum(fixture);
              fixture.beginKeyed().callCommit().waitSeconds(2).answerCommit(REFUSED);
            },
            Violation.MISSING_REFUSAL),
        new Scenario(
            "both answered",
            fixture ->
                fixture
                    .beginKeyed()
                    .commit(COMMITTED)
                    .deliverAll()
                    .beginRetry()
                    .commit(COMMITTED)
                    .deliverAll(),
            Violation.KEY_COMMITTED_TWICE),
        new Scenario(
            "an unknown attempt is delivered too",
            fixture ->
                fixture
                    .beginKeyed()
                    .commit(UNKNOWN)
                    .deliverAll()
                    .beginRetry()
                    .commit(COMMITTED)
                    .deliverAll(),
            Violation.KEY_COMMITTED_TWICE),
        new Scenario(
            "a delayed commit wins after the close",
            fixture ->
                fixture.beginKeyed().commit(UNKNOWN).ask(RESOLVE_KEY, KEY_CLOSED).deliverAll(),
            Violation.CLOSED_KEY_COMMITTED),
        new Scenario(
            "unknown and never resolved",
            fixture -> fixture.begin().commit(UNKNOWN),
            Violation.INCOMPLETE_HISTORY),
        new Scenario(
            "an answer without a begin",
            fixture -> fixture.add(new Answer(fixture.advanceTime(), 7, 0, RESOLVE, 0, ABORTED)),
            Violation.INCOMPLETE_HISTORY));
  }

  static List<Scenario> createValidScenarios() {
    return List.of(
        new Scenario("no change", fixture -> {}),
        new Scenario(
            "aborted and abandoned",
            fixture -> {
              fixture.begin().ask(ABORT, ABORTED);
              fixture.begin();
              fixture.begin().ask(BEGIN, REFUSED);
            }),
        new Scenario(
            "stale status",
            fixture -> fixture.begin().commit(COMMITTED).ask(STATUS, OPEN).deliverAll()),
        new Scenario(
            "delivered before the answer",
            fixture -> fixture.begin().callCommit().deliverAll().answerCommit(COMMITTED)),
        new Scenario(
            "matching positions",
            fixture ->
                fixture
                    .begin()
                    .callCommit()
                    .answerCommit(COMMITTED, 0, hashPosition(0, 0, 40) + hashPosition(1, 0, 40))
                    .deliverAll()),
        new Scenario(
            "retry finds the key committed",
            fixture ->
                fixture
                    .beginKeyed()
                    .commit(UNKNOWN)
                    .deliverAll()
                    .beginRetry()
                    .commit(DUPLICATE_KEY)),
        new Scenario(
            "retry commits the key",
            fixture ->
                fixture.beginKeyed().commit(UNKNOWN).beginRetry().commit(COMMITTED).deliverAll()),
        new Scenario(
            "key is closed",
            fixture -> fixture.beginKeyed().commit(UNKNOWN).ask(RESOLVE_KEY, KEY_CLOSED)),
        new Scenario(
            "a retried commitRecords takes a new position",
            fixture -> {
              var first = fixture.beginKeyed().callCommit();
              fixture.beginKeyed().commit(COMMITTED).deliverAll();
              first.answerCommit(COMMITTED).deliverAll();
            }),
        new Scenario(
            "concurrent producers in any order",
            fixture -> {
              var first = fixture.begin().callCommit();
              fixture.begin(1, Api.TRANSACTION).commit(COMMITTED).deliverAll();
              first.answerCommit(COMMITTED).deliverAll();
            }),
        new Scenario(
            "redelivery after a seek",
            fixture -> {
              var attempt = fixture.begin().commit(COMMITTED).deliverAll();
              fixture.add(new Seek(fixture.advanceTime(), 0, 0, 0));
              attempt.deliverAt(0, 0, 40, 0, true);
            }),
        new Scenario(
            "commit concurrent with the replacement's open",
            fixture -> {
              var attempt = fixture.begin().callCommit();
              fixture.openProducer(0, 2);
              attempt.answerCommit(COMMITTED).deliverAll();
              fixture.begin(2, Api.TRANSACTION).commit(COMMITTED).deliverAll();
            }),
        new Scenario(
            "producer paused before the commit was overdue",
            fixture -> {
              var attempt = fixture.begin().callCommit().waitSeconds(9);
              fixture.add(new ProducerOutage(fixture.advanceTime(), fixture.advanceSeconds(5), 0));
              attempt.answerCommit(ABORTED);
            }),
        new Scenario(
            "Kafka producer killed during a long commit",
            fixture -> {
              fixture.begin(0, Api.KAFKA).callCommit();
              long killNanos = fixture.advanceSeconds(11);
              fixture.add(new ProducerOutage(killNanos, killNanos, 0));
            }),
        new Scenario(
            "killed producer",
            fixture -> {
              fixture.begin().callCommit().deliverAll();
              long killNanos = fixture.advanceTime();
              fixture.add(new ProducerOutage(killNanos, killNanos, 0));
            }),
        new Scenario(
            "slow resolve and delivery during a disruption",
            fixture -> {
              var attempt = fixture.begin().commit(COMMITTED);
              fixture.add(new Disruption(fixture.advanceTime(), fixture.getTimeAfterSeconds(30)));
              attempt.ask(RESOLVE, ERROR, 10).ask(RESOLVE, COMMITTED, 29).deliverAll();
            }),
        new Scenario(
            "a reader lags but advances",
            fixture -> {
              var first = fixture.begin().commit(COMMITTED);
              var second = fixture.begin().commit(COMMITTED);
              first.waitSeconds(19).deliverAll();
              second.waitSeconds(19).deliverAll();
            }),
        new Scenario(
            "refused without a quorum",
            fixture -> {
              loseQuorum(fixture);
              fixture.begin().ask(BEGIN, REFUSED);
              fixture.beginKeyed().commit(REFUSED);
            }),
        new Scenario(
            "Kafka transaction whose first write is stored late",
            fixture ->
                fixture
                    .begin(0, Api.KAFKA)
                    .waitSeconds(21)
                    .flush(1)
                    .commit(COMMITTED)
                    .deliverAll()),
        new Scenario(
            "slow Kafka producer",
            fixture ->
                fixture.begin(0, Api.KAFKA).callCommit().waitSeconds(60).answerCommit(UNKNOWN)));
  }

  @ParameterizedTest
  @MethodSource({"createCorruptScenarios", "createValidScenarios"})
  void reportsExactlyTheExpectedViolations(Scenario scenario) throws IOException {
    HistoryFixture fixture = new HistoryFixture();
    scenario.steps().accept(fixture);

    CheckResult inMemory = HistoryChecker.checkHistory(fixture.history);
    CheckResult inBuckets =
        new HistoryChecker(fixture.history, temporaryDirectory, 3).runPasses(summary -> {});

    for (CheckResult result : List.of(inMemory, inBuckets)) {
      assertThat(result.findings())
          .extracting(Finding::violation)
          .as(result.formatText())
          .containsExactlyInAnyOrder(scenario.expected());
      assertThat(result.committedCount()).isGreaterThanOrEqualTo(40);
    }
    assertThat(temporaryDirectory).isEmptyDirectory();
  }

  @Test
  void coversEveryViolation() {
    assertThat(createCorruptScenarios().stream().map(scenario -> scenario.expected()[0]))
        .contains(Violation.values());
  }

  @Test
  void rejectsHistoryWithoutEvidence() {
    MemoryHistory history = new MemoryHistory();
    assertThat(HistoryChecker.checkHistory(history).isPassed()).isFalse();

    new HistoryFixture()
        .history.getEvents().stream()
            .filter(event -> !(event instanceof Subscription || event instanceof Delivery))
            .forEach(history);
    assertThat(HistoryChecker.checkHistory(history).findings())
        .extracting(Finding::violation)
        .containsExactly(Violation.INCOMPLETE_HISTORY);
  }

  private static void loseQuorum(HistoryFixture fixture) {
    fixture.add(new QuorumLoss(fixture.advanceTime(), fixture.getTimeAfterSeconds(30)));
    fixture.advanceSeconds(6);
  }
}
