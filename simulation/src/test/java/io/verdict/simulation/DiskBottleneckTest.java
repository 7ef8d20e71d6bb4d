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
  private static final LoadPlan PLAN =
      LoadScenario.LARGE_RECORDS
          .createPlan()
          .withSetup(Setup.COMPACT)
          .withScale(50)
          .withPhases(Phase.parsePhases("peak:2,overload:4:5x"));

  @Test
  void keepsItsGoodputAndEverySecondsCommitLatencyBelowOneSecond() {
    LoadResult result = LoadRunner.runPlan(PLAN, 1);

    String report = result.formatSeconds() + result.formatSummary();
    assertThat(result.failures())
        .as(report)
        .allMatch(failure -> failure.criterion() == Criterion.LATENCY);
    assertThat(result.seconds()).as(report).allMatch(second -> second.commitP99Millis() <= 1_000);
  }

  @Test
  @ExpectedToFail(
      value = "the commit p99 exceeds 500 ms slightly in about half of the seeds",
      withExceptions = MultipleFailuresError.class)
  void boundsTheCommitLatencyUnderOverload() {
    // Any change of the code selects other failing seeds.
    for (long seed = 1; seed <= 20; seed++) {
      LoadResult result = LoadRunner.runPlan(PLAN, seed);

      String report = result.formatSeconds() + result.formatSummary();
      assertThat(result.hasFailed(Criterion.SAFETY)).as(report).isFalse();
      assertAll(() -> assertThat(result.hasFailed(Criterion.LATENCY)).as(report).isFalse());
    }
  }
}
