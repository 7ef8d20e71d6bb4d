package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import io.verdict.bench.Benchmark;
import io.verdict.bench.BenchmarkOptions;
import io.verdict.bench.fault.FaultSchedule;
import io.verdict.bench.report.BenchmarkReport;
import io.verdict.bench.workload.Workload;
import io.verdict.cli.TestCluster.CommandResult;
import io.verdict.client.VerdictAdmin;
import io.verdict.server.node.NodeConfig.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OperationsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void rollingRestartFailsNoCheckout() throws Exception {
    try (TestCluster cluster = TestCluster.startCluster(3, 3)) {
      runCheckouts(
          cluster,
          (runClock, history) -> {
            for (LocalNode node : cluster.processes().nodes()) {
              node.findProcess().orElseThrow().destroy();
              node.waitForExit();
              cluster.processes().startCluster();
            }
          });
      assertThat(readLogs(cluster)).contains("the leader handed over", "LEADER_SHUTTING_DOWN");
    }
  }

  @Test
  void addingAndDrainingBrokersFailsNoCheckout() throws Exception {
    try (TestCluster cluster = TestCluster.startCluster(1, 3)) {
      LocalCluster.Layout layout =
          new LocalCluster.Layout(
              1, 4, cluster.processes().getNode(1).config().listener().port(), Map.of());
      TestCluster grown =
          new TestCluster(
              cluster.directory(), LocalCluster.createNodes(cluster.directory(), layout));
      try (VerdictAdmin admin = cluster.openAdmin()) {
        runCheckouts(
            cluster,
            (runClock, history) -> {
              grown.processes().startCluster();
              assertThat(grown.runClientCommand("broker", "rebalance").exitCode()).isZero();
              await().atMost(TIMEOUT).until(() -> countReplicas(admin, 5) > 0);
              assertThat(grown.runClientCommand("broker", "drain", "2").exitCode()).isZero();
              await().atMost(TIMEOUT).until(() -> countReplicas(admin, 2) == 0);
              grown.processes().getNode(2).killProcess();
            });
        assertThat(countReplicas(admin, 5)).isEqualTo(12);
      } finally {
        grown.processes().killCluster();
      }
    }
  }

  @Test
  void replacingEveryControllerDiskInTurnFailsNoCheckout() throws Exception {
    try (TestCluster cluster = TestCluster.startCluster(3, 3)) {
      runCheckouts(
          cluster,
          (runClock, history) -> {
            for (LocalNode node : cluster.processes().getNodes(Role.CONTROLLER)) {
              replaceDisks(cluster, List.of(node.config().nodeId()));
              waitUntilHealthy(cluster);
            }
          });
    }
  }

  private static void waitUntilHealthy(TestCluster cluster) throws IOException {
    CommandResult health = cluster.runClientCommand("health", "--wait", "120");
    assertThat(health.exitCode()).as("%s%s", health, readLogs(cluster)).isZero();
  }

  private static void replaceDisks(TestCluster cluster, List<Integer> nodeIds) throws IOException {
    List<LocalNode> nodes = nodeIds.stream().map(cluster.processes()::getNode).toList();
    nodes.forEach(LocalNode::killProcess);
    for (LocalNode node : nodes) {
      MoreFiles.deleteRecursively(node.getDataDirectory());
      node.startProcess();
      node.waitUntilListening();
    }
  }

  private static long countReplicas(VerdictAdmin admin, int nodeId) {
    return admin.listTopics().stream()
        .flatMap(topic -> admin.describeTopic(topic).partitions().stream())
        .filter(partition -> partition.replicaIds().contains(nodeId))
        .count();
  }

  private static void runCheckouts(TestCluster cluster, FaultSchedule operations) throws Exception {
    BenchmarkReport report =
        Benchmark.runLeader(
            Workload.readFile(Path.of("../workloads/demo"), Map.of("duration", "30s")),
            BenchmarkOptions.createLocal(
                cluster.processes().getBootstrapServers(), cluster.directory().resolve("history")),
            operations,
            progress -> {});
    assertThat(report.passed()).as(report.formatText()).isTrue();
    assertThat(report.outcomes().failed()).as(report.formatText()).isZero();
  }

  private static String readLogs(TestCluster cluster) throws IOException {
    StringBuilder logs = new StringBuilder();
    for (LocalNode node : cluster.processes().nodes()) {
      logs.append(Files.readString(node.getLogFile()));
    }
    return logs.toString();
  }
}
