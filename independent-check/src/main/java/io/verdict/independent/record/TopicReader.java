package io.verdict.independent.record;

import io.verdict.independent.history.Event.Delivery;
import io.verdict.independent.history.Event.Reader;
import io.verdict.independent.history.Event.ReaderFailure;
import io.verdict.independent.history.Event.Run;
import io.verdict.independent.history.HistoryFile;
import io.verdict.independent.history.Interval;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Reads every partition from offset 0 with a stock consumer, and records this run's records. */
record TopicReader(String bootstrapServers, Run run, Reader reader, HistoryFile history) {
  private static final long STALL_TIMEOUT_MICROS = 60_000_000;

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

  /** Reads up to the current end offsets, and fails if a minute passes without progress. */
  void readUntilEnd() {
    Map<TopicPartition, Long> endOffsets = new HashMap<>();
    long[] leastLagAndTime = {Long.MAX_VALUE, 0};
    readRecords(
        consumer -> {
          if (endOffsets.isEmpty()) {
            endOffsets.putAll(consumer.endOffsets(consumer.assignment()));
          }
          long lag =
              endOffsets.entrySet().stream()
                  .mapToLong(end -> Math.max(0, end.getValue() - consumer.position(end.getKey())))
                  .sum();
          if (lag < leastLagAndTime[0]) {
            leastLagAndTime[0] = lag;
            leastLagAndTime[1] = Interval.getNowMicros();
          } else if (Interval.getNowMicros() - leastLagAndTime[1] > STALL_TIMEOUT_MICROS) {
            throw new IllegalStateException("The consumer stalled with lag " + lag);
          }
          return lag == 0;
        });
  }

  private void readRecords(Predicate<KafkaConsumer<String, String>> isFinished) {
    String topic = reader == Reader.COPY ? run.getCopyTopic() : run.topic();
    List<TopicPartition> partitions =
        IntStream.range(0, run.partitionCount())
            .mapToObj(partition -> new TopicPartition(topic, partition))
            .toList();
    // Without a reset policy, a truncated log is an exception instead of a silent seek.
    Map<String, String> properties =
        Map.of(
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
              record.partition(),
              reader == Reader.COPY ? Long.parseLong(record.key()) : record.offset(),
              value.submissionId(),
              value.writeIndex(),
              value.formatValue().equals(record.value()),
              Interval.getNowMicros()));
    }
  }
}
