package io.verdict.client;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The transaction calls of {@link VerdictProducer}, which documents them. Depend on this interface
 * to substitute a {@link MockVerdictProducer} in tests, or to add metrics.
 */
public interface OutcomeProducer<K, V> extends AutoCloseable {
  default Outcome commitRecords(String idempotencyKey, List<ProducerRecord<K, V>> records) {
    return commitRecords(idempotencyKey, null, records);
  }

  Outcome commitRecords(
      String idempotencyKey, @Nullable Instant keyCreationTime, List<ProducerRecord<K, V>> records);

  default CompletableFuture<Outcome> commitRecordsAsync(
      String idempotencyKey, List<ProducerRecord<K, V>> records) {
    return commitRecordsAsync(idempotencyKey, null, records);
  }

  CompletableFuture<Outcome> commitRecordsAsync(
      String idempotencyKey, @Nullable Instant keyCreationTime, List<ProducerRecord<K, V>> records);

  Transaction beginTransaction();

  Transaction beginTransaction(String idempotencyKey);

  Transaction beginTransaction(String idempotencyKey, Instant keyCreationTime);

  void sendRecord(Transaction transaction, ProducerRecord<K, V> record);

  void sendOffsetsToTransaction(
      Transaction transaction,
      Map<TopicPartition, OffsetAndMetadata> offsets,
      ConsumerGroupMetadata groupMetadata);

  void flushTransaction(Transaction transaction);

  CompletableFuture<Void> flushTransactionAsync(Transaction transaction);

  Outcome commitTransaction(Transaction transaction);

  CompletableFuture<Outcome> commitTransactionAsync(Transaction transaction);

  Outcome abortTransaction(Transaction transaction);

  void close(Duration timeout);

  @Override
  void close();
}
