package io.verdict.cli;

import io.verdict.client.ToolRequests;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.PartitionSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code verdict broker}. */
@Command(name = "broker", description = "List brokers, and move replicas between them.")
final class BrokerCommand {
  private static final String CANCEL_HELP = "Start no further moves.";
  private static final String PROGRESS_HINT = " 'verdict broker list' shows the progress.";

  record BrokerRow(
      int id,
      String address,
      @Nullable String rack,
      boolean alive,
      boolean draining,
      long replicaCount,
      long leaderCount) {}

  record BrokerList(List<BrokerRow> brokers) {}

  record Acceptance(boolean accepted) {}

  @Command(name = "list", description = "Show each broker's state, replicas and leaderships.")
  void listBrokers(@Mixin ClientOptions client, @Mixin OutputOptions output) throws IOException {
    try (VerdictAdmin admin = client.openAdmin()) {
      PartitionSummary partitions = new ToolRequests(admin).getPartitionSummary();
      List<BrokerRow> rows =
          admin.describeCluster().brokers().stream()
              .map(broker -> createRow(broker, partitions))
              .toList();
      output.printReport(new BrokerList(rows), () -> formatRows(rows));
    }
  }

  @Command(name = "drain", description = "Move all replicas off a broker, which may be down.")
  void drainBroker(
      @Parameters(paramLabel = "ID") int nodeId,
      @Option(names = "--cancel", description = CANCEL_HELP) boolean cancel,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    String text =
        cancel
            ? "Broker " + nodeId + " accepts replicas again."
            : "Draining broker " + nodeId + "." + PROGRESS_HINT;
    performOperation(new AdminOperation.DrainBroker(nodeId, !cancel), text, client, output);
  }

  @Command(
      name = "rebalance",
      description = "Move replicas to less loaded brokers, such as new ones.")
  void rebalanceBrokers(
      @Option(names = "--cancel", description = CANCEL_HELP) boolean cancel,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    String text = cancel ? "Stopped the rebalance." : "Started a rebalance." + PROGRESS_HINT;
    performOperation(new AdminOperation.Rebalance(!cancel), text, client, output);
  }

  @Command(name = "reassign", description = "Move one partition to the given brokers.")
  void reassignPartition(
      @Parameters(index = "0", paramLabel = "TOPIC") String topic,
      @Parameters(index = "1", paramLabel = "PARTITION") int partitionIndex,
      @Option(
              names = "--to",
              paramLabel = "ID",
              split = ",",
              required = true,
              description = "The brokers; the first is the preferred leader.")
          int[] nodeIds,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    performOperation(
        new AdminOperation.ReassignPartition(topic, partitionIndex, nodeIds),
        "Started the move. 'verdict topic describe' shows the progress.",
        client,
        output);
  }

  @Command(
      name = "unregister",
      description = "Remove a drained and stopped broker from the cluster.")
  void unregisterBroker(
      @Parameters(paramLabel = "ID") int nodeId,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    performOperation(
        new AdminOperation.UnregisterBroker(nodeId),
        "Unregistered broker " + nodeId + ".",
        client,
        output);
  }

  private static void performOperation(
      AdminOperation operation, String text, ClientOptions client, OutputOptions output)
      throws IOException {
    try (VerdictAdmin admin = client.openAdmin()) {
      admin.performOperation(operation);
      output.printReport(new Acceptance(true), () -> text);
    }
  }

  private static BrokerRow createRow(BrokerMetadata broker, PartitionSummary partitions) {
    int nodeId = broker.nodeId();
    return new BrokerRow(
        nodeId,
        broker.address().toString(),
        broker.rack(),
        broker.alive(),
        broker.draining(),
        partitions.replicaCountsByNodeId().getOrDefault(nodeId, 0),
        partitions.leaderCountsByNodeId().getOrDefault(nodeId, 0));
  }

  private static String formatRows(List<BrokerRow> rows) {
    String rowFormat = "%6s  %-14s  %8s  %7s  %-10s  %s";
    List<String> lines = new ArrayList<>();
    lines.add(rowFormat.formatted("ID", "STATE", "REPLICAS", "LEADERS", "RACK", "ADDRESS"));
    for (BrokerRow row : rows) {
      String state = (row.alive ? "up" : "down") + (row.draining ? ", draining" : "");
      lines.add(
          rowFormat.formatted(
              row.id,
              state,
              row.replicaCount,
              row.leaderCount,
              Objects.requireNonNullElse(row.rack, "none"),
              row.address));
    }
    return String.join("\n", lines);
  }
}
