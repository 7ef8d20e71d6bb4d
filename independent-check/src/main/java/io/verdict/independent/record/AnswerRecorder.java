package io.verdict.independent.record;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.KeyStatus;
import io.verdict.client.Outcome;
import io.verdict.client.TransactionStatus;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictException;
import io.verdict.independent.history.Event.Answer;
import io.verdict.independent.history.Event.Query;
import io.verdict.independent.history.Event.State;
import io.verdict.independent.history.HistoryFile;
import io.verdict.independent.history.Interval;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.KeyHandle;
import io.verdict.protocol.transaction.TransactionHandle;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Queries transactions and keys, and records every statement that a result makes about them. */
record AnswerRecorder(VerdictAdmin admin, HistoryFile history) {
  void resolveHandle(Handle handle, Query query) {
    String key = handle instanceof KeyHandle keyHandle ? keyHandle.key() : null;
    runQuery(
        key != null ? key : handle.toString(),
        query,
        startMicros -> {
          Outcome outcome = admin.resolveOutcome(handle);
          recordOutcome(
              key == null ? handle : null, key, query, Interval.measureSince(startMicros), outcome);
        });
  }

  void resolveKey(String key, Query query) {
    queryKey(key, query, () -> admin.resolveKey(key));
  }

  void lookupKey(String key) {
    queryKey(key, Query.LOOKUP_KEY, () -> admin.lookupKey(key));
  }

  void queryStatus(TransactionHandle handle) {
    runQuery(
        handle.toString(),
        Query.STATUS,
        startMicros -> {
          TransactionStatus status = admin.getStatus(handle);
          State state =
              switch (status.state()) {
                case COMMITTED -> State.COMMITTED;
                case ABORTED -> State.ABORTED;
                case OPEN -> State.UNDECIDED;
              };
          Interval call = Interval.measureSince(startMicros);
          history.appendEvent(
              new Answer(handle.toString(), Query.STATUS, call, state, null, status.logIndex()));
        });
  }

  /**
   * Records what {@code outcome} says about {@code transaction} and about {@code key}.
   *
   * @param transaction null if the call answered for the key
   */
  void recordOutcome(
      @Nullable Handle transaction,
      @Nullable String key,
      Query query,
      Interval call,
      Outcome outcome) {
    State state =
        outcome.match(
            committed -> State.COMMITTED, aborted -> State.ABORTED, unknown -> State.UNDECIDED);
    if (transaction != null && state.isFinal()) {
      history.appendEvent(new Answer(transaction.toString(), query, call, state, null, 0));
    }
    if (key == null) {
      return;
    }
    if (outcome instanceof Committed committed) {
      history.appendEvent(new Answer(key, query, call, state, committed.handle().toString(), 0));
    } else if (outcome instanceof Aborted aborted) {
      TransactionHandle winner = aborted.keyWinner();
      if (transaction == null || aborted.reason() == AbortReason.KEY_CLOSED) {
        history.appendEvent(new Answer(key, query, call, State.ABORTED, null, 0));
      } else if (winner != null) {
        history.appendEvent(new Answer(key, query, call, State.COMMITTED, winner.toString(), 0));
      }
    }
  }

  private void queryKey(String key, Query query, Supplier<KeyStatus> request) {
    runQuery(
        key,
        query,
        startMicros -> {
          KeyStatus status = request.get();
          State state =
              switch (status.state()) {
                case COMMITTED -> State.COMMITTED;
                case CLOSED -> State.ABORTED;
                case NOT_FOUND -> State.UNDECIDED;
              };
          String winner = Objects.toString(status.winner(), null);
          Interval call = Interval.measureSince(startMicros);
          history.appendEvent(new Answer(key, query, call, state, winner, status.logIndex()));
        });
  }

  private void runQuery(String subject, Query query, LongConsumer request) {
    long startMicros = Interval.getNowMicros();
    try {
      request.accept(startMicros);
    } catch (VerdictException exception) {
      System.err.println(query + " of " + subject + " failed: " + exception.getMessage());
      Interval call = Interval.measureSince(startMicros);
      history.appendEvent(new Answer(subject, query, call, State.ERROR, null, 0));
    }
  }
}
