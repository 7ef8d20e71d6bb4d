package io.verdict.cli;

import com.google.common.io.Closer;
import io.verdict.runtime.Disk;
import io.verdict.runtime.FileDisk;
import io.verdict.runtime.ReadOnlyDisk;
import io.verdict.server.identity.DirectoryIdentity;
import io.verdict.server.recovery.LocalRecovery;
import io.verdict.server.recovery.WorkDirectory;
import io.verdict.server.recovery.apply.PlanApplier;
import io.verdict.server.recovery.inspect.NodeInspector;
import io.verdict.server.recovery.plan.InspectedCluster;
import io.verdict.server.recovery.plan.RecoveryPlan;
import io.verdict.server.recovery.plan.RecoveryPlanner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code verdict recover}. */
@Command(
    name = "recover",
    description = {
      "Continue the groups that have lost a majority of their disks, while every node is stopped.",
      "With all data directories on this machine, pass each with --data-dir. Otherwise use inspect, plan and apply."
    },
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:the plan is applied, or no group needs one",
      "1:a recovery is needed and --accept-data-loss is absent, or an error",
      "2:invalid arguments"
    })
final class RecoverCommand implements Callable<Integer> {
  private static final String DRY_RUN_TEXT = "Nothing changed; add --accept-data-loss to recover.";
  private static final String START_TEXT =
      "Start the nodes, each excluded one with an empty data directory.";

  @Mixin OutputOptions output = new OutputOptions();
  @Mixin ExclusionOption exclusions = new ExclusionOption();
  @Mixin AcceptanceOption acceptance = new AcceptanceOption();

  @Option(
      names = "--data-dir",
      arity = "1..*",
      paramLabel = "DIR",
      description = "The data.dir of each surviving node.")
  List<Path> dataDirectories = new ArrayList<>();

  record InspectionReport(String summaryFile) {}

  record SearchReport(boolean needsSearch, List<Integer> nodeIds, int transactionCount) {}

  record CancellationReport(boolean cancelled) {}

  static final class ExclusionOption {
    @Option(
        names = "--exclude-node",
        split = ",",
        paramLabel = "ID",
        description =
            "A node whose data is given up for good; repeatable. Every node must be inspected or excluded.")
    Set<Integer> nodeIds = new TreeSet<>();

    @Option(
        names = "--import-node",
        split = ",",
        paramLabel = "ID",
        description =
            "An inspected broker that an earlier recovery excluded; repeatable. Its replicas become a topic __recovered-N.")
    Set<Integer> importedNodeIds = new TreeSet<>();
  }

  static final class AcceptanceOption {
    @Option(
        names = "--accept-data-loss",
        description = "Apply the plan. Without it, nothing changes.")
    boolean acceptsDataLoss;
  }

  static final class NodeOption {
    @Option(
        names = "--data-dir",
        required = true,
        paramLabel = "DIR",
        description = "The stopped node's data.dir.")
    Path directory;
  }

  static final class WorkOption {
    @Option(
        names = "--work-dir",
        required = true,
        paramLabel = "DIR",
        description = "The directory of the summaries, the search request and the plan.")
    Path directory;
  }

  @Override
  public Integer call() throws IOException {
    if (dataDirectories.isEmpty()) {
      throw new IllegalArgumentException(
          "Stop every node, and pass the data directories with --data-dir, or use the subcommands inspect, plan and apply");
    }
    try (Closer closer = Closer.create()) {
      List<Disk> disks = new ArrayList<>();
      for (Path directory : dataDirectories) {
        FileDisk disk = openDataDirectory(directory);
        closer.register(disk);
        NodeInspector.checkKeyStores(disk);
        disks.add(disk);
      }
      LocalRecovery recovery =
          new LocalRecovery(disks, exclusions.nodeIds, exclusions.importedNodeIds);
      RecoveryPlan plan = recovery.createPlan(System.currentTimeMillis(), new SecureRandom());
      if (acceptance.acceptsDataLoss) {
        recovery.applyPlan(plan);
      }
      return reportPlan(plan, acceptance, output, "Recovered. " + START_TEXT);
    }
  }

  @Command(
      name = "inspect",
      description =
          "Write one node's summary into the work directory. With a search-request there, it reads all retained records.")
  void inspectNode(@Mixin NodeOption node, @Mixin WorkOption work, @Mixin OutputOptions options)
      throws IOException {
    try (FileDisk disk = openDataDirectory(node.directory);
        FileDisk workDisk = FileDisk.open(work.directory)) {
      NodeInspector.checkKeyStores(disk);
      Path file = work.directory.resolve(new WorkDirectory(workDisk).inspectNode(disk));
      options.printReport(
          new InspectionReport(file.toString()),
          () ->
              "Wrote %s. Collect every node's summary in one directory, and run `verdict recover plan`."
                  .formatted(file));
    }
  }

