package io.verdict.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import io.verdict.client.ClusterLoss;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.log.GroupIds;
import io.verdict.server.health.RecoveryProcedure;
import io.verdict.server.health.RecoveryProcedure.AffectedPartition;
import io.verdict.server.health.RecoveryProcedure.Survivor;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "recover",
    description =
        "List the groups that have lost a majority of their disks, and restart them from the"
            + " surviving replicas. First start each affected node with an empty data directory.")
final class RecoverCommand implements Callable<Integer> {

  @Mixin ClientOptions client = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Option(names = "--accept-data-loss", description = "Recover. Without it, nothing changes.")
  boolean acceptDataLoss;

  record Report(
      boolean recovered,
      List<Survivor> survivors,
      List<AffectedPartition> lostPartitions,
      List<AffectedPartition> movedPartitions,
      List<AffectedPartition> unknownPartitions,
      Map<String, Map<String, String>> suspendedSettings,
      List<Integer> unreachableNodeIds,
      List<String> consequences) {}

  private static final class ThreadWaiter implements RecoveryProcedure.Waiter {
    @Override
    public void waitUntilDone(CompletableFuture<?> future) {
      future.handle((result, failure) -> true).join();
    }

    @Override
    public void waitFor(Duration duration) {
      Uninterruptibles.sleepUninterruptibly(duration);
    }
  }

  @Override
  public Integer call() throws IOException {
    try (VerdictAdmin admin = client.openAdmin()) {
      RecoveryProcedure procedure = new RecoveryProcedure(admin, new ThreadWaiter());
      RecoveryProcedure.Findings findings =
          acceptDataLoss ? recoverCluster(procedure) : procedure.examineCluster();
      Report report = createReport(acceptDataLoss && findings.needsRecovery(), findings);
      output.printReport(report, () -> formatReport(report));
      return !findings.needsRecovery() || report.recovered() ? ExitCode.SUCCESS : ExitCode.ERROR;
    }
  }

  /** Reports the changed groups at a failure too, because a repetition no longer lists them. */
  private RecoveryProcedure.Findings recoverCluster(RecoveryProcedure procedure)
      throws IOException {
    try {
      return procedure.recoverCluster();
    } catch (IOException | RuntimeException failure) {
      RecoveryProcedure.Findings findings = procedure.getPartialFindings();
      if (findings.needsRecovery()) {
        PrintWriter errorOutput = output.command.commandLine().getErr();
        errorOutput.println("The recovery of these groups started before the command failed:");
        describeFindings(createReport(false, findings)).forEach(errorOutput::println);
      }
      throw failure;
    }
  }

  private static Report createReport(boolean recovered, RecoveryProcedure.Findings findings) {
    return new Report(
        recovered,
        findings.survivors(),
        findings.lostPartitions(),
        findings.movedPartitions(),
        findings.unknownPartitions(),
        findings.suspendedSettings(),
        findings.unreachableNodeIds(),
        describeConsequences(findings));
  }

  private static List<String> describeConsequences(RecoveryProcedure.Findings findings) {
    return Stream.concat(
            findings.survivors().stream().map(Survivor::groupId),
            findings.lostPartitions().stream().map(AffectedPartition::groupId))
        .map(RecoverCommand::describeConsequence)
        .distinct()
        .toList();
  }

  private static String describeConsequence(int groupId) {
    if (groupId == GroupIds.METADATA) {
      return "Metadata log: the latest topics, settings, users and ACLs may be lost, so retention"
          + " and compaction stop until you set them again with `verdict topic alter`."
          + " Restart every broker and client afterwards. Then run `verdict recover` again,"
          + " which lists the partitions that wait for a broker that no survivor knows.";
    }
    return GroupIds.isPartition(groupId)
        ? "Partitions: the latest records may be lost, so a committed transaction may be"
            + " incomplete. New records get far higher offsets. Below cluster version 3 they reuse"
            + " the lost offsets instead, and consumers may skip them:"
            + " see \"A lost quorum\" in docs/operations.md."
        : "State log: the latest decisions, keys and epochs may be lost, so a handle may"
            + " get the error OUTCOME_LOST. Restart every producer, and"
            + " reconcile the last checkouts before the failure. "
            + ClusterLoss.ACKNOWLEDGEMENT_NOTICE;
  }

  private static List<String> describeFindings(Report report) {
    List<String> lines = new ArrayList<>();
    for (Survivor survivor : report.survivors()) {
      lines.add(
          "Group %d lost nodes %s; node %d has its log up to index %d%s."
              .formatted(
                  survivor.groupId(),
                  survivor.lostNodeIds(),
                  survivor.nodeId(),
                  survivor.lastIndex(),
                  describeLogState(survivor.logState())));
    }
    addLines(
        lines,
        report.lostPartitions(),
        "has no surviving replica. Its records are lost; it continues empty on brokers");
    addLines(
        lines,
        report.movedPartitions(),
        "was moved after the surviving metadata; it stays on brokers");
    addLines(
        lines,
        report.unknownPartitions(),
        "is the new name of a partition that the surviving metadata lacks; it stays on brokers");
    report
        .suspendedSettings()
        .forEach(
            (topic, settings) ->
                lines.add("Topic %s no longer deletes by %s.".formatted(topic, settings)));
    lines.addAll(report.consequences());
    if (!report.unreachableNodeIds().isEmpty()) {
      lines.add(
          "Nodes " + report.unreachableNodeIds() + " did not answer, and do not count as lost.");
    }
    return lines;
  }

  private static String formatReport(Report report) {
    List<String> lines = new ArrayList<>(describeFindings(report));
    if (report.survivors().isEmpty() && report.lostPartitions().isEmpty()) {
      lines.add("No group has lost a majority of its disks.");
    } else {
      lines.add(
          report.recovered()
              ? "Recovered."
              : "Nothing changed; add --accept-data-loss to recover.");
    }
    return String.join("\n", lines);
  }

  private static String describeLogState(RecoveryProcedure.LogState state) {
    return switch (state) {
      case COMPLETE -> "";
      case INCOMPLETE -> ", but may lack compacted records, so keys of any age may be lost";
      case SUPERSEDED ->
          ", but lacks compacted records that another node has, so it moves its log to suspect-group-*";
    };
  }

  private static void addLines(
      List<String> lines, List<AffectedPartition> partitions, String predicate) {
    for (AffectedPartition partition : partitions) {
      lines.add(
          "Partition %d of %s (group %d) %s %s."
              .formatted(
                  partition.partition(),
                  partition.topic(),
                  partition.groupId(),
                  predicate,
                  partition.nodeIds()));
    }
  }
}
