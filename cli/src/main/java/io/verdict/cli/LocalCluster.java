package io.verdict.cli;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Maps;
import com.sun.management.OperatingSystemMXBean;
import io.verdict.bench.CompilerOptions;
import io.verdict.client.ClusterStatus;
import io.verdict.client.ToolRequests;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictException;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.net.Address;
import io.verdict.runtime.DirectoryNames;
import io.verdict.server.node.NodeConfig;
import io.verdict.server.node.NodeConfig.Role;
import io.verdict.server.node.Setting;
import io.verdict.server.node.Settings;
import java.io.IOException;
import java.io.Writer;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** A cluster on this machine: one process and one directory per node, listening on loopback. */
record LocalCluster(List<LocalNode> nodes) {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int RACK_COUNT = 3;

  /** What survives one young collection is long-lived, and copying it again lengthens pauses. */
  private static final List<String> DEDICATED_PROCESSOR_OPTIONS =
      List.of("-XX:+UseG1GC", "-XX:MaxTenuringThreshold=1");

  /** Below that metaspace size, loading a node's classes causes two full collections. */
  private static final List<String> SHARED_PROCESSOR_OPTIONS =
      List.of("-XX:+UseSerialGC", "-XX:MetaspaceSize=128m");

  /**
   * The shape of a new cluster. Node ids count from 1, controllers first, and node {@code id}
   * listens on {@code basePort + id - 1}. The nodes' HTTP ports follow. Brokers that are added
   * later come after those, and have none.
   *
   * @param settings further settings of every node
   */
  record Layout(int controllerCount, int brokerCount, int basePort, Map<String, String> settings) {
    Layout {
      if (controllerCount < 1 || brokerCount < 0) {
        throw new IllegalArgumentException("A cluster needs at least 1 controller and 0 brokers");
      }
      if (basePort < 1 || (long) basePort + getPortCount(controllerCount, brokerCount) > 65_536) {
        throw new IllegalArgumentException("Ports from " + basePort + " are outside 1 to 65535");
      }
    }

    static int getPortCount(int controllerCount, int brokerCount) {
      return 2 * (controllerCount + brokerCount);
    }

    int getNodeCount() {
      return controllerCount + brokerCount;
    }

    /** A controller sees every transaction, so its share does not shrink with the broker count. */
    int getProcessorCount(boolean isController) {
      int shareCount = isController ? Math.min(10, getNodeCount()) : getNodeCount();
      return Math.max(1, Runtime.getRuntime().availableProcessors() / shareCount);
    }

    String getAddress(int nodeId) {
      return "127.0.0.1:" + (basePort + nodeId - 1);
    }
  }

  static boolean existsIn(Path directory) {
    return Files.exists(getNodeDirectory(directory, 1));
  }

  static LocalCluster readCluster(Path directory) throws IOException {
    if (!existsIn(directory)) {
      throw new IllegalArgumentException(directory + " does not contain a local cluster");
    }
    List<LocalNode> nodes = new ArrayList<>();
    for (int nodeId = 1; Files.exists(getNodeDirectory(directory, nodeId)); nodeId++) {
      nodes.add(LocalNode.readNode(getNodeDirectory(directory, nodeId).toRealPath()));
    }
    return new LocalCluster(nodes);
  }

  /** Writes the configuration of the nodes of {@code layout} that do not exist yet. */
  static LocalCluster createNodes(Path directory, Layout layout) throws IOException {
    int firstHttpPort = layout.basePort() + layout.getNodeCount();
    if (existsIn(directory)) {
      Address httpListener = LocalNode.readNode(getNodeDirectory(directory, 1)).readHttpListener();
      firstHttpPort = httpListener == null ? firstHttpPort : httpListener.port();
    }
    for (int nodeId = 1; nodeId <= layout.getNodeCount(); nodeId++) {
      Path nodeDirectory = getNodeDirectory(directory, nodeId).toAbsolutePath();
      if (!Files.exists(nodeDirectory)) {
        Properties settings = createSettings(layout, nodeId, firstHttpPort);
        // Invalid settings must not leave a directory that no later command can read.
        NodeConfig.parseSettings(new Settings(Maps.fromProperties(settings), Map.of()));
        DirectoryNames.checkNewNames(nodeDirectory);
        Files.createDirectories(nodeDirectory);
        try (Writer writer =
            Files.newBufferedWriter(nodeDirectory.resolve(LocalNode.CONFIG_FILE))) {
          settings.store(writer, null);
        }
        Files.write(
            nodeDirectory.resolve(LocalNode.JVM_OPTIONS_FILE),
            createJvmOptions(layout, nodeId <= layout.controllerCount()));
      }
    }
    return readCluster(directory);
  }

  LocalNode getNode(int nodeId) {
    if (nodeId < 1 || nodeId > nodes.size()) {
      throw new IllegalArgumentException(
          "No node has id %d; the ids are 1 to %d".formatted(nodeId, nodes.size()));
    }
    return nodes.get(nodeId - 1);
  }

  List<LocalNode> getNodes(Role role) {
    return nodes.stream().filter(node -> node.config().roles().contains(role)).toList();
  }

  /** Lists brokers for Kafka clients, then the controllers, which resolve without any broker. */
  String getBootstrapServers() {
    List<LocalNode> servers = new ArrayList<>(getNodes(Role.BROKER).stream().limit(3).toList());
    servers.addAll(getNodes(Role.CONTROLLER));
    return servers.stream().map(node -> node.config().listener().toString()).collect(joining(","));
  }

