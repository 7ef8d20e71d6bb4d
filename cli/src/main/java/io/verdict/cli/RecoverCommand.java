package io.verdict.cli;

import io.verdict.client.ToolRequests;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.NodeMessage.GroupWithoutMajority;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "recover",
    description =
        "List the groups that have lost a majority of their disks, and restart them from the"
            + " surviving replicas. First start each affected node with an empty data directory.")
final class RecoverCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  @Mixin ClientOptions client = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Option(names = "--accept-data-loss", description = "Recover. Without it, nothing changes.")
  boolean acceptDataLoss;

  /** A surviving replica of a group, which has lost its voters on {@code lostNodeIds}. */
  record Survivor(int groupId, int nodeId, long lastIndex, List<Integer> lostNodeIds) {}

  record Report(
      boolean recovered,
      List<Survivor> survivors,
      List<Integer> unreachableNodeIds,
      List<String> consequences) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (VerdictAdmin admin = client.openAdmin()) {
      NodeStatuses nodes = NodeStatuses.queryNodes(admin, admin.describeCluster());
      List<Survivor> survivors = findSurvivors(admin, getDirectoryIds(nodes), false);
      if (acceptDataLoss) {
        recoverGroups(admin, getDirectoryIds(nodes));
        if (survivors.stream().anyMatch(survivor -> survivor.groupId() == GroupIds.METADATA)) {
          // Without a metadata leader, some brokers may have been unknown. This call waits for it.
          admin.listTopics();
          nodes = NodeStatuses.queryNodes(admin, admin.describeCluster());
          survivors.addAll(findSurvivors(admin, getDirectoryIds(nodes), false));
          recoverGroups(admin, getDirectoryIds(nodes));
        }
      }
      Report report =
          new Report(
              acceptDataLoss && !survivors.isEmpty(),
              survivors,
              nodes.unreachableNodeIds(),
              describeConsequences(survivors));
      output.printReport(report, () -> formatReport(report));
      return survivors.isEmpty() || report.recovered() ? ExitCode.SUCCESS : ExitCode.ERROR;
    }
  }

  private static Map<Integer, Long> getDirectoryIds(NodeStatuses nodes) {
    Map<Integer, Long> directoryIds = new TreeMap<>();
    nodes.statuses().forEach(node -> directoryIds.put(node.nodeId(), node.directoryId()));
    return directoryIds;
  }

  private static List<Survivor> findSurvivors(
      VerdictAdmin admin, Map<Integer, Long> directoryIds, boolean apply) {
    List<Survivor> survivors = new ArrayList<>();
    for (int nodeId : directoryIds.keySet()) {
      for (GroupWithoutMajority group :
          new ToolRequests(admin).recoverGroups(nodeId, directoryIds, apply)) {
        survivors.add(
            new Survivor(group.groupId(), nodeId, group.lastIndex(), group.lostNodeIds()));
      }
    }
    return survivors;
  }

  /** Repeats the request, because its effect is in memory until a new leader commits it. */
  private static void recoverGroups(VerdictAdmin admin, Map<Integer, Long> directoryIds)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!findSurvivors(admin, directoryIds, true).isEmpty()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "Some groups have no leader after %d s. Start every surviving node and repeat"
                .formatted(TIMEOUT.toSeconds()));
      }
      Thread.sleep(RETRY_INTERVAL.toMillis());
    }
  }

  private static List<String> describeConsequences(List<Survivor> survivors) {
    return survivors.stream()
        .map(survivor -> describeConsequence(survivor.groupId()))
        .distinct()
        .toList();
  }

  private static String describeConsequence(int groupId) {
    if (groupId == GroupIds.METADATA) {
      return "Metadata log: the latest topics, settings, users and ACLs may be lost. Restart every"
          + " broker and client afterwards.";
    }
    return GroupIds.isPartition(groupId)
        ? "Partitions: the latest records may be lost and their offsets reused, so a committed"
            + " transaction may be incomplete."
        : "State log: the latest decisions, keys and epochs may be lost, so a handle may"
            + " get the error OUTCOME_LOST and a key may commit again. Restart every producer, and"
            + " reconcile the last checkouts before the failure.";
  }

  private static String formatReport(Report report) {
    List<String> lines = new ArrayList<>();
    for (Survivor survivor : report.survivors()) {
      lines.add(
          "Group %d lost nodes %s; node %d has its log up to index %d."
              .formatted(
                  survivor.groupId(),
                  survivor.lostNodeIds(),
                  survivor.nodeId(),
                  survivor.lastIndex()));
    }
    lines.addAll(report.consequences());
    if (!report.unreachableNodeIds().isEmpty()) {
      lines.add(
          "Nodes " + report.unreachableNodeIds() + " did not answer, and do not count as lost.");
    }
    if (report.survivors().isEmpty()) {
      lines.add("No group has lost a majority of its disks.");
    } else {
      lines.add(
          report.recovered()
              ? "Recovered."
              : "Nothing changed; add --accept-data-loss to recover.");
    }
    return String.join("\n", lines);
  }
}
