package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;

/** Runs {@code verdict backup} on the stopped nodes of a test cluster. */
record LocalBackup(TestCluster cluster) {
  static final String DIRECTORY_NAME = "backup";

  Path getDirectory() {
    return cluster.directory().resolve(DIRECTORY_NAME);
  }

  void createPart(LocalNode node) {
    runBackupCommand("create", node);
  }

  void restorePart(LocalNode node) {
    runBackupCommand("restore --node-id=" + node.config().nodeId(), node);
  }

  private void runBackupCommand(String subcommand, LocalNode node) {
    TestCluster.CommandResult result =
        TestCluster.runCommand(
            "backup %s --backup-dir=%s --data-dir=%s"
                .formatted(subcommand, getDirectory(), node.getDataDirectory())
                .split(" "));
    assertThat(result.exitCode()).as(result.error()).isZero();
  }
}
