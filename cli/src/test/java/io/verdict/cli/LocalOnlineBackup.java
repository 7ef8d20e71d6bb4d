package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.verdict.cli.TestCluster.CommandResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs {@code verdict backup} on an online backup in the directory of a test cluster. */
record LocalOnlineBackup(TestCluster cluster) {
  static final String DIRECTORY_NAME = "online-backup";

  Path getDirectory() {
    return cluster.directory().resolve(DIRECTORY_NAME);
  }

  void createPoint() {
    checkSuccess(cluster.runClientCommand("backup", "create", "--to=" + getDirectory()));
  }

  /** Verifies the newest restore point, and restores it into the nodes' empty directories. */
  void restoreNodes() {
    checkSuccess(runBackupCommand("verify"));
    for (LocalNode node : cluster.processes().nodes()) {
      checkSuccess(runBackupCommand("restore --time=9999-01-01T00:00:00Z " + formatOptions(node)));
    }
  }

  /** Makes the nodes' empty directories a standby, and promotes it. */
  void promoteNodes() {
    List<CompletableFuture<CommandResult>> followers =
        cluster.processes().nodes().stream()
            .map(
                node ->
                    CompletableFuture.supplyAsync(
                        () -> runBackupCommand("follow --standby=west " + formatOptions(node)),
                        task -> new Thread(task).start()))
            .toList();
    for (LocalNode node : cluster.processes().nodes()) {
      await()
          .atMost(StockClients.TIMEOUT)
          .until(() -> Files.exists(node.getDataDirectory().resolve("restoring")));
    }
    checkSuccess(runBackupCommand("promote --standby=west --confirm-primary-stopped"));
    followers.forEach(follower -> checkSuccess(follower.join()));
  }

  private static String formatOptions(LocalNode node) {
    return "--node-id=%d --data-dir=%s".formatted(node.config().nodeId(), node.getDataDirectory());
  }

  private CommandResult runBackupCommand(String arguments) {
    return TestCluster.runCommand(
        "backup %s --from=%s".formatted(arguments, getDirectory()).split(" "));
  }

  private static void checkSuccess(CommandResult result) {
    assertThat(result.exitCode()).as(result.error()).isZero();
  }
}
