package io.verdict.cli;

import io.verdict.simulation.ClusterSimulation;
import io.verdict.simulation.LoadRunner;
import io.verdict.simulation.SimulationBatch;
import io.verdict.simulation.SimulationResult;
import io.verdict.simulation.load.LoadPlan;
import io.verdict.simulation.load.LoadResult;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "simulate",
    description =
        "Run a whole cluster under random faults or load in simulated time; exit with 1 if a check fails.")
final class SimulateCommand implements Callable<Integer> {
  @Mixin OutputOptions output;

  @Option(names = "--seed", paramLabel = "S", description = "The first seed (default: 1).")
  long seed = 1;

  @Option(names = "--seeds", paramLabel = "N", description = "The number of seeds (default: 1).")
  long seedCount = 1;

  @Option(names = "--threads", paramLabel = "N", description = "Default: one per core.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--fail-fast", description = "Start no further seed after a failure.")
  boolean stopsAtFailure;

  @Option(
      names = "--trace",
      description = "Print one seed's faults, leader changes and history to standard error.")
  boolean tracesEvents;

  @Option(names = "--trace-messages", description = "Like --trace, with every message.")
  boolean tracesMessages;

  @ArgGroup(exclusive = false)
  @Nullable LoadOptions load;

  @Override
  public Integer call() throws InterruptedException {
    if (seedCount < 1 || threadCount < 1) {
      throw new IllegalArgumentException("--seeds and --threads must be at least 1");
    }
    boolean isTracing = tracesEvents || tracesMessages;
    if (isTracing && seedCount > 1) {
      throw new IllegalArgumentException("A trace needs --seeds 1, not " + seedCount);
    }
    if (load != null) {
      if (isTracing) {
        throw new IllegalArgumentException("--load has no trace; it reports each second");
      }
      return runLoad(load.createPlan());
    }
    PrintWriter errorOutput = output.command.commandLine().getErr();
    if (seedCount == 1) {
      SimulationResult result =
          ClusterSimulation.runSeed(seed, isTracing ? errorOutput::println : null, tracesMessages);
      output.printReport(result, () -> formatResult(result));
      return result.failure() == null ? ExitCode.SUCCESS : ExitCode.ERROR;
    }
    SimulationBatch.Summary summary =
        SimulationBatch.runSeeds(
            seed,
            seedCount,
            threadCount,
            stopsAtFailure,
            result -> errorOutput.println(formatResult(result)));
    output.printReport(summary, () -> formatSummary(summary));
    return summary.failures().isEmpty() ? ExitCode.SUCCESS : ExitCode.ERROR;
  }

  /** Runs the seeds one at a time, since each can need gigabytes of memory. */
  private int runLoad(LoadPlan plan) {
    boolean hasFailed = false;
    for (long index = 0; index < seedCount && !(hasFailed && stopsAtFailure); index++) {
      LoadResult result = LoadRunner.runPlan(plan, seed + index);
      output.printReport(
          result, () -> (seedCount == 1 ? result.formatSeconds() : "") + result.formatSummary());
      hasFailed |= !result.failures().isEmpty();
    }
    return hasFailed ? ExitCode.ERROR : ExitCode.SUCCESS;
  }

  private static String formatResult(SimulationResult result) {
    return result.failure() == null
        ? "Seed %d passed: %.0f simulated seconds, %,d committed checkouts, trace hash %s"
            .formatted(
                result.seed(),
                result.simulatedSeconds(),
                result.committedCount(),
                result.traceHash())
        : "Seed %d FAILED: %s".formatted(result.seed(), result.failure());
  }

  private static String formatSummary(SimulationBatch.Summary summary) {
    return "%,d of %,d seeds failed: %.1f simulated hours, %,d committed checkouts"
        .formatted(
            summary.failures().size(),
            summary.seedCount(),
            summary.simulatedHours(),
            summary.committedCount());
  }
}
