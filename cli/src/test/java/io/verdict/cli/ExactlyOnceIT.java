package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Consume-transform-produce copies each record once while brokers and workers are killed. */
class ExactlyOnceIT {
  private static final int PARTITION_COUNT = 4;
  private static final int ROUND_COUNT = 4;
  private static final int RECORDS_PER_ROUND = 400;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void copiesEachRecordOnce(String protocol) throws Exception {
    try (TestCluster cluster = TestCluster.startCluster(1, 3);
        Admin admin = Admin.create(cluster.createClientProperties())) {
      StockClients clients = new StockClients(cluster);
      clients.createTopic(CopyWorker.INPUT_TOPIC, PARTITION_COUNT);
      List<TopicPartition> outputs = clients.createTopic(CopyWorker.OUTPUT_TOPIC, PARTITION_COUNT);
      List<String> expected =
          IntStream.range(0, ROUND_COUNT * RECORDS_PER_ROUND).mapToObj(String::valueOf).toList();
      List<String> copied = new ArrayList<>();
      Process[] workers = new Process[2];
      try (KafkaProducer<String, String> producer = clients.openProducer(Map.of());
          KafkaConsumer<String, String> reader =
              clients.openConsumer(Map.of("auto.offset.reset", "earliest"))) {
        reader.assign(outputs);
        Arrays.setAll(workers, index -> startWorker(cluster, protocol, index));
        for (int round = 0; round < ROUND_COUNT; round++) {
          int firstIndex = round * RECORDS_PER_ROUND;
          for (String value : expected.subList(firstIndex, firstIndex + RECORDS_PER_ROUND)) {
            // A lost input record is missing from the copy.
            var unused = producer.send(new ProducerRecord<>(CopyWorker.INPUT_TOPIC, value, value));
          }
          readUntil(reader, copied, () -> copied.size() >= firstIndex + RECORDS_PER_ROUND / 4);

          LocalNode coordinator = cluster.processes().getNode(findCoordinator(admin));
          coordinator.killProcess();
          workers[round % 2].destroyForcibly().waitFor();
          removeMembers(admin);
          workers[round % 2] = startWorker(cluster, protocol, round % 2);
          readUntil(reader, copied, () -> copied.size() >= firstIndex + RECORDS_PER_ROUND / 2);
          coordinator.startProcess();
          coordinator.waitUntilListening();
        }
        readUntil(
            reader,
            copied,
            () ->
                copied.size() >= expected.size()
                    && getCommittedTotal(admin) == expected.size()
                    && isAtEnd(reader));
      } finally {
        Arrays.stream(workers).filter(Objects::nonNull).forEach(Process::destroyForcibly);
      }

      assertThat(copied)
          .map(value -> value.substring(0, value.indexOf(' ')))
          .containsExactlyInAnyOrderElementsOf(expected);
      assertThat(copied)
          .anyMatch(value -> value.endsWith("kafka"))
          .anyMatch(value -> value.endsWith("native"));
    }
  }

  private static Process startWorker(TestCluster cluster, String protocol, int index) {
    String kind = index == 0 ? "kafka" : "native";
    try {
      return new ProcessBuilder(
              Path.of(System.getProperty("java.home"), "bin", "java").toString(),
              "-XX:TieredStopAtLevel=1",
              "-cp",
              System.getProperty("java.class.path"),
              CopyWorker.class.getName(),
              cluster.processes().getBootstrapServers(),
              protocol,
              kind)
          .redirectErrorStream(true)
          .redirectOutput(
              ProcessBuilder.Redirect.appendTo(
                  Path.of("target", "copy-worker-" + kind + ".log").toFile()))
          .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Saves the killed worker's session timeout, and makes the other one a zombie. */
  private static void removeMembers(Admin admin) {
    await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .ignoreExceptionsInstanceOf(ExecutionException.class)
        .untilAsserted(
            () ->
                admin
                    .removeMembersFromConsumerGroup(
                        CopyWorker.GROUP, new RemoveMembersFromConsumerGroupOptions())
                    .all()
                    .get());
  }

  private static int findCoordinator(Admin admin) throws Exception {
    return admin
        .describeConsumerGroups(List.of(CopyWorker.GROUP))
        .all()
        .get()
        .get(CopyWorker.GROUP)
        .coordinator()
        .id();
  }

  private static long getCommittedTotal(Admin admin) throws Exception {
    return admin
        .listConsumerGroupOffsets(CopyWorker.GROUP)
        .partitionsToOffsetAndMetadata()
        .get()
        .values()
        .stream()
        .mapToLong(OffsetAndMetadata::offset)
        .sum();
  }

  private static boolean isAtEnd(KafkaConsumer<String, String> reader) {
    return reader.endOffsets(reader.assignment()).entrySet().stream()
        .allMatch(end -> reader.position(end.getKey()) >= end.getValue());
  }

  private static void readUntil(
      KafkaConsumer<String, String> reader, List<String> values, Callable<Boolean> condition) {
    await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(1))
        .until(
            () -> {
              for (ConsumerRecord<String, String> record : reader.poll(Duration.ofMillis(20))) {
                values.add(record.value());
              }
              return condition.call();
            });
  }
}
