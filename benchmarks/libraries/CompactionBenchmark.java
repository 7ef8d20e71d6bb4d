package benchmarks.libraries;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.IntegerDeserializer;
import org.apache.kafka.common.serialization.IntegerSerializer;

/** Overwrites the keys of one partition, and waits until most replaced records are gone. */
public final class CompactionBenchmark {
  private static final TopicPartition PARTITION = new TopicPartition("compacted", 0);
  private static final int KEY_COUNT = 1_000_000;
  private static final int VERSION_COUNT = 4;

  /** Neither system compacts its newest segment. */
  private static final int MAX_REMAINING_COUNT = KEY_COUNT * 5 / 4;

  /** Its argument is the bootstrap servers. */
  public static void main(String[] arguments) throws Exception {
    Map<String, Object> properties =
        Map.of("bootstrap.servers", arguments[0], "batch.size", 256 << 10);
    try (Admin admin = Admin.create(properties);
        var producer =
            new KafkaProducer<>(properties, new IntegerSerializer(), new ByteArraySerializer());
        var consumer =
            new KafkaConsumer<>(
                properties, new IntegerDeserializer(), new ByteArrayDeserializer())) {
      Map<String, String> settings =
          Map.of(
              "cleanup.policy",
              "compact",
              "segment.bytes",
              "16777216",
              "min.cleanable.dirty.ratio",
              "0.01");
      admin
          .createTopics(List.of(new NewTopic(PARTITION.topic(), 1, (short) 3).configs(settings)))
          .all()
          .get();
      consumer.assign(List.of(PARTITION));
      consumer.endOffsets(List.of(PARTITION));

      long startNanos = System.nanoTime();
      for (int version = 1; version <= VERSION_COUNT; version++) {
        byte[] value = new byte[100];
        value[0] = (byte) version;
        for (int key = 0; key < KEY_COUNT; key++) {
          producer.send(new ProducerRecord<>(PARTITION.topic(), key, value));
        }
      }
      producer.flush();
      long writtenNanos = System.nanoTime();

      long readStartNanos;
      do {
        Thread.sleep(1_000);
        readStartNanos = System.nanoTime();
      } while (countRecords(consumer) > MAX_REMAINING_COUNT);
      System.out.printf(
          "written in %.1f s, compacted %.1f s later, read in %.2f s%n",
          (writtenNanos - startNanos) / 1e9,
          (readStartNanos - writtenNanos) / 1e9,
          (System.nanoTime() - readStartNanos) / 1e9);
    }
  }

  /** Reads the partition, and fails unless every key has its last version. */
  private static int countRecords(KafkaConsumer<Integer, byte[]> consumer) {
    int[] versions = new int[KEY_COUNT];
    int recordCount = 0;
    consumer.seekToBeginning(List.of(PARTITION));
    while (consumer.position(PARTITION) < KEY_COUNT * VERSION_COUNT) {
      for (ConsumerRecord<Integer, byte[]> record : consumer.poll(Duration.ofSeconds(1))) {
        versions[record.key()] = record.value()[0];
        recordCount++;
      }
    }
    if (Arrays.stream(versions).anyMatch(version -> version != VERSION_COUNT)) {
      throw new IllegalStateException("A key lacks its last version");
    }
    return recordCount;
  }
}
