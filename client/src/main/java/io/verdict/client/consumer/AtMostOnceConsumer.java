package io.verdict.client.consumer;

import static java.util.Objects.requireNonNull;

import io.verdict.client.TopicDescription;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictException;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.transaction.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RecordDeserializationException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Consumes records whose side effect must not be repeated. Before it processes a record, it claims
 * the record's idempotency key by committing it. Whatever fails, rebalances or is replayed:
 *
 * <ul>
 *   <li>{@link RecordHandler#processRecord} is called at most once per key, apart from calls that
 *       throw {@link CallNotSentException};
 *   <li>the group's offset passes a record only after {@code processRecord} or {@link
 *       RecordHandler#reconcileRecord} has returned for it.
 * </ul>
 *
 * <p>Records are processed concurrently, but in order for each partition and record key. Like a
 * {@link KafkaConsumer}, it is not thread-safe.
 */
public final class AtMostOnceConsumer<K, V> implements AutoCloseable {
  private static final Duration RESULT_CHECK_INTERVAL = Duration.ofMillis(5);
  private static final Duration COMMIT_INTERVAL = Duration.ofMillis(100);
  private static final Duration IDLE_CHECK_INTERVAL = Duration.ofSeconds(5);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(30);
  private static final Logger LOGGER = LoggerFactory.getLogger(AtMostOnceConsumer.class);

  /** The connections to the cluster. */
  record Clients<K, V>(
      Consumer<K, V> consumer,
      Consumer<?, ?> rangeStore,
      Claims claims,
      UUID clusterId,
      Function<String, Optional<TopicDescription>> findTopic) {}

  private final Consumer<K, V> consumer;
  private final Claims claims;
  private final AsyncRecordHandler<K, V> handler;
  private final LongSupplier monotonicClock;
  private final List<AutoCloseable> resources;
  private final CompletedRanges<K, V> completedRanges;
  private final TopicEpochs topicEpochs;
  private final DeliveryQueue<K, V> deliveries;
  private final DeserializationRetries deserializationRetries;

  /** A poll's records that are not queued yet. They precede the next poll. */
  private ConsumerRecords<K, V> records = ConsumerRecords.empty();

  /** The part of {@link #records} to handle, or null until that is known. */
  private @Nullable List<ConsumerRecord<K, V>> admitted;

  private @Nullable RecordDeserializationException deserializationFailure;
  private @Nullable Error pollError;
  private long nextIdleCheckNanos;
  private long nextCommitNanos;

  /** The records that {@link #processRecords} has yet to report. */
  private int finishedCount;

  /**
   * @param executor runs a {@link BlockingHandler}; null for any other
   */
  AtMostOnceConsumer(
      Clients<K, V> clients,
      Collection<String> topics,
      AsyncRecordHandler<K, V> handler,
      @Nullable Executor executor,
      int maxInFlightCount,
      LongSupplier monotonicClock) {
    consumer = clients.consumer();
    claims = clients.claims();
    this.handler = handler;
    this.monotonicClock = monotonicClock;
    RangeStore rangeStore = new RangeStore(clients.rangeStore());
    resources =
        new ArrayList<>(List.of(consumer, rangeStore, claims.producer(), claims.resolver()));
    Executor taskExecutor = executor == null ? createHandlerThread(resources) : executor;
    deliveries =
        new DeliveryQueue<>(
            maxInFlightCount,
            delivery ->
                new DeliveryTask(delivery, taskExecutor, /* isBlocking= */ executor != null),
            monotonicClock);
    deserializationRetries = new DeserializationRetries(monotonicClock);
    topicEpochs = new TopicEpochs(clients.findTopic());
    completedRanges =
        new CompletedRanges<>(consumer, rangeStore, clients.clusterId(), topicEpochs::findTopicId);
    nextIdleCheckNanos = monotonicClock.getAsLong();
    nextCommitNanos = nextIdleCheckNanos + COMMIT_INTERVAL.toNanos();
    consumer.subscribe(topics, new RebalanceListener());
  }

  /**
   * Connects to the cluster and subscribes to {@code topics}, with a handler that blocks. At most
   * {@code max.poll.records} records are in flight.
   *
   * @param properties those of a {@link KafkaConsumer}, with a {@code group.id} and both
   *     deserializers
   * @param executor runs each record's claim and calls. With {@code Runnable::run} they run one at
   *     a time on the polling thread, in offset order
   * @throws ConfigException without a {@code group.id}, or for a property that could skip records
   */
  public static <K, V> AtMostOnceConsumer<K, V> open(
      Map<?, ?> properties,
      Collection<String> topics,
      RecordHandler<K, V> handler,
      Executor executor) {
    ConsumerProperties parsed = new ConsumerProperties(properties);
    return openConsumer(
        parsed,
        topics,
        new BlockingHandler<>(handler),
        requireNonNull(executor),
        parsed.getMaxPollRecords());
  }

  /**
   * Connects to the cluster and subscribes to {@code topics}, with an asynchronous handler.
   *
   * @param maxInFlightCount the limit on records from their claim until their completion is stored.
   *     A crash leaves at most that many to reconciliation
   * @see #open(Map, Collection, RecordHandler, Executor)
   */
  public static <K, V> AtMostOnceConsumer<K, V> open(
      Map<?, ?> properties,
      Collection<String> topics,
      AsyncRecordHandler<K, V> handler,
      int maxInFlightCount) {
    if (maxInFlightCount < 1 || maxInFlightCount > Limits.MAX_IN_FLIGHT_TRANSACTIONS) {
      throw new IllegalArgumentException(
          "maxInFlightCount must be from 1 to %d, but is %d"
              .formatted(Limits.MAX_IN_FLIGHT_TRANSACTIONS, maxInFlightCount));
    }
    return openConsumer(
        new ConsumerProperties(properties),
        topics,
        handler,
        /* executor= */ null,
        maxInFlightCount);
  }

  /**
   * Fetches records, starts their calls, and stores the completed ones. Call it in a loop without
   * pauses. While the cluster is unavailable it returns 0 or throws; after any exception, the next
   * call continues with the same records.
   *
   * @param timeout how long to wait for a record's completion. Calls continue after it
   * @return the number of records whose completion was stored since the previous result
   * @throws KafkaException if {@link RecordHandler#reconcileRecord} threw, or Kafka's consumer did
   * @throws CutoverRequiredException if the group has no cutover in a mirrored topic
   */
  public int processRecords(Duration timeout) {
    long startNanos = monotonicClock.getAsLong();
    Duration remaining = timeout;
    try {
      do {
        try {
          fetchRecords(remaining);
          startDeliveries();
        } finally {
          // One record's permanent failure must not leave the other completions unstored.
          storeCompletionsIfDue();
        }
        remaining = timeout.minusNanos(monotonicClock.getAsLong() - startNanos);
      } while (finishedCount == 0 && remaining.compareTo(Duration.ZERO) > 0);
    } catch (InterruptException interrupt) {
      deliveries.withdrawTasks();
      throw interrupt;
    }
    int recordCount = finishedCount;
    finishedCount = 0;
    return recordCount;
  }

  /**
   * Waits up to 30 s for the calls in flight, stores their completions, and leaves the group. Later
   * ones go to a successor's reconciliation. An interrupt does not end the wait, and the thread
   * keeps its interrupt status.
   */
  @Override
  public void close() {
    if (resources.isEmpty()) {
      return;
    }
    try {
      releasePartitions(consumer.assignment());
    } finally {
      runUninterruptibly(() -> closeResources(resources));
      resources.clear();
    }
  }

  private static <K, V> AtMostOnceConsumer<K, V> openConsumer(
      ConsumerProperties properties,
      Collection<String> topics,
      AsyncRecordHandler<K, V> handler,
      @Nullable Executor executor,
      int maxInFlightCount) {
    Map<String, Object> connection = properties.connectionProperties;
    Map<String, Object> producerProperties = new HashMap<>(connection);
    producerProperties.put("max.in.flight.transactions", Limits.MAX_IN_FLIGHT_TRANSACTIONS);
    List<AutoCloseable> opened = new ArrayList<>();
    try {
      VerdictAdmin admin = addResource(opened, VerdictAdmin.open(connection));
      VerdictProducer<byte[], byte[]> producer =
          addResource(
              opened,
              VerdictProducer.open(
                  producerProperties, new ByteArraySerializer(), new ByteArraySerializer()));
      Clients<K, V> clients =
          new Clients<>(
              addResource(opened, properties.<K, V>openConsumer()),
              addResource(opened, properties.openRangeStore()),
              new Claims(producer, admin, admin::lookupKeyAsync),
              producer.getClusterId(),
              topic -> findTopic(admin, topic));
      return new AtMostOnceConsumer<>(
          clients, topics, handler, executor, maxInFlightCount, System::nanoTime);
    } catch (RuntimeException failure) {
      closeResources(opened);
      throw failure;
    }
  }

  private static Executor createHandlerThread(List<AutoCloseable> resources) {
    ExecutorService executor =
        Executors.newSingleThreadExecutor(
            task -> {
              Thread thread = new Thread(task, "verdict-record-handler");
              thread.setDaemon(true);
              return thread;
            });
    resources.add(executor::shutdown);
    return executor;
  }

  private void fetchRecords(Duration timeout) {
    deliveries.collectResults();
    if (records.isEmpty()) {
      pauseFullPartitions();
      // Only this thread starts deliveries, so it must not wait long while some are queued.
      records =
          pollRecords(
              deliveries.isEmpty() || timeout.compareTo(RESULT_CHECK_INTERVAL) < 0
                  ? timeout
                  : RESULT_CHECK_INTERVAL);
    }
    if (records.isEmpty()) {
      checkIdlePartitions();
      return;
    }
    if (admitted == null) {
      admitted = completedRanges.admitRecords(records);
    }
    List<Delivery<K, V>> created =
        admitted.stream()
            .map(
                record ->
                    new Delivery<>(
                        record,
                        handler,
                        claims,
                        topicEpochs.getEarliestClaimTime(record),
                        completedRanges.findRange(record),
                        deserializationFailure))
            .toList();
    for (Delivery<K, V> delivery : created) {
      deliveries.addDelivery(delivery, completedRanges.addRecord(delivery.record));
    }
    records = ConsumerRecords.empty();
    admitted = null;
  }

  private void pauseFullPartitions() {
    Set<TopicPartition> full = deliveries.selectFullPartitions(consumer.assignment());
    Set<TopicPartition> paused = consumer.paused();
    if (!full.equals(paused)) {
      consumer.resume(paused);
      consumer.pause(full);
    }
  }

  /** Returns after the commit interval, so that a synchronous executor delays no commit or poll. */
  private void startDeliveries() {
    long startNanos = monotonicClock.getAsLong();
    do {
      deliveries.collectResults();
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptException("Interrupted while processing records");
      }
    } while (monotonicClock.getAsLong() - startNanos < COMMIT_INTERVAL.toNanos()
        && deliveries.startDelivery());
  }

  /** Waits for the cluster only while no task runs, so that a commit delays no busy consumer. */
  private void storeCompletionsIfDue() {
    if (!deliveries.hasTasks()) {
      storeCompletions();
      return;
    }
    if (completedRanges.hasEndedWrite()) {
      finishWrite(/* awaitsCommit= */ false);
    }
    if (!completedRanges.hasPendingWrite()
        && completedRanges.hasChanges()
        && (monotonicClock.getAsLong() - nextCommitNanos >= 0 || deliveries.hasManyUnstored())) {
      startWrite();
    }
  }

  private void storeCompletions() {
    if (completedRanges.hasPendingWrite()) {
      finishWrite(/* awaitsCommit= */ true);
    }
    if (completedRanges.hasChanges()) {
      startWrite();
      finishWrite(/* awaitsCommit= */ true);
    }
  }

  private void startWrite() {
    completedRanges.startWrite();
    deliveries.markCompletionsWritten();
    nextCommitNanos = monotonicClock.getAsLong() + COMMIT_INTERVAL.toNanos();
  }

  private void finishWrite(boolean awaitsCommit) {
    completedRanges.finishWrite(awaitsCommit);
    finishedCount += deliveries.removeStored();
  }

  /** Leaves no claim of {@code partitions} without a stored completion or a release. */
  private void releasePartitions(Collection<TopicPartition> partitions) {
    long deadlineNanos = monotonicClock.getAsLong() + DRAIN_TIMEOUT.toNanos();
    try {
      runUninterruptibly(
          () -> {
            if (!deliveries.drainPartitions(Set.copyOf(partitions), deadlineNanos)) {
              LOGGER.warn("Calls for {} have not ended within {}", partitions, DRAIN_TIMEOUT);
            }
            storeCompletions();
          });
    } catch (KafkaException failure) {
      LOGGER.warn("Cannot store the completed records of {}", partitions, failure);
    } finally {
      deliveries.removePartitions(Set.copyOf(partitions));
      completedRanges.removePartitions(partitions);
    }
  }

  /**
   * Repeats {@code action} after each interrupt, and then restores the interrupt status. An
   * interrupt is the usual way to stop the polling loop, so it must not abandon claimed records.
   */
  private static void runUninterruptibly(Runnable action) {
    boolean wasInterrupted = false;
    try {
      while (true) {
        wasInterrupted |= Thread.interrupted();
        try {
          action.run();
          return;
        } catch (InterruptException interrupt) {
          wasInterrupted = true;
        }
      }
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private void checkIdlePartitions() {
    if (monotonicClock.getAsLong() - nextIdleCheckNanos < 0) {
      return;
    }
    try {
      completedRanges.rewindRecreatedPartitions();
    } catch (KafkaException failure) {
      // No record depends on the answer, so an outage is no error for an idle consumer.
      LOGGER.debug("Cannot compare topic ids", failure);
    }
    nextIdleCheckNanos = monotonicClock.getAsLong() + IDLE_CHECK_INTERVAL.toNanos();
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
      if (!completedRanges.isAssigned(failure.topicPartition())) {
        return ConsumerRecords.empty();
      }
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

  private static <T extends AutoCloseable> T addResource(
      List<AutoCloseable> resources, T resource) {
    resources.add(resource);
    return resource;
  }

  private static void closeResources(List<AutoCloseable> resources) {
    resources.forEach(resource -> Utils.closeQuietly(resource, resource.getClass().getName()));
  }

  private final class RebalanceListener implements ConsumerRebalanceListener {
    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
      completedRanges.addPartitions(partitions);
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
      releasePartitions(partitions);
    }
  }
}
