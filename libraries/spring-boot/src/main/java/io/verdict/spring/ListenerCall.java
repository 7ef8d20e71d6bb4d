package io.verdict.spring;

import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.kafka.listener.AbstractMessageListenerContainer;
import org.springframework.kafka.listener.BatchInterceptor;
import org.springframework.kafka.listener.CompositeBatchInterceptor;
import org.springframework.kafka.listener.CompositeRecordInterceptor;
import org.springframework.kafka.listener.RecordInterceptor;

/** What a container does not tell its error handler about a thread's latest listener call. */
final class ListenerCall {
  private static final ThreadLocal<ListenerCall> CURRENT =
      ThreadLocal.withInitial(ListenerCall::new);

  boolean hasBegunTransaction;
  boolean hasCommittedTransaction;
  boolean hasClusterFailure;

  /** Refers to the transaction of the thread's latest send. */
  BooleanSupplier hasUnconfirmedWrite = () -> false;

  /** A record whose recovery and offset have committed in a transaction of their own. */
  @Nullable ConsumerRecord<?, ?> recoveredRecord;

  private @Nullable TimeoutException sendTimeout;
  private boolean isResetByEachPoll;
  private boolean hasRetainedRecords;

  static ListenerCall getCurrentCall() {
    return CURRENT.get();
  }

  /**
   * Returns whether {@code timeout} ended a wait for the cluster. A future's timeout has no cause
   * that shows this. A write explains only one timeout, and repeated calls return the same result.
   */
  @SuppressWarnings("ReferenceEquality")
  boolean isSendTimeout(TimeoutException timeout) {
    if (hasUnconfirmedWrite.getAsBoolean()) {
      sendTimeout = timeout;
    }
    hasUnconfirmedWrite = () -> false;
    return timeout == sendTimeout;
  }

  /**
   * Has no effect without {@link #trackRecordFailures}, because a stale flag would skip records.
   */
  void markRecordsRetained() {
    hasRetainedRecords = isResetByEachPoll;
  }

  /** Returns whether the container redelivers the rest of its poll from memory. */
  boolean hasRetainedRecords() {
    return hasRetainedRecords;
  }

  /** Resets the state before each batch. */
  static <K, V> void trackBatches(AbstractMessageListenerContainer<K, V> container) {
    addBatchInterceptor(
        container,
        (records, consumer) -> {
          CURRENT.remove();
          return records;
        });
  }

  /**
   * After a batch listener returns, its container commits acknowledged offsets through the
   * consumer, before the transaction ends. Defers the call's acknowledgment until after the commit
   * or rollback.
   */
  static <K, V> void deferBatchAcknowledgments(AbstractMessageListenerContainer<K, V> container) {
    addBatchInterceptor(
        container,
        new BatchInterceptor<K, V>() {
          @Override
          public ConsumerRecords<K, V> intercept(
              ConsumerRecords<K, V> records, Consumer<K, V> consumer) {
            return records;
          }

          @Override
          public void success(ConsumerRecords<K, V> records, Consumer<K, V> consumer) {
            AttemptAcknowledgment.beginDeferral();
          }

          @Override
          public void clearThreadState(Consumer<?, ?> consumer) {
            AttemptAcknowledgment.endDeferral();
          }
        });
  }

  private static <K, V> void addBatchInterceptor(
      AbstractMessageListenerContainer<K, V> container, BatchInterceptor<K, V> tracker) {
    @SuppressWarnings("unchecked")
    var existing =
        (BatchInterceptor<K, V>)
            new DirectFieldAccessor(container).getPropertyValue("batchInterceptor");
    container.setBatchInterceptor(
        existing == null ? tracker : new CompositeBatchInterceptor<>(tracker, existing));
  }

  /** Classifies each record's failure before the container selects a method of its handler. */
  static <K, V> void trackRecordFailures(AbstractMessageListenerContainer<K, V> container) {
    RecordInterceptor<K, V> tracker =
        new RecordInterceptor<>() {
          @Override
          public void setupThreadState(Consumer<?, ?> consumer) {
            CURRENT.remove();
            getCurrentCall().isResetByEachPoll = true;
          }

          @Override
          public void clearThreadState(Consumer<?, ?> consumer) {
            CURRENT.remove();
          }

          @Override
          public ConsumerRecord<K, V> intercept(
              ConsumerRecord<K, V> record, Consumer<K, V> consumer) {
            return record;
          }

          @Override
          public void failure(
              ConsumerRecord<K, V> record, Exception failure, Consumer<K, V> consumer) {
            getCurrentCall().hasClusterFailure = ClusterFailures.isClusterFailure(failure);
          }
        };
    @SuppressWarnings("unchecked")
    var existing =
        (RecordInterceptor<K, V>)
            new DirectFieldAccessor(container).getPropertyValue("recordInterceptor");
    container.setRecordInterceptor(
        existing == null ? tracker : new CompositeRecordInterceptor<>(tracker, existing));
  }
}
