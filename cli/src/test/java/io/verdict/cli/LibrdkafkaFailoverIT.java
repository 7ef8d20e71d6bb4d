package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.verdict.server.node.NodeConfig.Role;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A Python producer, and the Python example that consumes its topic, while nodes are killed. */
@EnabledIfEnvironmentVariable(named = ExternalClientsIT.DIRECTORY_VARIABLE, matches = ".+")
class LibrdkafkaFailoverIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int PARTITION_COUNT = 3;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final List<Process> processes = new ArrayList<>();
  private String servers;
  private StockClients clients;
  private Process copier;

  @AfterEach
  void killProcesses() {
    processes.forEach(Process::destroyForcibly);
  }

  @Test
  void reportsTrueOutcomesAndTransformsEachRecordOnce() throws Exception {
    try (TestCluster cluster = TestCluster.startCluster(3, 3)) {
      servers = cluster.processes().getBootstrapServers();
      clients = new StockClients(cluster);
      List<TopicPartition> input = clients.createTopic("input", PARTITION_COUNT);
      List<TopicPartition> output = clients.createTopic("output", PARTITION_COUNT);
      Path stopFile = directory.resolve("stop");
      Process writer =
          startPython(
              "src/test/resources/confluent_client.py",
              "transactions",
              servers,
              "input",
              stopFile.toString());

      waitForProgress(output);
      for (int index = 0; index < 3; index++) {
        cluster.processes().getNodes(Role.BROKER).get(index).killProcess();
        cluster.processes().getNodes(Role.CONTROLLER).get(index).killProcess();
        cluster.processes().startCluster();
        waitForProgress(input);
        waitForProgress(output);
      }
      Files.createFile(stopFile);
      assertThat(writer.onExit())
          .succeedsWithin(TIMEOUT)
          .extracting(Process::exitValue)
          .isEqualTo(0);

      await()
          .atMost(TIMEOUT)
          .pollInSameThread()
          .untilAsserted(
              () -> {
                restartCopier();
                List<String> values = readValues(input.subList(0, 1));
                List<String> unknownValues = readReportedValues("UNKNOWN");
                assertThat(values.stream().filter(value -> !unknownValues.contains(value)))
                    .isEqualTo(readReportedValues("COMMITTED"));
                assertThat(values).doesNotHaveDuplicates();
                assertThat(input)
                    .allSatisfy(
                        partition -> assertThat(readValues(List.of(partition))).isEqualTo(values));
                assertThat(readValues(output).stream().sorted())
                    .isEqualTo(
                        readValues(input).stream().map(Ascii::toUpperCase).sorted().toList());
              });
      assertThat(readReportedValues("ABORTED")).isNotEmpty();
    }
  }

  private void waitForProgress(List<TopicPartition> partitions) {
    int minCount = readValues(partitions).size() + 10 * PARTITION_COUNT;
    await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .until(
            () -> {
              restartCopier();
              return readValues(partitions).size() >= minCount;
            });
  }

  /** Acts as the example's supervisor. */
  private void restartCopier() throws IOException {
    if (copier == null || !copier.isAlive()) {
      copier = startPython("../examples/python/uppercase.py", servers, "input", "output");
    }
  }

  private Process startPython(String... arguments) throws IOException {
    String python = System.getenv(ExternalClientsIT.DIRECTORY_VARIABLE) + "/python/bin/python";
    Process process =
        new ProcessBuilder(Lists.asList(python, arguments))
            .redirectOutput(Redirect.appendTo(directory.resolve("outcomes").toFile()))
            .redirectError(Redirect.appendTo(directory.resolve("errors").toFile()))
            .start();
    processes.add(process);
    return process;
  }

  private List<String> readReportedValues(String outcome) throws IOException {
    return Files.readAllLines(directory.resolve("outcomes")).stream()
        .filter(line -> line.startsWith(outcome))
        .map(line -> line.substring(outcome.length() + 1))
        .toList();
  }

  private List<String> readValues(List<TopicPartition> partitions) {
    try (KafkaConsumer<String, String> consumer =
        clients.openConsumer(Map.of("isolation.level", "read_committed"))) {
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      return StockClients.getValues(
          StockClients.pollToOffsets(consumer, consumer.endOffsets(partitions)));
    }
  }
}
