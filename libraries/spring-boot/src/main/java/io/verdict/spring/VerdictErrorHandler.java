package io.verdict.spring;

import static io.verdict.spring.ClusterFailures.isClusterFailure;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.springframework.kafka.KafkaException;
import org.springframework.kafka.listener.AbstractMessageListenerContainer;
import org.springframework.kafka.listener.BatchMessageListener;
import org.springframework.kafka.listener.CommonErrorHandler;
import org.springframework.kafka.listener.ContainerProperties;
import org.springframework.kafka.listener.ContainerProperties.AckMode;
import org.springframework.kafka.listener.DefaultErrorHandler;
import org.springframework.kafka.listener.FailedBatchProcessor;
import org.springframework.kafka.listener.MessageListenerContainer;
import org.springframework.kafka.support.TopicPartitionOffset;
import org.springframework.transaction.CannotCreateTransactionException;
import org.springframework.util.backoff.FixedBackOff;

/**
 * Redelivers records after the cluster's failures, and passes all others to the container's own
 * error handler. That handler runs before a rollback processor, and would skip or recover a record
 * because of an outage.
 */
public final class VerdictErrorHandler implements CommonErrorHandler {
  private final CommonErrorHandler delegate;
  private final boolean isContainerTransactional;
  private final BatchProcessor batchProcessor = new BatchProcessor();

  private VerdictErrorHandler(CommonErrorHandler delegate, boolean isContainerTransactional) {
    this.isContainerTransactional = isContainerTransactional;
    this.delegate = delegate;
  }

  /**
   * Wraps the error handler of a configured {@code container} before it starts, and its listener if
   * that acknowledges asynchronously. Idempotent.
   */
  public static void installHandler(AbstractMessageListenerContainer<?, ?> container) {
    ContainerProperties properties = container.getContainerProperties();
    AttemptListeners.wrapListener(properties);
    // MANUAL_IMMEDIATE sends an acknowledgment to the transaction, not through the consumer.
    if (isTransactional(container)
        && properties.getMessageListener() instanceof BatchMessageListener
        && properties.getAckMode() != AckMode.MANUAL_IMMEDIATE
        && AsyncAcknowledgments.usesAsyncAcks(properties)) {
      ListenerCall.deferBatchAcknowledgments(container);
    }
    CommonErrorHandler handler = container.getCommonErrorHandler();
    if (handler == null && !isTransactional(container)) {
      handler = new DefaultErrorHandler(); // As the container would choose when it starts.
    }
    if (handler != null && !(handler instanceof VerdictErrorHandler)) {
      container.setCommonErrorHandler(new VerdictErrorHandler(handler, isTransactional(container)));
      if (!isTransactional(container)) {
        ListenerCall.trackBatches(container);
      } else if (!handler.seeksAfterHandling()) {
        ListenerCall.trackRecordFailures(container);
      }
    }
  }

  @Override
  public boolean handleOne(
      Exception failure,
      ConsumerRecord<?, ?> record,
      Consumer<?, ?> consumer,
      MessageListenerContainer container) {
    if (AsyncAcknowledgments.isSupersededFailure(record)) {
      return true;
    }
    if (isClusterFailure(failure)) {
      if (!AsyncAcknowledgments.isHandlingFailedFuture()) {
        AsyncAcknowledgments.discardRecords(List.of(record), consumer, container);
      }
      ClusterFailures.awaitBackoff(container);
      return false;
    }
    boolean isRecovered = false;
    try {
      isRecovered =
          RecoveryTransactions.runHandler(
              record,
              consumer,
              container,
              () -> delegate.handleOne(failure, record, consumer, container));
      return isRecovered;
    } catch (RuntimeException recoveryFailure) {
      if (isClusterFailure(recoveryFailure)) {
        ClusterFailures.awaitBackoff(container);
      }
      throw recoveryFailure;
    } finally {
      if (!isRecovered) {
        ListenerCall.getCurrentCall().markRecordsRetained();
      }
    }
  }

  @Override
  public void handleRemaining(
      Exception failure,
      List<ConsumerRecord<?, ?>> records,
      Consumer<?, ?> consumer,
      MessageListenerContainer container) {
    if (!records.isEmpty() && AsyncAcknowledgments.isSupersededFailure(records.get(0))) {
      // After a normal return, Spring Kafka 4.2 can seek past the record as if it were recovered.
      throw new KafkaException(
          "The future of a superseded delivery failed", KafkaException.Level.WARN, failure);
    }
    if (isClusterFailure(failure)) {
      throw redeliverRecords(failure, records, consumer, container);
    }
    if (records.isEmpty()) {
      delegate.handleRemaining(failure, records, consumer, container);
      return;
    }
    try {
      RecoveryTransactions.runHandler(
          records.get(0),
          consumer,
          container,
          () -> {
            delegate.handleRemaining(failure, records, consumer, container);
            return true;
          });
    } catch (CannotCreateTransactionException refusal) {
      throw redeliverRecords(refusal, records, consumer, container);
    }
  }

  @Override
  public void handleBatch(
      Exception failure,
      ConsumerRecords<?, ?> records,
      Consumer<?, ?> consumer,
      MessageListenerContainer container,
      Runnable invokeListener) {
    if (!isClusterFailure(failure)) {
      try {
        delegate.handleBatch(failure, records, consumer, container, guardListener(invokeListener));
      } catch (RetryAbandonment abandonment) {
        handleBatch(abandonment.failure, records, consumer, container, invokeListener);
      }
    } else if (isTransactional(container) || isFirstTransactionAborted()) {
      throw redeliverRecords(failure, records, consumer, container);
    } else {
      AsyncAcknowledgments.discardRecords(records, consumer, container);
      batchProcessor.redeliverFromFailedRecord(failure, records, consumer, container);
    }
  }

