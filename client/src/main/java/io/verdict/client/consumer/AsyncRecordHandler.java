package io.verdict.client.consumer;

import java.util.concurrent.CompletionStage;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * A {@link RecordHandler} whose calls end when their stages complete. The consumer starts them all
 * on one thread, so they must not block. A failed stage is equivalent to a thrown exception.
 */
public interface AsyncRecordHandler<K, V> {
  /** See {@link RecordHandler#getIdempotencyKey}. */
  String getIdempotencyKey(ConsumerRecord<K, V> record);

  /** See {@link RecordHandler#processRecord}. The stage needs a timeout of its own. */
  CompletionStage<?> processRecord(ConsumerRecord<K, V> record) throws Exception;

  /** See {@link RecordHandler#reconcileRecord}. */
  CompletionStage<?> reconcileRecord(ConsumerRecord<K, V> record, ReconciliationCause cause)
      throws Exception;
}
