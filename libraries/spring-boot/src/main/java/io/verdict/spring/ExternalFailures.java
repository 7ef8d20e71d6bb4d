package io.verdict.spring;

import io.verdict.client.RefusedException;
import io.verdict.client.VerdictException;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;
import org.springframework.core.log.LogAccessor;
import org.springframework.kafka.listener.ConsumerRecordRecoverer;
import org.springframework.kafka.listener.ListenerUtils;
import org.springframework.kafka.listener.MessageListenerContainer;
import org.springframework.kafka.listener.SeekUtils;
import org.springframework.transaction.CannotCreateTransactionException;

/**
 * Outages, missing topics and missing permissions. They fail every record alike, so counting them
 * as a record's attempts would skip all input.
 */
final class ExternalFailures {
  private static final long RETRY_BACKOFF_MILLIS = 200;
  private static final LogAccessor LOGGER = new LogAccessor(ExternalFailures.class);

  private ExternalFailures() {}

  /**
   * Returns false if {@code failure} counts as an attempt of its record. Otherwise this has waited
   * for a backoff or stopped {@code container}, and the caller must have the record redelivered.
   */
  static boolean handleFailure(Exception failure, MessageListenerContainer container) {
    RollbackGuard.settleTransaction();
    LatestSend send = LatestSend.takeCurrent();
    ListenerSendInterceptor.takeLatestFailure();
    if (stopIfMisconfigured(container, failure, send.rejection().get())) {
      return true;
    }
    if (!isOutage(failure, send, ListenerForms.isTransactional(container))) {
      return false;
    }
    awaitBackoff(container);
    return true;
  }

  /**
   * Call this after {@link #handleFailure} and an error handler that has not recovered its record.
   * Spring's handlers only log their recoverer's exception, so its send must reveal the cause.
   */
  static void checkRecoverySend(Exception failure, MessageListenerContainer container) {
    stopIfMisconfigured(
        container,
        failure,
        LatestSend.takeCurrent().rejection().get(),
        ListenerSendInterceptor.takeLatestFailure());
  }

  private static boolean stopIfMisconfigured(
      MessageListenerContainer container, Exception failure, @Nullable Throwable... sendFailures) {
    Throwable configurationError =
        Stream.concat(Stream.of(failure), Arrays.stream(sendFailures))
            .flatMap(ExternalFailures::streamCauses)
            .filter(ExternalFailures::isConfigurationError)
            .findFirst()
            .orElse(null);
    if (configurationError != null) {
      stopContainer(
          container,
          "Listener '%s' cannot write its output: %s. Correct the topic or the permission, and"
                  .formatted(container.getListenerId(), configurationError.getMessage())
              + " start the container again; it continues with the failed record",
          failure);
    }
    return configurationError != null;
  }

  /** May be called on a consumer thread, which then polls no more. */
  static void stopContainer(
      MessageListenerContainer container, String reason, @Nullable Exception cause) {
    LOGGER.error(cause, "Stopping the container. " + reason);
    container.stopAbnormally(() -> {});
  }

  /** Returns the recoverer of a container for which the application has configured none. */
  static ConsumerRecordRecoverer createStoppingRecoverer(MessageListenerContainer container) {
    return (record, failure) -> {
      stopContainer(
          container,
          ("Listener '%s' has failed for offset %d of %s-%d. A restart continues with that record."
                  + " To skip or recover such records, configure a CommonErrorHandler or an"
                  + " AfterRollbackProcessor")
              .formatted(
                  container.getListenerId(), record.offset(), record.topic(), record.partition()),
          failure);
      // After a normal return, Spring would skip the record.
      throw new KafkaException("The record is not recovered", failure);
    };
  }

  /** Seeks to the first of {@code records} in each partition. */
  static void seekToRecords(
      Iterable<? extends ConsumerRecord<?, ?>> records, Consumer<?, ?> consumer) {
    SeekUtils.doSeeksToBegin(RecordLists.copyRecords(records), consumer, LOGGER);
  }

  private static boolean isConfigurationError(Throwable cause) {
    return cause instanceof AuthorizationException
        || cause instanceof UnknownTopicOrPartitionException
        || (cause instanceof KafkaException
            && cause.getCause() instanceof VerdictException refusal
            && !refusal.isRetriable());
  }

  private static boolean isOutage(Exception failure, LatestSend send, boolean isTransactional) {
    if (failure instanceof CannotCreateTransactionException) {
      return true; // The container has not called the listener.
    }
    for (Throwable cause : streamCauses(failure).toList()) {
      if (cause instanceof TransactionAbortableException) {
        return !(cause.getCause() instanceof InvalidRecordException);
      }
      if (cause instanceof RefusedException
          || cause instanceof ProducerFencedException
          || (cause instanceof KafkaException && cause.getCause() instanceof VerdictException)
          || (cause instanceof org.apache.kafka.common.errors.TimeoutException && isTransactional)
          || ((cause instanceof TimeoutException || cause instanceof RetriableException)
              && send.mayHaveTimedOut())) {
        return true;
      }
    }
    return false;
  }

  private static Stream<Throwable> streamCauses(@Nullable Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause);
  }

  private static void awaitBackoff(MessageListenerContainer container) {
    try {
      ListenerUtils.conditionalSleep(container::isRunning, RETRY_BACKOFF_MILLIS);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    }
  }
}
