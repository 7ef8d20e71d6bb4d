package io.verdict.spring;

import io.verdict.client.RefusedException;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.jspecify.annotations.Nullable;
import org.springframework.kafka.listener.ContainerProperties.EOSMode;
import org.springframework.kafka.listener.DefaultAfterRollbackProcessor;
import org.springframework.kafka.listener.ListenerUtils;
import org.springframework.kafka.listener.MessageListenerContainer;
import org.springframework.kafka.listener.SeekUtils;
import org.springframework.transaction.CannotCreateTransactionException;
import org.springframework.util.backoff.BackOff;

/**
 * Redelivers a record without a limit while the cluster refuses or aborts its transactions. Spring
 * skips a record after ten failures; here only the listener's and the record's own failures count.
 */
public class VerdictAfterRollbackProcessor<K, V> extends DefaultAfterRollbackProcessor<K, V> {
  private static final long RETRY_BACKOFF_MILLIS = 200;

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
    // Without a transaction, the listener has not even seen the record.
    if (!(exception instanceof CannotCreateTransactionException) && !isClusterFailure(exception)) {
      super.process(records, consumer, container, exception, recoverable, eosMode);
      return;
    }
    SeekUtils.doSeeksToBegin(List.<ConsumerRecord<?, ?>>copyOf(records), consumer, logger);
    try {
      ListenerUtils.conditionalSleep(
          () -> container == null || container.isRunning(), RETRY_BACKOFF_MILLIS);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    }
  }

  private static boolean isClusterFailure(@Nullable Throwable failure) {
    if (failure instanceof TransactionAbortableException) {
      return !(failure.getCause() instanceof InvalidRecordException);
    }
    return failure instanceof RefusedException
        || failure instanceof ProducerFencedException
        || failure instanceof TimeoutException
        || (failure != null && isClusterFailure(failure.getCause()));
  }
}
