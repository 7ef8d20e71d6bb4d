package io.verdict.independent.record;

import io.verdict.client.Committed;
import io.verdict.client.RefusedException;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.independent.history.Event.Run;
import io.verdict.independent.history.Interval;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * A group member that runs the client guide's consume-transform-produce loop. Each copy keeps the
 * partition index and the value of its input, and has the input's offset as its key.
 */
record TopicCopier(String bootstrapServers, Run run) {
  void copyUntilTime(long endMicros) {
    copyRecords(consumer -> Interval.getNowMicros() > endMicros);
  }

  /** Copies what earlier members left, so that a record missing from the copy was skipped. */
  void copyUntilEnd(List<TopicPartition> partitions) {
    copyRecords(new EndDetector(partitions)::hasReachedEnd);
  }

  private void copyRecords(Predicate<KafkaConsumer<String, String>> isFinished) {
    Map<String, String> consumerProperties =
        Map.of(
            "group.id", run.runId(),
            "auto.offset.reset", "earliest",
            "session.timeout.ms", "8000",
            "heartbeat.interval.ms", "500");
    Map<String, String> producerProperties =
        Map.of("bootstrap.servers", bootstrapServers, "transaction.timeout.ms", "10000");
    List<String> topics =
        IntStream.range(0, Run.TOPIC_COUNT)
            .mapToObj(index -> run.getPartition(index).topic())
            .toList();
    try (KafkaConsumer<String, String> consumer =
            TopicReader.openConsumer(bootstrapServers, consumerProperties);
        VerdictProducer<String, String> producer =
            VerdictProducer.open(
                producerProperties, new StringSerializer(), new StringSerializer())) {
      consumer.subscribe(topics);
      while (!isFinished.test(consumer)) {
        if (!copyBatch(consumer, producer)) {
          consumer.unsubscribe();
          consumer.subscribe(topics);
        }
      }
    }
  }

  /** Returns false if the consumer must continue from the group's offsets. */
  private boolean copyBatch(
      KafkaConsumer<String, String> consumer, VerdictProducer<String, String> producer) {
    try {
      ConsumerRecords<String, String> input = consumer.poll(Duration.ofMillis(200));
      if (input.isEmpty()) {
        return true;
      }
      Transaction transaction = producer.beginTransaction();
      for (ConsumerRecord<String, String> record : input) {
        if (record.value().startsWith(run.runId())) {
          String key = Long.toString(record.offset());
          int partitionIndex = run.getPartitionIndex(record.topic(), record.partition());
          producer.sendRecord(
              transaction,
              new ProducerRecord<>(run.getCopyTopic(), partitionIndex, key, record.value()));
        }
      }
      producer.sendOffsetsToTransaction(transaction, input.nextOffsets(), consumer.groupMetadata());
      return producer.commitTransaction(transaction) instanceof Committed;
    } catch (RefusedException | KafkaException exception) {
      System.err.println("Copying a batch failed: " + exception);
      return false;
    }
  }
}
