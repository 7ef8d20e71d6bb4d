package io.verdict.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.verdict.client.MockVerdictProducer;
import io.verdict.protocol.ErrorCode;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.aop.MethodBeforeAdvice;
import org.springframework.beans.factory.InitializingBean;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.kafka.annotation.EnableKafka;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.annotation.PartitionOffset;
import org.springframework.kafka.annotation.TopicPartition;
import org.springframework.kafka.config.ConcurrentKafkaListenerContainerFactory;
import org.springframework.kafka.config.KafkaListenerEndpointRegistry;
import org.springframework.kafka.listener.BatchInterceptor;
import org.springframework.kafka.listener.BatchListenerFailedException;
import org.springframework.kafka.listener.ConcurrentMessageListenerContainer;
import org.springframework.kafka.listener.ContainerProperties.AckMode;
import org.springframework.kafka.listener.DefaultErrorHandler;
import org.springframework.kafka.listener.MessageListener;
import org.springframework.kafka.listener.RecordInterceptor;
import org.springframework.kafka.listener.adapter.KafkaBackoffAwareMessageListenerAdapter;
import org.springframework.kafka.mock.MockConsumerFactory;
import org.springframework.kafka.mock.MockProducerFactory;
import org.springframework.kafka.support.Acknowledgment;
import org.springframework.kafka.transaction.KafkaTransactionManager;
import org.springframework.transaction.CannotCreateTransactionException;
import org.springframework.transaction.TransactionStatus;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.util.backoff.FixedBackOff;

/** Runs a listener container over three records, of which the second fails twelve times. */
class ListenerErrorHandlerTest {
  private final RuntimeException abort = new TransactionAbortableException("No quorum");

  private final ConcurrentKafkaListenerContainerFactory<Object, Object> factory =
      new ConcurrentKafkaListenerContainerFactory<>();
  private final List<Long> processedOffsets = new CopyOnWriteArrayList<>();
  private final List<Long> recoveredOffsets = new CopyOnWriteArrayList<>();
  private final List<Long> committedOffsets = new CopyOnWriteArrayList<>();
  private final List<Long> consumerCommitOffsets = new CopyOnWriteArrayList<>();
  private final AtomicInteger prematureCommitCount = new AtomicInteger();
  private final DefaultErrorHandler recoveringHandler =
      new DefaultErrorHandler((record, failure) -> recoveredOffsets.add(record.offset()));
  private volatile boolean isFailing;
  private boolean isFirstFailureOwn;
  private int injectedFailureCount = 12;
  private RuntimeException commitFailure = abort;
  private Runnable onSendOffsets = () -> {};
  private Runnable onRecord = () -> {};
  private Runnable onFailure = () -> {};

  /** Gets the latch that ends {@link #runListener}. */
  private Consumer<CountDownLatch> onPausedPoll = lastRecord -> {};

  @EnableKafka
  public static class RecordListener {
    final Consumer<Long> processor;

    RecordListener(Consumer<Long> processor) {
      this.processor = processor;
    }

    @KafkaListener(
        topicPartitions =
            @TopicPartition(
                topic = "orders",
                partitionOffsets = @PartitionOffset(partition = "0", initialOffset = "0")))
    public void processRecord(ConsumerRecord<?, ?> record) {
      processor.accept(record.offset());
    }
  }

  @EnableKafka
  public static class BatchListener {
    final Consumer<Long> processor;

    BatchListener(Consumer<Long> processor) {
      this.processor = processor;
    }

    @KafkaListener(
        batch = "true",
        topicPartitions =
            @TopicPartition(
                topic = "orders",
                partitionOffsets = @PartitionOffset(partition = "0", initialOffset = "0")))
    public void processRecords(ConsumerRecords<?, ?> records) {
      records.forEach(record -> processor.accept(record.offset()));
    }
  }

  @EnableKafka
  public static class AcknowledgingBatchListener {
    final Consumer<Long> processor;

    AcknowledgingBatchListener(Consumer<Long> processor) {
      this.processor = processor;
    }

    @KafkaListener(
        batch = "true",
        topicPartitions =
            @TopicPartition(
                topic = "orders",
                partitionOffsets = @PartitionOffset(partition = "0", initialOffset = "0")))
    public void processRecords(ConsumerRecords<?, ?> records, Acknowledgment acknowledgment) {
      records.forEach(record -> processor.accept(record.offset()));
      acknowledgment.acknowledge();
    }
  }

  @EnableKafka
  public static class FutureListener {
    final Consumer<Long> processor;

    FutureListener(Consumer<Long> processor) {
      this.processor = processor;
    }

    @KafkaListener(
        topicPartitions =
            @TopicPartition(
                topic = "orders",
                partitionOffsets = @PartitionOffset(partition = "0", initialOffset = "0")))
    public CompletableFuture<Void> processRecord(ConsumerRecord<?, ?> record) {
      return CompletableFuture.runAsync(() -> processor.accept(record.offset()), Runnable::run)
          // The send of an aborted transaction is still incomplete when the listener returns.
          .exceptionallyCompose(failure -> new CompletableFuture<>());
    }
  }

  @EnableKafka
  public static class FailedFutureListener {
    final Consumer<Long> processor;

    FailedFutureListener(Consumer<Long> processor) {
      this.processor = processor;
    }

    @KafkaListener(
        topicPartitions =
            @TopicPartition(
                topic = "orders",
                partitionOffsets = @PartitionOffset(partition = "0", initialOffset = "0")))
    public CompletableFuture<Void> processRecord(ConsumerRecord<?, ?> record) {
      return runTask(() -> processor.accept(record.offset()));
    }

    CompletableFuture<Void> runTask(Runnable task) {
      return CompletableFuture.runAsync(task, Runnable::run);
    }
  }

  @EnableKafka
  public static class ThrowingFutureListener extends FailedFutureListener {
    ThrowingFutureListener(Consumer<Long> processor) {
      super(processor);
    }

    @Override
    CompletableFuture<Void> runTask(Runnable task) {
      task.run();
      return CompletableFuture.completedFuture(null);
    }
  }

  /** The first failed attempt's future completes only during the successful redelivery. */
  @EnableKafka
  public static class LateFutureListener extends FailedFutureListener {
    private final CompletableFuture<Void> lateFuture = new CompletableFuture<>();
    private final List<RuntimeException> failures = new ArrayList<>();

    LateFutureListener(Consumer<Long> processor) {
      super(processor);
    }

