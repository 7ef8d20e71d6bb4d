package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.verdict.cli.TestCluster.CommandResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An offline restore of every node must log nothing that {@code cluster.version.max} excludes. */
@EnabledIfEnvironmentVariable(named = PreviousRelease.DIRECTORY_VARIABLE, matches = ".+")
class RestoredDowngradeIT {
  @ParameterizedTest
  @EnumSource
  void previousReleaseOpensARestoredCluster(
      PreviousRelease.Version version, @TempDir Path directory) throws Exception {
    PreviousRelease previous = new PreviousRelease(version, directory);
    String backupOption = "--backup-dir=" + directory.resolve("backup");
    try (TestCluster cluster = previous.startCluster()) {
      checkSuccess(cluster.runClientCommand("topic", "create", "orders", "--partitions=1"));
      checkSuccess(cluster.runClientCommand("txn", "commit", "--key=a", "--record=orders:a:paid"));
      cluster.processes().stopCluster();
      for (LocalNode node : cluster.processes().nodes()) {
        String dataOption = "--data-dir=" + node.getDataDirectory();
        checkSuccess(TestCluster.runCommand("backup", "create", dataOption, backupOption));
      }
      for (LocalNode node : cluster.processes().nodes()) {
        MoreFiles.deleteRecursively(node.getDataDirectory());
        checkSuccess(
            TestCluster.runCommand(
                "backup",
                "restore",
                backupOption,
                "--node-id=" + node.config().nodeId(),
                "--data-dir=" + node.getDataDirectory()));
        Files.writeString(
            node.directory().resolve(LocalNode.CONFIG_FILE),
            version.formatVersionLimit(),
            StandardOpenOption.APPEND);
      }
      cluster.processes().startCluster();
      checkSuccess(cluster.runClientCommand("health", "--wait=120"));
      checkSuccess(cluster.acknowledgeLoss());
      checkSuccess(cluster.runClientCommand("txn", "commit", "--key=b", "--record=orders:b:sent"));
      cluster.processes().stopCluster();

      previous.runCommand("cluster", "start", "--data-dir=" + cluster.directory());

      checkSuccess(cluster.runClientCommand("health", "--wait=120"));
      checkSuccess(cluster.runClientCommand("txn", "lookup", "--key=a"));
      checkSuccess(cluster.runClientCommand("txn", "lookup", "--key=b"));
      CommandResult records =
          cluster.runClientCommand("consume", "orders", "--from-beginning", "--exit-at-end");
      assertThat(records.output().lines()).containsExactly("paid", "sent");
      for (LocalNode node : cluster.processes().nodes()) {
        assertThat(node.getLogFile()).content().doesNotContain("ERROR", "rejoins as a new member");
      }
    }
  }

  private static void checkSuccess(CommandResult result) {
    assertThat(result.exitCode()).as("%s", result).isZero();
  }
}
