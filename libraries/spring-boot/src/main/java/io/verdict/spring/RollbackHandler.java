package io.verdict.spring;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.springframework.core.log.LogAccessor;
import org.springframework.kafka.core.KafkaResourceHolder;
import org.springframework.kafka.listener.AbstractMessageListenerContainer;
import org.springframework.kafka.listener.AfterRollbackProcessor;
import org.springframework.kafka.listener.CommonErrorHandler;
import org.springframework.kafka.listener.ContainerProperties.EOSMode;
import org.springframework.kafka.listener.DeliveryAttemptAware;
import org.springframework.kafka.listener.ListenerUtils;
import org.springframework.kafka.listener.MessageListenerContainer;
import org.springframework.kafka.support.TopicPartitionOffset;
import org.springframework.kafka.transaction.KafkaAwareTransactionManager;
import org.springframework.transaction.TransactionStatus;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;

/**
 * Handles every failure of a transactional container, after its rollback. The application's error
 * handler and rollback processor get only a record's own failures. What they write commits in a new
 * transaction, because the listener's may be aborted, rollback-only, or hold partial output.
 */
final class RollbackHandler<K, V> implements AfterRollbackProcessor<K, V>, DeliveryAttemptAware {
  private static final LogAccessor LOGGER = new LogAccessor(RollbackHandler.class);

  private final AfterRollbackProcessor<K, V> processor;
  private final AbstractMessageListenerContainer<?, ?> owner;

  RollbackHandler(
      AfterRollbackProcessor<K, V> processor, AbstractMessageListenerContainer<?, ?> owner) {
    this.processor = processor;
    this.owner = owner;
  }

  @Override
  public void process(
      List<ConsumerRecord<K, V>> records,
      Consumer<K, V> consumer,
      MessageListenerContainer container,
      Exception exception,
      boolean recoverable,
      EOSMode eosMode) {
    Exception failure = VerdictErrorHandler.RollbackRequest.unwrapFailure(exception);
    runRecovery(
        records,
        consumer,
        failure,
        () -> {
          CommonErrorHandler handler = VerdictErrorHandler.findApplicationHandler(owner);
          if (handler == null || !runErrorHandler(handler, records, consumer, failure)) {
            runProcessor(
                () ->
                    processor.process(records, consumer, container, failure, recoverable, eosMode));
          }
        });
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
    Exception failure = VerdictErrorHandler.RollbackRequest.unwrapFailure(exception);
    List<ConsumerRecord<K, V>> allRecords = RecordLists.copyRecords(records);
    runRecovery(
        allRecords,
        consumer,
        failure,
        () ->
            runProcessor(
                () ->
                    processor.processBatch(
                        records, allRecords, consumer, container, failure, recoverable, eosMode)));
  }

  @Override
  public void clearThreadState() {
    processor.clearThreadState();
  }

  @Override
  public int deliveryAttempt(TopicPartitionOffset offset) {
    if (owner.getCommonErrorHandler() instanceof VerdictErrorHandler handler
        && handler.deliveryAttemptHeader()) {
      return handler.deliveryAttempt(offset);
    }
    return processor instanceof DeliveryAttemptAware aware ? aware.deliveryAttempt(offset) : 1;
  }

  /** Redelivers all {@code records} unless {@code recovery} runs and returns. */
  private void runRecovery(
      List<ConsumerRecord<K, V>> records,
      Consumer<K, V> consumer,
      Exception failure,
      Runnable recovery) {
    if (ExternalFailures.handleFailure(failure, owner)) {
      ExternalFailures.seekToRecords(records, consumer);
      return;
    }
    try {
      recovery.run();
    } catch (RuntimeException recoveryFailure) {
      LOGGER.error(recoveryFailure, "The recovery failed, so its records are redelivered");
      ExternalFailures.seekToRecords(records, consumer);
      ExternalFailures.handleFailure(recoveryFailure, owner);
    }
  }

  /** The container would begin this transaction itself, and not seek back if it fails. */
  private void runProcessor(Runnable call) {
    if (processor.isProcessInTransaction()) {
      new TransactionTemplate(getTransactionManager()).executeWithoutResult(status -> call.run());
    } else {
      call.run();
    }
  }

  /** Returns false if {@code handler} threw without a seek, which delegates to the processor. */
  private boolean runErrorHandler(
      CommonErrorHandler handler,
      List<ConsumerRecord<K, V>> records,
      Consumer<K, V> consumer,
      Exception failure) {
    return requireNonNull(
        new TransactionTemplate(getTransactionManager())
            .execute(status -> recoverRecord(handler, records, consumer, failure, status)));
  }

  private boolean recoverRecord(
      CommonErrorHandler handler,
      List<ConsumerRecord<K, V>> records,
      Consumer<K, V> consumer,
      Exception failure,
      TransactionStatus status) {
    ConsumerRecord<K, V> record = records.get(0);
    TopicPartition partition = new TopicPartition(record.topic(), record.partition());
    try {
      if (handler.seeksAfterHandling()) {
        handler.handleRemaining(failure, new ArrayList<>(records), consumer, owner);
      } else if (!handler.handleOne(failure, record, consumer, owner)) {
        status.setRollbackOnly();
        ExternalFailures.seekToRecords(records, consumer);
        return true;
      }
    } catch (RuntimeException handlerFailure) {
      LOGGER.debug(handlerFailure, "The error handler has not recovered the record");
      status.setRollbackOnly();
      if (ExternalFailures.handleFailure(handlerFailure, owner)) {
        ExternalFailures.seekToRecords(records, consumer);
      }
      return consumer.position(partition) <= record.offset();
    }
    ExternalFailures.seekToRecords(records.subList(1, records.size()), consumer);
    var holder =
        (KafkaResourceHolder<?, ?>)
            TransactionSynchronizationManager.getResource(
                getTransactionManager().getProducerFactory());
    requireNonNull(holder)
        .getProducer()
        .sendOffsetsToTransaction(
            Map.of(partition, ListenerUtils.createOffsetAndMetadata(owner, record.offset() + 1)),
            consumer.groupMetadata());
    return true;
  }

  private KafkaAwareTransactionManager<?, ?> getTransactionManager() {
    return (KafkaAwareTransactionManager<?, ?>)
        requireNonNull(ListenerForms.getTransactionManager(owner));
  }
}
