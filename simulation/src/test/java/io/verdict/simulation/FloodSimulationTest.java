package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.simulation.load.LoadPlan;
import io.verdict.simulation.load.LoadPlan.Option;
import io.verdict.simulation.load.LoadResult;
import io.verdict.simulation.load.LoadScenario;
import io.verdict.simulation.load.Phase;
import io.verdict.simulation.load.Setup;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A flood of one kind of request starves neither the other kinds nor the quorum. */
class FloodSimulationTest {
  @Test
  void commitsAndResolvesDuringAFloodOfLookups() {
    checkPhases("ramp:1:3000,lookups:3:500000");
  }

  @Test
  void looksUpAndResolvesDuringAFloodOfCommits() {
    checkPhases("peak:2,overload:3:5x");
  }

  private static void checkPhases(String phases) {
    LoadPlan plan =
        LoadScenario.OVERLOAD
            .createPlan()
            .withSetup(Setup.SMALL)
            .withScale(100)
            .withOptions(Set.of(Option.HEDGED_CALLS, Option.QUERY_PROBES))
            .withPhases(Phase.parsePhases(phases));

    LoadResult result = LoadRunner.runPlan(plan, 1);

    assertThat(result.failures()).as(result.formatSeconds()).isEmpty();
  }
}
