package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.verdict.client.VerdictAdmin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Creates Apache Kafka's Java clients for a {@link TestCluster}, and topics to read. */
record StockClients(TestCluster cluster) {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  KafkaProducer<String, String> openProducer(Map<String, Object> settings) {
    Map<String, Object> properties = cluster.createClientProperties();
    properties.put("linger.ms", 0);
    properties.putAll(settings);
    return new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
  }

  KafkaProducer<String, String> openTransactionalProducer(String transactionalId) {
    KafkaProducer<String, String> producer =
        openProducer(Map.of("transactional.id", transactionalId));
    producer.initTransactions();
    return producer;
  }

  KafkaConsumer<String, String> openConsumer(Map<String, Object> settings) {
    Map<String, Object> properties = cluster.createClientProperties();
    properties.put("auto.offset.reset", "none");
    properties.put("fetch.max.wait.ms", 100);
    properties.putAll(settings);
    return new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
  }

  List<TopicPartition> createTopic(String name, int partitionCount) {
    try (VerdictAdmin admin = cluster.openAdmin()) {
      admin.createTopic(name, partitionCount, Map.of());
    }
    return IntStream.range(0, partitionCount)
        .mapToObj(index -> new TopicPartition(name, index))
        .toList();
  }

  /**
   * Writes one transaction per character of {@code outcomes} to a new partition: 'c' commits and
   * 'a' aborts. Each has one record, whose value is its offset.
   */
  TopicPartition createHistory(String topic, String outcomes) {
    TopicPartition partition = createTopic(topic, 1).get(0);
    try (KafkaProducer<String, String> producer = openTransactionalProducer(topic)) {
      for (int offset = 0; offset < outcomes.length(); offset++) {
        beginTransaction(producer, topic, String.valueOf(offset));
        if (outcomes.charAt(offset) == 'c') {
          producer.commitTransaction();
        } else {
          producer.abortTransaction();
        }
      }
    }
    waitForEndOffset(partition, outcomes.length());
    return partition;
  }

  static List<String> getCommittedValues(String outcomes, int startOffset) {
    return IntStream.range(startOffset, outcomes.length())
        .filter(offset -> outcomes.charAt(offset) == 'c')
        .mapToObj(String::valueOf)
        .toList();
  }

  /** Begins a transaction and writes one record of it to partition 0. */
  static void beginTransaction(KafkaProducer<String, String> producer, String topic, String value) {
    producer.beginTransaction();
    Future<RecordMetadata> result = producer.send(new ProducerRecord<>(topic, 0, null, value));
    assertThat(result).succeedsWithin(TIMEOUT);
  }

  void waitForEndOffset(TopicPartition partition, long offset) {
    try (KafkaConsumer<String, String> consumer =
        openConsumer(Map.of("isolation.level", "read_committed"))) {
      await()
          .atMost(TIMEOUT)
          .pollInSameThread()
          .untilAsserted(
              () ->
                  assertThat(consumer.endOffsets(List.of(partition)))
                      .containsEntry(partition, offset));
    }
  }

  /** Waits until the end offset is {@code endOffset}, and returns all records before it. */
  List<ConsumerRecord<String, String>> readPartition(TopicPartition partition, long endOffset) {
    waitForEndOffset(partition, endOffset);
    return readToOffset(partition, endOffset);
  }

  /** Returns the records before {@code endOffset}, and any later ones that arrive with them. */
  List<ConsumerRecord<String, String>> readToOffset(TopicPartition partition, long endOffset) {
    try (KafkaConsumer<String, String> consumer = openConsumer(Map.of())) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      return pollToOffsets(consumer, Map.of(partition, endOffset));
    }
  }

  static List<ConsumerRecord<String, String>> pollToOffsets(
      KafkaConsumer<String, String> consumer, Map<TopicPartition, Long> endOffsets) {
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(1))
        .until(
            () -> {
              consumer.poll(Duration.ofMillis(20)).forEach(records::add);
              return endOffsets.entrySet().stream()
                  .allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
            });
    return records;
  }

  static List<String> getValues(List<ConsumerRecord<String, String>> records) {
    return records.stream().map(ConsumerRecord::value).toList();
  }
}