  /** Starts every node that is not running, and returns when the cluster serves and is warm. */
  void startCluster() throws IOException {
    List<LocalNode> stoppedNodes =
        nodes.stream().filter(node -> node.findProcess().isEmpty()).toList();
    try {
      for (LocalNode node : stoppedNodes) {
        node.startProcess();
      }
      waitUntilServing();
    } catch (IOException | RuntimeException failure) {
      stoppedNodes.forEach(LocalNode::killProcess);
      throw failure;
    }
  }

  void stopCluster() {
    nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroy));
    nodes.forEach(LocalNode::waitForExit);
  }

  void killCluster() {
    nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
    nodes.forEach(LocalNode::waitForExit);
  }

  private void waitUntilServing() throws IOException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    Map<String, String> properties = getNode(1).createClientProperties();
    properties.put("bootstrap.servers", getBootstrapServers());
    properties.put("default.api.timeout.ms", "2000");
    try (VerdictAdmin admin = VerdictAdmin.open(properties)) {
      while (!isServing(admin)) {
        for (LocalNode node : nodes) {
          node.checkRunning();
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(
              "The cluster did not serve within %d s; see %s and the other logs"
                  .formatted(START_TIMEOUT.toSeconds(), getNode(1).getLogFile()));
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
  }

  private boolean isServing(VerdictAdmin admin) {
    try {
      ClusterStatus status = admin.describeCluster();
      if (!status.hasQuorum() || status.brokers().size() < getNodes(Role.BROKER).size()) {
        return false;
      }
      // After a restart the metadata still shows each broker's previous run as alive.
      for (BrokerMetadata broker : status.brokers()) {
        if (!broker.alive()
            || new ToolRequests(admin).getNodeStatus(broker.nodeId()).incarnationId()
                != broker.incarnationId()) {
          return false;
        }
      }
      for (LocalNode node : nodes) {
        if (new ToolRequests(admin).getNodeStatus(node.config().nodeId()).isWarmingUp()) {
          return false;
        }
      }
      return true;
    } catch (VerdictException notServingYet) {
      return false;
    }
  }

  private static Path getNodeDirectory(Path directory, int nodeId) {
    return directory.resolve("node-" + nodeId);
  }

  private static Properties createSettings(Layout layout, int nodeId, int firstHttpPort) {
    boolean followsHttpPorts = layout.basePort() + nodeId > firstHttpPort;
    boolean isController = nodeId <= layout.controllerCount();
    String controllers =
        IntStream.rangeClosed(1, layout.controllerCount())
            .mapToObj(id -> id + "@" + layout.getAddress(id))
            .collect(joining(","));
    Properties settings = new Properties();
    Map.of(
            Setting.NODE_ID,
            String.valueOf(nodeId),
            Setting.PROCESS_ROLES,
            isController ? "controller" : "broker",
            Setting.CONTROLLERS,
            controllers,
            Setting.DATA_DIR,
            "data",
            Setting.LISTENER,
            layout.getAddress(
                followsHttpPorts ? nodeId + firstHttpPort - layout.basePort() : nodeId),
            Setting.HTTP_LISTENER,
            followsHttpPorts ? "" : "127.0.0.1:" + (firstHttpPort + nodeId - 1),
            Setting.BROKER_RACK,
            "rack-" + (isController ? nodeId - 1 : nodeId) % RACK_COUNT)
        .forEach((setting, value) -> settings.put(setting.getKey(), value));
    settings.putAll(layout.settings());
    return settings;
  }

  /** Gives a node its share of the processors, and a heap to match. */
  private static List<String> createJvmOptions(Layout layout, boolean isController) {
    int processorCount = layout.getProcessorCount(isController);
    long memoryMib =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    // A broker's heap sets the WAL size per checkpoint, which limits its write rate.
    long preferredHeapMib =
        isController || processorCount == 1
            ? 384L * Math.min(processorCount, 4)
            : 1024L * Math.min(processorCount, 3);
    long heapMib = Math.max(256, Math.min(preferredHeapMib, memoryMib / 3 / layout.getNodeCount()));
    List<String> options =
        new ArrayList<>(
            List.of(
                "-XX:ActiveProcessorCount=" + processorCount,
                "-Xmx" + heapMib + "m",
                "-Xms" + heapMib + "m",
                "-XX:+IgnoreUnrecognizedVMOptions",
                "-XX:+UseTransparentHugePages", // Only on Linux.
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:+UseCompactObjectHeaders", // Experimental in JDK 24, and absent before.
                "-XX:+AlwaysPreTouch",
                "-XX:+ExitOnOutOfMemoryError",
                "-Dio.netty.leakDetection.level=disabled",
                "-Dverdict.log.level=INFO"));
    options.addAll(CompilerOptions.listOptions());
    // The serial collector needs less CPU, but its full collections outlast the suspicion timeout.
    boolean hasOwnProcessor =
        processorCount > 1 || layout.getNodeCount() <= Runtime.getRuntime().availableProcessors();
    options.addAll(hasOwnProcessor ? DEDICATED_PROCESSOR_OPTIONS : SHARED_PROCESSOR_OPTIONS);
    return options;
  }
}
