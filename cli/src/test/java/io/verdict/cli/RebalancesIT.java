package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.bench.Benchmark;
import io.verdict.bench.BenchmarkOptions;
import io.verdict.bench.driver.DriverType;
import io.verdict.bench.fault.FaultSchedule;
import io.verdict.bench.report.BenchmarkReport;
import io.verdict.bench.workload.Workload;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock producers and rebalancing consumer groups under the failures profile. */
class RebalancesIT {
  /** A size that suits 2 cores. */
  private static final Map<String, String> OVERRIDES =
      Map.of(
          "rate", "10",
          "producers", "20",
          "consumers", "2",
          "warmup", "10s",
          "duration", "25s",
          "consumer.rejoin.interval", "10s");

  @ParameterizedTest
  @ValueSource(strings = {"rebalances", "rebalances-kip848"})
  void passesTheHistoryCheck(String workloadName) throws Exception {
    try (TestCluster cluster =
        TestCluster.startCluster(3, 3, Map.of("fault.injection.enable", "true"))) {
      BenchmarkReport report =
          Benchmark.runLeader(
              Workload.readFile(Path.of("..", "workloads", workloadName), OVERRIDES),
              new BenchmarkOptions(
                  cluster.processes().getBootstrapServers(),
                  cluster.directory().resolve("history"),
                  DriverType.KAFKA_PRODUCER,
                  /* agentIndex= */ 0,
                  /* agentCount= */ 1,
                  /* leaderAddress= */ null,
                  BenchmarkOptions.AUTOMATIC,
                  BenchmarkOptions.AUTOMATIC,
                  List.of(),
                  List.of()),
              FaultSchedule.NONE,
              progress -> {});

      assertThat(report.passed()).as(report.formatText()).isTrue();
      assertThat(report.outcomes().committed()).isPositive();
      assertThat(report.answerCounts()).containsKey("GROUP REJOIN");
    }
  }
}
