package io.verdict.spring;

import java.util.Collection;
import java.util.List;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.springframework.core.log.LogAccessor;
import org.springframework.kafka.KafkaException;
import org.springframework.kafka.listener.AbstractMessageListenerContainer;
import org.springframework.kafka.listener.CommonErrorHandler;
import org.springframework.kafka.listener.DefaultAfterRollbackProcessor;
import org.springframework.kafka.listener.DefaultErrorHandler;
import org.springframework.kafka.listener.MessageListenerContainer;
import org.springframework.kafka.support.TopicPartitionOffset;

/**
 * Passes only a record's own failures to the container's error handler, which would otherwise skip
 * or recover a record because of an outage, a missing topic or a missing permission.
 */
public final class VerdictErrorHandler implements CommonErrorHandler {
  private static final LogAccessor LOGGER = new LogAccessor(VerdictErrorHandler.class);

  /** Stands for a transactional container's missing handler. It gets no record's failure. */
  private static final CommonErrorHandler NO_HANDLER =
      new CommonErrorHandler() {
        @Override
        public void handleOtherException(
            Exception failure,
            Consumer<?, ?> consumer,
            MessageListenerContainer container,
            boolean batchListener) {
          LOGGER.error(failure, "The consumer has failed");
        }
      };

  private final CommonErrorHandler delegate;
  private final MessageListenerContainer owner;

  private VerdictErrorHandler(CommonErrorHandler delegate, MessageListenerContainer owner) {
    this.delegate = delegate;
    this.owner = owner;
  }

  /**
   * Wraps the error handler, the rollback processor and the rebalance listener of a configured
   * {@code container} before it starts. Without transactions or a handler, the container stops
   * instead of skipping a record. Idempotent.
   *
   * @throws IllegalStateException if its listener could skip or repeat records
   */
  public static void installHandler(AbstractMessageListenerContainer<?, ?> container) {
    ListenerForms.findDefect(container)
        .ifPresent(
            defect -> {
              throw new IllegalStateException(defect);
            });
    installRollbackHandler(container);
    CommonErrorHandler handler = findApplicationHandler(container);
    if (handler == null && !ListenerForms.isTransactional(container)) {
      handler = new DefaultErrorHandler(ExternalFailures.createStoppingRecoverer(container));
    }
    if (handler != null) {
      container.setCommonErrorHandler(new VerdictErrorHandler(handler, container));
    }
  }

  /** Returns the handler of {@code container}'s failed records, without this class's wrapper. */
  static @Nullable CommonErrorHandler findApplicationHandler(
      AbstractMessageListenerContainer<?, ?> container) {
    CommonErrorHandler handler = container.getCommonErrorHandler();
    if (handler instanceof VerdictErrorHandler wrapper) {
      return wrapper.delegate == NO_HANDLER ? null : wrapper.delegate;
    }
    return handler;
  }

  static <K, V> void installRollbackHandler(AbstractMessageListenerContainer<K, V> container) {
    LostPartitionPauser.installPauser(container.getContainerProperties());
    PollGuard.installGuard(container);
    if (container.getCommonErrorHandler() == null && ListenerForms.isTransactional(container)) {
      // Only an error handler learns of a failure outside the listener.
      container.setCommonErrorHandler(new VerdictErrorHandler(NO_HANDLER, container));
    }
    if (container.getAfterRollbackProcessor() instanceof UnsetRollbackProcessor) {
      container.setAfterRollbackProcessor(
          new DefaultAfterRollbackProcessor<>(ExternalFailures.createStoppingRecoverer(container)));
    }
    if (!(container.getAfterRollbackProcessor() instanceof RollbackHandler)) {
      container.setAfterRollbackProcessor(
          new RollbackHandler<>(container.getAfterRollbackProcessor(), container));
    }
  }

  /** Returns whether no handler or processor of {@code container} counts external failures. */
  static boolean isInstalled(AbstractMessageListenerContainer<?, ?> container) {
    CommonErrorHandler handler = container.getCommonErrorHandler();
    if (!ListenerForms.isTransactional(container)) {
      return handler instanceof VerdictErrorHandler && findApplicationHandler(container) != null;
    }
    Object processor = container.getAfterRollbackProcessor();
    return processor instanceof RollbackHandler
        ? handler == null || handler instanceof VerdictErrorHandler
        : handler == null && processor instanceof VerdictAfterRollbackProcessor;
  }

  @Override
  public boolean handleOne(
      Exception failure,
      ConsumerRecord<?, ?> record,
      Consumer<?, ?> consumer,
      MessageListenerContainer container) {
    if (ExternalFailures.handleFailure(failure, container)) {
      return false;
    }
    boolean isRecovered = delegate.handleOne(failure, record, consumer, container);
    if (!isRecovered) {
      ExternalFailures.checkRecoverySend(failure, container);
    }
    return isRecovered;
  }

  @Override
  public void handleRemaining(
      Exception failure,
      List<ConsumerRecord<?, ?>> records,
      Consumer<?, ?> consumer,
      MessageListenerContainer container) {
    if (ListenerForms.isTransactional(container)) {
      // The container has drained its poll into records, and gives its processor only the first.
      ExternalFailures.seekToRecords(records.subList(1, records.size()), consumer);
      throw new RollbackRequest(failure);
    }
    if (ExternalFailures.handleFailure(failure, container)) {
      ExternalFailures.seekToRecords(records, consumer);
      // After a normal return, the container would commit the record's offset.
      throw new KafkaException("The record is redelivered", KafkaException.Level.WARN, failure);
    }
    try {
      delegate.handleRemaining(failure, records, consumer, container);
    } catch (RuntimeException redelivery) {
      ExternalFailures.checkRecoverySend(failure, container);
      throw redelivery;
    }
  }

  @Override
  public void handleOtherException(
      Exception failure,
      Consumer<?, ?> consumer,
      MessageListenerContainer container,
      boolean batchListener) {
    PollGuard.stopIfRecordsMayBeDropped(failure, container);
    delegate.handleOtherException(failure, consumer, container, batchListener);
  }

  /** A batch listener has transactions, and no handler of the application. */
  @Override
  public void handleBatch(
      Exception failure,
      ConsumerRecords<?, ?> records,
      Consumer<?, ?> consumer,
      MessageListenerContainer container,
      Runnable invokeListener) {
    throw new RollbackRequest(failure);
  }

  /** The container ignores an exception of {@link #handleOne}, and would commit. */
  @Override
  public boolean seeksAfterHandling() {
    return ListenerForms.isTransactional(owner) || delegate.seeksAfterHandling();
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

  /** Rolls back the container's transaction, and leaves the failure to {@link RollbackHandler}. */
  static final class RollbackRequest extends KafkaException {
    private static final long serialVersionUID = 1;

    private final Exception failure;

    RollbackRequest(Exception failure) {
      super("The listener failed", Level.DEBUG, failure);
      this.failure = failure;
    }

    static Exception unwrapFailure(Exception exception) {
      return exception instanceof RollbackRequest request ? request.failure : exception;
    }
  }
}
