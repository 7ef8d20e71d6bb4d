package io.verdict.cli.warmup;

import com.google.common.io.Closer;
import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.metadata.AdminOperation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Commits keyed checkouts on a {@link ScratchCluster}, and reads them with Kafka's consumer. */
final class ScratchLoad {
  private static final String TOPIC = "checkouts";
  private static final int PARTITION_COUNT = 12;
  private static final int RECORD_COUNT = 3;
  private static final String VALUE = "x".repeat(256);

  private static final int CONCURRENT_CALL_COUNT = 128;
  private static final Duration REGISTRATION_TIMEOUT = Duration.ofSeconds(60);

  private final List<VerdictProducer<String, String>> producers = new ArrayList<>();
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Semaphore callPermits = new Semaphore(CONCURRENT_CALL_COUNT);
  private final AtomicInteger commitCount = new AtomicInteger();
  private int callCount;

  /** Creates the topic and opens the clients. Closing {@code resources} closes them. */
  ScratchLoad(Map<String, Object> clientProperties, int brokerCount, Closer resources)
      throws IOException, InterruptedException {
    try (VerdictAdmin admin = VerdictAdmin.open(clientProperties)) {
      long deadlineNanos = System.nanoTime() + REGISTRATION_TIMEOUT.toNanos();
      while (admin.describeCluster().brokers().size() < brokerCount) {
        if (System.nanoTime() > deadlineNanos) {
          throw new IOException("The scratch brokers did not register in " + REGISTRATION_TIMEOUT);
        }
        Thread.sleep(50);
      }
      admin.performOperation(
          new AdminOperation.CreateTopic(TOPIC, PARTITION_COUNT, brokerCount, Map.of()));
    }
    // One producer writes through its gateway, and the other to the leaders.
    for (int connectionCount : new int[] {0, brokerCount}) {
      Map<String, Object> properties = new HashMap<>(clientProperties);
      properties.put("max.leader.connections", connectionCount);
      VerdictProducer<String, String> producer =
          VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
      resources.register(() -> producer.close(Duration.ZERO));
      producers.add(producer);
    }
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

  /** Starts a call for each one that has ended, and reads for a moment. */
  void runStep() {
    for (int permitCount = callPermits.drainPermits(); permitCount > 0; permitCount--) {
      String key = "order-" + callCount++;
      List<ProducerRecord<String, String>> records =
          IntStream.range(0, RECORD_COUNT)
              .mapToObj(index -> new ProducerRecord<>(TOPIC, key + "-" + index, VALUE))
              .toList();
      var unused =
          producers
              .get(callCount % producers.size())
              .commitRecordsAsync(key, records)
              .thenAccept(this::recordOutcome);
    }
    consumer.poll(Duration.ofMillis(5));
  }

  int getCommitCount() {
    return commitCount.get();
  }

  private void recordOutcome(Outcome outcome) {
    if (outcome instanceof Committed) {
      commitCount.incrementAndGet();
    }
    callPermits.release();
  }
}