  @Command(
      name = "plan",
      description = "Write and print the plan for the summaries in the work directory.",
      exitCodeListHeading = "Exit codes:%n",
      exitCodeList = {
        "0:the plan is written, or no group needs one",
        "1:the summaries allow no plan",
        "4:a search-request is written; inspect the nodes again with it"
      })
  int writePlan(
      @Mixin WorkOption work, @Mixin ExclusionOption excluded, @Mixin OutputOptions options)
      throws IOException {
    try (FileDisk workDisk = FileDisk.open(work.directory)) {
      WorkDirectory files = new WorkDirectory(workDisk);
      InspectedCluster cluster = files.readSummaries(excluded.nodeIds, excluded.importedNodeIds);
      List<Integer> unsearchedIds = cluster.listUnsearchedNodeIds();
      if (!unsearchedIds.isEmpty()) {
        files.writeSearchRequest(cluster);
        var report = new SearchReport(true, unsearchedIds, cluster.listUnsettledIds().size());
        options.printReport(
            report,
            () ->
                ("The outcomes of %d transactions depend on their markers. Copy %s into the work directory of nodes %s,"
                        + " inspect them again, and repeat this command with their new summaries.")
                    .formatted(
                        report.transactionCount(),
                        work.directory.resolve("search-request"),
                        unsearchedIds));
        return ExitCode.UNKNOWN;
      }
      RecoveryPlan plan =
          RecoveryPlanner.createPlan(cluster, System.currentTimeMillis(), new SecureRandom());
      if (plan.needsRecovery()) {
        files.writePlan(plan);
      }
      RecoveryReport report = RecoveryReport.createReport(plan, false);
      String nextStep =
          "Copy %s into the work directory of every inspected node, and run `verdict recover apply` there."
              .formatted(work.directory.resolve(RecoveryPlan.FILE.path()));
      options.printReport(report, () -> report.formatText(nextStep));
      return ExitCode.SUCCESS;
    }
  }

  @Command(
      name = "apply",
      description =
          "Store the plan in one node's data directory. It takes effect when the node starts.")
  int applyPlan(
      @Mixin NodeOption node,
      @Mixin WorkOption work,
      @Mixin AcceptanceOption accepted,
      @Mixin OutputOptions options)
      throws IOException {
    RecoveryPlan plan = RecoveryPlan.FILE.readRequiredRecord(new ReadOnlyDisk(work.directory));
    try (FileDisk disk = openDataDirectory(node.directory)) {
      if (accepted.acceptsDataLoss) {
        PlanApplier.applyPlan(disk, plan);
      } else {
        PlanApplier.checkApplicable(disk, plan);
      }
    }
    return reportPlan(
        plan,
        accepted,
        options,
        "Applied. Repeat this on each of nodes %s. %s"
            .formatted(plan.findings().nodeIds(), START_TEXT));
  }

  @Command(
      name = "cancel",
      description = "Remove a plan that has not taken effect from one node's data directory.")
  int cancelPlan(@Mixin NodeOption node, @Mixin OutputOptions options) throws IOException {
    try (FileDisk disk = openDataDirectory(node.directory)) {
      boolean isCancelled = PlanApplier.cancelPlan(disk);
      options.printReport(
          new CancellationReport(isCancelled),
          () ->
              isCancelled
                  ? "Removed the plan."
                  : "The directory has no plan, or its plan has already taken effect.");
      return isCancelled ? ExitCode.SUCCESS : ExitCode.ERROR;
    }
  }

  private static int reportPlan(
      RecoveryPlan plan, AcceptanceOption accepted, OutputOptions options, String appliedText) {
    RecoveryReport report =
        RecoveryReport.createReport(plan, plan.needsRecovery() && accepted.acceptsDataLoss);
    options.printReport(
        report, () -> report.formatText(report.applied() ? appliedText : DRY_RUN_TEXT));
    return report.applied() || !plan.needsRecovery() ? ExitCode.SUCCESS : ExitCode.ERROR;
  }

  /** Its lock fails while the node runs, and keeps the node from starting meanwhile. */
  private static FileDisk openDataDirectory(Path directory) throws IOException {
    if (!Files.exists(directory.resolve(DirectoryIdentity.FILE.path()))) {
      throw new IllegalArgumentException(
          directory
              + " is not a node's data directory. For a node without data, omit it and use --exclude-node");
    }
    return FileDisk.open(directory);
  }
}
