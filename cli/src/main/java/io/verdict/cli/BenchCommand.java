package io.verdict.cli;

import io.verdict.bench.Benchmark;
import io.verdict.bench.BenchmarkOptions;
import io.verdict.bench.driver.DriverType;
import io.verdict.bench.fault.FaultSchedule;
import io.verdict.bench.report.BenchmarkReport;
import io.verdict.bench.report.Progress;
import io.verdict.bench.workload.Workload;
import io.verdict.protocol.PropertiesFile;
import io.verdict.protocol.net.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "bench",
    description = "Run a workload, check its history, and report latency, throughput and CPU.",
    sortOptions = false)
final class BenchCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  @Option(names = "--workload", required = true, paramLabel = "FILE", description = "The workload.")
  Path workloadFile;

  @Mixin ClientOptions client;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Override a workload entry.")
  Map<String, String> overrides = new LinkedHashMap<>();

  @Option(
      names = "--output-dir",
      paramLabel = "DIR",
      description = "Receives the history and latency data (default: a new one in bench-results).")
  @Nullable Path outputDirectory;

  @Option(
      names = "--driver",
      description =
          "native (default), kafka_producer or kafka_interface (on Verdict), or apache_kafka.")
  DriverType driverType = DriverType.NATIVE;

  @Option(
      names = "--server-pids",
      split = ",",
      paramLabel = "PID",
      description = "Apache Kafka's local processes, for their CPU time.")
  List<Long> serverPids = new ArrayList<>();

  @Option(
      names = "--agent-count",
      paramLabel = "N",
      description = "The number of machines that generate load (default: 1).")
  int agentCount = 1;

  @Option(
      names = "--agent-index",
      paramLabel = "I",
      description = "This machine's index; agent 0 (the default) leads and reports.")
  int agentIndex;

  @Option(
      names = "--leader-address",
      paramLabel = "HOST:PORT",
      description = "Where agent 0 listens for the other agents, without authentication.")
  @Nullable String leaderAddress;

  @Option(
      names = "--processes",
      paramLabel = "N",
      description = "Load processes on this machine (default: as the descriptor limit requires).")
  int processCount = BenchmarkOptions.AUTOMATIC;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Producer event loops per load process (default: from the rate).")
  int threadCount = BenchmarkOptions.AUTOMATIC;

  @Option(
      names = "--java-option",
      paramLabel = "OPTION",
      description = "A JVM option of the load processes.")
  List<String> javaOptions = new ArrayList<>();

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    String bootstrapServers =
        Objects.requireNonNull(client.readProperties().get("bootstrap.servers"));
    Map<String, String> entries = new LinkedHashMap<>();
    if (client.configFile != null) {
      // The other commands' short timeouts do not suit a benchmark, so only the file counts.
      PropertiesFile.readEntries(client.configFile)
          .forEach((key, value) -> entries.put(Workload.CLIENT_PROPERTY_PREFIX + key, value));
    }
    entries.putAll(overrides);
    Workload workload = Workload.readFile(workloadFile, entries);
    BenchmarkOptions options =
        new BenchmarkOptions(
            bootstrapServers,
            outputDirectory != null ? outputDirectory : createDefaultOutputPath(),
            driverType,
            agentIndex,
            agentCount,
            leaderAddress == null ? null : Address.parse(leaderAddress),
            processCount,
            threadCount,
            javaOptions,
            serverPids);
    if (agentIndex > 0) {
      Benchmark.runAgent(workload, options);
      return ExitCode.SUCCESS;
    }
    BenchmarkReport report =
        Benchmark.runLeader(workload, options, FaultSchedule.NONE, this::printProgress);
    output.printReport(
        report,
        () -> report.formatText() + "\nHistory and latency data: " + report.outputDirectory());
    return report.passed() ? ExitCode.SUCCESS : ExitCode.ERROR;
  }

  private static Path createDefaultOutputPath() {
    String time = Instant.now().truncatedTo(ChronoUnit.SECONDS).toString().replace(":", "");
    return Path.of("bench-results", time + "-" + ProcessHandle.current().pid());
  }

  private void printProgress(Progress progress) {
    command.commandLine().getErr().println(progress.formatText());
  }
}
