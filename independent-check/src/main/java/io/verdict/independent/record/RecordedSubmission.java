package io.verdict.independent.record;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.RecordPosition;
import io.verdict.client.RefusedException;
import io.verdict.client.Transaction;
import io.verdict.client.TransactionAbortedException;
import io.verdict.client.Unknown;
import io.verdict.independent.history.Event.Ending;
import io.verdict.independent.history.Event.Query;
import io.verdict.independent.history.Event.Result;
import io.verdict.independent.history.Event.Run;
import io.verdict.independent.history.Event.Submission;
import io.verdict.independent.history.Event.Write;
import io.verdict.independent.history.Interval;
import io.verdict.independent.record.ProducerPool.Producer;
import io.verdict.protocol.transaction.Handle;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** Makes the producer calls of one submission, and records it when it ends. */
final class RecordedSubmission {
  private static final int CALL_TIMEOUT_SECONDS = 60;

  private final Run run;
  private final AnswerRecorder answers;
  private final long submissionId;
  private final Producer producer;
  private final @Nullable String key;
  private final long beginMicros = Interval.getNowMicros();
  private final List<Write> writes = new ArrayList<>();
  private @Nullable Transaction transaction;

  RecordedSubmission(
      Run run, AnswerRecorder answers, long submissionId, Producer producer, @Nullable String key) {
    this.run = run;
    this.answers = answers;
    this.submissionId = submissionId;
    this.producer = producer;
    this.key = key;
  }

  /** Returns the outcome of {@code commitRecords}, or null if the call failed. */
  @Nullable Outcome commitRecords() {
    List<ProducerRecord<String, String>> records = createRecords();
    return endSubmission(
        Ending.COMMIT_RECORDS,
        records,
        () -> producer.client().commitRecordsAsync(Objects.requireNonNull(key), records));
  }

  /** Returns the handle of the new transaction, or null if it was refused. */
  @Nullable Handle beginTransaction() {
    try {
      transaction =
          key == null
              ? producer.client().beginTransaction()
              : producer.client().beginTransaction(key);
      return transaction.getHandle();
    } catch (RefusedException refusal) {
      Interval call = Interval.measureSince(beginMicros);
      appendEvent(Ending.COMMIT, null, call, Result.REFUSED, refusal.getReason(), 0, List.of());
      return null;
    }
  }

  void flushRecords() {
    List<ProducerRecord<String, String>> records = sendRecords();
    try {
      releaseRecords(records, () -> producer.client().flushTransactionAsync(getTransaction()))
          .join();
    } catch (CompletionException exception) {
      // The call that ends the transaction reports the abort again.
      if (!(exception.getCause() instanceof TransactionAbortedException)) {
        throw exception;
      }
    }
  }

  @Nullable Outcome commitTransaction() {
    return endSubmission(
        Ending.COMMIT,
        sendRecords(),
        () -> producer.client().commitTransactionAsync(getTransaction()));
  }

  void abortTransaction() {
    endSubmission(
        Ending.ABORT, List.of(), () -> producer.client().abortTransactionAsync(getTransaction()));
  }

  void abandonTransaction() {
    Interval call = Interval.measureSince(Interval.getNowMicros());
    appendEvent(Ending.ABANDON, null, call, Result.NONE, "", 1, List.of());
  }

  private Transaction getTransaction() {
    return Objects.requireNonNull(transaction, "beginTransaction has not succeeded");
  }

  private List<ProducerRecord<String, String>> createRecords() {
    return RecordValue.createRecords(run, submissionId, writes.size());
  }

  private void checkPartitions(List<RecordPosition> positions) {
    List<Integer> indexes =
        positions.stream()
            .map(position -> run.getPartitionIndex(position.topic(), position.partition()))
            .toList();
    if (!indexes.equals(writes.stream().map(Write::partition).toList())) {
      throw new IllegalStateException("The positions name other partitions: " + positions);
    }
  }

  private List<ProducerRecord<String, String>> sendRecords() {
    List<ProducerRecord<String, String>> records = createRecords();
    records.forEach(record -> producer.client().sendRecord(getTransaction(), record));
    return records;
  }

  private <T> CompletableFuture<T> releaseRecords(
      List<ProducerRecord<String, String>> records, Supplier<CompletableFuture<T>> request) {
    long startMicros = Interval.getNowMicros();
    CompletableFuture<T> future = request.get();
    Interval call = Interval.measureSince(startMicros);
    records.forEach(
        record ->
            writes.add(new Write(run.getPartitionIndex(record.topic(), record.partition()), call)));
    return future.orTimeout(CALL_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private @Nullable Outcome endSubmission(
      Ending ending,
      List<ProducerRecord<String, String>> records,
      Supplier<CompletableFuture<Outcome>> request) {
    long startMicros = Interval.getNowMicros();
    Outcome outcome;
    try {
      outcome = releaseRecords(records, request).join();
      if (outcome instanceof Committed committed && !committed.duplicate()) {
        checkPartitions(committed.positions());
      }
    } catch (RuntimeException exception) {
      Interval call = Interval.measureSince(startMicros);
      appendEvent(ending, null, call, Result.FAILED, exception, 1, List.of());
      return null;
    }
    Interval call = Interval.measureSince(startMicros);
    if (outcome instanceof Committed committed) {
      Result result = committed.duplicate() ? Result.DUPLICATE : Result.COMMITTED;
      List<Long> offsets = committed.positions().stream().map(RecordPosition::offset).toList();
      appendEvent(ending, outcome, call, result, "", committed.attemptCount(), offsets);
    } else if (outcome instanceof Aborted aborted) {
      appendEvent(ending, outcome, call, Result.ABORTED, aborted.reason(), 1, List.of());
    } else if (outcome instanceof Unknown unknown) {
      appendEvent(
          ending,
          outcome,
          call,
          Result.UNKNOWN,
          unknown.reason(),
          unknown.attemptCount(),
          List.of());
    }
    Handle handle = transaction == null ? null : transaction.getHandle();
    answers.recordOutcome(handle, key, Query.END_TRANSACTION, call, outcome);
    return outcome;
  }

  private void appendEvent(
      Ending ending,
      @Nullable Outcome outcome,
      Interval call,
      Result result,
      Object reason,
      int attemptCount,
      List<Long> offsets) {
    Handle handle =
        transaction != null ? transaction.getHandle() : outcome != null ? outcome.handle() : null;
    answers
        .history()
        .appendEvent(
            new Submission(
                submissionId,
                producer.producerId(),
                key,
                Objects.toString(handle, null),
                ending,
                beginMicros,
                writes,
                call,
                result,
                reason.toString(),
                attemptCount,
                offsets));
  }
}
