package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import io.verdict.cli.TestCluster.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ClusterCommandIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void nodesSurviveTheTerminalAndRestartWithTheirData() throws IOException, InterruptedException {
    try (TestCluster cluster = TestCluster.startCluster(1, 1)) {
      cluster.runClientCommand(
          "topic create orders --partitions 1 --replication-factor 1".split(" "));
      long pid = cluster.processes().getNode(1).findProcess().orElseThrow().pid();
      assertThat(new ProcessBuilder("sh", "-c", "kill -HUP " + pid).start().waitFor()).isZero();
      assertThat(cluster.runClientCommand("health", "--wait", "60").exitCode()).isZero();
      assertThat(runClusterCommand(cluster, "status").output()).doesNotContain("stopped");

      assertThat(runClusterCommand(cluster, "stop").output()).contains("stopped");
      CommandResult changed = runClusterCommand(cluster, "start", "--set", "max.connections=99");
      assertThat(changed.exitCode()).isEqualTo(ExitCode.USAGE);
      assertThat(changed.error()).contains("--set applies to new nodes only");

      assertThat(runClusterCommand(cluster, "start").exitCode()).isZero();
      assertThat(cluster.runClientCommand("topic", "list").output()).contains("orders");
    }
  }

  @Test
  void nodeRefusesTheDataOfAnotherNodeOrCluster() throws IOException {
    try (TestCluster cluster = TestCluster.startCluster(1, 1);
        TestCluster otherCluster = TestCluster.startCluster(1, 1)) {
      otherCluster.processes().killCluster();
      LocalNode broker = cluster.processes().getNode(2);

      replaceData(broker, otherCluster.processes().getNode(1));
      assertThat(runClusterCommand(cluster, "start-node", "2").error())
          .contains("belongs to node.id=1, not node.id=2");

      replaceData(broker, otherCluster.processes().getNode(2));
      Files.delete(broker.getLogFile());
      broker.startProcess();
      await()
          .atMost(TIMEOUT)
          .until(() -> Files.readString(broker.getLogFile()).contains("belongs to cluster"));
      assertThat(broker.getLogFile()).content().doesNotContain("serves as");
    }
  }

  private static void replaceData(LocalNode node, LocalNode source) throws IOException {
    node.killProcess();
    MoreFiles.deleteRecursively(node.getDataDirectory());
    Files.move(source.getDataDirectory(), node.getDataDirectory());
  }

  private static CommandResult runClusterCommand(TestCluster cluster, String... arguments) {
    String[] command = ObjectArrays.concat("cluster", arguments);
    return TestCluster.runCommand(
        ObjectArrays.concat(command, "--data-dir=" + cluster.directory()));
  }
}
