package io.verdict.cli;

import com.google.common.collect.Iterables;
import io.verdict.client.ClusterLoss;
import io.verdict.server.recovery.backup.ClusterBackup;
import io.verdict.server.recovery.plan.Findings.UndeliveredBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code verdict backup}. */
@Command(
    name = "backup",
    description = "Back up and restore a whole cluster, while all its nodes are stopped.")
final class BackupCommand {
  record NodeReport(int nodeId, String directory) {}

  record RestoreReport(
      int nodeId,
      String directory,
      List<Integer> missingNodeIds,
      List<Integer> unstoppedNodeIds,
      List<Integer> mismatchedNodeIds,
      List<UndeliveredBatch> undeliveredBatches,
      List<String> consequences) {}

  record VerificationReport(
      List<Integer> nodeIds,
      List<Integer> missingNodeIds,
      List<Integer> unstoppedNodeIds,
      List<Integer> mismatchedNodeIds,
      String createdAt) {}

  static final class BackupOption {
    @Option(
        names = "--backup-dir",
        required = true,
        paramLabel = "DIR",
        description = "The backup, which has a subdirectory for each node.")
    Path directory;

    ClusterBackup getBackup() {
      return new ClusterBackup(directory);
    }
  }

  @Command(
      name = "create",
      description = "Add one node to a backup. Start no node until all are added.")
  void addNode(
      @Option(
              names = "--data-dir",
              required = true,
              paramLabel = "DIR",
              description = "The node's data.dir.")
          Path dataDirectory,
      @Mixin BackupOption option,
      @Mixin OutputOptions output)
      throws IOException {
    int nodeId = option.getBackup().addNode(dataDirectory);
    output.printReport(
        new NodeReport(nodeId, option.directory.toString()),
        () ->
            "Added node %d to %s. After the last node, run `verdict backup verify`."
                .formatted(nodeId, option.directory));
  }

  @Command(
      name = "verify",
      description = "Check a backup's files, and that its nodes were copied in one stop.",
      exitCodeListHeading = "Exit codes:%n",
      exitCodeList = {
        "0:complete",
        "1:damaged, inconsistent, or not known to be from stopped nodes",
        "4:intact, but some nodes are missing"
      })
  int verifyBackup(@Mixin BackupOption option, @Mixin OutputOptions output) throws IOException {
    ClusterBackup.Summary summary = option.getBackup().checkManifests();
    for (int nodeId : summary.nodeIds()) {
      option.getBackup().checkFiles(nodeId);
    }
    boolean isConsistent =
        summary.unstoppedNodeIds().isEmpty() && summary.mismatchedNodeIds().isEmpty();
    output.printReport(
        new VerificationReport(
            summary.nodeIds(),
            summary.missingNodeIds(),
            summary.unstoppedNodeIds(),
            summary.mismatchedNodeIds(),
            summary.creationTime().toString()),
        () ->
            "The backup of nodes %s from %s %s.%s"
                .formatted(
                    summary.nodeIds(),
                    summary.creationTime(),
                    isConsistent ? "is intact" : "has no damaged file",
                    describeDefects(summary)));
    if (!isConsistent) {
      return ExitCode.ERROR;
    }
    return summary.missingNodeIds().isEmpty() ? ExitCode.SUCCESS : ExitCode.UNKNOWN;
  }

  @Command(
      name = "restore",
      description =
          "Restore one node. Restore every node before you start any; the cluster then reports all work"
              + " since the backup as lost.")
  void restoreNode(
      @Option(
              names = "--node-id",
              required = true,
              paramLabel = "ID",
              description = "The node's node.id.")
          int nodeId,
      @Option(
              names = "--data-dir",
              required = true,
              paramLabel = "DIR",
              description = "Its data.dir, which must be empty.")
          Path dataDirectory,
      @Mixin BackupOption option,
      @Mixin OutputOptions output)
      throws IOException {
    ClusterBackup.Summary summary = option.getBackup().checkManifests();
    List<UndeliveredBatch> undeliveredBatches =
        option.getBackup().restoreNode(nodeId, dataDirectory);
    List<String> consequences = List.of(ClusterLoss.ACKNOWLEDGEMENT_NOTICE);
    output.printReport(
        new RestoreReport(
            nodeId,
            dataDirectory.toString(),
            summary.missingNodeIds(),
            summary.unstoppedNodeIds(),
            summary.mismatchedNodeIds(),
            undeliveredBatches,
            consequences),
        () ->
            "Restored node %d as of %s. Restore every other node before you start it.%s\n%s"
                .formatted(
                    nodeId,
                    summary.creationTime(),
                    describeDefects(summary),
                    String.join(
                        "\n",
                        Iterables.concat(
                            RecoveryReport.describeBatches(undeliveredBatches), consequences))));
  }

  private static String describeDefects(ClusterBackup.Summary summary) {
    StringBuilder text = new StringBuilder();
    if (!summary.missingNodeIds().isEmpty()) {
      text.append(" Nodes %s are not in this directory.".formatted(summary.missingNodeIds()));
    }
    if (!summary.unstoppedNodeIds().isEmpty()) {
      text.append(
          (" Nodes %s recorded no stop: they were running, were killed, or ran a release before 0.3."
                  + " If any was running when it was copied, committed transactions may lack records.")
              .formatted(summary.unstoppedNodeIds()));
    }
    if (!summary.mismatchedNodeIds().isEmpty()) {
      text.append(
          (" The parts of nodes %s are not of the data directories that the controllers last knew:"
                  + " each is of a replaced disk, or of a new one that had not joined yet."
                  + " Committed transactions may lack records.")
              .formatted(summary.mismatchedNodeIds()));
    }
    return text.toString();
  }
}
