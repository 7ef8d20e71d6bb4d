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
import org.springframework.kafka.listener.AbstractMessageListenerContainer;
import org.springframework.kafka.listener.ContainerProperties.EOSMode;
import org.springframework.kafka.listener.DefaultAfterRollbackProcessor;
import org.springframework.kafka.listener.ListenerExecutionFailedException;
import org.springframework.kafka.listener.MessageListenerContainer;
import org.springframework.kafka.listener.adapter.KafkaBackoffAwareMessageListenerAdapter;
import org.springframework.transaction.CannotCreateTransactionException;
import org.springframework.util.backoff.BackOff;

/**
 * Redelivers a record without a limit while the cluster refuses or aborts its transactions. Spring
 * skips a record after ten failures; here only the listener's and the record's own failures count.
 */
public class VerdictAfterRollbackProcessor<K, V> extends DefaultAfterRollbackProcessor<K, V> {
  private final boolean hasRecoverer;

  /** Treats the listener's own failures as Spring does by default. */
  public VerdictAfterRollbackProcessor() {
    hasRecoverer = false;
  }

  /** {@code recoverer} and {@code backOff} apply to the listener's own failures. */
  public VerdictAfterRollbackProcessor(
      @Nullable BiConsumer<ConsumerRecord<?, ?>, Exception> recoverer, BackOff backOff) {
    super(recoverer, backOff);
    hasRecoverer = recoverer != null;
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
      if (recoverable
          && !hasRecoverer
          && !records.isEmpty()
          && container instanceof AbstractMessageListenerContainer<?, ?> configurable) {
        recoverSkippedRecord(records, consumer, configurable, exception);
      }
    }
  }

  /**
   * The future of a rolled-back call is ignored, so it cannot send a skipped record to its retry
   * topic. Runs the error handler before any later record, which a seek would otherwise repeat.
   */
  private static void recoverSkippedRecord(
      List<? extends ConsumerRecord<?, ?>> records,
      Consumer<?, ?> consumer,
      AbstractMessageListenerContainer<?, ?> container,
      Exception exception) {
    ConsumerRecord<?, ?> record = records.get(0);
    Object listener = container.getContainerProperties().getMessageListener();
    var manager = container.getContainerProperties().getKafkaAwareTransactionManager();
    var handler = container.getCommonErrorHandler();
    if (manager == null
        || handler == null
        || !(listener instanceof KafkaBackoffAwareMessageListenerAdapter)
        || !AsyncAcknowledgments.returnsFuture(listener)
        || hasCause(exception, ListenerExecutionFailedException.class) // The handler has seen it.
        || AsyncAcknowledgments.isRedelivered(record, consumer)) {
      return;
    }
    boolean isRecovered = false;
    try {
      isRecovered =
          RecoveryTransactions.runInNewTransaction(
              manager,
              record,
              consumer,
              container,
              () -> handler.handleOne(exception, record, consumer, container));
    } finally {
      if (!isRecovered) {
        ClusterFailures.redeliverRecords(records, consumer, container);
      }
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
    AsyncAcknowledgments.discardRecords(records, consumer, container);
    List<ConsumerRecord<K, V>> allRecords = new ArrayList<>();
    records.forEach(allRecords::add);
    super.processBatch(records, allRecords, consumer, container, exception, recoverable, eosMode);
  }

  private static boolean isRedelivered(Exception exception) {
    // Without a transaction, the listener has not even seen the record.
    return exception instanceof CannotCreateTransactionException
        || ClusterFailures.isClusterFailure(exception)
        || hasCause(exception, TimeoutException.class);
  }

  private static boolean hasCause(Exception exception, Class<? extends Throwable> causeType) {
    return Stream.<Throwable>iterate(exception, Objects::nonNull, Throwable::getCause)
        .anyMatch(causeType::isInstance);
  }
}
