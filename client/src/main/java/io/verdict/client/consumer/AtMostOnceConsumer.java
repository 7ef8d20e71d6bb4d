package io.verdict.client.consumer;

import io.verdict.client.OutcomeProducer;
import io.verdict.client.OutcomeResolver;
import io.verdict.client.TopicDescription;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictException;
import io.verdict.client.VerdictProducer;
import io.verdict.client.kafka.KafkaProperties;
import io.verdict.protocol.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RecordDeserializationException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Consumes records whose side effect must not be repeated. Before it processes a record, it claims
 * the record's idempotency key by committing it. Whatever fails, rebalances or is replayed:
 *
 * <ul>
 *   <li>{@link RecordHandler#processRecord} is called at most once per key;
 *   <li>the group's offset passes a record only after {@code processRecord} or {@link
 *       RecordHandler#reconcileRecord} has returned for it.
 * </ul>
 *
 * <p>Like a {@link KafkaConsumer}, it is not thread-safe.
 */
public final class AtMostOnceConsumer<K, V> implements AutoCloseable {
  private static final Duration RETRY_BACKOFF = Duration.ofMillis(10);
  private static final Duration IDLE_CHECK_INTERVAL = Duration.ofSeconds(5);

  private final Consumer<K, V> consumer;
  private final Consumer<?, ?> rangeStore;
  private final OutcomeProducer<?, ?> producer;
  private final OutcomeResolver resolver;
  private final RecordHandler<K, V> handler;
  private final Executor executor;
  private final CompletedRanges<K, V> completedRanges;
  private final TopicEpochs topicEpochs;
  private final DeserializationRetries deserializationRetries =
      new DeserializationRetries(System::nanoTime);

  /** The poll whose offsets are not committed yet. It is finished before the next one. */
  private ConsumerRecords<K, V> records = ConsumerRecords.empty();

  private @Nullable RecordDeserializationException deserializationFailure;
  private @Nullable Error pollError;
  private long nextIdleCheckNanos = System.nanoTime();

  /** The part of {@link #records} to handle, or null until that is known. */
  private @Nullable Map<TopicPartition, List<ConsumerRecord<K, V>>> admitted;

  private List<Delivery<K, V>> deliveries = List.of();

  AtMostOnceConsumer(
      Consumer<K, V> consumer,
      Consumer<?, ?> rangeStore,
      OutcomeProducer<?, ?> producer,
      OutcomeResolver resolver,
      UUID clusterId,
      Function<String, Optional<TopicDescription>> findTopic,
      Collection<String> topics,
      RecordHandler<K, V> handler,
      Executor executor) {
    this.consumer = consumer;
    this.rangeStore = rangeStore;
    this.producer = producer;
    this.resolver = resolver;
    this.handler = handler;
    this.executor = executor;
    topicEpochs = new TopicEpochs(findTopic);
    completedRanges =
        new CompletedRanges<>(consumer, rangeStore, clusterId, topicEpochs::findTopicId);
    consumer.subscribe(topics, completedRanges);
  }

  /**
   * Connects to the cluster and subscribes to {@code topics}.
   *
   * @param properties those of a {@link KafkaConsumer}, with a {@code group.id} and both
   *     deserializers
   * @param executor runs the handler's calls, which are submitted in offset order. With {@code
   *     Runnable::run} they run one at a time on the polling thread
   * @throws ConfigException without a {@code group.id}, or for a property that could skip records
   */
  public static <K, V> AtMostOnceConsumer<K, V> open(
      Map<?, ?> properties,
      Collection<String> topics,
      RecordHandler<K, V> handler,
      Executor executor) {
    KafkaProperties source = new KafkaProperties(properties);
    Map<String, Object> consumerProperties = source.toMap();
    Object groupId = consumerProperties.get("group.id");
    if (groupId == null) {
      throw new ConfigException("group.id is required");
    }
    requireValue(consumerProperties, "enable.auto.commit", "false");
    requireValue(consumerProperties, "auto.offset.reset", "earliest", "none");
    Map<String, Object> connection = source.getConnectionProperties();

    List<AutoCloseable> opened = new ArrayList<>();
    try {
      VerdictAdmin admin = addResource(opened, VerdictAdmin.open(connection));
      VerdictProducer<byte[], byte[]> producer =
          addResource(
              opened,
              VerdictProducer.open(
                  connection, new ByteArraySerializer(), new ByteArraySerializer()));
      return new AtMostOnceConsumer<>(
          addResource(
              opened,
              new KafkaConsumer<K, V>(
                  consumerProperties,
                  UncheckedDeserializer.createDeserializer(consumerProperties, /* isKey= */ true),
                  UncheckedDeserializer.createDeserializer(
                      consumerProperties, /* isKey= */ false))),
          addResource(opened, OffsetGroups.openRangeStore(connection, groupId.toString())),
          producer,
          admin,
          producer.getClusterId(),
          topic -> findTopic(admin, topic),
          topics,
          handler,
          executor);
    } catch (RuntimeException failure) {
      closeResources(opened);
      throw failure;
    }
  }

  /**
   * Polls once, and claims, handles and commits those records. Call it in a loop. While the cluster
   * is unavailable it returns 0 or throws; after any exception, the next call continues with the
   * same records.
   *
   * @param timeout how long to wait for records
   * @return the number of records that this call finished
   * @throws KafkaException if {@link RecordHandler#reconcileRecord} threw, or Kafka's consumer did
   * @throws CutoverRequiredException if the group has no cutover in a mirrored topic
   */
  public int processRecords(Duration timeout) {
    if (records.isEmpty()) {
      records = pollRecords(timeout);
      if (records.isEmpty()) {
        checkIdlePartitions();
        return 0;
      }
    }
    if (admitted == null) {
      admitted = completedRanges.admitRecords(records);
    } else if (!deliveries.stream().allMatch(Delivery::isClaimDecided)) {
      // The cluster may have been restored since the previous attempt.
      admitted.keySet().stream()
          .map(TopicPartition::topic)
          .distinct()
          .forEach(topicEpochs::refreshTopic);
    }
    if (deliveries.isEmpty()) {
      deliveries =
          admitted.values().stream()
              .flatMap(List::stream)
              .map(
                  record ->
                      new Delivery<>(
                          record,
                          handler,
                          completedRanges.findRange(record),
                          deserializationFailure))
              .toList();
    }
    joinSteps(
        combineSteps(
            deliveries.stream()
                .map(
                    delivery ->
                        CompletableFuture.completedFuture(delivery)
                            .thenCompose(
                                started ->
                                    started.advanceClaim(producer, resolver, topicEpochs)))));
    if (!deliveries.stream().allMatch(Delivery::isClaimDecided)) {
      sleepBeforeRetry();
      return 0;
    }
    callHandlers();
    commitOffsets(completedRanges.storeRanges(admitted));
    int recordCount = deliveries.size();
    records = ConsumerRecords.empty();
    admitted = null;
    deliveries = List.of();
    return recordCount;
  }

  /**
   * Leaves the group. The claimed records of an unfinished poll go to a successor's reconciliation.
   */
  @Override
  public void close() {
    closeResources(List.of(consumer, rangeStore, producer, resolver));
  }

  private void checkIdlePartitions() {
    if (System.nanoTime() - nextIdleCheckNanos < 0) {
      return;
    }
    try {
      completedRanges.rewindRecreatedPartitions();
    } catch (KafkaException failure) {
      // No record depends on the answer, so an outage is no error for an idle consumer.
      LoggerFactory.getLogger(AtMostOnceConsumer.class).debug("Cannot compare topic ids", failure);
    }
    nextIdleCheckNanos = System.nanoTime() + IDLE_CHECK_INTERVAL.toNanos();
  }

  /** A record that cannot be deserialized is returned alone, without its key and value. */
  private ConsumerRecords<K, V> pollRecords(Duration timeout) {
    if (pollError != null) {
      throw new IllegalStateException(
          "A poll may have lost records; open a new consumer", pollError);
    }
    try {
      deserializationFailure = null;
      return consumer.poll(timeout);
    } catch (Error error) {
      pollError = error;
      throw error;
    } catch (RecordDeserializationException failure) {
      if (deserializationRetries.shouldRetry(failure)) {
        throw failure;
      }
      deserializationFailure = failure;
      TopicPartition partition = failure.topicPartition();
      consumer.seek(partition, failure.offset() + 1);
      return wrapRecord(
          partition,
          new ConsumerRecord<>(
              partition.topic(),
              partition.partition(),
              failure.offset(),
              failure.timestamp(),
              failure.timestampType(),
              ConsumerRecord.NULL_SIZE,
              ConsumerRecord.NULL_SIZE,
              null,
              null,
              failure.headers(),
              Optional.empty()));
    }
  }

  @SuppressWarnings({"deprecation", "removal"}) // kafka-clients 3.9 has no other constructor.
  private ConsumerRecords<K, V> wrapRecord(TopicPartition partition, ConsumerRecord<K, V> record) {
    return new ConsumerRecords<>(Map.of(partition, List.of(record)));
  }

  private void callHandlers() {
    List<HandlerTask> tasks =
        deliveries.stream()
            .map(delivery -> HandlerTask.submitTask(executor, delivery::callHandler))
            .toList();
    CompletableFuture<Void> allTasks = combineSteps(tasks.stream().map(task -> task.future));
    CountDownLatch finished = new CountDownLatch(1);
    CompletableFuture<Void> signalled =
        allTasks.whenComplete((unused, failure) -> finished.countDown());
    try {
      if (!allTasks.isDone()) {
        finished.await();
      }
    } catch (InterruptedException interrupt) {
      InterruptException cause = new InterruptException(interrupt);
      tasks.forEach(task -> task.withdrawTask(cause));
    }
    joinSteps(signalled);
  }

  private static CompletableFuture<Void> combineSteps(Stream<CompletableFuture<Void>> steps) {
    return CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new));
  }

  /** Even when it throws, no step is still running, so the next call cannot repeat one. */
  private static void joinSteps(CompletableFuture<Void> steps) {
    try {
      steps.join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
    }
  }

  private static Optional<TopicDescription> findTopic(VerdictAdmin admin, String topic) {
    try {
      return Optional.of(admin.describeTopic(topic));
    } catch (VerdictException failure) {
      if (failure.getErrorCode() == ErrorCode.UNKNOWN_TOPIC) {
        return Optional.empty();
      }
      throw new KafkaException("Cannot describe topic '" + topic + "'", failure);
    }
  }

  private void commitOffsets(Map<TopicPartition, OffsetAndMetadata> endOffsets) {
    try {
      consumer.commitSync(endOffsets);
    } catch (CommitFailedException | RebalanceInProgressException rebalance) {
      // The next owner finds these records in the completed ranges.
      LoggerFactory.getLogger(AtMostOnceConsumer.class)
          .debug("A rebalance prevented an offset commit", rebalance);
    }
  }

  private static void sleepBeforeRetry() {
    try {
      Thread.sleep(RETRY_BACKOFF.toMillis());
    } catch (InterruptedException interrupt) {
      throw new InterruptException(interrupt);
    }
  }

  /** The first of {@code allowedValues} is the default. */
  private static void requireValue(
      Map<String, Object> properties, String name, String... allowedValues) {
    Object value = properties.computeIfAbsent(name, unused -> allowedValues[0]);
    if (Arrays.stream(allowedValues).noneMatch(value.toString().strip()::equalsIgnoreCase)) {
      throw new ConfigException(
          name, value, "It could skip records; use " + String.join(" or ", allowedValues));
    }
  }

  private static <T extends AutoCloseable> T addResource(
      List<AutoCloseable> resources, T resource) {
    resources.add(resource);
    return resource;
  }

  private static void closeResources(List<AutoCloseable> resources) {
    resources.forEach(resource -> Utils.closeQuietly(resource, resource.getClass().getName()));
  }
}
