package io.verdict.cli;

import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.RefusedException;
import io.verdict.client.Transaction;
import io.verdict.client.TransactionAbortedException;
import io.verdict.client.VerdictException;
import io.verdict.client.VerdictProducer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * The worker process of {@link ExactlyOnceIT}. After any failure it starts again from the group's
 * offsets, without knowing whether its last transaction committed.
 */
final class CopyWorker {
  static final String GROUP = "copy";
  static final String INPUT_TOPIC = "input";
  static final String OUTPUT_TOPIC = "output";

  /** Keeps each transaction open for long enough that most kills interrupt one. */
  private static final long PROCESSING_MILLIS = 40;

  private final String kind;
  private final Map<String, Object> producerProperties;
  private final KafkaConsumer<String, String> consumer;

  /** Commits the output of {@code input} together with its offsets, or throws. */
  @FunctionalInterface
  private interface Committer {
    void commitOutput(
        List<ProducerRecord<String, String>> output, Map<TopicPartition, OffsetAndMetadata> offsets)
        throws InterruptedException;
  }

  private CopyWorker(String servers, String protocol, String kind) {
    this.kind = kind;
    producerProperties =
        Map.of(
            "bootstrap.servers",
            servers,
            "transactional.id",
            kind,
            "transaction.timeout.ms",
            10_000);
    Map<String, Object> properties = new HashMap<>();
    properties.put("bootstrap.servers", servers);
    properties.put("group.id", GROUP);
    properties.put("group.protocol", protocol);
    properties.put("enable.auto.commit", false);
    properties.put("auto.offset.reset", "earliest");
    properties.put("max.poll.records", 5);
    if (protocol.equals("classic")) {
      properties.put("session.timeout.ms", 6_000);
      properties.put("heartbeat.interval.ms", 500);
    }
    consumer = new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
  }

  /** Takes the bootstrap servers, the group protocol, and "kafka" or "native". */
  public static void main(String[] arguments) throws InterruptedException {
    var unused =
        ProcessHandle.current()
            .parent()
            .orElseThrow()
            .onExit()
            .thenRun(() -> Runtime.getRuntime().halt(1));
    CopyWorker worker = new CopyWorker(arguments[0], arguments[1], arguments[2]);
    while (true) {
      try {
        worker.consumer.subscribe(List.of(INPUT_TOPIC));
        if (worker.kind.equals("native")) {
          worker.runNativeProducer();
        } else {
          worker.runKafkaProducer();
        }
      } catch (KafkaException
          | VerdictException
          | RefusedException
          | TransactionAbortedException
          | IllegalStateException failure) {
        failure.printStackTrace();
        worker.consumer.unsubscribe();
      }
    }
  }

  private void runKafkaProducer() throws InterruptedException {
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(producerProperties, new StringSerializer(), new StringSerializer())) {
      producer.initTransactions();
      copyRecords(
          (output, offsets) -> {
            producer.beginTransaction();
            for (ProducerRecord<String, String> record : output) {
              // The commit reports a failed send.
              var unused = producer.send(record);
            }
            producer.sendOffsetsToTransaction(offsets, consumer.groupMetadata());
            Thread.sleep(PROCESSING_MILLIS);
            producer.commitTransaction();
          });
    }
  }

  private void runNativeProducer() throws InterruptedException {
    try (VerdictProducer<String, String> producer =
        VerdictProducer.open(producerProperties, new StringSerializer(), new StringSerializer())) {
      copyRecords(
          (output, offsets) -> {
            Transaction transaction = producer.beginTransaction();
            output.forEach(record -> producer.sendRecord(transaction, record));
            producer.flushTransaction(transaction);
            Thread.sleep(PROCESSING_MILLIS);
            producer.sendOffsetsToTransaction(transaction, offsets, consumer.groupMetadata());
            Outcome outcome = producer.commitTransaction(transaction);
            if (!(outcome instanceof Committed)) {
              throw new IllegalStateException(outcome.toString());
            }
          });
    }
  }

  private void copyRecords(Committer committer) throws InterruptedException {
    while (true) {
      ConsumerRecords<String, String> input = consumer.poll(Duration.ofMillis(100));
      List<ProducerRecord<String, String>> output = new ArrayList<>();
      for (ConsumerRecord<String, String> record : input) {
        output.add(new ProducerRecord<>(OUTPUT_TOPIC, record.key(), record.value() + " " + kind));
      }
      if (!input.nextOffsets().isEmpty()) {
        committer.commitOutput(output, input.nextOffsets());
      }
    }
  }
}
