package io.verdict.independent.check;

import io.verdict.independent.history.Event;
import io.verdict.independent.history.Event.Answer;
import io.verdict.independent.history.Event.Delivery;
import io.verdict.independent.history.Event.Ending;
import io.verdict.independent.history.Event.ProducerOpening;
import io.verdict.independent.history.Event.Query;
import io.verdict.independent.history.Event.Reader;
import io.verdict.independent.history.Event.Result;
import io.verdict.independent.history.Event.Run;
import io.verdict.independent.history.Event.State;
import io.verdict.independent.history.Event.Submission;
import io.verdict.independent.history.Event.Write;
import io.verdict.independent.history.History;
import io.verdict.independent.history.Interval;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A valid history whose fields a test can corrupt. Two overlapping transactions each commit two
 * records to one partition; a third one is aborted. Times are in seconds.
 */
final class HistoryFixture {
  /** One submission, and what is answered and delivered about it. */
  static final class Attempt {
    int producerId;
    String key;
    String winner;
    Ending ending = Ending.COMMIT;
    Result result = Result.COMMITTED;
    int attemptCount = 1;
    double begin = 10;
    double flush = 11;
    double callStart = 12;
    double callEnd = 13;
    double deliveryTime = 14;
    List<Long> offsets = List.of();
    State finalState = State.COMMITTED;
    State keyState = State.COMMITTED;
    List<Integer> deliveredIndexes = List.of(0, 1);
    List<Integer> rereadIndexes = List.of(0, 1);
    boolean intact = true;

    void setDeliveredIndexes(Integer... indexes) {
      deliveredIndexes = List.of(indexes);
      rereadIndexes = deliveredIndexes;
    }
  }

  final Attempt first = new Attempt();
  final Attempt second = new Attempt();
  final Attempt aborted = new Attempt();
  final List<Event> extraEvents = new ArrayList<>();
  final List<Outage> outages = new ArrayList<>();

  HistoryFixture() {
    first.key = "key";
    first.winner = "handle-0";
    first.offsets = List.of(0L, 1L);
    second.producerId = 1;
    aborted.result = Result.ABORTED;
    aborted.finalState = State.ABORTED;
    aborted.setDeliveredIndexes();
  }

  void addAnswer(String subject, Query query, State state, double start, double end, int logIndex) {
    extraEvents.add(new Answer(subject, query, createInterval(start, end), state, null, logIndex));
  }

  void addOpening(int producerId, double start, double end) {
    extraEvents.add(new ProducerOpening(producerId, "id", createInterval(start, end)));
  }

  void addEndOffset(double time, long offset) {
    extraEvents.add(new Event.EndOffsets(createInterval(time, time), List.of(offset)));
  }

  void addFailedCommit(double time) {
    Interval call = createInterval(time, time);
    extraEvents.add(
        new Submission(
            100L + extraEvents.size(),
            0,
            null,
            null,
            Ending.KAFKA_TRANSACTION,
            call.startMicros(),
            List.of(new Write(0, call)),
            call,
            Result.ABORTED,
            "",
            1,
            List.of()));
  }

  void addOutage(Outage.Kind kind, double start, double end) {
    outages.add(Outage.parseOutage(kind + ":" + start + ":" + end));
  }

  List<Event> createEvents() {
    List<Event> events = new ArrayList<>(List.of(new Run("run", "topic", 1, 5_000_000)));
    List<Attempt> attempts = List.of(first, second, aborted);
    for (int id = 0; id < attempts.size(); id++) {
      addEvents(events, id, attempts.get(id));
    }
    events.addAll(extraEvents);
    return events;
  }

  Set<Violation> findViolations() {
    return CheckCommand.checkHistory(new History(createEvents()), outages).getViolations();
  }

  private static void addEvents(List<Event> events, int id, Attempt attempt) {
    String handle = "handle-" + id;
    Write write = new Write(0, createInterval(attempt.flush, attempt.flush));
    events.add(
        new Submission(
            id,
            attempt.producerId,
            attempt.key,
            handle,
            attempt.ending,
            toMicros(attempt.begin),
            List.of(write, write),
            createInterval(attempt.callStart, attempt.callEnd),
            attempt.result,
            "",
            attempt.attemptCount,
            attempt.offsets));
    Interval call = createInterval(100, 101);
    events.add(new Answer(handle, Query.FINAL_RESOLVE, call, attempt.finalState, null, 7));
    if (attempt.key != null) {
      events.add(
          new Answer(attempt.key, Query.FINAL_RESOLVE, call, attempt.keyState, attempt.winner, 7));
    }
    for (Reader reader : Reader.values()) {
      long offset = id * 10L;
      for (int index : reader == Reader.REREAD ? attempt.rereadIndexes : attempt.deliveredIndexes) {
        long timeMicros = toMicros(attempt.deliveryTime);
        events.add(new Delivery(reader, 0, offset++, id, index, attempt.intact, timeMicros));
      }
    }
  }

  private static Interval createInterval(double start, double end) {
    return new Interval(toMicros(start), toMicros(end));
  }

  private static long toMicros(double seconds) {
    return (long) (seconds * 1e6);
  }
}
