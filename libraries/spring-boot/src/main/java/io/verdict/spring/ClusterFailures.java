package io.verdict.spring;

import io.verdict.client.RefusedException;
import io.verdict.client.VerdictException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.jspecify.annotations.Nullable;
import org.springframework.core.log.LogAccessor;
import org.springframework.kafka.listener.ListenerUtils;
import org.springframework.kafka.listener.MessageListenerContainer;
import org.springframework.kafka.listener.SeekUtils;

/** Refusals and aborts that a record did not cause, and that must not count as its attempts. */
final class ClusterFailures {
  static final long RETRY_BACKOFF_MILLIS = 200;

  private static final LogAccessor LOGGER = new LogAccessor(ClusterFailures.class);

  private ClusterFailures() {}

  static boolean isClusterFailure(@Nullable Throwable failure) {
    if (failure instanceof TransactionAbortableException) {
      return !(failure.getCause() instanceof InvalidRecordException);
    }
    return failure instanceof RefusedException
        || failure instanceof ProducerFencedException
        || (failure instanceof KafkaException
            && failure.getCause() instanceof VerdictException cause
            && cause.isRetriable())
        || (failure instanceof TimeoutException timeout
            && ListenerCall.getCurrentCall().isSendTimeout(timeout))
        || (failure != null && isClusterFailure(failure.getCause()));
  }

  /** Seeks back to the first of {@code records} in each partition, and waits for the backoff. */
  static void redeliverRecords(
      Iterable<? extends ConsumerRecord<?, ?>> records,
      Consumer<?, ?> consumer,
      @Nullable MessageListenerContainer container) {
    seekToRecords(records, consumer);
    awaitBackoff(container);
  }

  static void seekToRecords(
      Iterable<? extends ConsumerRecord<?, ?>> records, Consumer<?, ?> consumer) {
    List<ConsumerRecord<?, ?>> recordList = new ArrayList<>();
    records.forEach(recordList::add);
    SeekUtils.doSeeksToBegin(recordList, consumer, LOGGER);
    recordList.forEach(AsyncAcknowledgments::markSuperseded);
  }

  static void awaitBackoff(@Nullable MessageListenerContainer container) {
    try {
      ListenerUtils.conditionalSleep(
          () -> container == null || container.isRunning(), RETRY_BACKOFF_MILLIS);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    }
  }
}
