package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClusterSimulationTest {
  @Test
  void passesTheFixedSeeds() throws InterruptedException {
    int threadCount = Math.max(2, Runtime.getRuntime().availableProcessors() / 2);
    SimulationBatch.Summary summary =
        SimulationBatch.runSeeds(1, 100, threadCount, /* stopsAtFailure= */ false, result -> {});

    assertThat(summary.failures()).isEmpty();
    assertThat(summary.simulatedHours()).isGreaterThan(100 / 60.0);
    assertThat(summary.counters())
        .containsKeys(
            Stream.of(FaultKind.values()).map(kind -> "fault " + kind).toArray(String[]::new))
        .containsKeys(
            "COMMIT UNKNOWN TIMED_OUT",
            "COMMIT DUPLICATE_KEY",
            "COMMIT ABORTED FENCED",
            "BEGIN REFUSED NO_QUORUM",
            "RESOLVE_KEY KEY_CLOSED",
            "RESOLVE_KEY EXPIRED");
  }

  @Test
  void replaysASeedExactlyWithOrWithoutATrace() {
    List<String> trace = new ArrayList<>();

    SimulationResult result = ClusterSimulation.runSeed(5, trace::add, /* tracesMessages= */ false);

    assertThat(trace).anyMatch(line -> line.contains("fault "));
    assertThat(ClusterSimulation.runSeed(5, null, /* tracesMessages= */ false)).isEqualTo(result);
    assertThat(ClusterSimulation.runSeed(6, null, /* tracesMessages= */ false).traceHash())
        .isNotEqualTo(result.traceHash());
  }
}
