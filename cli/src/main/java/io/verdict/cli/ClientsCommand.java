package io.verdict.cli;

import com.google.common.base.CharMatcher;
import io.verdict.client.ToolRequests;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.message.NodeMessage.ClientRate;
import io.verdict.protocol.message.NodeMessage.ClientTraffic;
import io.verdict.protocol.metadata.BrokerMetadata;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "clients",
    description = "List the clients that wrote and read the most in the last 5 to 10 s.")
final class ClientsCommand implements Callable<Integer> {
  @Option(names = "--limit", paramLabel = "N", description = "Default: 20.")
  int limit = 20;

  @Mixin ClientOptions client;
  @Mixin OutputOptions output;

  /** The rates omit the traffic of {@code unreachableBrokerIds}. */
  record ClientsReport(List<ClientRate> clients, List<Integer> unreachableBrokerIds) {}

  @Override
  public Integer call() throws IOException {
    if (limit < 1 || limit > ClientTraffic.MAX_CLIENT_COUNT) {
      throw new IllegalArgumentException(
          "--limit must be from 1 to %d, but is %d"
              .formatted(ClientTraffic.MAX_CLIENT_COUNT, limit));
    }
    try (VerdictAdmin admin = client.openAdmin()) {
      ClientsReport report = queryBrokers(admin);
      output.printReport(report, () -> formatReport(report));
    }
    return ExitCode.SUCCESS;
  }

  private ClientsReport queryBrokers(VerdictAdmin admin) throws IOException {
    Map<Integer, CompletableFuture<ClientTraffic>> requests = new TreeMap<>();
    for (BrokerMetadata broker : admin.describeCluster().brokers()) {
      if (broker.alive()) {
        requests.put(
            broker.nodeId(), new ToolRequests(admin).getClientTrafficAsync(broker.nodeId()));
      }
    }
    List<ClientRate> rates = new ArrayList<>();
    List<Integer> unreachableIds = new ArrayList<>();
    for (var request : requests.entrySet()) {
      try {
        rates.addAll(request.getValue().join().clients());
      } catch (CompletionException failure) {
        unreachableIds.add(request.getKey());
        if (unreachableIds.size() == requests.size()) {
          throw new IOException(Objects.requireNonNull(failure.getCause()).getMessage(), failure);
        }
      }
    }
    return new ClientsReport(ClientRate.selectHeaviest(rates, limit), unreachableIds);
  }

  private static String formatReport(ClientsReport report) {
    String format = "%16s %16s  %-24s %s";
    List<String> lines = new ArrayList<>();
    lines.add(format.formatted("WRITTEN BYTES/S", "READ BYTES/S", "PRINCIPAL", "CLIENT ID"));
    for (ClientRate rate : report.clients()) {
      String line =
          format.formatted(
              rate.writtenBytesPerSecond(),
              rate.readBytesPerSecond(),
              rate.principal(),
              Objects.requireNonNullElse(rate.clientId(), "(native producers)"));
      lines.add(CharMatcher.javaIsoControl().replaceFrom(line, '?'));
    }
    if (!report.unreachableBrokerIds().isEmpty()) {
      lines.add("Brokers %s did not answer.".formatted(report.unreachableBrokerIds()));
    }
    return String.join("\n", lines);
  }
}
