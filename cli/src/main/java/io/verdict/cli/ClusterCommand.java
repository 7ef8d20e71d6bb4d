package io.verdict.cli;

import io.verdict.protocol.PropertiesFile;
import io.verdict.server.node.NodeConfig.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cluster",
    description = "Run a cluster on this machine, one process per node.",
    subcommands = {
      ClusterCommand.Start.class,
      ClusterCommand.Status.class,
      ClusterCommand.Stop.class,
      ClusterCommand.StartNode.class
    })
final class ClusterCommand {
  record ClusterReport(String bootstrapServer, List<NodeReport> nodes) {}

  /** A node; {@code pid} is null unless it is running. */
  record NodeReport(
      int id,
      List<String> roles,
      @Nullable Long pid,
      String address,
      @Nullable String httpUrl,
      String dataDir) {}

  /** A subcommand that acts on the cluster in a directory, and then reports its nodes. */
  abstract static class Action implements Callable<Integer> {
    @Mixin OutputOptions output = new OutputOptions();

    @Option(
        names = "--data-dir",
        required = true,
        paramLabel = "DIR",
        description = "The directory of the nodes' configuration, logs and data.")
    Path directory;

    abstract void performAction() throws IOException;

    @Override
    public Integer call() throws IOException {
      performAction();
      LocalCluster cluster = LocalCluster.readCluster(directory);
      List<NodeReport> nodes = new ArrayList<>();
      for (LocalNode node : cluster.nodes()) {
        nodes.add(describeNode(node));
      }
      ClusterReport report = new ClusterReport(cluster.getBootstrapServers(), nodes);
      output.printReport(report, () -> formatReport(report));
      return ExitCode.SUCCESS;
    }

    private static NodeReport describeNode(LocalNode node) throws IOException {
      return new NodeReport(
          node.config().nodeId(),
          node.config().roles().stream().map(role -> role.name().toLowerCase(Locale.ROOT)).toList(),
          node.findProcess().map(ProcessHandle::pid).orElse(null),
          node.config().listener().toString(),
          node.readHttpUrl(),
          node.getDataDirectory().toString());
    }

    private static String formatReport(ClusterReport report) {
      String format = "%-4s %-11s %-8s %-16s %-24s %s%n";
      StringBuilder text =
          new StringBuilder(
              format.formatted("ID", "ROLES", "PID", "ADDRESS", "STATUS PAGE", "DATA DIRECTORY"));
      for (NodeReport node : report.nodes()) {
        text.append(
            format.formatted(
                node.id(),
                String.join(",", node.roles()),
                node.pid() == null ? "stopped" : node.pid(),
                node.address(),
                node.httpUrl() == null ? "-" : node.httpUrl(),
                node.dataDir()));
      }
      return text + "bootstrap server: " + report.bootstrapServer();
    }
  }

  @Command(
      name = "start",
      description = "Start a cluster, or restart the one in DIR, and return when it serves.")
  static final class Start extends Action {
    private static final LocalCluster.Layout DEFAULT =
        new LocalCluster.Layout(3, 3, 9092, Map.of());

    @Option(names = "--controllers", paramLabel = "N", description = "Default: 3.")
    @Nullable Integer controllerCount;

    @Option(
        names = "--brokers",
        paramLabel = "M",
        description = "Default: 3. A higher count adds brokers to an existing cluster.")
    @Nullable Integer brokerCount;

    @Option(names = "--base-port", paramLabel = "P", description = "Node 1's port. Default: 9092.")
    @Nullable Integer basePort;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of each new node.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Override
    void performAction() throws IOException {
      boolean exists = LocalCluster.existsIn(directory);
      LocalCluster.Layout current = exists ? readLayout() : DEFAULT;
      LocalCluster.Layout layout =
          new LocalCluster.Layout(
              controllerCount != null ? controllerCount : current.controllerCount(),
              brokerCount != null ? brokerCount : current.brokerCount(),
              basePort != null ? basePort : current.basePort(),
              settings);
      if (exists
          && (layout.controllerCount() != current.controllerCount()
              || layout.brokerCount() < current.brokerCount()
              || layout.basePort() != current.basePort())) {
        throw new IllegalArgumentException(
            "%s holds a cluster with --controllers %d --brokers %d --base-port %d"
                .formatted(
                    directory,
                    current.controllerCount(),
                    current.brokerCount(),
                    current.basePort()));
      }
      if (exists && layout.brokerCount() == current.brokerCount()) {
        checkExistingSettings();
      }
      LocalCluster.createNodes(directory, layout).startCluster();
    }

    /** Without a new node, {@code --set} may only repeat what the nodes already have. */
    private void checkExistingSettings() throws IOException {
      for (LocalNode node : LocalCluster.readCluster(directory).nodes()) {
        Path file = node.directory().resolve(LocalNode.CONFIG_FILE);
        Map<String, String> entries = PropertiesFile.readEntries(file);
        settings.forEach(
            (key, value) -> {
              if (!value.strip().equals(entries.get(key))) {
                throw new IllegalArgumentException(
                    "--set applies to new nodes only; change %s in %s and the other nodes' files"
                        .formatted(key, file));
              }
            });
      }
    }

    private LocalCluster.Layout readLayout() throws IOException {
      LocalCluster cluster = LocalCluster.readCluster(directory);
      return new LocalCluster.Layout(
          cluster.getNodes(Role.CONTROLLER).size(),
          cluster.getNodes(Role.BROKER).size(),
          cluster.getNode(1).config().listener().port(),
          Map.of());
    }
  }

  @Command(name = "status", description = "List the nodes and their processes.")
  static final class Status extends Action {
    @Override
    void performAction() {}
  }

  @Command(name = "stop", description = "Stop every node and keep its data.")
  static final class Stop extends Action {
    @Override
    void performAction() throws IOException {
      LocalCluster.readCluster(directory).stopCluster();
    }
  }

  @Command(name = "start-node", description = "Start one stopped node; return when it listens.")
  static final class StartNode extends Action {
    @Parameters(paramLabel = "ID", description = "The node id.")
    int nodeId;

    @Override
    void performAction() throws IOException {
      LocalNode node = LocalCluster.readCluster(directory).getNode(nodeId);
      node.startProcess();
      node.waitUntilListening();
    }
  }
}
