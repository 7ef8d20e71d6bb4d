package io.verdict.client.metrics;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.verdict.client.Outcome;
import io.verdict.client.OutcomeProducer;
import io.verdict.client.RefusedException;
import io.verdict.client.Transaction;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Adds Micrometer metrics to a producer.
 *
 * <ul>
 *   <li>The timer {@code verdict.producer.commits} has the tags {@code outcome} and {@code reason}.
 *   <li>The counter {@code verdict.producer.refusals}, of {@code beginTransaction}, has {@code
 *       reason}.
 * </ul>
 */
public final class MeteredProducer<K, V> implements OutcomeProducer<K, V> {
  private final OutcomeProducer<K, V> delegate;
  private final MeterRegistry registry;
  private final Map<TimerKey, Timer> timers = new ConcurrentHashMap<>();

  private record TimerKey(String outcome, String reason) {}

  /** Closing this producer closes {@code delegate}. */
  public MeteredProducer(OutcomeProducer<K, V> delegate, MeterRegistry registry) {
    this.delegate = delegate;
    this.registry = registry;
  }

  @Override
  public Outcome commitRecords(
      String idempotencyKey,
      @Nullable Instant keyCreationTime,
      List<ProducerRecord<K, V>> records) {
    return recordOutcome(
        Timer.start(registry), delegate.commitRecords(idempotencyKey, keyCreationTime, records));
  }

  @Override
  public CompletableFuture<Outcome> commitRecordsAsync(
      String idempotencyKey,
      @Nullable Instant keyCreationTime,
      List<ProducerRecord<K, V>> records) {
    return recordOnCompletion(
        Timer.start(registry),
        delegate.commitRecordsAsync(idempotencyKey, keyCreationTime, records));
  }

  @Override
  public Transaction beginTransaction() {
    return countRefusal(() -> delegate.beginTransaction());
  }

  @Override
  public Transaction beginTransaction(String idempotencyKey) {
    return countRefusal(() -> delegate.beginTransaction(idempotencyKey));
  }

  @Override
  public Transaction beginTransaction(String idempotencyKey, Instant keyCreationTime) {
    return countRefusal(() -> delegate.beginTransaction(idempotencyKey, keyCreationTime));
  }

  @Override
  public void sendRecord(Transaction transaction, ProducerRecord<K, V> record) {
    delegate.sendRecord(transaction, record);
  }

  @Override
  public void sendOffsetsToTransaction(
      Transaction transaction,
      Map<TopicPartition, OffsetAndMetadata> offsets,
      ConsumerGroupMetadata groupMetadata) {
    delegate.sendOffsetsToTransaction(transaction, offsets, groupMetadata);
  }

  @Override
  public void flushTransaction(Transaction transaction) {
    delegate.flushTransaction(transaction);
  }

  @Override
  public CompletableFuture<Void> flushTransactionAsync(Transaction transaction) {
    return delegate.flushTransactionAsync(transaction);
  }

  @Override
  public Outcome commitTransaction(Transaction transaction) {
    return recordOutcome(Timer.start(registry), delegate.commitTransaction(transaction));
  }

  @Override
  public CompletableFuture<Outcome> commitTransactionAsync(Transaction transaction) {
    return recordOnCompletion(Timer.start(registry), delegate.commitTransactionAsync(transaction));
  }

  @Override
  public Outcome abortTransaction(Transaction transaction) {
    return delegate.abortTransaction(transaction);
  }

  @Override
  public void close(Duration timeout) {
    delegate.close(timeout);
  }

  @Override
  public void close() {
    delegate.close();
  }

  private Transaction countRefusal(Supplier<Transaction> begin) {
    try {
      return begin.get();
    } catch (RefusedException refusal) {
      registry
          .counter(
              "verdict.producer.refusals",
              "reason",
              refusal.getReason().name().toLowerCase(Locale.ROOT))
          .increment();
      throw refusal;
    }
  }

  private CompletableFuture<Outcome> recordOnCompletion(
      Timer.Sample sample, CompletableFuture<Outcome> call) {
    return call.thenApply(outcome -> recordOutcome(sample, outcome));
  }

  private Outcome recordOutcome(Timer.Sample sample, Outcome outcome) {
    TimerKey key =
        outcome.match(
            committed -> new TimerKey("committed", committed.duplicate() ? "duplicate" : "none"),
            aborted -> new TimerKey("aborted", aborted.reason().name()),
            unknown -> new TimerKey("unknown", unknown.reason().name()));
    try {
      sample.stop(timers.computeIfAbsent(key, this::registerTimer));
    } catch (RuntimeException failure) {
      // An exception would make a commit look failed.
      LoggerFactory.getLogger(MeteredProducer.class)
          .warn("Cannot record verdict.producer.commits", failure);
    }
    return outcome;
  }

  private Timer registerTimer(TimerKey key) {
    return registry.timer(
        "verdict.producer.commits",
        "outcome",
        key.outcome(),
        "reason",
        key.reason().toLowerCase(Locale.ROOT));
  }
}
