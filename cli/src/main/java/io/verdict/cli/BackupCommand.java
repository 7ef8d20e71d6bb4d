package io.verdict.cli;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.verdict.client.ClusterLoss;
import io.verdict.client.internal.ClientConfig;
import io.verdict.server.backup.archive.ArchiveException;
import io.verdict.server.backup.copy.Archiver;
import io.verdict.server.recovery.backup.ClusterBackup;
import io.verdict.server.recovery.plan.Findings.UndeliveredBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code verdict backup}. */
@Command(
    name = "backup",
    description =
        "Back up and restore a whole cluster: online with a URL, or offline with --backup-dir.")
final class BackupCommand {
  private static final double MIN_INTERVAL_SECONDS = 0.1;
  private static final double MAX_INTERVAL_SECONDS = 3_600;
  private static final double MAX_RETENTION_DAYS = 36_500;

  record NodeReport(int nodeId, String directory) {}

  record ForgetReport(boolean forgotten) {}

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
        paramLabel = "DIR",
        description = "An offline backup, which has a subdirectory for each node.")
    @Nullable Path directory;

    ClusterBackup getBackup() {
      return new ClusterBackup(requireNonNull(directory));
    }

    boolean isOnline(ArchiveOptions archive) {
      if ((directory == null) == (archive.url == null)) {
        throw new IllegalArgumentException(
            "Give either the URL of an online backup with --to or --from, or an offline one with --backup-dir");
      }
      return directory == null;
    }

    boolean isOnline(ArchiveOptions archive, PointOptions point) {
      if (!isOnline(archive) && point.isGiven()) {
        throw new IllegalArgumentException(
            "An offline backup has no restore points for --point or --time");
      }
      return isOnline(archive);
    }
  }

  static final class BacklogOption {
    @Option(
        names = "--backlog-rate",
        paramLabel = "MB_PER_SECOND",
        description =
            "The rate at which each node's existing data is read, in addition to its new writes. Default: "
                + Archiver.DEFAULT_BACKLOG_MB_PER_SECOND
                + ".")
    double megabytesPerSecond = Archiver.DEFAULT_BACKLOG_MB_PER_SECOND;

    double getBytesPerSecond() {
      if (!(megabytesPerSecond >= 1)) {
        throw new IllegalArgumentException(
            "--backlog-rate must be at least 1 MB per second, but is " + megabytesPerSecond);
      }
      return megabytesPerSecond * 1e6;
    }
  }

  @Command(
      name = "run",
      description =
          "Copy a running cluster continuously. It continues the backup at the URL, and runs until it is stopped.")
  void runArchiver(
      @Option(
              names = "--interval",
              paramLabel = "SECONDS",
              defaultValue = "1",
              description = "The time between two restore points. Default: ${DEFAULT-VALUE}.")
          double intervalSeconds,
      @Option(
              names = "--retention-days",
              paramLabel = "DAYS",
              description =
                  "Keep restore points for at least this long. By default none is deleted.")
          @Nullable Double retentionDays,
      @Mixin BacklogOption backlog,
      @Mixin ArchiveOptions archive,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    if (!(intervalSeconds >= MIN_INTERVAL_SECONDS && intervalSeconds <= MAX_INTERVAL_SECONDS)) {
      throw new IllegalArgumentException(
          "--interval must be from 0.1 to 3600 seconds, but is " + intervalSeconds);
    } else if (retentionDays != null
        && !(retentionDays > 0 && retentionDays <= MAX_RETENTION_DAYS)) {
      throw new IllegalArgumentException(
          "--retention-days must be above 0 and at most 36500, but is " + retentionDays);
    }

    double backlogBytesPerSecond = backlog.getBytesPerSecond();
    ClientConfig config = new ClientConfig(client.readProperties());
    new OnlineBackup(archive.openStore(), output)
        .runArchiver(
            config,
            Duration.ofMillis(Math.round(intervalSeconds * 1_000)),
            retentionDays == null
                ? null
                : Duration.ofMillis(Math.round(retentionDays * Duration.ofDays(1).toMillis())),
            backlogBytesPerSecond);
  }

  @Command(
      name = "forget",
      description =
          "End the reports that an online backup is overdue, after you have stopped its archiver permanently. It deletes no restore point.")
  void forgetBackup(@Mixin ClientOptions client, @Mixin OutputOptions output) throws IOException {
    ClientConfig config = new ClientConfig(client.readProperties());
    try (BackupRuntime runtime = new BackupRuntime()) {
      runtime.runTask(() -> runtime.connectToCluster(config).forgetPoint());
    }
    output.printReport(
        new ForgetReport(true), () -> "The controllers no longer expect restore points.");
  }

  @Command(
      name = "list",
      description = "Show the restore points of an online backup, or the one that --time selects.")
  void listPoints(
      @Mixin ArchiveOptions archive, @Mixin PointOptions point, @Mixin OutputOptions output)
      throws IOException {
    OnlineBackup backup = OnlineBackup.openWithRetries(archive, output);
    if (point.isGiven()) {
      backup.showPoint(point.findPoint(backup.store()));
    } else {
      backup.listChains();
    }
  }

  @Command(
      name = "create",
      description =
          "Add a restore point of a running cluster to an online backup, or a stopped node to an offline one."
              + " For an offline backup, start no node until all are added.")
  void createBackup(
      @Option(
              names = "--data-dir",
              paramLabel = "DIR",
              description = "The stopped node's data.dir.")
          @Nullable Path dataDirectory,
      @Mixin BacklogOption backlog,
      @Mixin BackupOption option,
      @Mixin ArchiveOptions archive,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    if (option.isOnline(archive) == (dataDirectory != null)) {
      throw new IllegalArgumentException("Give --data-dir with --backup-dir, and not with --to");
    } else if (dataDirectory == null) {
      ClientConfig config = new ClientConfig(client.readProperties());
      new OnlineBackup(archive.openStore(), output)
          .createPoint(config, backlog.getBytesPerSecond());
      return;
    }

    int nodeId = option.getBackup().addNode(dataDirectory);
    output.printReport(
        new NodeReport(nodeId, option.getBackup().directory().toString()),
        () ->
            "Added node %d to %s. After the last node, run `verdict backup verify`."
                .formatted(nodeId, option.directory));
  }

  @Command(
      name = "verify",
      description =
          "Check a restore point, by default the newest; or an offline backup's files, and that its nodes were copied in one stop.",
      exitCodeListHeading = "Exit codes:%n",
      exitCodeList = {
        "0:complete",
        "1:damaged, inconsistent, or not known to be from stopped nodes",
        "4:the store cannot be read; or an offline backup is intact, but lacks some nodes"
      })
  int verifyBackup(
      @Mixin BackupOption option,
      @Mixin ArchiveOptions archive,
      @Mixin PointOptions point,
      @Mixin OutputOptions output)
      throws IOException {
    if (option.isOnline(archive, point)) {
      return verifyPoint(archive, point, output);
    }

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

  private static int verifyPoint(ArchiveOptions archive, PointOptions point, OutputOptions output)
      throws ArchiveException {
    try {
      OnlineBackup backup = OnlineBackup.openWithRetries(archive, output);
      backup.verifyPoint(point.findPoint(backup.store()));
      return ExitCode.SUCCESS;
    } catch (ArchiveException damage) {
      throw damage;
    } catch (IOException failure) {
      output
          .command
          .commandLine()
          .getErr()
          .println("error: Cannot read the store, so the backup is not verified: " + failure);
      return ExitCode.UNKNOWN;
    }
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
      @Mixin ArchiveOptions archive,
      @Mixin PointOptions point,
      @Mixin OutputOptions output)
      throws IOException {
    if (option.isOnline(archive, point)) {
      if (!point.isGiven()) {
        throw new IllegalArgumentException(
            "Give --point or --time, so that every node gets the same restore point; see `verdict backup list`");
      }
      OnlineBackup backup = OnlineBackup.openWithRetries(archive, output);
      backup.restoreNode(point.findPoint(backup.store()), nodeId, dataDirectory);
      return;
    }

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

  @Command(
      name = "follow",
      description =
          "Keep one node of a standby cluster close to an online backup. It exits with 0 at the promotion; then start the node.")
  void followArchive(
      @Option(
              names = "--standby",
              required = true,
              paramLabel = "NAME",
              description = "The name that all nodes of this standby share.")
          String standbyName,
      @Option(
              names = "--node-id",
              required = true,
              paramLabel = "ID",
              description = "The node.id of the primary's node that this one replaces.")
          int nodeId,
      @Option(
              names = "--data-dir",
              required = true,
              paramLabel = "DIR",
              description = "Its data.dir, which must be empty at first.")
          Path dataDirectory,
      @Mixin ArchiveOptions archive,
      @Mixin OutputOptions output)
      throws IOException {
    if (nodeId < 0) {
      throw new IllegalArgumentException("--node-id must be at least 0, but is " + nodeId);
    }
    OnlineBackup.openWithRetries(archive, output).followArchive(standbyName, nodeId, dataDirectory);
  }

  @Command(
      name = "promote",
      description =
          "Replace the primary cluster by a standby. It fences the primary permanently, and ends the backup.")
  void promoteStandby(
      @Option(
              names = "--standby",
              required = true,
              paramLabel = "NAME",
              description = "The standby's name.")
          String standbyName,
      @Option(
              names = "--confirm-primary-stopped",
              description =
                  "Do not wait for the primary, which no client can reach any more. Its work after the last restore point is lost.")
          boolean isPrimaryStopped,
      @Mixin ArchiveOptions archive,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    boolean hasPrimary = client.bootstrapServers != null || client.configFile != null;
    if (!hasPrimary && !isPrimaryStopped) {
      throw new IllegalArgumentException(
          "Give the primary's --bootstrap-server, or --confirm-primary-stopped if it is gone");
    }
    new OnlineBackup(archive.openStore(), output)
        .promoteStandby(
            standbyName,
            isPrimaryStopped,
            hasPrimary ? new ClientConfig(client.readProperties()) : null);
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
