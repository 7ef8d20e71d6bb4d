package io.verdict.independent.record;

import io.verdict.independent.history.Event.Delivery;
import io.verdict.independent.history.Event.EndOffsets;
import io.verdict.independent.history.Event.Reader;
import io.verdict.independent.history.Event.ReaderFailure;
import io.verdict.independent.history.Event.Run;
import io.verdict.independent.history.HistoryFile;
import io.verdict.independent.history.Interval;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Reads every partition from offset 0 with a stock consumer, and records this run's records. */
record TopicReader(String bootstrapServers, Run run, Reader reader, HistoryFile history) {
  /** The timeouts are short, so that the consumer does not wait 30 s for an unreachable broker. */
  static KafkaConsumer<String, String> openConsumer(
      String bootstrapServers, Map<String, String> overrides) {
    Map<String, Object> properties = new HashMap<>(overrides);
    properties.put("bootstrap.servers", bootstrapServers);
    properties.put("enable.auto.commit", "false");
    properties.put("max.poll.records", "5000");
    properties.put("request.timeout.ms", "3000");
    properties.put("socket.connection.setup.timeout.ms", "1000");
    properties.put("socket.connection.setup.timeout.max.ms", "2000");
    return new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
  }

  void readUntilTime(long endMicros) {
    readRecords(consumer -> Interval.getNowMicros() > endMicros);
  }

  void readUntilEnd() {
    readRecords(new EndDetector(listPartitions())::hasReachedEnd);
  }

  void queryEndOffsetsUntilTime(long endMicros) {
    List<TopicPartition> partitions = listPartitions();
    try (KafkaConsumer<String, String> consumer = openConsumer(bootstrapServers, Map.of())) {
      while (Interval.getNowMicros() < endMicros) {
        long startMicros = Interval.getNowMicros();
        try {
          Map<TopicPartition, Long> offsets = consumer.endOffsets(partitions);
          history.appendEvent(
              new EndOffsets(
                  Interval.measureSince(startMicros),
                  partitions.stream().map(offsets::get).toList()));
        } catch (TimeoutException exception) {
          System.err.println("An end offset query failed: " + exception.getMessage());
        }
        LockSupport.parkNanos(20_000_000);
      }
    }
  }

  List<TopicPartition> listPartitions() {
    return IntStream.range(0, run.partitionCount())
        .mapToObj(
            index ->
                reader == Reader.COPY
                    ? new TopicPartition(run.getCopyTopic(), index)
                    : run.getPartition(index))
        .toList();
  }

  private void readRecords(Predicate<KafkaConsumer<String, String>> isFinished) {
    List<TopicPartition> partitions = listPartitions();
    // Without a reset policy, a truncated log is an exception instead of a silent seek.
    Map<String, String> properties =
        Map.of(
            "client.id",
            "reader-" + reader,
            "auto.offset.reset",
            "none",
            "isolation.level",
            reader == Reader.LIVE ? "read_uncommitted" : "read_committed");
    try (KafkaConsumer<String, String> consumer = openConsumer(bootstrapServers, properties)) {
      consumer.assign(partitions);
      partitions.forEach(partition -> consumer.seek(partition, 0));
      while (!isFinished.test(consumer)) {
        consumer.poll(Duration.ofMillis(200)).forEach(this::recordDelivery);
      }
    } catch (RuntimeException exception) {
      history.appendEvent(new ReaderFailure(reader, exception.toString()));
    }
  }

  private void recordDelivery(ConsumerRecord<String, String> record) {
    RecordValue value = RecordValue.parseValue(record.value());
    if (value.runId().equals(run.runId())) {
      history.appendEvent(
          new Delivery(
              reader,
              reader == Reader.COPY
                  ? record.partition()
                  : run.getPartitionIndex(record.topic(), record.partition()),
              reader == Reader.COPY ? Long.parseLong(record.key()) : record.offset(),
              value.submissionId(),
              value.writeIndex(),
              value.formatValue().equals(record.value()),
              Interval.getNowMicros()));
    }
  }
}
