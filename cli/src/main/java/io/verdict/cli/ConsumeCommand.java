package io.verdict.cli;

import static io.verdict.client.CommitDescriber.decodeText;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.verdict.client.kafka.ConsumerDefaults;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code verdict consume}: reads with the stock Kafka consumer, outside any group. */
@Command(name = "consume", description = "Print a topic's committed records, one per line.")
final class ConsumeCommand implements Callable<Integer> {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  @Parameters(paramLabel = "TOPIC")
  String topic;

  @Option(names = "--from-beginning", description = "Start at the oldest record, not at the end.")
  boolean fromBeginning;

  @Option(names = "--exit-at-end", description = "Exit after the records readable at the start.")
  boolean exitAtEnd;

  @Option(names = "--partition", paramLabel = "N", description = "Read only this partition.")
  @Nullable Integer partition;

  @Option(names = "--max-messages", paramLabel = "N", description = "Exit after N records.")
  long maxRecordCount = Long.MAX_VALUE;

  @Option(
      names = "--print-key",
      description = "Print each record's key and a tab before its value.")
  boolean printKey;

  @Mixin ClientOptions client;
  @Mixin OutputOptions output;

  /** A key or value that is not UTF-8 is null here, and is given in base64 instead. */
  record RecordReport(
      String topic,
      int partition,
      long offset,
      long timestamp,
      @Nullable String key,
      @JsonInclude(JsonInclude.Include.NON_NULL) byte @Nullable [] keyBase64,
      @Nullable String value,
      @JsonInclude(JsonInclude.Include.NON_NULL) byte @Nullable [] valueBase64,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<HeaderReport> headers) {}

  record HeaderReport(
      String key,
      @Nullable String value,
      @JsonInclude(JsonInclude.Include.NON_NULL) byte @Nullable [] valueBase64) {}

  @Override
  public Integer call() throws IOException {
    if (maxRecordCount < 1) {
      throw new IllegalArgumentException("--max-messages must be positive, not " + maxRecordCount);
    }
    Map<String, Object> properties = resolveProperties(client.readProperties());
    try (KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      List<TopicPartition> partitions = findPartitions(consumer);
      consumer.assign(partitions);
      Map<TopicPartition, Long> endOffsets = new HashMap<>(consumer.endOffsets(partitions));
      (fromBeginning ? consumer.beginningOffsets(partitions) : endOffsets).forEach(consumer::seek);
      printRecords(consumer, endOffsets);
    } catch (TimeoutException timeout) {
      throw new IOException(
          "Cannot read topic '%s' from the brokers at %s"
              .formatted(topic, properties.get("bootstrap.servers")),
          timeout);
    }
    return ExitCode.SUCCESS;
  }

  private List<TopicPartition> findPartitions(KafkaConsumer<?, ?> consumer) throws IOException {
    List<TopicPartition> partitions =
        consumer.partitionsFor(topic).stream()
            .map(info -> new TopicPartition(topic, info.partition()))
            .toList();
    if (partitions.isEmpty()) {
      throw new IOException("Topic '" + topic + "' does not exist");
    }
    if (partition == null) {
      return partitions;
    }
    if (partition < 0 || partition >= partitions.size()) {
      throw new IllegalArgumentException(
          "Topic '%s' has no partition %d; its partition count is %d"
              .formatted(topic, partition, partitions.size()));
    }
    return List.of(new TopicPartition(topic, partition));
  }

  private void printRecords(
      KafkaConsumer<byte[], byte[]> consumer, Map<TopicPartition, Long> endOffsets)
      throws IOException {
    long recordCount = 0;
    long lastProgressNanos = System.nanoTime();
    while (!exitAtEnd || hasUnreadRecords(consumer, endOffsets)) {
      ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
      for (ConsumerRecord<byte[], byte[]> record : records) {
        output.printReport(createReport(record), () -> formatRecord(record));
        output.checkWritten();
        if (++recordCount == maxRecordCount) {
          return;
        }
      }
      if (!records.nextOffsets().isEmpty()) {
        lastProgressNanos = System.nanoTime();
      } else if (exitAtEnd && System.nanoTime() - lastProgressNanos > PROGRESS_TIMEOUT.toNanos()) {
        throw new TimeoutException(
            "No progress for %d s on %s"
                .formatted(PROGRESS_TIMEOUT.toSeconds(), endOffsets.keySet()));
      }
    }
  }

  /** Pauses the partitions that have reached their end, and removes them from the map. */
  private static boolean hasUnreadRecords(
      KafkaConsumer<?, ?> consumer, Map<TopicPartition, Long> endOffsets) {
    List<TopicPartition> finished =
        endOffsets.entrySet().stream()
            .filter(end -> consumer.position(end.getKey()) >= end.getValue())
            .map(Map.Entry::getKey)
            .toList();
    consumer.pause(finished);
    finished.forEach(endOffsets::remove);
    return !endOffsets.isEmpty();
  }

  private String formatRecord(ConsumerRecord<byte[], byte[]> record) {
    String value = record.value() == null ? "null" : new String(record.value(), UTF_8);
    String key = record.key() == null ? "null" : new String(record.key(), UTF_8);
    return printKey ? key + "\t" + value : value;
  }

  private static RecordReport createReport(ConsumerRecord<byte[], byte[]> record) {
    String key = decodeText(record.key());
    String value = decodeText(record.value());
    List<HeaderReport> headers =
        Arrays.stream(record.headers().toArray())
            .map(
                header -> {
                  String text = decodeText(header.value());
                  return new HeaderReport(header.key(), text, text == null ? header.value() : null);
                })
            .toList();
    return new RecordReport(
        record.topic(),
        record.partition(),
        record.offset(),
        record.timestamp(),
        key,
        key == null ? record.key() : null,
        value,
        value == null ? record.value() : null,
        headers);
  }

  static Map<String, Object> resolveProperties(Map<String, String> userProperties) {
    Map<String, Object> properties = new HashMap<>(userProperties);
    properties.put("isolation.level", "read_committed");
    properties.put("enable.auto.commit", false);
    properties.put("allow.auto.create.topics", false);
    properties.putIfAbsent("auto.offset.reset", "earliest");
    properties.putIfAbsent("enable.metrics.push", false);
    properties.putIfAbsent("fetch.max.wait.ms", 100);
    // A terminal may be behind a slow link, and a response contains at least one whole batch.
    properties.putIfAbsent("request.timeout.ms", (int) PROGRESS_TIMEOUT.toMillis());
    properties.putAll(ConsumerDefaults.resolveSettings(properties));
    return properties;
  }
}
