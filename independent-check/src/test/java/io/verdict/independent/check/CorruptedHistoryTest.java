package io.verdict.independent.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.independent.history.Event;
import io.verdict.independent.history.Event.Delivery;
import io.verdict.independent.history.Event.Ending;
import io.verdict.independent.history.Event.Query;
import io.verdict.independent.history.Event.Reader;
import io.verdict.independent.history.Event.ReaderFailure;
import io.verdict.independent.history.Event.Result;
import io.verdict.independent.history.Event.State;
import io.verdict.independent.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Shows that every check can fail, and that a corruption triggers no unrelated check. */
class CorruptedHistoryTest {
  record Corruption(List<Violation> expected, Consumer<HistoryFixture> change) {}

  @Test
  void acceptsWaitsThatAnOutageExplains() {
    HistoryFixture history = new HistoryFixture();
    history.addOutage(Outage.Kind.CONTROLLERS, 19, 40);
    history.addAnswer("handle-1", Query.RESOLVE, State.COMMITTED, 20, 49.9, 0);
    history.first.deliveryTime = 59.9;
    history.addFailedCommit(20);
    history.addFailedCommit(49.9);
    assertThat(history.findViolations()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(Outage.Kind.class)
  void detectsAnExpiredCommitAfterAnOutage(Outage.Kind kind) {
    HistoryFixture history = new HistoryFixture();
    history.addOutage(kind, 7.1, 9.9);
    history.first.begin = 7;
    assertThat(history.findViolations()).isEmpty();

    history.first.begin = 6.999;
    assertThat(history.findViolations()).containsExactly(Violation.EXPIRED_COMMIT);
  }

  @ParameterizedTest
  @EnumSource(Outage.Kind.class)
  void detectsAnExpiredCommitDuringAnOutage(Outage.Kind kind) {
    HistoryFixture history = new HistoryFixture();
    history.addOutage(kind, 1, 20);
    assertThat(history.findViolations()).doesNotContain(Violation.EXPIRED_COMMIT);

    history.first.begin = 6.999;
    assertThat(history.findViolations()).contains(Violation.EXPIRED_COMMIT);
  }

  @ParameterizedTest
  @MethodSource("listCorruptions")
  void detectsCorruption(Corruption corruption) {
    HistoryFixture history = new HistoryFixture();
    corruption.change().accept(history);
    assertThat(history.findViolations()).hasSameElementsAs(corruption.expected());
  }

  @Test
  void hasACorruptionForEveryViolation() {
    assertThat(listCorruptions()).flatMap(Corruption::expected).contains(Violation.values());
  }

  @Test
  void readsTheEventsThatItWrote(@TempDir Path directory) throws IOException {
    List<Event> events = new HistoryFixture().createEvents();
    Path path = directory.resolve("history");
    try (HistoryFile file = new HistoryFile(path)) {
      events.forEach(file::appendEvent);
    }
    assertThat(HistoryFile.readEvents(path)).isEqualTo(events);
  }

  static List<Corruption> listCorruptions() {
    return List.of(
        createCase(history -> history.first.result = Result.FAILED, Violation.FAILED_COMMIT_CALL),
        createCase(history -> history.first.callEnd = 22.1, Violation.LATE_COMMIT_CALL),
        createCase(
            history -> history.addAnswer("handle-1", Query.STATUS, State.ABORTED, 200, 201, 0),
            Violation.CHANGED_ANSWER),
        createCase(
            history -> history.addAnswer("handle-1", Query.STATUS, State.COMMITTED, 20, 21, 8),
            Violation.CHANGED_LOG_INDEX),
        createCase(
            history -> history.addAnswer("handle-1", Query.RESOLVE, State.COMMITTED, 20, 30.1, 0),
            Violation.LATE_RESOLUTION),
        createCase(
            history -> {
              history.addAnswer("handle-1", Query.RESOLVE, State.COMMITTED, 20, 50.1, 0);
              history.addOutage(Outage.Kind.CONTROLLERS, 19, 40);
              history.addOutage(Outage.Kind.PARTITIONS, 19, 50);
            },
            Violation.LATE_RESOLUTION),
        createCase(
            history -> history.addAnswer("handle-1", Query.STATUS, State.ERROR, 20, 21, 0),
            Violation.FAILED_QUERY),
        createCase(history -> history.second.finalState = State.UNDECIDED, Violation.UNRESOLVED),
        createCase(history -> history.first.keyState = State.UNDECIDED, Violation.UNRESOLVED),
        createCase(history -> history.first.rereadIndexes = List.of(), Violation.LOST_TRANSACTION),
        createCase(history -> history.second.setDeliveredIndexes(), Violation.LOST_TRANSACTION),
        createCase(
            history -> {
              history.second.result = Result.UNKNOWN;
              history.second.setDeliveredIndexes();
            },
            Violation.LOST_TRANSACTION),
        createCase(
            history -> {
              history.first.ending = Ending.COMMIT_RECORDS;
              history.first.result = Result.UNKNOWN;
              history.first.setDeliveredIndexes();
            },
            Violation.LOST_TRANSACTION),
        createCase(
            history -> history.addOutage(Outage.Kind.CONTROLLERS, 9, 20),
            Violation.COMMIT_WITHOUT_QUORUM),
        createCase(
            history -> history.first.rereadIndexes = List.of(0), Violation.PARTIAL_TRANSACTION),
        createCase(history -> history.aborted.setDeliveredIndexes(0, 1), Violation.ABORTED_READ),
        createCase(
            history -> {
              history.second.result = Result.UNKNOWN;
              history.second.finalState = State.ABORTED;
            },
            Violation.ABORTED_READ),
        createCase(history -> history.second.result = Result.DUPLICATE, Violation.ABORTED_READ),
        createCase(history -> history.second.ending = Ending.ABORT, Violation.ABORTED_READ),
        createCase(
            history -> {
              history.aborted.setDeliveredIndexes(0);
              history.aborted.intact = false;
            },
            Violation.CORRUPT_RECORD),
        createCase(
            history -> history.second.setDeliveredIndexes(0, 1, 2), Violation.CORRUPT_RECORD),
        createCase(
            history -> history.second.setDeliveredIndexes(0, 1, 1),
            Violation.DUPLICATE_RECORD,
            Violation.OFFSET_CONFLICT),
        createCase(history -> history.first.offsets = List.of(0L, 2L), Violation.OFFSET_CONFLICT),
        createCase(
            history ->
                history.extraEvents.add(new Delivery(Reader.LIVE, 0, 11, 1, 1, true, 15_000_000)),
            Violation.DELIVERY_ORDER,
            Violation.DUPLICATE_RECORD),
        createCase(
            history -> history.second.rereadIndexes = List.of(1, 0),
            Violation.OFFSET_CONFLICT,
            Violation.SEND_ORDER),
        createCase(history -> history.second.setDeliveredIndexes(1, 0), Violation.SEND_ORDER),
        createCase(
            history -> {
              history.second.producerId = 0;
              history.second.flush = 10.5;
            },
            Violation.FLUSH_ORDER),
        createCase(
            history -> {
              history.second.begin = history.second.flush = history.second.callStart = 8;
              history.second.callEnd = 9;
            },
            Violation.REAL_TIME_ORDER),
        createCase(
            history -> {
              history.second.begin = history.second.flush = history.second.callStart = 8;
              history.addAnswer("handle-1", Query.STATUS, State.COMMITTED, 8, 9, 0);
            },
            Violation.REAL_TIME_ORDER),
        createCase(history -> history.addEndOffset(13.1, 11), Violation.STALE_END_OFFSET),
        createCase(
            history -> {
              history.addFailedCommit(20);
              history.addFailedCommit(30.1);
            },
            Violation.UNAVAILABLE_PARTITION),
        createCase(
            history -> history.extraEvents.add(new ReaderFailure(Reader.LIVE, "truncated")),
            Violation.READER_FAILURE),
        createCase(
            history -> {
              history.addOpening(0, 1, 2);
              history.addOpening(9, 11, 11.9);
            },
            Violation.FENCED_COMMIT),
        createCase(
            history -> {
              history.addOpening(0, 1, 3);
              history.addOpening(1, 2, 4);
            },
            Violation.FENCED_COMMIT),
        createCase(history -> history.first.begin = 6.9, Violation.EXPIRED_COMMIT),
        createCase(history -> history.first.deliveryTime = 33.1, Violation.LATE_DELIVERY),
        createCase(
            history -> history.addOutage(Outage.Kind.CONTROLLERS, 7.5, 12.5),
            Violation.MISSING_REFUSAL),
        createCase(
            history -> {
              history.aborted.begin = history.aborted.callStart = 30;
              history.aborted.callEnd = 31;
              history.aborted.attemptCount = 0;
              history.addOutage(Outage.Kind.CONTROLLERS, 20, 40);
            },
            Violation.MISSING_REFUSAL),
        createCase(
            history -> {
              history.second.key = history.first.key;
              history.second.winner = history.first.winner;
            },
            Violation.KEY_COMMITTED_TWICE),
        createCase(
            history -> history.first.keyState = State.ABORTED, Violation.CLOSED_KEY_COMMITTED),
        createCase(history -> history.first.winner = "handle-1", Violation.WRONG_WINNER),
        createCase(
            history -> history.addAnswer("key", Query.LOOKUP_KEY, State.COMMITTED, 200, 201, 0),
            Violation.WRONG_WINNER),
        createCase(
            history -> {
              history.first.ending = Ending.COMMIT_RECORDS;
              history.first.finalState = State.ABORTED;
            },
            Violation.WRONG_WINNER),
        createCase(
            history -> history.addAnswer("key", Query.LOOKUP_KEY, State.UNDECIDED, 200, 201, 0),
            Violation.STALE_LOOKUP),
        createCase(
            history -> {
              history.first.setDeliveredIndexes();
              history.second.setDeliveredIndexes();
            },
            Violation.EMPTY_HISTORY,
            Violation.LOST_TRANSACTION));
  }

  private static Corruption createCase(Consumer<HistoryFixture> change, Violation... expected) {
    return new Corruption(List.of(expected), change);
  }
}
