package benchmarks.libraries;

import io.verdict.client.Committed;
import io.verdict.client.OutcomeProducer;
import io.verdict.client.VerdictProducer;
import io.verdict.client.consumer.AsyncRecordHandler;
import io.verdict.client.consumer.AtMostOnceConsumer;
import io.verdict.client.consumer.ReconciliationCause;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Commits checkouts at a fixed rate, and charges them through a gateway that takes 200 ms, and 3 s
 * for one call in 1,000. Latencies start at an order's intended arrival. It needs a new cluster,
 * and fails unless every order is charged exactly once.
 */
public final class ChargeBenchmark implements AsyncRecordHandler<String, String> {
  private static final int PRODUCER_COUNT = 8;
  private static final int CONSUMER_COUNT = 8;
  private static final String VALUE = "x".repeat(256);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS);

  private final String servers;
  private final int rate;
  private final int seconds;
  private final int warmupCount;
  private final AtomicIntegerArray chargeCounts;
  private final CountDownLatch unchargedCount;
  private final AtomicInteger measuredChargeCount = new AtomicInteger();
  private final Histogram commitLatencies = new ConcurrentHistogram(3);
  private final Histogram fetchLatencies = new ConcurrentHistogram(3);
  private final Histogram queueLatencies = new ConcurrentHistogram(3);
  private final Histogram callLatencies = new ConcurrentHistogram(3);
  private final Histogram chargeLatencies = new ConcurrentHistogram(3);
  private final long startNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(8);

  /** Records when the consumer's poll reaches each order. */
  public static final class FetchTimingDeserializer extends StringDeserializer {
    static final String BENCHMARK_PROPERTY = "benchmark";

    private ChargeBenchmark benchmark;

    @Override
    public void configure(Map<String, ?> properties, boolean isKey) {
      benchmark = (ChargeBenchmark) properties.get(BENCHMARK_PROPERTY);
    }

    @Override
    public String deserialize(String topic, Headers headers, ByteBuffer data) {
      String key = super.deserialize(topic, headers, data);
      benchmark.recordLatency(benchmark.fetchLatencies, Integer.parseInt(key));
      return key;
    }
  }

  private ChargeBenchmark(String servers, int rate, int seconds) {
    this.servers = servers;
    this.rate = rate;
    this.seconds = seconds;
    warmupCount = rate * seconds;
    chargeCounts = new AtomicIntegerArray(2 * warmupCount);
    unchargedCount = new CountDownLatch(chargeCounts.length());
  }

  /** Arguments: bootstrap servers, "stock" or "claiming", measured seconds, orders per second. */
  public static void main(String[] arguments) throws InterruptedException {
    new ChargeBenchmark(
            arguments[0], Integer.parseInt(arguments[3]), Integer.parseInt(arguments[2]))
        .runBenchmark(arguments[1].equals("claiming"));
  }

  @Override
  public String getIdempotencyKey(ConsumerRecord<String, String> order) {
    recordLatency(queueLatencies, Integer.parseInt(order.key()));
    return "charge:" + order.key();
  }

  @Override
  public CompletableFuture<Void> processRecord(ConsumerRecord<String, String> order) {
    int orderId = Integer.parseInt(order.key());
    chargeCounts.incrementAndGet(orderId);
    recordLatency(callLatencies, orderId);
    long latencyMillis = ThreadLocalRandom.current().nextInt(1_000) == 0 ? 3_000 : 200;
    return new CompletableFuture<Boolean>()
        .completeOnTimeout(true, latencyMillis, TimeUnit.MILLISECONDS)
        .thenRun(
            () -> {
              recordLatency(chargeLatencies, orderId);
              long sinceWarmupNanos = System.nanoTime() - getArrivalNanos(warmupCount);
              if (sinceWarmupNanos >= 0 && sinceWarmupNanos < TimeUnit.SECONDS.toNanos(seconds)) {
                measuredChargeCount.incrementAndGet();
              }
              unchargedCount.countDown();
            });
  }

  @Override
  public CompletableFuture<Void> reconcileRecord(
      ConsumerRecord<String, String> order, ReconciliationCause cause) {
    throw new IllegalStateException("Unexpected without faults: " + cause);
  }

  private void runBenchmark(boolean isClaiming) throws InterruptedException {
    IntStream.range(0, CONSUMER_COUNT)
        .forEach(index -> startDaemon(() -> consumeOrders(isClaiming)));
    IntStream.range(0, PRODUCER_COUNT).forEach(index -> startDaemon(() -> produceOrders(index)));
    unchargedCount.await(3L * seconds + 60, TimeUnit.SECONDS);
    long errorCount =
        IntStream.range(0, chargeCounts.length())
            .filter(orderId -> chargeCounts.get(orderId) != 1)
            .count();
    System.out.printf(
        "%.0f charges/s; p50 / p99 ms until commit %s, fetch %s, queue %s, call %s, charge %s;"
            + " %d of %d not charged exactly once%n",
        (double) measuredChargeCount.get() / seconds,
        formatLatencies(commitLatencies),
        formatLatencies(fetchLatencies),
        formatLatencies(queueLatencies),
        formatLatencies(callLatencies),
        formatLatencies(chargeLatencies),
        errorCount,
        chargeCounts.length());
    System.exit(errorCount == 0 ? 0 : 1);
  }

  private void consumeOrders(boolean isClaiming) {
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            servers,
            "group.id",
            "charges",
            "auto.offset.reset",
            "earliest",
            "enable.auto.commit",
            false,
            "key.deserializer",
            FetchTimingDeserializer.class,
            FetchTimingDeserializer.BENCHMARK_PROPERTY,
            this,
            "value.deserializer",
            StringDeserializer.class);
    if (isClaiming) {
      int maxInFlightCount = rate / CONSUMER_COUNT; // The orders of one second.
      var consumer = AtMostOnceConsumer.open(properties, List.of("orders"), this, maxInFlightCount);
      while (true) {
        consumer.processRecords(POLL_TIMEOUT);
      }
    }
    var consumer = new KafkaConsumer<String, String>(properties);
    consumer.subscribe(List.of("orders"));
    while (true) {
      consumer.poll(POLL_TIMEOUT).forEach(this::processRecord);
      try {
        consumer.commitSync();
      } catch (RebalanceInProgressException rebalance) {
        // The group is forming; the next poll joins it.
      }
    }
  }

  private void produceOrders(int firstOrderId) {
    var producer =
        VerdictProducer.open(
            Map.of("bootstrap.servers", servers, "max.in.flight.transactions", 10_000),
            new StringSerializer(),
            new StringSerializer());
    for (int orderId = firstOrderId; orderId < chargeCounts.length(); orderId += PRODUCER_COUNT) {
      while (System.nanoTime() < getArrivalNanos(orderId)) {
        LockSupport.parkNanos(1_000_000);
      }
      commitOrder(producer, orderId);
    }
  }

  private void commitOrder(OutcomeProducer<String, String> producer, int orderId) {
    var records =
        Stream.of("orders", "stock", "audit")
            .map(topic -> new ProducerRecord<>(topic, String.valueOf(orderId), VALUE))
            .toList();
    producer
        .commitRecordsAsync("order:" + orderId, records)
        .thenAccept(
            outcome -> {
              if (outcome instanceof Committed) {
                recordLatency(commitLatencies, orderId);
              } else {
                RETRY_EXECUTOR.execute(() -> commitOrder(producer, orderId));
              }
            });
  }

  /** The rate rises linearly during the warm-up, which takes twice the measured time. */
  private long getArrivalNanos(int orderId) {
    double arrivalSeconds =
        orderId < warmupCount
            ? 2 * seconds * Math.sqrt((double) orderId / warmupCount)
            : seconds + (double) orderId / rate;
    return startNanos + (long) (arrivalSeconds * 1e9);
  }

  private void recordLatency(Histogram latencies, int orderId) {
    if (orderId >= warmupCount) {
      latencies.recordValue(System.nanoTime() - getArrivalNanos(orderId));
    }
  }

  private static String formatLatencies(Histogram latencies) {
    return "%.1f / %.1f"
        .formatted(
            latencies.getValueAtPercentile(50) / 1e6, latencies.getValueAtPercentile(99) / 1e6);
  }

  private static void startDaemon(Runnable task) {
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
  }
}
