package io.verdict.cli;

import io.verdict.client.ClusterStatus;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictException;
import io.verdict.protocol.message.NodeMessage.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "health",
    description =
        "Exit with 0 if every node is up and every replica has caught up, so that one node may be"
            + " stopped.")
final class HealthCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  @Mixin ClientOptions client = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Option(names = "--wait", paramLabel = "SECONDS", description = "Wait this long for health.")
  int waitSeconds;

  record Report(boolean healthy, List<String> problems) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(waitSeconds).toNanos();
    try (VerdictAdmin admin = client.openAdmin()) {
      while (true) {
        List<String> problems = findProblems(admin);
        if (problems.isEmpty() || System.nanoTime() - deadlineNanos >= 0) {
          output.printReport(
              new Report(problems.isEmpty(), problems),
              () -> problems.isEmpty() ? "Healthy." : String.join("\n", problems));
          return problems.isEmpty() ? ExitCode.SUCCESS : ExitCode.ERROR;
        }
        Thread.sleep(POLL_INTERVAL.toMillis());
      }
    }
  }

  private static List<String> findProblems(VerdictAdmin admin) {
    try {
      ClusterStatus cluster = admin.describeCluster();
      return cluster.hasQuorum()
          ? findNodeProblems(admin, cluster)
          : List.of("The metadata log or a shard has no quorum.");
    } catch (VerdictException failure) {
      return List.of(String.valueOf(failure.getMessage()));
    }
  }

  private static List<String> findNodeProblems(VerdictAdmin admin, ClusterStatus cluster) {
    List<String> problems = new ArrayList<>();
    NodeStatuses nodes = NodeStatuses.queryNodes(admin, cluster);
    nodes.unreachableNodeIds().forEach(id -> problems.add("Node " + id + " does not answer."));
    int leaderlessCount = 1 + cluster.shardLeaders().size() + cluster.partitionCount();
    for (NodeStatus node : nodes.statuses()) {
      leaderlessCount -= node.servingGroupCount();
      if (node.underReplicatedGroupCount() > 0) {
        problems.add(
            "Node %d leads %d groups with a missing or lagging replica."
                .formatted(node.nodeId(), node.underReplicatedGroupCount()));
      }
    }
    if (leaderlessCount > 0) {
      problems.add(leaderlessCount + " groups have no leader with a quorum.");
    }
    return problems;
  }
}
