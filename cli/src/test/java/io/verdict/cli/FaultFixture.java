package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.verdict.bench.Benchmark;
import io.verdict.bench.BenchmarkOptions;
import io.verdict.bench.fault.FaultSchedule;
import io.verdict.bench.report.BenchmarkReport;
import io.verdict.bench.workload.Workload;
import io.verdict.client.Outcome;
import io.verdict.client.VerdictProducer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** A cluster that accepts faults, and the shipped workloads at a size that suits 2 cores. */
record FaultFixture(TestCluster cluster) implements AutoCloseable {
  static final List<String> TOPICS = List.of("orders", "stock", "audit");
  static final int PARTITIONS_PER_TOPIC = 10;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  interface Condition {
    boolean isMet() throws IOException;
  }

  static FaultFixture startCluster(int controllerCount, Map<String, String> settings)
      throws IOException {
    Map<String, String> allSettings = new HashMap<>(settings);
    allSettings.put("fault.injection.enable", "true");
    return new FaultFixture(TestCluster.startCluster(controllerCount, 3, allSettings));
  }

  /** Runs a shipped workload, and requires that its history check passes. */
  BenchmarkReport runWorkload(String name, Map<String, String> overrides, FaultSchedule faults)
      throws Exception {
    Map<String, String> entries =
        new HashMap<>(Map.of("rate", "300", "warmup", "2s", "producers", "6", "consumers", "1"));
    TOPICS.forEach(
        topic -> entries.put("topic." + topic + ".partitions", "" + PARTITIONS_PER_TOPIC));
    entries.put("topic.property.retention.ms", "-1");
    entries.putAll(overrides);
    BenchmarkReport report =
        Benchmark.runLeader(
            Workload.readFile(Path.of("..", "workloads", name), entries),
            BenchmarkOptions.createLocal(
                cluster.processes().getBootstrapServers(),
                Files.createTempDirectory(cluster.directory(), "history-")),
            faults,
            progress -> {});
    assertThat(report.passed()).as(report.formatText()).isTrue();
    return report;
  }

  void injectFault(String fault) {
    TestCluster.CommandResult result = cluster.runClientCommand("fault", "inject", fault);
    assertThat(result.exitCode()).as(result.error()).isZero();
  }

  /** Kills nodes with a change to their disks, and returns when they serve again. */
  void restartNodes(String target, String diskChange) throws IOException, InterruptedException {
    injectFault("kill for=100ms target=" + target + " disk=" + diskChange);
    waitUntil(
        "nodes " + target + " serve",
        () -> cluster.runClientCommand("fault", "list", "--target", target).exitCode() == 0);
  }

  VerdictProducer<String, String> openProducer() {
    Map<String, Object> properties = cluster.createClientProperties();
    properties.put("transactional.id", UUID.randomUUID().toString());
    return VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
  }

  static Outcome commitKey(VerdictProducer<String, String> producer, String key) {
    return producer.commitRecords(key, List.of(new ProducerRecord<>("keys", key, key)));
  }

  /** Reads the workload's topics from the start, since the history covers only the first read. */
  long countStoredRecords() {
    long recordCount = 0;
    for (String topic : TOPICS) {
      TestCluster.CommandResult result =
          cluster.runClientCommand(
              "consume",
              Workload.TOPIC_NAME_PREFIX + topic,
              "--from-beginning",
              "--exit-at-end",
              "--json");
      assertThat(result.exitCode()).as(result.error()).isZero();
      recordCount += result.output().lines().count();
    }
    return recordCount;
  }

  LocalNode getNode(int nodeId) {
    return cluster.processes().getNode(nodeId);
  }

  String readLog(int nodeId) throws IOException {
    return Files.readString(getNode(nodeId).getLogFile());
  }

  void waitUntil(String description, Condition condition) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.isMet()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        StringBuilder logs = new StringBuilder();
        for (LocalNode node : cluster.processes().nodes()) {
          String log = readLog(node.config().nodeId());
          logs.append(node.getLogFile()).append('\n');
          logs.append(log, Math.max(0, log.length() - 3000), log.length());
        }
        fail("Timed out waiting until %s%n%s", description, logs);
      }
      Thread.sleep(200);
    }
  }

  @Override
  public void close() throws IOException {
    cluster.close();
  }
}
