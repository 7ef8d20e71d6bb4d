package io.verdict.spring;

import java.util.List;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.jspecify.annotations.Nullable;
import org.springframework.kafka.listener.ContainerProperties.EOSMode;
import org.springframework.kafka.listener.DefaultAfterRollbackProcessor;
import org.springframework.kafka.listener.MessageListenerContainer;
import org.springframework.util.backoff.BackOff;

/**
 * Counts only a record's own failures towards Spring's limit of attempts. It is unnecessary in a
 * container that the starter or {@link VerdictErrorHandler#installHandler} has configured.
 */
public class VerdictAfterRollbackProcessor<K, V> extends DefaultAfterRollbackProcessor<K, V> {
  /** Treats the listener's own failures as Spring does by default. */
  public VerdictAfterRollbackProcessor() {}

  /** {@code recoverer} and {@code backOff} apply to the listener's own failures. */
  public VerdictAfterRollbackProcessor(
      @Nullable BiConsumer<ConsumerRecord<?, ?>, Exception> recoverer, BackOff backOff) {
    super(recoverer, backOff);
  }

  @Override
  public void process(
      List<ConsumerRecord<K, V>> records,
      Consumer<K, V> consumer,
      MessageListenerContainer container,
      Exception exception,
      boolean recoverable,
      EOSMode eosMode) {
    if (ExternalFailures.handleFailure(exception, container)) {
      ExternalFailures.seekToRecords(records, consumer);
    } else {
      super.process(records, consumer, container, exception, recoverable, eosMode);
    }
  }

  /** Spring Kafka 4.0 passes an empty {@code recordList} if the listener takes the whole poll. */
  @Override
  public void processBatch(
      ConsumerRecords<K, V> records,
      List<ConsumerRecord<K, V>> recordList,
      Consumer<K, V> consumer,
      MessageListenerContainer container,
      Exception exception,
      boolean recoverable,
      EOSMode eosMode) {
    List<ConsumerRecord<K, V>> allRecords = RecordLists.copyRecords(records);
    super.processBatch(records, allRecords, consumer, container, exception, recoverable, eosMode);
  }
}
