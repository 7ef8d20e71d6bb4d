package io.verdict.client.consumer;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Adapts a {@link RecordHandler}. It needs a {@link DeliveryTask} that is blocking. */
record BlockingHandler<K, V>(RecordHandler<K, V> delegate) implements AsyncRecordHandler<K, V> {
  @Override
  public String getIdempotencyKey(ConsumerRecord<K, V> record) {
    return delegate.getIdempotencyKey(record);
  }

  @Override
  public CompletionStage<?> processRecord(ConsumerRecord<K, V> record) throws Exception {
    delegate.processRecord(record);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletionStage<?> reconcileRecord(ConsumerRecord<K, V> record, ReconciliationCause cause)
      throws Exception {
    delegate.reconcileRecord(record, cause);
    return CompletableFuture.completedFuture(null);
  }
}
