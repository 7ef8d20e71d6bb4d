package io.verdict.spring;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.springframework.kafka.listener.ContainerProperties.EOSMode;
import org.springframework.kafka.listener.DefaultAfterRollbackProcessor;
import org.springframework.kafka.listener.MessageListenerContainer;
import org.springframework.transaction.CannotCreateTransactionException;
import org.springframework.util.backoff.BackOff;

/**
 * Redelivers a record without a limit while the cluster refuses or aborts its transactions. Spring
 * skips a record after ten failures; here only the listener's and the record's own failures count.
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
      @Nullable MessageListenerContainer container,
      Exception exception,
      boolean recoverable,
      EOSMode eosMode) {
    ListenerCall call = ListenerCall.getCurrentCall();
    if (call.hasRetainedRecords()) {
      return; // A seek would deliver them a second time.
    }
    AsyncAcknowledgments.discardRecords(records, consumer, container);
    if (!records.isEmpty() && records.get(0).equals(call.recoveredRecord)) {
      ClusterFailures.seekToRecords(records.subList(1, records.size()), consumer);
    } else if (isRedelivered(exception)) {
      ClusterFailures.redeliverRecords(records, consumer, container);
    } else {
      super.process(records, consumer, container, exception, recoverable, eosMode);
    }
  }

  /** Spring Kafka 4 passes an empty {@code recordList} if the listener takes the whole poll. */
  @Override
  public void processBatch(
      ConsumerRecords<K, V> records,
      List<ConsumerRecord<K, V>> recordList,
      Consumer<K, V> consumer,
      @Nullable MessageListenerContainer container,
      Exception exception,
      boolean recoverable,
      EOSMode eosMode) {
    List<ConsumerRecord<K, V>> allRecords = new ArrayList<>();
    records.forEach(allRecords::add);
    super.processBatch(records, allRecords, consumer, container, exception, recoverable, eosMode);
  }

  private static boolean isRedelivered(Exception exception) {
    // Without a transaction, the listener has not even seen the record.
    return exception instanceof CannotCreateTransactionException
        || ClusterFailures.isClusterFailure(exception)
        || Stream.<Throwable>iterate(exception, Objects::nonNull, Throwable::getCause)
            .anyMatch(TimeoutException.class::isInstance);
  }
}