  @Override
  public <K, V> ConsumerRecords<K, V> handleBatchAndReturnRemaining(
      Exception failure,
      ConsumerRecords<?, ?> records,
      Consumer<?, ?> consumer,
      MessageListenerContainer container,
      Runnable invokeListener) {
    if (isClusterFailure(failure)) {
      handleBatch(failure, records, consumer, container, invokeListener);
      return ConsumerRecords.empty();
    }
    try {
      return delegate.handleBatchAndReturnRemaining(
          failure, records, consumer, container, guardListener(invokeListener));
    } catch (RetryAbandonment abandonment) {
      return handleBatchAndReturnRemaining(
          abandonment.failure, records, consumer, container, invokeListener);
    }
  }

  @Override
  public void handleOtherException(
      Exception failure,
      Consumer<?, ?> consumer,
      MessageListenerContainer container,
      boolean batchListener) {
    delegate.handleOtherException(failure, consumer, container, batchListener);
  }

  /** A rollback seeks, so records that the container also retained would be processed twice. */
  @Override
  public boolean seeksAfterHandling() {
    return (isContainerTransactional && ListenerCall.getCurrentCall().hasClusterFailure)
        || delegate.seeksAfterHandling();
  }

  @Override
  public boolean deliveryAttemptHeader() {
    return delegate.deliveryAttemptHeader();
  }

  @Override
  public int deliveryAttempt(TopicPartitionOffset offset) {
    return delegate.deliveryAttempt(offset);
  }

  @Override
  public void clearThreadState() {
    batchProcessor.clearThreadState();
    delegate.clearThreadState();
  }

  @Override
  public boolean isAckAfterHandle() {
    return delegate.isAckAfterHandle();
  }

  @Override
  public void setAckAfterHandle(boolean ack) {
    delegate.setAckAfterHandle(ack);
  }

  @Override
  public void onPartitionsAssigned(
      Consumer<?, ?> consumer, Collection<TopicPartition> partitions, Runnable publishPause) {
    delegate.onPartitionsAssigned(consumer, partitions, publishPause);
  }

  @SuppressWarnings({"deprecation", "removal"}) // The container still reads both properties.
  private static boolean isTransactional(MessageListenerContainer container) {
    ContainerProperties properties = container.getContainerProperties();
    return properties.getKafkaAwareTransactionManager() != null
        || properties.getTransactionManager() != null;
  }

  /** Returns the exception that keeps the container from committing the records' offsets. */
  private static KafkaException redeliverRecords(
      Exception failure,
      Iterable<? extends ConsumerRecord<?, ?>> records,
      Consumer<?, ?> consumer,
      MessageListenerContainer container) {
    if (!AsyncAcknowledgments.isHandlingFailedFuture()) {
      AsyncAcknowledgments.discardRecords(records, consumer, container);
      ClusterFailures.redeliverRecords(records, consumer, container);
    } else if (!AsyncAcknowledgments.isRedelivered(records.iterator().next(), consumer)) {
      ClusterFailures.redeliverRecords(records, consumer, container);
    }
    return new KafkaException(
        "The cluster refused or aborted a transaction, so its input is redelivered",
        KafkaException.Level.WARN,
        failure);
  }

  /** If so, the rollback has also undone the records before one that the listener names. */
  private static boolean isFirstTransactionAborted() {
    ListenerCall call = ListenerCall.getCurrentCall();
    return call.hasBegunTransaction && !call.hasCommittedTransaction;
  }

  private static Runnable guardListener(Runnable invokeListener) {
    return () -> {
      try {
        invokeListener.run();
      } catch (RuntimeException failure) {
        if (isClusterFailure(failure)) {
          throw new RetryAbandonment(failure);
        }
        throw failure;
      }
    };
  }

  /**
   * Ends the delegate's repetitions of a batch, which count every {@link Exception} as an attempt.
   */
  private static final class RetryAbandonment extends Error {
    private static final long serialVersionUID = 1;

    private final RuntimeException failure;

    RetryAbandonment(RuntimeException failure) {
      super(failure);
      this.failure = failure;
    }
  }

  /** Does not repeat the records before the one that a listener's exception names, if any. */
  private static final class BatchProcessor extends FailedBatchProcessor {
    BatchProcessor() {
      super(
          null,
          new FixedBackOff(ClusterFailures.RETRY_BACKOFF_MILLIS, FixedBackOff.UNLIMITED_ATTEMPTS),
          new CommonErrorHandler() {
            @Override
            public void handleBatch(
                Exception failure,
                ConsumerRecords<?, ?> records,
                Consumer<?, ?> consumer,
                MessageListenerContainer container,
                Runnable invokeListener) {
              throw redeliverRecords(failure, records, consumer, container);
            }
          });
      setClassifications(Map.of(), true); // No wrapping exception prevents a retry.
    }

    void redeliverFromFailedRecord(
        Exception failure,
        ConsumerRecords<?, ?> records,
        Consumer<?, ?> consumer,
        MessageListenerContainer container) {
      doHandle(failure, records, consumer, container, () -> {});
    }
  }
}
