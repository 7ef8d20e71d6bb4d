package io.verdict.cli;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.io.Resources;
import io.verdict.bench.Benchmark;
import io.verdict.bench.BenchmarkOptions;
import io.verdict.bench.report.BenchmarkReport;
import io.verdict.bench.workload.Workload;
import io.verdict.client.TopicDescription;
import io.verdict.client.VerdictAdmin;
import io.verdict.server.node.Setting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "demo",
    description = "Run checkouts on a temporary cluster while nodes are killed, and check them.")
final class DemoCommand implements Callable<Integer> {
  private static final int CONTROLLER_COUNT = 3;
  private static final int BROKER_COUNT = 3;
  private static final Duration STEP_INTERVAL = Duration.ofSeconds(3);

  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Path directory = Files.createTempDirectory("verdict-demo-");
    int basePort =
        FreePorts.reserveRange(LocalCluster.Layout.getPortCount(CONTROLLER_COUNT, BROKER_COUNT));
    LocalCluster cluster =
        LocalCluster.createNodes(
            directory,
            new LocalCluster.Layout(
                CONTROLLER_COUNT,
                BROKER_COUNT,
                basePort,
                Map.of(Setting.WARM_UP_ENABLE.getKey(), "false")));
    // The hook also runs after Ctrl-C.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> deleteCluster(cluster, directory)));
    printStep("Starting %d controllers and %d brokers".formatted(CONTROLLER_COUNT, BROKER_COUNT));
    cluster.startCluster();

    Path workloadFile = directory.resolve("workload");
    Files.write(workloadFile, Resources.toByteArray(Resources.getResource("workloads/demo")));
    printStep("Running checkouts: one transaction each, to the topics orders, stock and audit");
    BenchmarkReport report =
        Benchmark.runLeader(
            Workload.readFile(workloadFile, Map.of()),
            BenchmarkOptions.createLocal(
                cluster.getBootstrapServers(), directory.resolve("history")),
            (runClock, history) -> killLeaders(cluster),
            progress -> printStep("  " + progress.formatText()));
    output.printReport(report, () -> "\n" + report.formatText());
    return report.passed() ? ExitCode.SUCCESS : ExitCode.ERROR;
  }

  private void killLeaders(LocalCluster cluster) throws IOException, InterruptedException {
    try (VerdictAdmin admin =
        VerdictAdmin.open(Map.of("bootstrap.servers", cluster.getBootstrapServers()))) {
      Thread.sleep(STEP_INTERVAL.toMillis());
      int shardLeaderId = admin.describeCluster().shardLeaders().get(0).nodeId();
      killAndRestart(cluster.getNode(shardLeaderId), "the leader of coordinator shard 0");
      Thread.sleep(STEP_INTERVAL.toMillis());
      TopicDescription topic = admin.describeTopic(Workload.TOPIC_NAME_PREFIX + "orders");
      int brokerId = topic.partitions().get(0).leaderId();
      killAndRestart(cluster.getNode(brokerId), "the broker that leads orders partition 0");
    }
    // On few cores a start takes long enough to push the second kill past the end of the load.
    for (LocalNode node : cluster.nodes()) {
      node.waitUntilListening();
    }
  }

  private void killAndRestart(LocalNode node, String role)
      throws IOException, InterruptedException {
    printStep("Killing node %d with SIGKILL: %s".formatted(node.config().nodeId(), role));
    node.killProcess();
    Thread.sleep(STEP_INTERVAL.toMillis());
    printStep("Restarting node " + node.config().nodeId());
    node.startProcess();
  }

  private void printStep(String text) {
    output.command.commandLine().getErr().println(text);
  }

  private static void deleteCluster(LocalCluster cluster, Path directory) {
    cluster.killCluster();
    try {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
