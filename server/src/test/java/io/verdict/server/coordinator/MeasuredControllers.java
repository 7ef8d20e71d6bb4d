package io.verdict.server.coordinator;

import io.verdict.protocol.cluster.ClusterClient;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.ClusterDescription.Controller;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.netty.NettyNetwork;
import io.verdict.protocol.timing.Timing;
import io.verdict.runtime.FileDisk;
import io.verdict.server.coordinator.store.RocksDbStoreFactory;
import io.verdict.server.node.ComponentConfigs;
import io.verdict.server.node.Node;
import io.verdict.server.node.NodeConfig;
import io.verdict.server.node.NodeEnvironment;
import io.verdict.server.runtime.ThreadWorkerFactory;
import io.verdict.server.wal.StorageConfig;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.slf4j.LoggerFactory;

/** Three controllers and a client in this process, on real sockets, files and RocksDB. */
public final class MeasuredControllers implements AutoCloseable {
  static final int NODE_COUNT = 3;
  public static final int SHARD_COUNT = 5;
  private static final int LOOP_COUNT = 4;

  public final CoordinatorClient client;
  private final Path directory;
  private final long storeMemoryBytes;
  private final List<Controller> controllers = new ArrayList<>();
  private final Map<Integer, RunningNode> nodes = new TreeMap<>();
  private final NettyNetwork clientNetwork =
      new NettyNetwork("client", 1, MeasuredControllers::haltProcess);

  private record RunningNode(
      Node node,
      NettyNetwork network,
      ThreadWorkerFactory workers,
      RocksDbStoreFactory stores,
      FileDisk disk) {}

  public MeasuredControllers(Path directory, long storeMemoryBytes) throws IOException {
    this.directory = directory;
    this.storeMemoryBytes = storeMemoryBytes;
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        controllers.add(
            new Controller(
                nodeId,
                new Address(socket.getInetAddress().getHostAddress(), socket.getLocalPort())));
      }
    }
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      startNode(nodeId);
    }
    EventLoop loop = clientNetwork.getLoops().get(0);
    List<Address> addresses = controllers.stream().map(Controller::address).toList();
    client =
        CompletableFuture.supplyAsync(
                () ->
                    new CoordinatorClient(loop, addresses, SHARD_COUNT, ClusterClient.Role.CLIENT),
                loop)
            .join();
  }

  public static Path getStoreDirectory(Path directory, int nodeId) {
    return directory.resolve("store-" + nodeId);
  }

  void startNode(int nodeId) throws IOException {
    Address address = controllers.get(nodeId).address();
    NettyNetwork network =
        new NettyNetwork("node" + nodeId, LOOP_COUNT, MeasuredControllers::haltProcess);
    ThreadWorkerFactory workers =
        new ThreadWorkerFactory("node" + nodeId, MeasuredControllers::haltProcess);
    RocksDbStoreFactory stores =
        new RocksDbStoreFactory(getStoreDirectory(directory, nodeId), storeMemoryBytes);
    FileDisk disk = FileDisk.open(directory.resolve("node-" + nodeId));
    NodeConfig config =
        new NodeConfig(
            nodeId,
            Set.of(NodeConfig.Role.CONTROLLER),
            controllers,
            address,
            address,
            null,
            SHARD_COUNT,
            Timing.DEFAULT);
    // Small segments and retention make a rebuilt replica copy the store instead of the whole log.
    ComponentConfigs defaults = ComponentConfigs.DEFAULT;
    StorageConfig storage = defaults.storage();
    CoordinatorConfig coordinator = defaults.coordinator();
    ComponentConfigs configs =
        new ComponentConfigs(
            new StorageConfig(
                storage.walFileBytes(),
                storage.checkpointBytes(),
                storage.checkpointInterval(),
                storage.snapshotsPerIteration(),
                storage.cacheBytes(),
                storage.chunkBytes(),
                1 << 20,
                storage.indexIntervalBytes(),
                storage.reserveBytes()),
            defaults.raft(),
            defaults.controller(),
            new CoordinatorConfig(
                coordinator.keyRetention(),
                coordinator.resolveWindow(),
                coordinator.producerIdleTimeout(),
                coordinator.maxOpenProducers(),
                coordinator.maxPendingRequests(),
                1 << 20),
            defaults.broker());
    Node node =
        Node.startNode(
            config,
            configs,
            new NodeEnvironment(network, disk, workers, stores, new Random(), () -> 0));
    nodes.put(nodeId, new RunningNode(node, network, workers, stores, disk));
  }

  /** Stops a node without a handover or a flush. */
  public void stopNode(int nodeId) throws IOException {
    RunningNode running = nodes.remove(nodeId);
    running.network().close();
    running.workers().close();
    running.node().getStorage().close();
    running.stores().close();
    running.disk().close();
  }

  public int getLeaderId(int shard) {
    return runCall(
        () ->
            CompletableFuture.completedFuture(
                client.getCluster().getLeaderId(GroupIds.getShardGroupId(shard))));
  }

  public <T> T runCall(Supplier<CompletableFuture<T>> call) {
    return CompletableFuture.completedFuture(call)
        .thenComposeAsync(Supplier::get, client.getLoop())
        .join();
  }

  public static long measureDiskBytes(Path path) throws IOException {
    try (Stream<Path> files = Files.walk(path)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  public static long measureHeapMebibytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20;
  }

  public static String formatLatencies(Histogram micros) {
    return "count=%d p50=%d us p99=%d us p99.9=%d us max=%d us"
        .formatted(
            micros.getTotalCount(),
            micros.getValueAtPercentile(50),
            micros.getValueAtPercentile(99),
            micros.getValueAtPercentile(99.9),
            micros.getMaxValue());
  }

  public static void haltProcess(Throwable failure) {
    LoggerFactory.getLogger(MeasuredControllers.class).error("Fatal error", failure);
    Runtime.getRuntime().halt(1);
  }

  @Override
  public void close() throws IOException {
    clientNetwork.close();
    for (int nodeId : List.copyOf(nodes.keySet())) {
      stopNode(nodeId);
    }
  }
}
