package io.verdict.client.consumer;

import org.apache.kafka.clients.consumer.ConsumerRecord;

/** The application's part of an {@link AtMostOnceConsumer}. */
public interface RecordHandler<K, V> {
  /**
   * Names the record's side effect, such as {@code "charge:" + orderId}. The result must be the
   * same at every delivery. Keys are cluster-wide, so it must differ from the key that committed
   * the order.
   */
  String getIdempotencyKey(ConsumerRecord<K, V> record);

  /**
   * Performs the side effect. Across all consumers, this is called at most once per key, apart from
   * the calls that throw {@link CallNotSentException}.
   */
  void processRecord(ConsumerRecord<K, V> record) throws Exception;

  /**
   * Durably notes a record whose side effect may or may not have happened. This may be called
   * repeatedly for one record, and is retried if it throws.
   *
   * <p>Do not perform the side effect here: a consumer that was paused may still be about to.
   */
  void reconcileRecord(ConsumerRecord<K, V> record, ReconciliationCause cause) throws Exception;
}