    @Override
    CompletableFuture<Void> runTask(Runnable task) {
      try {
        task.run();
      } catch (RuntimeException failure) {
        failures.add(failure);
        return failures.size() == 1 ? lateFuture : new CompletableFuture<>();
      }
      failures.forEach(lateFuture::completeExceptionally);
      return CompletableFuture.completedFuture(null);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ignoresAFutureThatFailsAfterItsRecordsRedelivery(boolean seeksAfterError)
      throws InterruptedException {
    enableTransactions(seeksAfterError, () -> isFailing);
    factory.setContainerCustomizer(ListenerErrorHandlerTest::addRetryTopicAdapter);
    runListener(LateFutureListener.class, abort, () -> {});
    assertThat(processedOffsets).containsExactly(0L, 1L, 2L);
  }

  /** A record of partition 1 fails the futures of partition 0's aborted attempts. */
  @EnableKafka
  public static class TwoPartitionFutureListener {
    private final Consumer<Long> processor;
    private final List<Runnable> lateFailures = new ArrayList<>();

    TwoPartitionFutureListener(Consumer<Long> processor) {
      this.processor = processor;
    }

    @KafkaListener(
        topicPartitions =
            @TopicPartition(
                topic = "orders",
                partitionOffsets = @PartitionOffset(partition = "0-1", initialOffset = "0")))
    public CompletableFuture<Void> processRecord(ConsumerRecord<?, ?> record) {
      CompletableFuture<Void> future = new CompletableFuture<>();
      try {
        if (record.partition() == 0) {
          processor.accept(record.offset());
        } else {
          lateFailures.forEach(Runnable::run);
        }
        future.complete(null);
      } catch (RuntimeException failure) {
        lateFailures.add(() -> future.completeExceptionally(failure));
      }
      return future;
    }
  }

  @Test
  void commitsNoOffsetForTheLateFutureOfAnAbortedAttempt() throws InterruptedException {
    assertLateFuturesCommitNoOffset();
  }

  @Test
  void commitsNoOffsetForALateFutureWithARecordFilter() throws InterruptedException {
    factory.setRecordFilterStrategy(record -> false);
    assertLateFuturesCommitNoOffset();
  }

  @Test
  void commitsNoOffsetForALateFutureWithRetryTopics() throws InterruptedException {
    factory.setContainerCustomizer(ListenerErrorHandlerTest::addRetryTopicAdapter);
    assertLateFuturesCommitNoOffset();
  }

  @Test
  void commitsNoOffsetForALateFutureWithAnAdviceChain() throws InterruptedException {
    AtomicInteger adviceCallCount = new AtomicInteger();
    MethodBeforeAdvice advice =
        (method, arguments, target) -> {
          if (method.getName().equals("onMessage")
              && arguments[0] instanceof ConsumerRecord<?, ?> record
              && record.partition() == 0) {
            adviceCallCount.incrementAndGet();
          }
        };
    factory.setContainerCustomizer(
        container -> container.getContainerProperties().setAdviceChain(advice));
    assertLateFuturesCommitNoOffset();
    assertThat(adviceCallCount).hasValue(15);
  }

  private void assertLateFuturesCommitNoOffset() throws InterruptedException {
    AtomicInteger partition = new AtomicInteger();
    factory.setRecordInterceptor(
        (record, consumer) -> {
          partition.set(record.partition());
          return record;
        });
    enableTransactions(/* seeksAfterError= */ true, () -> isFailing && partition.get() == 0);
    runListener(TwoPartitionFutureListener.class, abort, () -> {});
    assertThat(prematureCommitCount).hasValue(0);
    assertThat(processedOffsets).containsExactly(0L, 1L, 2L);
  }

  /** The future of an aborted call stays incomplete. */
  @EnableKafka
  public static class PendingFutureBatchListener {
    static final List<CompletableFuture<Void>> FUTURES = new CopyOnWriteArrayList<>();

    private final Consumer<Long> processor;

    PendingFutureBatchListener(Consumer<Long> processor) {
      this.processor = processor;
      FUTURES.clear();
    }

    @KafkaListener(
        batch = "true",
        topicPartitions =
            @TopicPartition(
                topic = "orders",
                partitionOffsets = @PartitionOffset(partition = "0", initialOffset = "0")))
    public CompletableFuture<Void> processRecords(List<ConsumerRecord<?, ?>> records) {
      CompletableFuture<Void> future = new CompletableFuture<>();
      try {
        records.forEach(record -> processor.accept(record.offset()));
        future.complete(null);
      } catch (TransactionAbortableException failure) {
        FUTURES.add(future);
      }
      return future;
    }
  }

  @Test
  void commitsNoOffsetForTheLateFutureOfAnAbortedBatch() throws InterruptedException {
    factory.setBatchInterceptor(
        new BatchInterceptor<>() {
          @Override
          public ConsumerRecords<Object, Object> intercept(
              ConsumerRecords<Object, Object> records,
              org.apache.kafka.clients.consumer.Consumer<Object, Object> consumer) {
            return records;
          }

          /** Runs between a rollback and the container's next offset commit. */
          @Override
          public void clearThreadState(org.apache.kafka.clients.consumer.Consumer<?, ?> consumer) {
            PendingFutureBatchListener.FUTURES.forEach(future -> future.complete(null));
          }
        });
    enableTransactions(/* seeksAfterError= */ true, () -> isFailing);
    runListener(PendingFutureBatchListener.class, abort, () -> {});
    assertThat(prematureCommitCount).hasValue(0);
    assertThat(processedOffsets).hasSize(15).endsWith(0L, 1L, 2L);
  }

  @Test
  void commitsNoOffsetForABatchFutureThatCompletesBeforeTheAbort() throws InterruptedException {
    onSendOffsets =
        () ->
            CompletableFuture.runAsync(
                    () ->
                        PendingFutureBatchListener.FUTURES.forEach(future -> future.complete(null)))
                .join();
    enableTransactions(/* seeksAfterError= */ true, () -> isFailing);
    runListener(PendingFutureBatchListener.class, abort, () -> {});
    assertThat(prematureCommitCount).hasValue(0);
    assertThat(processedOffsets).hasSize(15).endsWith(0L, 1L, 2L);
  }

  @Test
  void continuesAfterABatchFutureThatCompletesBeforeTheCommit() throws InterruptedException {
    onSendOffsets =
        () -> PendingFutureBatchListener.FUTURES.forEach(future -> future.complete(null));
    AtomicInteger pausedPollCount = limitPausedPolls();
    enableTransactions(/* seeksAfterError= */ true, () -> false);
    runListener(PendingFutureBatchListener.class, abort, () -> {});
    assertThat(committedOffsets).containsExactly(3L);
    assertThat(pausedPollCount).hasValue(0);
  }

  @Test
  void redeliversAnAbortedBatchWhoseFirstRecordAnInterceptorRemoved() throws InterruptedException {
    var partition = new org.apache.kafka.common.TopicPartition("orders", 0);
    factory.setBatchInterceptor(
        (records, consumer) ->
            new ConsumerRecords<>(
                Map.of(
                    partition,
                    records.records(partition).stream()
                        .filter(record -> record.offset() > 0)
                        .toList()),
                Map.of()));
    AtomicInteger pausedPollCount = limitPausedPolls();
    enableTransactions(/* seeksAfterError= */ true, () -> isFailing);
    runListener(PendingFutureBatchListener.class, abort, () -> {});
    assertThat(processedOffsets).containsExactly(1L, 2L);
    assertThat(pausedPollCount).hasValue(0);
  }

  /** Ends {@link #runListener} after 100 paused polls, and returns their counter. */
  private AtomicInteger limitPausedPolls() {
    AtomicInteger pausedPollCount = new AtomicInteger();
    onPausedPoll =
        lastRecord -> {
          if (pausedPollCount.incrementAndGet() == 100) {
            lastRecord.countDown();
          }
        };
    return pausedPollCount;
  }

  /** Stores the acknowledgment of a call that throws. */
  @EnableKafka
  public static class LateAcknowledgmentListener {
    static final List<Acknowledgment> ACKNOWLEDGMENTS = new CopyOnWriteArrayList<>();

    private final Consumer<Long> processor;

    LateAcknowledgmentListener(Consumer<Long> processor) {
      this.processor = processor;
      ACKNOWLEDGMENTS.clear();
    }

    @KafkaListener(
        topicPartitions =
            @TopicPartition(
                topic = "orders",
                partitionOffsets = @PartitionOffset(partition = "0", initialOffset = "0")))
    public void processRecord(ConsumerRecord<?, ?> record, Acknowledgment acknowledgment) {
      ACKNOWLEDGMENTS.add(acknowledgment);
      processor.accept(record.offset());
      ACKNOWLEDGMENTS.remove(acknowledgment);
      acknowledgment.acknowledge();
    }
  }

  @Test
  void ignoresALateAcknowledgmentOfARetainedRecord() throws InterruptedException {
    recoveringHandler.setSeekAfterError(false);
    factory.setCommonErrorHandler(recoveringHandler);
    factory.getContainerProperties().setAsyncAcks(true);
    assertLateAcknowledgmentsCommitNoOffset(AckMode.MANUAL);
    assertThat(consumerCommitOffsets).endsWith(3L);
  }

  @Test
  void ignoresALateAcknowledgmentWithoutAsyncAcks() throws InterruptedException {
    enableTransactions(/* seeksAfterError= */ true, () -> isFailing);
    assertLateAcknowledgmentsCommitNoOffset(AckMode.MANUAL);
    assertThat(committedOffsets).containsExactly(1L, 2L, 3L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"MANUAL", "MANUAL_IMMEDIATE"})
  void ignoresALateAcknowledgmentInAContainerWithoutTransactions(AckMode ackMode)
      throws InterruptedException {
    assertLateAcknowledgmentsCommitNoOffset(ackMode);
    assertThat(consumerCommitOffsets).endsWith(3L);
  }

  /** Without a group id, a container with assigned partitions always uses {@code MANUAL}. */
  private void setAckMode(AckMode ackMode) {
    factory.getContainerProperties().setAckMode(ackMode);
    factory.setContainerCustomizer(
        container -> container.getContainerProperties().setGroupId("charges"));
  }

  private void assertLateAcknowledgmentsCommitNoOffset(AckMode ackMode)
      throws InterruptedException {
    setAckMode(ackMode);
    factory.setRecordInterceptor(
        new RecordInterceptor<>() {
          @Override
          public ConsumerRecord<Object, Object> intercept(
              ConsumerRecord<Object, Object> record,
              org.apache.kafka.clients.consumer.Consumer<Object, Object> consumer) {
            return record;
          }

          /** Runs between the error handling and the container's next offset commit. */
          @Override
          public void clearThreadState(org.apache.kafka.clients.consumer.Consumer<?, ?> consumer) {
            LateAcknowledgmentListener.ACKNOWLEDGMENTS.forEach(Acknowledgment::acknowledge);
          }
        });
    runListener(LateAcknowledgmentListener.class, abort, () -> {});
    assertThat(prematureCommitCount).hasValue(0);
    assertThat(processedOffsets).containsExactly(0L, 1L, 2L);
  }

  /** Acknowledges before it throws, as a {@code @Transactional} method whose commit aborts does. */
  @EnableKafka
  public static class EarlyAcknowledgmentListener {
    private final Consumer<Long> processor;

    EarlyAcknowledgmentListener(Consumer<Long> processor) {
      this.processor = processor;
    }

    @KafkaListener(
        topicPartitions =
            @TopicPartition(
                topic = "orders",
                partitionOffsets = @PartitionOffset(partition = "0", initialOffset = "0")))
    public void processRecord(ConsumerRecord<?, ?> record, Acknowledgment acknowledgment) {
      handleAcknowledgment(acknowledgment);
      processor.accept(record.offset());
    }

    void handleAcknowledgment(Acknowledgment acknowledgment) {
      acknowledgment.acknowledge();
    }
  }

  @Test
  void commitsTheAcknowledgmentBeforeAnAbortedRecord() throws InterruptedException {
    recoveringHandler.setSeekAfterError(false);
    factory.setCommonErrorHandler(recoveringHandler);
    setAckMode(AckMode.MANUAL);
    runListener(EarlyAcknowledgmentListener.class, abort, () -> {});
    assertThat(consumerCommitOffsets).containsExactly(1L, 3L);
  }

  @Test
  void commitsNoOffsetThatWasAcknowledgedBeforeTheAbort() throws InterruptedException {
    setAckMode(AckMode.MANUAL);
    runListener(EarlyAcknowledgmentListener.class, abort, () -> {});
    assertThat(consumerCommitOffsets).containsExactly(1L, 3L);
  }

  @Test
  void commitsNoEarlyAcknowledgmentWithRetryTopics() throws InterruptedException {
    factory.getContainerProperties().setAckMode(AckMode.MANUAL);
    factory.setContainerCustomizer(
        container -> {
          container.getContainerProperties().setGroupId("charges");
          addRetryTopicAdapter(container);
        });
    runListener(EarlyAcknowledgmentListener.class, abort, () -> {});
    assertThat(consumerCommitOffsets).containsExactly(1L, 3L);
  }

  @Test
  void commitsAnAcknowledgmentBeforeTheListenersOwnFailure() throws InterruptedException {
    setAckMode(AckMode.MANUAL);
    runListener(EarlyAcknowledgmentListener.class, new IllegalStateException(), () -> {});
    assertThat(consumerCommitOffsets).startsWith(2L).endsWith(3L);
  }

  @Test
  @ExpectedToFail("spring-early-acknowledgment-commits-aborted-offset: offset 2 is committed")
  void commitsNoEarlyAcknowledgmentWithManualImmediateAckMode() throws InterruptedException {
    setAckMode(AckMode.MANUAL_IMMEDIATE);
    runListener(EarlyAcknowledgmentListener.class, abort, () -> {});
    assertThat(prematureCommitCount).hasValue(0);
  }

  @Test
  @ExpectedToFail("spring-discard-drops-earlier-acknowledgments: offset 1 is never committed")
  void commitsTheAcknowledgmentBeforeAnAbortWithAnAdviceChain() throws InterruptedException {
    recoveringHandler.setSeekAfterError(false);
    factory.setCommonErrorHandler(recoveringHandler);
    factory.getContainerProperties().setAckMode(AckMode.MANUAL);
    MethodBeforeAdvice advice = (method, arguments, target) -> {};
    factory.setContainerCustomizer(
        container -> {
          container.getContainerProperties().setGroupId("charges");
          container.getContainerProperties().setAdviceChain(advice);
        });
    runListener(EarlyAcknowledgmentListener.class, abort, () -> {});
    assertThat(consumerCommitOffsets).containsExactly(1L, 3L);
  }

  /** Stores every acknowledgment for {@link #acknowledgeAfterPoll}. */
  @EnableKafka
  public static class PendingAcknowledgmentListener extends EarlyAcknowledgmentListener {
    static final List<Acknowledgment> ACKNOWLEDGMENTS = new CopyOnWriteArrayList<>();

    PendingAcknowledgmentListener(Consumer<Long> processor) {
      super(processor);
      ACKNOWLEDGMENTS.clear();
    }

    @Override
    void handleAcknowledgment(Acknowledgment acknowledgment) {
      ACKNOWLEDGMENTS.add(acknowledgment);
    }
  }

  @Test
  @ExpectedToFail("spring-late-manual-acknowledgment-repeats-records: offset 1 follows offset 3")
  void commitsNoLowerOffsetForALateManualAcknowledgment() throws InterruptedException {
    acknowledgeAfterPoll(AckMode.MANUAL, /* acknowledgmentCount= */ 1);
    assertThat(committedOffsets).containsExactly(1L, 2L, 3L);
    assertThat(consumerCommitOffsets).isSubsetOf(3L);
  }

  @Test
  @ExpectedToFail("spring-late-manual-acknowledgment-repeats-records: the transaction has ended")
  void commitsTheOffsetsOfLateManualImmediateAcknowledgments() throws InterruptedException {
    acknowledgeAfterPoll(AckMode.MANUAL_IMMEDIATE, /* acknowledgmentCount= */ 3);
    assertThat(List.of(committedOffsets, consumerCommitOffsets))
        .anyMatch(offsets -> offsets.contains(3L));
  }

  /** Another thread acknowledges the first records after all three transactions have committed. */
  private void acknowledgeAfterPoll(AckMode ackMode, int acknowledgmentCount)
      throws InterruptedException {
    setAckMode(ackMode);
    factory.setRecordInterceptor(
        new RecordInterceptor<>() {
          @Override
          public ConsumerRecord<Object, Object> intercept(
              ConsumerRecord<Object, Object> record,
              org.apache.kafka.clients.consumer.Consumer<Object, Object> consumer) {
            return record;
          }

          @Override
          public void clearThreadState(org.apache.kafka.clients.consumer.Consumer<?, ?> consumer) {
            List<Acknowledgment> acknowledgments = PendingAcknowledgmentListener.ACKNOWLEDGMENTS;
            CompletableFuture.runAsync(
                    () ->
                        acknowledgments.stream()
                            .limit(acknowledgmentCount)
                            .forEach(Acknowledgment::acknowledge))
                .join();
            acknowledgments.clear();
          }
        });
    enableTransactions(/* seeksAfterError= */ true, () -> false);
    injectedFailureCount = 0;
    runListener(PendingAcknowledgmentListener.class, abort, () -> {});
  }

  @Test
  void recoversUnwritableOutputOfARollbackOnlyTransaction() throws InterruptedException {
    onFailure = this::markRollbackOnly;
    assertUnwritableOutputIsRecovered();
  }

  @Test
  @ExpectedToFail("spring-unwritable-output-blocks-partition: the handler gets no new transaction")
  void recoversUnwritableOutputWhoseFailureTheListenerThrows() throws InterruptedException {
    assertUnwritableOutputIsRecovered();
  }

  /** The recoverer fails in a transaction that the listener's send has aborted. */
  private void assertUnwritableOutputIsRecovered() throws InterruptedException {
    var sendFailure =
        new TransactionAbortableException("Aborted", new InvalidRecordException("Too large"));
    List<Object> abortedResources = new CopyOnWriteArrayList<>();
    onRecord =
        () -> abortedResources.addAll(TransactionSynchronizationManager.getResourceMap().values());
    enableTransactions(/* seeksAfterError= */ true, () -> false);
    factory.setCommonErrorHandler(
        new DefaultErrorHandler(
            (record, failure) -> {
              if (abortedResources.containsAll(
                  TransactionSynchronizationManager.getResourceMap().values())) {
                throw sendFailure;
              }
              recoveredOffsets.add(record.offset());
            },
            new FixedBackOff(0, 0)));
    runListener(RecordListener.class, sendFailure, () -> {});
    assertThat(processedOffsets).containsExactly(0L, 2L);
    assertThat(recoveredOffsets).containsExactly(1L);
  }

  @Test
  void sendsARecordWithUnwritableOutputToItsRetryTopic() throws InterruptedException {
    runListenerWithUnwritableOutput(() -> isFailing && recoveredOffsets.isEmpty());
    assertThat(recoveredOffsets).containsExactly(1L);
    assertThat(processedOffsets).containsExactly(0L, 2L);
    assertThat(committedOffsets).containsExactly(1L, 2L, 3L);
  }

  @Test
  void redeliversARecordWhoseRetryTopicTransactionAborted() throws InterruptedException {
    runListenerWithUnwritableOutput(() -> isFailing);
    assertThat(processedOffsets).containsExactly(0L, 1L, 2L);
    assertThat(prematureCommitCount).hasValue(0);
  }

  private void runListenerWithUnwritableOutput(BooleanSupplier isAborted)
      throws InterruptedException {
    commitFailure =
        new TransactionAbortableException("Aborted", new InvalidRecordException("Too large"));
    enableTransactions(/* seeksAfterError= */ true, isAborted);
    enableRetryTopics();
    runListener(FailedFutureListener.class, commitFailure, () -> {});
  }

  @Test
  @ExpectedToFail(
      "spring-failed-future-retry-topic-repeats-commits: the handler has no transaction")
  void sendsAFailedFutureToItsRetryTopicInATransaction() throws InterruptedException {
    enableTransactions(/* seeksAfterError= */ true, () -> false);
    enableRetryTopics();
    runListener(FailedFutureListener.class, new IllegalStateException(), () -> {});
    assertThat(processedOffsets).containsExactly(0L, 2L);
    assertThat(recoveredOffsets).containsExactly(1L);
  }

  /** The recoverer requires a transaction, as a transactional {@code KafkaTemplate} does. */
  private void enableRetryTopics() {
    factory.setContainerCustomizer(ListenerErrorHandlerTest::addRetryTopicAdapter);
    factory.setCommonErrorHandler(
        new DefaultErrorHandler(
            (record, failure) -> {
              if (TransactionSynchronizationManager.getResourceMap().isEmpty()) {
                throw new IllegalStateException("No transaction is in process");
              }
              recoveredOffsets.add(record.offset());
            },
            new FixedBackOff(0, 0)));
  }

  @Test
  void commitsTheOffsetsOfLateFuturesWithManualAckMode() throws InterruptedException {
    assertLateFuturesCommitOffsets(AckMode.MANUAL);
  }

  @Test
  @ExpectedToFail("spring-manual-immediate-future-commits-no-offset: the transaction has ended")
  void commitsTheOffsetsOfLateFuturesWithManualImmediateAckMode() throws InterruptedException {
    assertLateFuturesCommitOffsets(AckMode.MANUAL_IMMEDIATE);
  }

  private void assertLateFuturesCommitOffsets(AckMode ackMode) throws InterruptedException {
    setAckMode(ackMode);
    limitPausedPolls();
    onPausedPoll =
        onPausedPoll.andThen(
            lastRecord -> PendingFutureListener.FUTURES.forEach(future -> future.complete(null)));
    enableTransactions(/* seeksAfterError= */ true, () -> false);
    runListener(PendingFutureListener.class, abort, () -> {});
    assertThat(List.of(committedOffsets, consumerCommitOffsets))
        .anyMatch(offsets -> offsets.contains(3L));
  }

  /** The futures of its first two calls stay incomplete. */
  @EnableKafka
  public static class PendingFutureListener extends FailedFutureListener {
    static final List<CompletableFuture<Void>> FUTURES = new CopyOnWriteArrayList<>();

    PendingFutureListener(Consumer<Long> processor) {
      super(processor);
      FUTURES.clear();
    }

    @Override
    CompletableFuture<Void> runTask(Runnable task) {
      CompletableFuture<Void> future = new CompletableFuture<>();
      FUTURES.add(future);
      if (!super.runTask(task).isCompletedExceptionally() && FUTURES.size() > 2) {
        future.complete(null);
      }
      return future;
    }
  }

  @Test
  void continuesIfAnAbortedAttemptsFutureCompletesLast() throws InterruptedException {
    assertContinuesAfterCompletions(List.of(0, 1));
  }

  @Test
  void continuesIfAnAbortedAttemptsFutureCompletesFirst() throws InterruptedException {
    assertContinuesAfterCompletions(List.of(1, 0));
  }

  @Test
  @ExpectedToFail("spring-future-rewinds-committed-offset: the acknowledgment commits offset 1")
  void commitsNoOffsetBelowThatOfACommittedTransaction() throws InterruptedException {
    AtomicInteger pausedPollCount = new AtomicInteger();
    onPausedPoll =
        lastRecord -> {
          PendingFutureListener.FUTURES.get(0).complete(null);
          if (pausedPollCount.incrementAndGet() == 2) {
            lastRecord.countDown();
          }
        };
    enableTransactions(/* seeksAfterError= */ true, () -> false);
    runListener(PendingFutureListener.class, abort, () -> {});
    assertThat(committedOffsets).containsExactly(1L, 2L, 3L);
    assertThat(consumerCommitOffsets).isSubsetOf(3L);
  }

  private void assertContinuesAfterCompletions(List<Integer> futureIndexes)
      throws InterruptedException {
    AtomicInteger pausedPollCount = new AtomicInteger();
    onPausedPoll =
        lastRecord -> {
          futureIndexes.forEach(index -> PendingFutureListener.FUTURES.get(index).complete(null));
          if (pausedPollCount.incrementAndGet() == 100) {
            lastRecord.countDown();
          }
        };
    enableTransactions(/* seeksAfterError= */ true, () -> isFailing);
    runListener(PendingFutureListener.class, abort, () -> {});
    assertThat(processedOffsets).containsExactly(0L, 1L, 2L);
  }

  @EnableKafka
  public static class LateOwnFailureListener extends LateFutureListener {
    LateOwnFailureListener(Consumer<Long> processor) {
      super(processor);
    }

    @Override
    CompletableFuture<Void> runTask(Runnable task) {
      return super.runTask(task)
          .exceptionallyCompose(
              failure -> CompletableFuture.failedFuture(new IllegalStateException("Injected")));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ignoresAFuturesOwnFailureAfterItsRecordsRedelivery(boolean seeksAfterError)
      throws InterruptedException {
    enableTransactions(seeksAfterError, () -> isFailing);
    factory.setContainerCustomizer(ListenerErrorHandlerTest::addRetryTopicAdapter);
    runListener(LateOwnFailureListener.class, abort, () -> {});
    assertThat(processedOffsets).containsExactly(0L, 1L, 2L);
  }

  /** Only with this adapter does Spring Kafka 3.3 pass failed futures to the error handler. */
  @SuppressWarnings("unchecked")
  private static void addRetryTopicAdapter(ConcurrentMessageListenerContainer<?, ?> container) {
    container.setupMessageListener(
        new KafkaBackoffAwareMessageListenerAdapter<>(
            (MessageListener<Object, Object>)
                container.getContainerProperties().getMessageListener(),
            backoffContext -> {},
            "orders",
            Clock.systemUTC()));
  }

  @Test
  void redeliversAFailedFutureWhoseContainerTransactionCommitted() throws InterruptedException {
    enableTransactions(/* seeksAfterError= */ true, () -> false);
    factory.setContainerCustomizer(ListenerErrorHandlerTest::addRetryTopicAdapter);
    runListener(FailedFutureListener.class, abort, () -> {});
    assertThat(processedOffsets).containsOnlyOnce(1L);
  }

  @Test
  @ExpectedToFail("spring-failed-future-commits-offset: Spring Kafka 3.3 only logs the failure")
  void redeliversAFailedFutureWithoutRetryTopics() throws InterruptedException {
    runListener(FailedFutureListener.class, abort, () -> {});
    assertThat(processedOffsets).containsExactlyInAnyOrder(0L, 1L, 2L);
  }

  @Test
  @ExpectedToFail("spring-failed-future-commits-offset: Spring Kafka 3.3 only logs the failure")
  void redeliversAFailedFutureWithARecordFilter() throws InterruptedException {
    factory.setRecordFilterStrategy(record -> false);
    runListener(FailedFutureListener.class, abort, () -> {});
    assertThat(processedOffsets).containsExactlyInAnyOrder(0L, 1L, 2L);
  }

  @Test
  @ExpectedToFail("spring-redelivery-repeats-commits-without-limit: a seek repeats later records")
  void repeatsNoRecordWhoseFutureSucceeded() throws InterruptedException {
    factory.setContainerCustomizer(ListenerErrorHandlerTest::addRetryTopicAdapter);
    runListener(FailedFutureListener.class, abort, () -> {});
    assertThat(processedOffsets).containsExactlyInAnyOrder(0L, 1L, 2L);
  }

  @Test
  void redeliversFromANamedRecordWithAsyncAcks() throws InterruptedException {
    factory.getContainerProperties().setAckMode(AckMode.MANUAL);
    factory.getContainerProperties().setAsyncAcks(true);
    var record = new ConsumerRecord<>("orders", 0, 1, "key", "value");
    runListener(
        AcknowledgingBatchListener.class,
        new BatchListenerFailedException("Failed", abort, record),
        () -> {});
    assertThat(processedOffsets).containsExactly(0L, 1L, 2L);
  }

  @Test
  void recoversABatchInTheContainersTransaction() throws InterruptedException {
    assertBatchIsRecoveredOnce();
  }

  @Test
  @ExpectedToFail("spring-rollback-only-batch-never-recovers: the recovery is rolled back")
  void recoversABatchAlthoughTheContainersTransactionIsRollbackOnly() throws InterruptedException {
    onFailure = this::markRollbackOnly;
    assertBatchIsRecoveredOnce();
  }

  private void assertBatchIsRecoveredOnce() throws InterruptedException {
    enableTransactions(/* seeksAfterError= */ true, () -> false);
    runListener(BatchListener.class, new IllegalStateException(), () -> {});
    assertThat(recoveredOffsets).containsExactly(0L, 1L, 2L);
    assertThat(processedOffsets).doesNotContain(1L);
    assertThat(committedOffsets).containsExactly(3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitsNoOffsetOfARolledBackFuture(boolean seeksAfterError) throws InterruptedException {
    enableTransactions(seeksAfterError, () -> isFailing);
    runListener(FailedFutureListener.class, abort, () -> {});
    assertThat(processedOffsets).containsExactly(0L, 1L, 2L);
    assertThat(prematureCommitCount).hasValue(0);
  }

  @Test
  @ExpectedToFail(
      "spring-failed-future-commits-offset: Spring acknowledges before any handler runs")
  void commitsNoOffsetOfAFutureWhoseOwnTransactionAborted() throws InterruptedException {
    runListener(FailedFutureListener.class, abort, () -> {});
    assertThat(prematureCommitCount).hasValue(0);
  }

  @Test
  void redeliversFromTheFirstOfSeveralFailedFutures() throws InterruptedException {
    factory.setContainerCustomizer(ListenerErrorHandlerTest::addRetryTopicAdapter);
    assertSeveralFailedFuturesAreRedelivered();
  }

  @Test
  @ExpectedToFail("spring-failed-future-commits-offset: Spring Kafka 3.3 only logs the failure")
  void redeliversSeveralFailedFuturesWithoutRetryTopics() throws InterruptedException {
    assertSeveralFailedFuturesAreRedelivered();
  }

  private void assertSeveralFailedFuturesAreRedelivered() throws InterruptedException {
    AtomicInteger callCount = new AtomicInteger();
    onRecord =
        () -> {
          if (callCount.incrementAndGet() <= 3) {
            throw abort;
          }
        };
    runListener(FailedFutureListener.class, abort, () -> {});
    assertThat(processedOffsets).contains(0L, 1L, 2L);
  }

  @Test
  void redeliversToAListenerThatThrowsInsteadOfReturningAFuture() throws InterruptedException {
    runListener(ThrowingFutureListener.class, abort, () -> {});
    assertThat(processedOffsets).containsExactly(0L, 1L, 2L);
  }

  @Test
  void redeliversToAListenerThatReturnsAFuture() throws InterruptedException {
    enableTransactions(/* seeksAfterError= */ true, () -> isFailing);
    runListener(FutureListener.class, abort, () -> {});
    assertThat(processedOffsets).containsExactly(0L, 1L, 2L);
  }

  @Test
  void defaultHandlerSkipsNoRecordDuringAnOutage() throws InterruptedException {
    runListener(RecordListener.class, abort, () -> {});
    assertThat(processedOffsets).containsExactly(0L, 1L, 2L);
  }

  @ParameterizedTest
  @CsvSource({"DISK_FULL, 3", "OVERLOADED, 3", "NOT_AUTHORIZED, 2"})
  void skipsARecordOnlyIfOpeningAProducerCannotBeRetried(ErrorCode error, int expectedCount)
      throws InterruptedException {
    try (var producer = new MockVerdictProducer<String, String>()) {
      producer.failNextResolve(error); // VerdictException has no public constructor.
      Throwable cause =
          catchThrowable(() -> producer.resolveOutcome(producer.beginTransaction().getHandle()));
      runListener(RecordListener.class, new KafkaException(cause), () -> {});
    }
    assertThat(processedOffsets).hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"true, 3", "false, 2"})
  void skipsARecordAfterTimeoutsOnlyWithoutAnUnconfirmedWrite(
      boolean hasUnconfirmedWrite, int expectedCount) throws InterruptedException {
    onRecord = () -> ListenerCall.getCurrentCall().hasUnconfirmedWrite = () -> hasUnconfirmedWrite;
    var timeout = new CompletionException(new java.util.concurrent.TimeoutException());
    runListener(RecordListener.class, timeout, () -> {});
    assertThat(processedOffsets).hasSize(expectedCount);
  }

  @Test
  void resolvesWithoutTimeoutInAListenerWithoutAGroupId() throws InterruptedException {
    List<Boolean> results = new CopyOnWriteArrayList<>();
    Map<String, Object> properties =
        Map.of("bootstrap.servers", "127.0.0.1:9092", "transactional.id", "checkout-0");
    // It does not connect before initTransactions.
    try (var producer =
        new SpringProducer<>(properties, new StringSerializer(), new StringSerializer())) {
      onRecord = () -> results.add(producer.resolvesWithoutTimeout());
      runListener(RecordListener.class, new IllegalStateException(), () -> {});
    }
    assertThat(results).containsOnly(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recoversNoRecordDuringAnOutage(boolean seeksAfterError) throws InterruptedException {
    recoveringHandler.setSeekAfterError(seeksAfterError);
    factory.setCommonErrorHandler(recoveringHandler);
    runListener(RecordListener.class, abort, () -> {});
    assertThat(processedOffsets).containsExactly(0L, 1L, 2L);
    assertThat(recoveredOffsets).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void processesEachRecordOnceInTheContainersTransactions(boolean seeksAfterError)
      throws InterruptedException {
    enableTransactions(seeksAfterError, () -> isFailing);
    runListener(RecordListener.class, abort, () -> {});
    assertThat(processedOffsets).containsExactly(0L, 1L, 2L);
    assertThat(recoveredOffsets).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recoversARecordInTheContainersTransactions(boolean seeksAfterError)
      throws InterruptedException {
    enableTransactions(seeksAfterError, () -> false);
    runListener(RecordListener.class, new IllegalStateException(), () -> {});
    assertThat(processedOffsets).containsExactly(0L, 2L);
    assertThat(recoveredOffsets).containsExactly(1L);
  }

  private void enableTransactions(boolean seeksAfterError, BooleanSupplier isAborted) {
    recoveringHandler.setSeekAfterError(seeksAfterError);
    factory.setCommonErrorHandler(recoveringHandler);
    var producers =
        new MockProducerFactory<Object, Object>(
            (isTransactional, transactionalId) -> {
              var producer =
                  new MockProducer<Object, Object>() {
                    @Override
                    public void sendOffsetsToTransaction(
                        Map<org.apache.kafka.common.TopicPartition, OffsetAndMetadata> offsets,
                        ConsumerGroupMetadata group) {
                      super.sendOffsetsToTransaction(offsets, group);
                      onSendOffsets.run();
                    }

                    @Override
                    public void commitTransaction() {
                      if (isAborted.getAsBoolean()) {
                        throw commitFailure;
                      }
                      var offsetsByGroup = uncommittedOffsets().values();
                      offsetsByGroup.forEach(
                          offsets ->
                              offsets
                                  .values()
                                  .forEach(offset -> committedOffsets.add(offset.offset())));
                      offsetsByGroup.forEach(ListenerErrorHandlerTest.this::countPrematureCommit);
                      super.commitTransaction();
                    }
                  };
              producer.initTransactions();
              return producer;
            },
            "checkout");
    factory
        .getContainerProperties()
        .setKafkaAwareTransactionManager(new KafkaTransactionManager<>(producers));
  }

  @Test
  void wrapsTheHandlerOfALaterCustomizer() throws InterruptedException {
    runListener(
        RecordListener.class,
        abort,
        () ->
            factory.setContainerCustomizer(
                container -> container.setCommonErrorHandler(recoveringHandler)));
    assertThat(processedOffsets).containsExactly(0L, 1L, 2L);
  }

  static List<RuntimeException> listOtherFailures() {
    return List.of(
        new IllegalStateException(),
        new CannotCreateTransactionException("The database is down"),
        new TimeoutException("Topic charges not present in metadata"));
  }

  @ParameterizedTest
  @MethodSource("listOtherFailures")
  void recoversARecordAfterOtherFailures(RuntimeException failure) throws InterruptedException {
    factory.setContainerCustomizer(container -> container.setCommonErrorHandler(recoveringHandler));
    runListener(RecordListener.class, failure, () -> {});
    assertThat(processedOffsets).containsExactly(0L, 2L);
    assertThat(recoveredOffsets).containsExactly(1L);
  }

  @Test
  void redeliversAWholeBatch() throws InterruptedException {
    runListener(BatchListener.class, abort, () -> {});
    assertThat(processedOffsets).hasSize(15).endsWith(0L, 1L, 2L);
  }

  @Test
  void redeliversABatchFromTheRecordThatTheListenerNames() throws InterruptedException {
    runListener(
        BatchListener.class,
        new BatchListenerFailedException(
            "Failed", abort, new ConsumerRecord<>("orders", 0, 1, "key", "value")),
        () -> {});
    assertThat(processedOffsets).containsExactly(0L, 1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void redeliversTheRecordsBeforeANamedOneUnlessATransactionCommitted(boolean hasCommitted)
      throws InterruptedException {
    onRecord =
        () -> {
          ListenerCall.getCurrentCall().hasBegunTransaction = true;
          ListenerCall.getCurrentCall().hasCommittedTransaction = hasCommitted;
        };
    var record = new ConsumerRecord<>("orders", 0, 1, "key", "value");
    runListener(
        BatchListener.class, new BatchListenerFailedException("Failed", abort, record), () -> {});
    assertThat(processedOffsets).hasSize(hasCommitted ? 3 : 15).endsWith(0L, 1L, 2L);
  }

  @Test
  @ExpectedToFail("spring-unrelated-commit-skips-aborted-records: the call's thread began nothing")
  void redeliversABatchWhoseTransactionAbortedOnAnotherThread() throws InterruptedException {
    onRecord =
        () ->
            CompletableFuture.runAsync(
                    () -> ListenerCall.getCurrentCall().hasBegunTransaction = true)
                .join();
    var record = new ConsumerRecord<>("orders", 0, 1, "key", "value");
    runListener(
        BatchListener.class, new BatchListenerFailedException("Failed", abort, record), () -> {});
    assertThat(processedOffsets).hasSize(15);
  }

  @Test
  void nonSeekingHandlerRepeatsNoRecordIfItsOwnFailureIsRolledBack() throws InterruptedException {
    AtomicInteger abortCount = new AtomicInteger();
    enableTransactions(
        /* seeksAfterError= */ false, () -> isFailing && abortCount.incrementAndGet() == 1);
    runListener(RecordListener.class, new IllegalStateException(), () -> {});
    assertThat(processedOffsets).containsExactly(0L, 2L);
    assertThat(recoveredOffsets).containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitsARecoveryAlthoughTheContainersTransactionIsRollbackOnly(boolean seeksAfterError)
      throws InterruptedException {
    enableTransactions(seeksAfterError, () -> false);
    onFailure = this::markRollbackOnly;
    runListener(RecordListener.class, new IllegalStateException(), () -> {});
    assertThat(processedOffsets).containsExactly(0L, 2L);
    assertThat(recoveredOffsets).containsExactly(1L);
    assertThat(committedOffsets).containsExactly(1L, 2L, 3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void redeliversARecordWhoseRecoveryAborted(boolean seeksAfterError) throws InterruptedException {
    enableTransactions(seeksAfterError, () -> isFailing);
    onFailure = this::markRollbackOnly;
    runListener(RecordListener.class, new IllegalStateException(), () -> {});
    assertThat(processedOffsets).containsExactly(0L, 1L, 2L);
  }

  /** Has the effect of an exception in a {@code @Transactional} method. */
  private void markRollbackOnly() {
    var manager = factory.getContainerProperties().getKafkaAwareTransactionManager();
    new TransactionTemplate(Objects.requireNonNull(manager))
        .executeWithoutResult(TransactionStatus::setRollbackOnly);
  }

  @Test
  void nonSeekingHandlerCausesNoRollbackForTheListenersOwnFailure() throws InterruptedException {
    List<Exception> rollbackCauses = new CopyOnWriteArrayList<>();
    factory.setAfterRollbackProcessor(
        (records, consumer, container, cause, recoverable, eosMode) -> rollbackCauses.add(cause));
    enableTransactions(/* seeksAfterError= */ false, () -> false);
    runListener(RecordListener.class, new IllegalStateException(), () -> {});
    assertThat(rollbackCauses).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recoversNoBatchIfAnOutageFollowsItsOwnFailure(boolean seeksAfterError)
      throws InterruptedException {
    recoveringHandler.setSeekAfterError(seeksAfterError);
    factory.setCommonErrorHandler(recoveringHandler);
    isFirstFailureOwn = true;
    runListener(BatchListener.class, abort, () -> {});
    assertThat(processedOffsets).endsWith(0L, 1L, 2L);
    assertThat(recoveredOffsets).isEmpty();
  }

  @Test
  void createsNoPrototypeContainer() {
    try (var context = new AnnotationConfigApplicationContext()) {
      context.register(VerdictAutoConfiguration.class, KafkaListenerEndpointRegistry.class);
      // No bean provides its constructor's arguments.
      context.registerBean(
          ConcurrentMessageListenerContainer.class, definition -> definition.setScope("prototype"));
      context.refresh();
      assertThat(context.isRunning()).isTrue();
    }
  }

  /** {@code laterBean} is initialized after the factory, and before the listener. */
  private void runListener(
      Class<?> listenerClass, RuntimeException failure, InitializingBean laterBean)
      throws InterruptedException {
    AtomicInteger failureCount = new AtomicInteger();
    CountDownLatch lastRecord = new CountDownLatch(1);
    Consumer<Long> processor =
        offset -> {
          onRecord.run();
          isFailing = offset == 1 && failureCount.incrementAndGet() <= injectedFailureCount;
          if (isFailing) {
            onFailure.run();
            throw isFirstFailureOwn && failureCount.get() == 1
                ? new IllegalStateException()
                : failure;
          }
          processedOffsets.add(offset);
        };
    factory.setConsumerFactory(new MockConsumerFactory<>(() -> createConsumer(lastRecord)));
    try (var context = new AnnotationConfigApplicationContext()) {
      context.register(VerdictAutoConfiguration.class);
      context.registerBean(
          "kafkaListenerContainerFactory",
          ConcurrentKafkaListenerContainerFactory.class,
          () -> factory);
      context.registerBean(InitializingBean.class, () -> laterBean);
      context.registerBean(listenerClass, processor);
      context.refresh();
      assertThat(lastRecord.await(1, TimeUnit.MINUTES))
          .as("End after offsets %s", processedOffsets)
          .isTrue();
    }
  }

  private void countPrematureCommit(
      Map<org.apache.kafka.common.TopicPartition, OffsetAndMetadata> offsets) {
    var commit = offsets.get(new org.apache.kafka.common.TopicPartition("orders", 0));
    if (!processedOffsets.contains(1L) && commit != null && commit.offset() > 1) {
      prematureCommitCount.incrementAndGet();
    }
  }

  /** A {@link MockConsumer} discards what it has returned, so each poll adds the records again. */
  private MockConsumer<Object, Object> createConsumer(CountDownLatch lastRecord) {
    return new MockConsumer<>("earliest") {
      @Override
      public void commitSync(
          Map<org.apache.kafka.common.TopicPartition, OffsetAndMetadata> offsets,
          Duration timeout) {
        countPrematureCommit(offsets);
        offsets.values().forEach(offset -> consumerCommitOffsets.add(offset.offset()));
        super.commitSync(offsets, timeout);
      }

      @Override
      public synchronized ConsumerRecords<Object, Object> poll(Duration timeout) {
        for (int offset = 0; offset < 3 && paused().isEmpty(); offset++) {
          addRecord(new ConsumerRecord<>("orders", 0, offset, "key", "value"));
        }
        var secondPartition = new org.apache.kafka.common.TopicPartition("orders", 1);
        if (!paused().isEmpty()) {
          onPausedPoll.accept(lastRecord);
        } else if (isFailing && assignment().contains(secondPartition)) {
          addRecord(new ConsumerRecord<>("orders", 1, position(secondPartition), "key", "value"));
        }
        ConsumerRecords<Object, Object> records = super.poll(timeout);
        if (records.isEmpty() && paused().isEmpty()) {
          lastRecord.countDown();
        }
        Map<org.apache.kafka.common.TopicPartition, List<ConsumerRecord<Object, Object>>>
            orderedRecords =
                new TreeMap<>((first, second) -> second.partition() - first.partition());
        records
            .partitions()
            .forEach(partition -> orderedRecords.put(partition, records.records(partition)));
        return new ConsumerRecords<>(orderedRecords, records.nextOffsets());
      }
    };
  }
}
