package io.verdict.cli;

import io.verdict.simulation.load.LoadPlan;
import io.verdict.simulation.load.LoadScenario;
import io.verdict.simulation.load.Phase;
import io.verdict.simulation.load.Setup;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code simulate} that select a load scenario and vary it. */
final class LoadOptions {
  @Option(
      names = "--load",
      paramLabel = "SCENARIO",
      required = true,
      description = "Run a load instead of random faults: ${COMPLETION-CANDIDATES}.")
  LoadScenario scenario = LoadScenario.PEAK;

  @Option(
      names = "--setup",
      paramLabel = "NAME",
      description = "Replace the scenario's cluster: ${COMPLETION-CANDIDATES}.")
  @Nullable Setup setup;

  @Option(
      names = "--scale",
      paramLabel = "N",
      description =
          "Let one simulated checkout stand for N real ones. 1 scales nothing, and is slowest.")
  @Nullable Integer scale;

  @Option(
      names = "--phases",
      paramLabel = "LIST",
      description = "Replace the scenario's phases, as in peak:4,overload:10:2x,recovery:6:20000.")
  @Nullable String phases;

  LoadPlan createPlan() {
    LoadPlan plan = scenario.createPlan();
    plan = setup == null ? plan : plan.withSetup(setup);
    plan = scale == null ? plan : plan.withScale(scale);
    return phases == null ? plan : plan.withPhases(Phase.parsePhases(phases));
  }
}
