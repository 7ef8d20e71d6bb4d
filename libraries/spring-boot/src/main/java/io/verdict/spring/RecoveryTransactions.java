package io.verdict.spring;

import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.springframework.kafka.core.KafkaResourceHolder;
import org.springframework.kafka.listener.AbstractMessageListenerContainer;
import org.springframework.kafka.listener.ListenerUtils;
import org.springframework.kafka.listener.MessageListenerContainer;
import org.springframework.kafka.transaction.KafkaAwareTransactionManager;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;

/**
 * The exception of a {@code @Transactional} listener marks the container's transaction as
 * rollback-only. A dead letter and its record's offset can never commit in that transaction.
 */
final class RecoveryTransactions {
  private RecoveryTransactions() {}

  /**
   * Runs {@code handler}, which returns whether it has recovered {@code record}. It gets a new
   * transaction if the container's is rollback-only.
   */
  static boolean runHandler(
      ConsumerRecord<?, ?> record,
      Consumer<?, ?> consumer,
      MessageListenerContainer container,
      BooleanSupplier handler) {
    var manager = container.getContainerProperties().getKafkaAwareTransactionManager();
    if (manager == null || !isRollbackOnly(manager) || !skipsRecoveredRecord(container)) {
      return handler.getAsBoolean();
    }
    return runInNewTransaction(manager, record, consumer, container, handler);
  }

  /**
   * Commits the offset of {@code record} with the output of {@code handler}, if that returns true.
   */
  static boolean runInNewTransaction(
      KafkaAwareTransactionManager<?, ?> manager,
      ConsumerRecord<?, ?> record,
      Consumer<?, ?> consumer,
      MessageListenerContainer container,
      BooleanSupplier handler) {
    TransactionTemplate template = new TransactionTemplate(manager);
    template.setPropagationBehavior(TransactionDefinition.PROPAGATION_REQUIRES_NEW);
    boolean isRecovered =
        Objects.requireNonNull(
            template.execute(
                status -> {
                  if (!handler.getAsBoolean()) {
                    status.setRollbackOnly();
                    return false;
                  }
                  Objects.requireNonNull(getResourceHolder(manager))
                      .getProducer()
                      .sendOffsetsToTransaction(
                          Map.of(
                              new TopicPartition(record.topic(), record.partition()),
                              ListenerUtils.createOffsetAndMetadata(
                                  container, record.offset() + 1)),
                          consumer.groupMetadata());
                  return true;
                }));
    if (isRecovered) {
      ListenerCall.getCurrentCall().recoveredRecord = record;
    }
    return isRecovered;
  }

  private static boolean isRollbackOnly(KafkaAwareTransactionManager<?, ?> manager) {
    KafkaResourceHolder<?, ?> holder = getResourceHolder(manager);
    return holder != null && holder.isRollbackOnly();
  }

  /** Another rollback processor would seek back, and the recovery would commit again. */
  private static boolean skipsRecoveredRecord(MessageListenerContainer container) {
    return container instanceof AbstractMessageListenerContainer<?, ?> configurable
        && configurable.getAfterRollbackProcessor() instanceof VerdictAfterRollbackProcessor;
  }

  private static @Nullable KafkaResourceHolder<?, ?> getResourceHolder(
      KafkaAwareTransactionManager<?, ?> manager) {
    return (KafkaResourceHolder<?, ?>)
        TransactionSynchronizationManager.getResource(manager.getProducerFactory());
  }
}
