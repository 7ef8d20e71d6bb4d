package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.transaction.KeyState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades a cluster that the previous release runs below {@link Versions#OLDEST}. */
@EnabledIfEnvironmentVariable(named = PreviousRelease.DIRECTORY_VARIABLE, matches = ".+")
class OldClusterVersionIT {
  private static final String VERSION_LIMIT = "cluster.version.max=2";

  @Test
  void refusesARollingUpgradeAndMigratesAStoppedCluster(@TempDir Path logDirectory)
      throws Exception {
    PreviousRelease previous =
        new PreviousRelease(PreviousRelease.Version.RELEASE_0_3, logDirectory);
    try (TestCluster cluster = previous.startCluster("--set=" + VERSION_LIMIT)) {
      LocalCluster processes = cluster.processes();
      String server = "--bootstrap-server=" + processes.getBootstrapServers();
      previous.runCommand("topic", "create", "orders", "--partitions=1", server);
      previous.runCommand("txn", "commit", "--key=old", "--record=orders:key:old", server);
      assertThat(cluster.runClientCommand("health").output()).contains("The cluster version is 2");
      for (LocalNode node : processes.nodes()) {
        Path file = node.directory().resolve(LocalNode.CONFIG_FILE);
        Files.writeString(file, Files.readString(file).replace(VERSION_LIMIT, ""));
      }

      checkRefusal(processes.getNode(1));
      checkRefusal(processes.getNode(6));

      // The migration waits for no absent node.
      processes.stopCluster();
      for (int nodeId = 1; nodeId <= 5; nodeId++) {
        processes.getNode(nodeId).startProcess();
      }
      await()
          .atMost(StockClients.TIMEOUT)
          .until(
              () ->
                  cluster
                          .runClientCommand("txn", "commit", "--key=new", "--record=orders:key:new")
                          .exitCode()
                      == ExitCode.SUCCESS);
      try (VerdictAdmin admin = cluster.openAdmin()) {
        assertThat(admin.describeCluster().clusterVersion()).isEqualTo(Versions.OLDEST);
        assertThat(admin.lookupKey("old").state()).isEqualTo(KeyState.COMMITTED);
        processes.startCluster();
        await()
            .atMost(StockClients.TIMEOUT)
            .until(() -> admin.describeCluster().clusterVersion() == Versions.LATEST);
      }
      assertThat(
              cluster
                  .runClientCommand("consume", "orders", "--from-beginning", "--exit-at-end")
                  .output())
          .containsSubsequence("old", "new");
    }
  }

  private static void checkRefusal(LocalNode node) throws IOException {
    node.findProcess().orElseThrow().destroy();
    node.waitForExit();
    Path identity = node.getDataDirectory().resolve("identity");
    FileTime stopTime = Files.getLastModifiedTime(identity);

    node.startProcess();

    await().atMost(StockClients.TIMEOUT).until(() -> node.findProcess().isEmpty());
    assertThat(node.getLogFile())
        .content()
        .contains("A rolling upgrade needs cluster version 3", "has cluster version 2");
    assertThat(Files.getLastModifiedTime(identity)).isEqualTo(stopTime);
  }
}
