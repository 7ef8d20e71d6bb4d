package io.verdict.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.server.node.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WarmUpIT {
  @Test
  void commitsOnScratchDataAndLeavesNothingBehind() throws Exception {
    try (TestCluster cluster =
        TestCluster.createCluster(1, 1, FreePorts.reserveRange(4), Map.of())) {
      Path abandonedFile =
          cluster.processes().getNode(2).getDataDirectory().resolve("warm-up/node-0/identity");
      Files.createDirectories(abandonedFile.getParent());
      Files.writeString(abandonedFile, "left by a crash");

      startWithWarmUp(cluster);

      for (LocalNode node : cluster.processes().nodes()) {
        String log = Files.readString(node.getLogFile());
        assertThat(log).containsPattern("The warm-up made [1-9]").containsOnlyOnce(" serves as ");
        assertThat(node.getDataDirectory().resolve("warm-up")).doesNotExist();
      }
      try (VerdictAdmin admin = cluster.openAdmin()) {
        assertThat(admin.listTopics()).isEmpty();
        assertThat(admin.describeCluster().brokers()).hasSize(1);
        admin.performOperation(new AdminOperation.CreateTopic("orders", 1, 1, Map.of()));
      }
      // The scratch clusters have committed this key.
      assertThat(cluster.runClientCommand("txn", "lookup", "--key", "order-1").output())
          .contains("NOT_FOUND");
      assertThat(
              cluster
                  .runClientCommand("txn", "commit", "--key", "order-1", "--record", "orders:k:v")
                  .output())
          .contains("COMMITTED");
    }
  }

  /** The other tests' nodes inherit a variable that disables the warm-up. */
  private static void startWithWarmUp(TestCluster cluster)
      throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Verdict.class.getName(),
                "cluster",
                "start",
                "--data-dir",
                cluster.directory().toString())
            .redirectErrorStream(true);
    builder.environment().remove(Setting.WARM_UP_ENABLE.getVariableName());
    Process command = builder.start();
    String output = new String(command.getInputStream().readAllBytes(), UTF_8);
    assertThat(command.waitFor()).as(output).isZero();
  }
}
