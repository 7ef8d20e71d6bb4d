package io.verdict.cli.warmup;

import com.google.common.io.Closer;
import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.RefusedException;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.metadata.AdminOperation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/**
 * Commits keyed checkouts on a {@link ScratchCluster}, and reads them with Kafka's consumer. A few
 * repeat a key, abort, or stay open until they are deferred.
 */
final class ScratchLoad {
  private static final String TOPIC = "checkouts";
  private static final int PARTITION_COUNT = 12;
  private static final int RECORD_COUNT = 3;
  private static final String VALUE = "x".repeat(256);

  private static final int CONCURRENT_CALL_COUNT = 128;

  /** One in this many calls repeats a key, and one aborts. */
  private static final int CALLS_PER_VARIANT = 100;

  /** Long enough for a deferral and an inquiry. */
  private static final Executor SLOW_COMMIT_EXECUTOR =
      CompletableFuture.delayedExecutor(700, TimeUnit.MILLISECONDS);

  private final List<VerdictProducer<String, String>> producers = new ArrayList<>();
  private final long deadlineNanos;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Semaphore callPermits = new Semaphore(CONCURRENT_CALL_COUNT);
  private final AtomicInteger commitCount = new AtomicInteger();
  private final VerdictProducer<String, String> slowProducer;
  private CompletableFuture<?> slowCommit = CompletableFuture.completedFuture(null);
  private int callCount;

  /**
   * Creates the topic and opens the clients. Closing {@code resources} closes them.
   *
   * @param deadlineNanos the value of {@link System#nanoTime} at which the setup times out
   */
  ScratchLoad(Map<String, Object> clientProperties, long deadlineNanos, Closer resources)
      throws ExecutionException, InterruptedException, TimeoutException {
    this.deadlineNanos = deadlineNanos;
    int brokerCount = ScratchCluster.NODE_COUNT;
    try (VerdictAdmin admin = VerdictAdmin.open(clientProperties)) {
      while (awaitResult(admin.describeClusterAsync()).brokers().size() < brokerCount) {
        Thread.sleep(50);
      }
      awaitResult(
          admin.performOperationAsync(
              new AdminOperation.CreateTopic(TOPIC, PARTITION_COUNT, brokerCount, Map.of())));
    }
    // One producer writes through its gateway, and the other to the leaders.
    producers.add(openProducer(clientProperties, 0, resources));
    producers.add(openProducer(clientProperties, brokerCount, resources));
    // A producer's later writes would wait for its deferred transaction.
    slowProducer = openProducer(clientProperties, 0, resources);
    Map<String, Object> properties = new HashMap<>(clientProperties);
    properties.putAll(
        Map.of(
            "auto.offset.reset", "earliest", "metric.reporters", "", "enable.metrics.push", false));
    consumer =
        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    resources.register(() -> consumer.close(CloseOptions.timeout(Duration.ZERO)));
    consumer.assign(
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(index -> new TopicPartition(TOPIC, index))
            .toList());
  }

  private VerdictProducer<String, String> openProducer(
      Map<String, Object> clientProperties, int leaderConnectionCount, Closer resources)
      throws ExecutionException, InterruptedException, TimeoutException {
    Map<String, Object> properties = new HashMap<>(clientProperties);
    properties.put("max.leader.connections", leaderConnectionCount);
    CompletableFuture<VerdictProducer<String, String>> opening =
        VerdictProducer.openAsync(properties, new StringSerializer(), new StringSerializer());
    resources.register(
        () -> {
          var unused = opening.thenAccept(producer -> producer.close(Duration.ZERO));
        });
    return awaitResult(opening);
  }

  private <T> T awaitResult(CompletableFuture<T> result)
      throws ExecutionException, InterruptedException, TimeoutException {
    return result.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  /** Starts a call for each one that has ended, and reads for a moment. */
  void runStep() {
    for (int permitCount = callPermits.drainPermits(); permitCount > 0; permitCount--) {
      var unused =
          startCall(callCount++).whenComplete((outcome, refusal) -> recordOutcome(outcome));
    }
    consumer.poll(Duration.ofMillis(5));
  }

  /** Starts a transaction that blocks its partitions' readers, unless the previous one is open. */
  void startSlowTransaction() {
    if (slowCommit.isDone()) {
      slowCommit =
          runTransaction(
              slowProducer,
              "slow-" + callCount++,
              slowProducer::commitTransactionAsync,
              SLOW_COMMIT_EXECUTOR);
    }
  }

  private CompletableFuture<Outcome> startCall(int callIndex) {
    VerdictProducer<String, String> producer = producers.get(callIndex % producers.size());
    int variant = callIndex % CALLS_PER_VARIANT;
    String key = "order-" + (variant == 2 ? callIndex - 1 : callIndex);
    return variant == 0
        ? runTransaction(producer, key, producer::abortTransactionAsync, Runnable::run)
        : producer.commitRecordsAsync(key, createRecords(key));
  }

  /** Flushes the records of {@code key}, and then runs {@code end} on {@code executor}. */
  private static CompletableFuture<Outcome> runTransaction(
      VerdictProducer<String, String> producer,
      String key,
      Function<Transaction, CompletableFuture<Outcome>> end,
      Executor executor) {
    Transaction transaction;
    try {
      transaction = producer.beginTransaction(key);
    } catch (RefusedException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
    createRecords(key).forEach(record -> producer.sendRecord(transaction, record));
    return producer
        .flushTransactionAsync(transaction)
        .exceptionally(abort -> null)
        .thenComposeAsync(unused -> end.apply(transaction), executor);
  }

  private static List<ProducerRecord<String, String>> createRecords(String key) {
    return IntStream.range(0, RECORD_COUNT)
        .mapToObj(index -> new ProducerRecord<>(TOPIC, key + "-" + index, VALUE))
        .toList();
  }

  int getCommitCount() {
    return commitCount.get();
  }

  private void recordOutcome(@Nullable Outcome outcome) {
    if (outcome instanceof Committed) {
      commitCount.incrementAndGet();
    }
    callPermits.release();
  }
}
