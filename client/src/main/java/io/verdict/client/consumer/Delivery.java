package io.verdict.client.consumer;

import io.verdict.client.Outcome;
import io.verdict.client.OutcomeProducer;
import io.verdict.client.OutcomeResolver;
import io.verdict.client.RefusedException;
import io.verdict.client.Transaction;
import io.verdict.client.Unknown;
import io.verdict.client.VerdictException;
import io.verdict.client.consumer.ReconciliationCause.Reason;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.Limits;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** One polled record, from its claim to its handler's return. One thread at a time uses it. */
final class Delivery<K, V> {
  /** Far less than the default resolve window, for which a claim outlives the key retention. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofHours(1);

  private sealed interface State {}

  private record Unclaimed(String key) implements State {}

  /** No further attempt starts before this one is resolved, so a duplicate key is never its own. */
  private record InDoubt(String key, Handle handle) implements State {}

  private record Claimed() implements State {}

  private record Unreconciled(ReconciliationCause cause) implements State {}

  private record Completed() implements State {}

  private final ConsumerRecord<K, V> record;
  private final RecordHandler<K, V> handler;
  private final boolean wasCompleted;
  private State state;

  /** {@code range} is null unless it contains {@code record}. */
  Delivery(
      ConsumerRecord<K, V> record,
      RecordHandler<K, V> handler,
      @Nullable CompletedRange range,
      @Nullable Exception deserializationFailure) {
    this.record = record;
    this.handler = handler;
    wasCompleted = range != null;
    // A range without an identity may be that of other records, so the claim still decides.
    if (range != null && range.identity() != null) {
      state = new Completed();
      return;
    }
    if (deserializationFailure != null) {
      state = createUnreconciled(Reason.INVALID_KEY, deserializationFailure);
      return;
    }
    try {
      String key = handler.getIdempotencyKey(record);
      Limits.checkKey("idempotencyKey", key);
      state = new Unclaimed(key);
    } catch (Exception failure) {
      state = createUnreconciled(Reason.INVALID_KEY, failure);
    }
  }

  boolean isClaimDecided() {
    return !(state instanceof Unclaimed || state instanceof InDoubt);
  }

  /** Makes one attempt to commit the key, or to resolve the previous attempt. */
  CompletableFuture<Void> advanceClaim(
      OutcomeProducer<?, ?> producer, OutcomeResolver resolver, TopicEpochs topicEpochs) {
    if (state instanceof InDoubt inDoubt) {
      return resolver
          .resolveOutcomeAsync(inDoubt.handle())
          .thenAccept(outcome -> applyOutcome(inDoubt.key(), outcome))
          .exceptionally(this::applyResolveFailure);
    }
    if (state instanceof Unclaimed unclaimed) {
      try {
        Transaction transaction =
            producer.beginTransaction(unclaimed.key(), getEarliestClaimTime(topicEpochs));
        return producer
            .commitTransactionAsync(transaction)
            .thenAccept(outcome -> applyOutcome(unclaimed.key(), outcome));
      } catch (RefusedException refusal) {
        if (!refusal.isRetriable()) {
          throw refusal;
        }
      }
    }
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Requires that the claim is decided. After an exception, another call retries the
   * reconciliation.
   */
  void callHandler() {
    if (state instanceof Claimed) {
      // Set first, so that not even an Error can lead to a second call.
      state = createUnreconciled(Reason.PROCESSING_FAILED, null);
      try {
        handler.processRecord(record);
        state = new Completed();
      } catch (Exception failure) {
        state = createUnreconciled(Reason.PROCESSING_FAILED, failure);
        restoreInterrupt(failure);
      }
    }
    if (state instanceof Unreconciled unreconciled) {
      ReconciliationCause cause = unreconciled.cause();
      if (cause.reason() == Reason.PROCESSING_FAILED || !wasCompleted) {
        reconcileRecord(cause);
      }
      state = new Completed();
    }
  }

  /**
   * No claim precedes its record, but a timestamp may be missing, or ahead even of a later loss.
   */
  private Instant getEarliestClaimTime(TopicEpochs topicEpochs) {
    Instant timestamp = Instant.ofEpochMilli(Math.max(0, record.timestamp()));
    return timestamp.isAfter(Instant.now().plus(MAX_CLOCK_SKEW)) || topicEpochs.precedesLoss(record)
        ? Instant.EPOCH
        : timestamp;
  }

  private void reconcileRecord(ReconciliationCause cause) {
    try {
      handler.reconcileRecord(record, cause);
    } catch (Exception failure) {
      restoreInterrupt(failure);
      throw new KafkaException(
          "reconcileRecord failed for offset %d of %s-%d"
              .formatted(record.offset(), record.topic(), record.partition()),
          failure);
    }
  }

  private void applyOutcome(String key, Outcome outcome) {
    state =
        outcome.<State>match(
            committed -> new Claimed(),
            aborted ->
                switch (aborted.reason()) {
                  case DUPLICATE_KEY -> createUnreconciled(Reason.ALREADY_CLAIMED, null);
                  case KEY_CLOSED -> createUnreconciled(Reason.KEY_CLOSED, null);
                  default -> new Unclaimed(key);
                },
            unknown ->
                switch (unknown.reason()) {
                  case EXPIRED, OUTCOME_LOST -> createUnreconciled(Reason.CLAIM_UNVERIFIABLE, null);
                  default -> new InDoubt(key, unknown.handle());
                });
    if (outcome instanceof Unknown unknown && unknown.reason() == Unknown.Reason.REJECTED) {
      throw new KafkaException("Cannot claim key '%s': %s".formatted(key, unknown.detail()));
    }
  }

  private @Nullable Void applyResolveFailure(Throwable failure) {
    if (!(failure.getCause() instanceof VerdictException cause)) {
      throw new CompletionException(failure.getCause());
    }
    if (cause.getErrorCode() == ErrorCode.OUTCOME_LOST) {
      state = createUnreconciled(Reason.CLAIM_UNVERIFIABLE, null);
    } else if (!cause.isRetriable()) {
      throw cause;
    }
    return null;
  }

  private static State createUnreconciled(Reason reason, @Nullable Exception failure) {
    return new Unreconciled(new ReconciliationCause(reason, failure));
  }

  private static void restoreInterrupt(Exception failure) {
    if (failure instanceof InterruptedException) {
      Thread.currentThread().interrupt();
    }
  }
}
