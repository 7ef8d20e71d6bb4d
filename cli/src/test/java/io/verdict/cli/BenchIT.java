package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.verdict.cli.TestCluster.CommandResult;
import io.verdict.server.node.NodeConfig.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchIT {
  @TempDir Path directory;

  @Test
  void mergesTwoAgentsIntoOneCheckedHistory() throws Exception {
    String leaderAddress = "127.0.0.1:" + FreePorts.reserveRange(1);
    CommandResult bench;
    try (TestCluster cluster = TestCluster.startCluster(1, 3)) {
      var agent = CompletableFuture.supplyAsync(() -> runAgent(cluster, 1, leaderAddress));
      bench = runAgent(cluster, 0, leaderAddress);
      assertThat(bench.exitCode()).as(bench.output() + bench.error()).isZero();
      assertThat(agent.get().exitCode()).as(agent.get().error()).isZero();
    }
    JsonNode report = new ObjectMapper().readTree(bench.output());
    assertThat(report.at("/check/passed").asBoolean()).isTrue();
    assertThat(report.at("/outcomes/committed").asLong()).isGreaterThan(300);
    assertThat(report.at("/outcomes/failed").asLong()).isZero();
    assertThat(report.at("/outcomes/aborted_as_intended").asLong()).isPositive();
    assertThat(report.at("/answer_counts/COMMIT DUPLICATE_KEY").asLong()).isPositive();
    assertThat(report.at("/server_cpu/micros_per_transaction").asDouble()).isPositive();
    assertThat(report.at("/time_series")).hasSize(5);

    Path history = directory.resolve("agent-0");
    assertThat(TestCluster.runCommand("check", history.toString()).exitCode()).isZero();
    removeLastByte(history.resolve("agent-1-process-0-stream-0.history"));
    CommandResult check = TestCluster.runCommand("check", history.toString());
    assertThat(check.exitCode()).isEqualTo(ExitCode.ERROR);
    assertThat(check.output()).contains("INCOMPLETE_HISTORY", "is truncated");
  }

  @Test
  void runsBackgroundTrafficAndAnIsolationAndReportsOnlyANodeExit() throws Exception {
    try (TestCluster cluster = TestCluster.startCluster(1, 4)) {
      var bench =
          CompletableFuture.supplyAsync(
              () ->
                  cluster.runClientCommand(
                      "bench",
                      "--json",
                      "--workload=../workloads/demo",
                      "--set=rate=50",
                      "--set=warmup=0s",
                      "--set=duration=10s",
                      "--set=hedge.delay=500ms",
                      "--set=fault.replay=replay clients=2 at=1s for=8s",
                      "--set=fault.isolation=load-isolate percent=50 at=1s for=4s",
                      "--set=fault.bulk=bulk-write at=8s for=1s",
                      "--output-dir=" + directory.resolve("run")));
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> bench.isDone() || Files.exists(directory.resolve("run/leader.history")));
      var broker = cluster.processes().getNodes(Role.BROKER).get(0);
      broker.killProcess();

      assertThat(bench.get().exitCode()).as(bench.get().error()).isEqualTo(ExitCode.ERROR);
      JsonNode report = new ObjectMapper().readTree(bench.get().output());
      assertThat(report.at("/node_exits"))
          .map(JsonNode::asText)
          .containsExactly(
              "Node %d does not answer after the run".formatted(broker.config().nodeId()));
      assertThat(report.at("/check/passed").asBoolean()).as(bench.get().output()).isTrue();
      assertThat(report.at("/faults/errors")).isEmpty();
      assertThat(report.at("/outcomes/failed").asLong()).isZero();
      assertThat(report.at("/answer_counts/COMMIT HEDGED").asLong()).isPositive();
      assertThat(report.at("/faults/impacts").findValuesAsText("description"))
          .anyMatch(text -> text.startsWith("Replay by 2 clients"))
          .anyMatch(text -> text.startsWith("Bulk write by 1 clients"));
    }
  }

  private CommandResult runAgent(TestCluster cluster, int agentIndex, String leaderAddress) {
    return cluster.runClientCommand(
        "bench",
        "--json",
        "--workload=../workloads/mixed",
        "--set=rate=100",
        "--set=duration=5s",
        "--set=producers=6",
        "--agent-count=2",
        "--agent-index=" + agentIndex,
        "--leader-address=" + leaderAddress,
        "--output-dir=" + directory.resolve("agent-" + agentIndex));
  }

  private static void removeLastByte(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length - 1));
  }
}
