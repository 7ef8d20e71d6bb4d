package io.verdict.simulation;

import io.verdict.bench.driver.Driver.Reply;
import io.verdict.bench.driver.Replies;
import io.verdict.client.Outcome;
import io.verdict.client.RefusedException;
import io.verdict.client.Transaction;
import io.verdict.client.Unknown;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.KeyHandle;
import io.verdict.testkit.history.Event;
import io.verdict.testkit.history.Event.Answer;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Begin;
import io.verdict.testkit.history.Event.Call;
import io.verdict.testkit.history.Event.CommitCall;
import io.verdict.testkit.history.Event.Flush;
import io.verdict.testkit.history.Event.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** One attempt of a checkout on one producer. Its calls run on that producer's event loop. */
final class CheckoutAttempt {
  final Checkout checkout;
  final SimulatedProducer producer;
  final Api api;

  /** Whether a key handle of this attempt has had its answer, which must then be permanent. */
  boolean isKeyHandleResolved;

  private final RunContext context;
  private final int number;
  private final Script script;
  private final Consumer<CheckoutAttempt> onEnd;
  private @Nullable Handle handle;
  private @Nullable Result producerResult;

  /**
   * What the application does.
   *
   * @param partitions the topic and partition of each record; temporary ones come last
   * @param flushCount the number of leading records that are each flushed before the next is sent
   * @param thinkTime the delay before the transaction is ended
   */
  record Script(
      Api api, Event.Intent intent, List<Target> partitions, int flushCount, Duration thinkTime) {}

  /** The destination of a record. */
  record Target(String topic, int partition) {}

  CheckoutAttempt(
      RunContext context,
      Checkout checkout,
      SimulatedProducer producer,
      Script script,
      Consumer<CheckoutAttempt> onEnd) {
    this.context = context;
    this.checkout = checkout;
    this.producer = producer;
    this.script = script;
    this.onEnd = onEnd;
    api = script.api();
    number = checkout.attempts.size();
    checkout.attempts.add(this);
  }

  /** The records are not retained, since a run under load has a million attempts. */
  private List<ProducerRecord<byte[], byte[]>> createRecords() {
    List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
    for (Target target : script.partitions()) {
      byte[] value = Topics.createValue(context, checkout.id, number, records.size());
      records.add(
          new ProducerRecord<>(target.topic(), target.partition(), Topics.createKey(value), value));
    }
    return records;
  }

  /** Returns the transaction's handle, or the key handle that {@code commitRecords} returned. */
  @Nullable Handle getHandle() {
    return handle;
  }

  /** Returns null until the producer has answered. */
  @Nullable Result getProducerResult() {
    return producerResult;
  }

  /** Returns whether the producer still owes an answer. */
  boolean isPending() {
    return producerResult == null
        && script.intent() != Event.Intent.ABANDON
        && producer.process.isAlive();
  }

  void startAttempt() {
    long startNanos = context.createTimestamp();
    context.recordEvent(
        new Begin(
            startNanos,
            checkout.id,
            number,
            producer.number,
            api,
            getPermanentRecordCount(),
            producer.timeoutMillis));
    VerdictProducer<byte[], byte[]> client = producer.getClient();
    if (api == Api.COMMIT_RECORDS) {
      callCommit(() -> client.commitRecordsAsync(checkout.getKey(), createRecords()));
      return;
    }
    Transaction transaction;
    try {
      transaction =
          api.isKeyed() ? client.beginTransaction(checkout.getKey()) : client.beginTransaction();
    } catch (RefusedException refusal) {
      endAttempt(
          Call.BEGIN, startNanos, new Reply(Result.REFUSED, null, refusal.getReason().name()));
      return;
    }
    handle = transaction.getHandle();
    context.writeTrace(
        "checkout %d attempt %d has %s",
        checkout.id, number, transaction.getHandle().transactionId());
    sendRecords(transaction, createRecords(), 0);
  }

  private int getPermanentRecordCount() {
    return (int)
        script.partitions().stream()
            .filter(target -> !target.topic().equals(Topics.TEMPORARY))
            .count();
  }

  private void sendRecords(
      Transaction transaction, List<ProducerRecord<byte[], byte[]>> records, int firstIndex) {
    VerdictProducer<byte[], byte[]> client = producer.getClient();
    if (firstIndex >= Math.min(script.flushCount(), records.size())) {
      records
          .subList(firstIndex, records.size())
          .forEach(record -> client.sendRecord(transaction, record));
      producer.getLoop().schedule(script.thinkTime().toNanos(), () -> endTransaction(transaction));
      return;
    }
    client.sendRecord(transaction, records.get(firstIndex));
    context.recordEvent(new Flush(context.createTimestamp(), checkout.id, number, firstIndex + 1));
    // After a failed flush the application goes on, and the commit must not succeed.
    context.handleCompletion(
        client.flushTransactionAsync(transaction),
        (unused, failure) -> sendRecords(transaction, records, firstIndex + 1));
  }

  private void endTransaction(Transaction transaction) {
    VerdictProducer<byte[], byte[]> client = producer.getClient();
    switch (script.intent()) {
      case COMMIT -> callCommit(() -> client.commitTransactionAsync(transaction));
      case ABORT ->
          awaitOutcome(
              Call.ABORT, context.createTimestamp(), client.abortTransactionAsync(transaction));
      case ABANDON -> context.incrementCounter("abandoned transactions");
    }
  }

  private void callCommit(Supplier<CompletableFuture<Outcome>> commit) {
    long startNanos = context.createTimestamp();

    context.recordEvent(new CommitCall(startNanos, checkout.id, number));
    awaitOutcome(Call.COMMIT, startNanos, commit.get());
  }

  private void awaitOutcome(Call call, long startNanos, CompletableFuture<Outcome> future) {
    context.handleCompletion(
        future,
        (outcome, failure) -> {
          if (outcome == null) {
            throw new AssertionError(call + " threw " + failure, failure);
          }
          if (api == Api.COMMIT_RECORDS) {
            handle = outcome.handle() instanceof KeyHandle ? outcome.handle() : null;
            endAttempt(call, startNanos, Replies.convertKeyOutcome(outcome));
          } else {
            endAttempt(call, startNanos, Replies.convertOutcome(outcome));
          }
        });
  }

  private void endAttempt(Call call, long startNanos, Reply reply) {
    producerResult = reply.result();
    if (reply.reason().equals(Unknown.Reason.FENCED.name()) && reply.result() == Result.REFUSED) {
      producer.markRetired();
    }
    recordAnswer(call, startNanos, reply);
    onEnd.accept(this);
  }

  void recordAnswer(Call call, long startNanos, Reply reply) {
    context.incrementCounter((call + " " + reply.result() + " " + reply.reason()).strip());
    boolean hasAllPositions = getPermanentRecordCount() == script.partitions().size();
    checkout.recordAnswer(
        new Answer(
            context.createTimestamp(),
            checkout.id,
            number,
            call,
            startNanos,
            reply.result(),
            reply.retried(),
            reply.winnerDigest(),
            hasAllPositions ? reply.positionDigest() : Answer.NO_DIGEST),
        call == Call.RESOLVE_KEY && reply.handle() instanceof KeyHandle);
  }
}
