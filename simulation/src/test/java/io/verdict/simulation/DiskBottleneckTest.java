package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.simulation.load.LoadPlan;
import io.verdict.simulation.load.LoadResult;
import io.verdict.simulation.load.LoadResult.Criterion;
import io.verdict.simulation.load.LoadScenario;
import io.verdict.simulation.load.Phase;
import io.verdict.simulation.load.Setup;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Nine nodes share one disk, which large records saturate before the 20 cores. */
class DiskBottleneckTest {
  @Test
  @ExpectedToFail(
      value = "credits: the disk's queue raises the commit p99 to about 1.7 s",
      withExceptions = MultipleFailuresError.class)
  void boundsTheCommitLatencyUnderOverload() {
    LoadPlan plan =
        LoadScenario.LARGE_RECORDS
            .createPlan()
            .withSetup(Setup.COMPACT)
            .withScale(50)
            .withPhases(Phase.parsePhases("peak:2,overload:4:5x"));

    LoadResult result = LoadRunner.runPlan(plan, 1);

    String report = result.formatSeconds() + result.formatSummary();
    assertThat(result.hasFailed(Criterion.SAFETY)).as(report).isFalse();
    assertAll(() -> assertThat(result.hasFailed(Criterion.LATENCY)).as(report).isFalse());
  }
}
