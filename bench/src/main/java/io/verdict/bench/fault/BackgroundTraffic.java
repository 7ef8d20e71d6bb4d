package io.verdict.bench.fault;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.verdict.bench.workload.FaultSpec;
import io.verdict.bench.workload.Workload;
import io.verdict.client.VerdictAdmin;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Stock clients that read or write as fast as they can beside the checkouts, outside the history.
 */
record BackgroundTraffic(Workload workload, String bootstrapServers, VerdictAdmin admin) {
  private static final String BULK_TOPIC = Workload.TOPIC_NAME_PREFIX + "bulk";
  private static final int BULK_PARTITION_COUNT = 12;
  private static final int BULK_RETENTION_BYTES = 64 << 20;
  private static final int BULK_VALUE_BYTES = 1 << 10;
  private static final int BULK_BATCH_BYTES = 256 << 10;

  /** A partition with less lag is replayed again, since a reader of a busy one never has none. */
  private static final int REPLAY_END_LAG = 100;

  /**
   * Returns when the injection has ended. Its description has the rate that the clients reached.
   */
  FaultOccurrence injectTraffic(
      Injection injection, FaultSpec.Traffic traffic, LongSupplier runClock)
      throws IOException, InterruptedException {
    BooleanSupplier isRunning = () -> runClock.getAsLong() < injection.getEndNanos();
    if (!traffic.isReplay()) {
      createBulkTopic();
    }
    Callable<Long> client =
        traffic.isReplay() ? () -> replayTopics(isRunning) : () -> writeBulk(isRunning);
    ExecutorService threads = Executors.newCachedThreadPool();
    long byteCount = 0;
    try {
      for (Future<Long> result :
          threads.invokeAll(Collections.nCopies(traffic.clientCount(), client))) {
        byteCount += result.get();
      }
    } catch (ExecutionException failure) {
      throw new IOException("A background client failed: " + failure.getCause(), failure);
    } finally {
      threads.shutdownNow();
    }
    return new FaultOccurrence(
        injection.name(),
        "%s by %d clients at %.1f MB/s"
            .formatted(
                traffic.isReplay() ? "Replay" : "Bulk write",
                traffic.clientCount(),
                (double) byteCount / Math.max(1, NANOSECONDS.toMicros(injection.durationNanos()))),
        injection.startNanos(),
        injection.getEndNanos(),
        checkout -> false);
  }

  private long replayTopics(BooleanSupplier isRunning) {
    List<TopicPartition> partitions = new ArrayList<>();
    for (Workload.Topic topic : workload.topics()) {
      for (int index = 0; index < topic.partitionCount(); index++) {
        partitions.add(new TopicPartition(topic.name(), index));
      }
    }
    Map<String, Object> config = workload.createClientConfig(bootstrapServers);
    config.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
    config.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, 100_000);
    long byteCount = 0;
    try (var consumer =
        new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(partitions);
      while (isRunning.getAsBoolean()) {
        var records = consumer.poll(Duration.ofMillis(100));
        for (ConsumerRecord<byte[], byte[]> record : records) {
          byteCount += record.serializedValueSize();
        }
        List<TopicPartition> finished =
            records.partitions().stream()
                .filter(
                    partition ->
                        consumer.currentLag(partition).orElse(Long.MAX_VALUE) < REPLAY_END_LAG)
                .toList();
        // An empty list would rewind every partition.
        if (!finished.isEmpty()) {
          consumer.seekToBeginning(finished);
        }
      }
    }
    return byteCount;
  }

  private void createBulkTopic() {
    if (!admin.listTopics().contains(BULK_TOPIC)) {
      admin.createTopic(
          BULK_TOPIC,
          BULK_PARTITION_COUNT,
          Map.of(
              "retention.bytes", Integer.toString(BULK_RETENTION_BYTES),
              "segment.bytes", Integer.toString(BULK_RETENTION_BYTES)));
    }
  }

  private long writeBulk(BooleanSupplier isRunning) {
    Map<String, Object> config = workload.createClientConfig(bootstrapServers);
    config.put(ProducerConfig.BATCH_SIZE_CONFIG, BULK_BATCH_BYTES);
    byte[] value = new byte[BULK_VALUE_BYTES];
    new Random(workload.seed()).nextBytes(value);
    LongAdder byteCount = new LongAdder();
    try (var producer =
        new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer())) {
      while (isRunning.getAsBoolean()) {
        var unused =
            producer.send(
                new ProducerRecord<>(BULK_TOPIC, value),
                (metadata, failure) -> byteCount.add(failure == null ? value.length : 0));
      }
    }
    return byteCount.sum();
  }
}
