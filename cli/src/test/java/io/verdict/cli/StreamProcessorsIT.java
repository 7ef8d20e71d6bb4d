package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.verdict.client.VerdictAdmin;
import io.verdict.server.node.NodeConfig.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flink and Kafka Streams recover from failures, and deliver each record once. */
@EnabledIfEnvironmentVariable(named = ExternalClientsIT.DIRECTORY_VARIABLE, matches = ".+")
class StreamProcessorsIT {
  private static final int FLINK_RECORD_COUNT = 80_000;

  private static TestCluster cluster;
  private static StockClients clients;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.startCluster(1, 3, Map.of("transaction.max.timeout.ms", "3600000"));
    clients = new StockClients(cluster);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  /** The first strategy finds leftover transactions by their epoch, and the second by a listing. */
  @ParameterizedTest
  @ValueSource(strings = {"INCREMENTING", "POOLING"})
  void commitsEveryFlinkCheckpointOnce(String namingStrategy) throws Exception {
    List<TopicPartition> partitions = clients.createTopic(namingStrategy, 3);
    JavaProcess.compileResource(directory, "flink", "FailingFlinkJob");
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "FailingFlinkJob",
                cluster.processes().getBootstrapServers(),
                namingStrategy,
                String.valueOf(FLINK_RECORD_COUNT),
                directory.toString()));
    try (JavaProcess job = JavaProcess.startProcess(directory, "flink", arguments)) {
      job.waitForSuccess();
      String output = job.readOutput();
      assertThat(output)
          .contains(
              "Injected BEFORE_COMMIT", "Injected DURING_CHECKPOINT", "Injected AFTER_COMMIT");
      arguments.add(
          Pattern.compile("Halted at (.+/chk-\\d+)")
              .matcher(output)
              .results()
              .findFirst()
              .orElseThrow()
              .group(1));
    }
    // The checkpoint's transaction is open, and has no producer.
    LocalNode broker = cluster.processes().getNodes(Role.BROKER).get(0);
    broker.killProcess();
    cluster.processes().startCluster();

    try (JavaProcess job = JavaProcess.startProcess(directory, "flink", arguments)) {
      job.waitForSuccess();
    }

    assertThat(
            readValues(partitions, FLINK_RECORD_COUNT).stream()
                .map(Integer::valueOf)
                .sorted()
                .toList())
        .isEqualTo(IntStream.range(0, FLINK_RECORD_COUNT).boxed().toList());
  }

  @Test
  void continuesAStreamsApplicationAfterTransactionTimeouts() throws Exception {
    clients.createTopic("input", 1);
    List<TopicPartition> output = clients.createTopic("output", 1);
    try (KafkaProducer<String, String> producer = clients.openProducer(Map.of())) {
      for (String value : List.of("first", "stall-before-commit", "stall-before-send", "last")) {
        producer.send(new ProducerRecord<>("input", "key", value)).get();
      }
    }
    JavaProcess.compileResource(directory, "kafka-streams", "StallingStreamsApplication");
    List<String> arguments =
        List.of("StallingStreamsApplication", cluster.processes().getBootstrapServers());

    try (JavaProcess application =
        JavaProcess.startProcess(directory, "kafka-streams", arguments)) {
      application.waitForOutput("TaskMigratedException");
      assertThat(readValues(output, 5))
          .containsExactly(
              "first", "stall-before-commit", "stall-before-send", "stall-before-send", "last");
    }
  }

  /** Reads {@code minCount} values, waits until no transaction is open, and reads the rest. */
  private static List<String> readValues(List<TopicPartition> partitions, int minCount) {
    List<String> values = new ArrayList<>();
    try (KafkaConsumer<String, String> consumer =
            clients.openConsumer(Map.of("max.poll.records", FLINK_RECORD_COUNT));
        VerdictAdmin admin = cluster.openAdmin()) {
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      await()
          .atMost(StockClients.TIMEOUT)
          .pollInSameThread()
          .until(
              () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
                return values.size();
              },
              count -> count >= minCount);
      await().atMost(StockClients.TIMEOUT).until(admin::listOpenTransactions, List::isEmpty);
      values.addAll(
          StockClients.getValues(
              StockClients.pollToOffsets(consumer, consumer.endOffsets(partitions))));
    }
    return values;
  }
}
