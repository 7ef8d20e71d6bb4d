package io.verdict.server.node;

import com.sun.management.OperatingSystemMXBean;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.netty.ClientLimits;
import io.verdict.protocol.netty.NettyNetwork;
import io.verdict.runtime.FileDisk;
import io.verdict.runtime.KeyValueStore;
import io.verdict.runtime.Worker;
import io.verdict.server.coordinator.store.RocksDbLibrary;
import io.verdict.server.coordinator.store.RocksDbStoreFactory;
import io.verdict.server.fault.FaultInjector;
import io.verdict.server.identity.DataDirectory;
import io.verdict.server.kafka.NettyKafkaTransport;
import io.verdict.server.kafka.transaction.KafkaProducerId;
import io.verdict.server.node.NodeConfig.Role;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MemoryUse;
import io.verdict.server.runtime.ThreadWorkerFactory;
import io.verdict.server.security.AccessPolicy;
import io.verdict.server.security.NodeAuthenticator;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one node on real sockets, threads and files. Everything acknowledged is already durable, so
 * the process ends by exiting, and every start is a recovery.
 */
public final class ServerProcess {
  private static final Logger LOG = LoggerFactory.getLogger(ServerProcess.class);
  private static final int MAX_BROKER_LOOP_COUNT = 8;

  /** Further loops only divide the batches; see journal/decisions/event-loop-count.md. */
  private static final int MAX_CONTROLLER_LOOP_COUNT = 2;

  private static final int MAX_LOOP_COUNT = 256;
  private static final Duration RESERVE_INTERVAL = Duration.ofSeconds(10);
  private static final Duration DESCRIPTOR_COUNT_INTERVAL = Duration.ofSeconds(2);

  private final ProcessExit exit = new ProcessExit();
  private final Node node;

  /** Starts the node; a relative {@code data.dir} is resolved against {@code baseDirectory}. */
  public ServerProcess(Settings settings, Path baseDirectory) throws IOException {
    NodeConfig config = NodeConfig.parseSettings(settings);
    SecuritySettings security = new SecuritySettings(settings, baseDirectory);
    security.checkListener(Setting.LISTENER, config.listener());
    Address httpListener = HttpSettings.parseListener(settings);
    if (httpListener != null) {
      security.checkListener(Setting.HTTP_LISTENER, httpListener);
    }
    AccessPolicy accessPolicy = security.createPolicy();
    NodeAuthenticator authenticator = security.createAuthenticator(config);
    int maxConnections = settings.getInteger(Setting.MAX_CONNECTIONS, 1, Integer.MAX_VALUE);
    ComponentConfigs components = ComponentConfigs.parseSettings(settings);
    int loopCount = getLoopCount(settings, config);
    boolean isEndTxnRetryRequired = settings.getBoolean(Setting.KAFKA_END_TXN_RETRY);
    int maxTransactionTimeoutMillis =
        settings.getInteger(
            Setting.TRANSACTION_MAX_TIMEOUT_MS, 1, KafkaProducerId.MAX_TIMEOUT_MILLIS);
    FileDisk disk = FileDisk.open(baseDirectory.resolve(settings.getText(Setting.DATA_DIR)));
    ClientLimits clientLimits = createClientLimits(maxConnections, disk.getRoot(), loopCount);
    NettyNetwork network =
        new NettyNetwork("node", loopCount, getMaxPacingInterval(config), exit::haltProcess);
    network.setAuthenticator(authenticator);
    network.setClientLimits(clientLimits);
    UpgradeCheck.checkRunningControllers(network.getLoops().get(0), config);
    FaultInjector faults =
        settings.getBoolean(Setting.FAULT_INJECTION_ENABLE)
            ? new FaultInjector(network, disk)
            : null;
    boolean isController = config.roles().contains(Role.CONTROLLER);
    SpaceReserve.releaseIfNeeded(disk, isController);
    Worker.Factory workers = new ThreadWorkerFactory("node", exit::haltProcess);
    NodeEnvironment environment =
        new NodeEnvironment(
            network,
            faults == null ? disk : faults.getDisk(),
            faults == null ? workers : faults.wrapWorkers(workers),
            createStoreFactory(config, settings, disk.getRoot()),
            new SecureRandom(),
            ServerProcess::getCpuNanos);
    node = Node.startNode(config, components, environment, accessPolicy);
    clientLimits.setHeapAccount(
        node.getKafkaNode().getResources().memory.getBudget(MemoryUse.CONNECTIONS));
    if (authenticator != null) {
      var unused =
          node.getServingLoops()
              .thenAccept(
                  loops ->
                      authenticator.setMetadata(
                          loops.stream().map(loop -> loop.context().cluster()).toList()));
    }
    Worker reserveWorker = environment.workers().createWorker("reserve");
    Runnable renewReserve =
        () -> reserveWorker.submit(() -> SpaceReserve.renewIfPossible(disk, isController));
    renewReserve.run();
    EventLoop firstLoop = network.getLoops().get(0);
    firstLoop.execute(() -> firstLoop.scheduleRepeating(RESERVE_INTERVAL.toNanos(), renewReserve));
    Worker descriptorWorker = environment.workers().createWorker("descriptors");
    Worker.Task countDescriptors =
        () -> clientLimits.updateDescriptorUse(DescriptorUse::countOpenDescriptors);
    firstLoop.execute(
        () ->
            firstLoop.scheduleRepeating(
                DESCRIPTOR_COUNT_INTERVAL.toNanos(),
                () -> descriptorWorker.submit(countDescriptors)));
    node.getKafkaNode().getResources().setEndTxnRetryRequired(isEndTxnRetryRequired);
    node.getKafkaNode().getResources().setMaxTransactionTimeoutMillis(maxTransactionTimeoutMillis);
    network.setKafkaHandler(NettyKafkaTransport.createChannelHandler(node.getKafkaNode()));
    if (httpListener != null) {
      HttpSettings.startService(httpListener, security, config, node, authenticator, clientLimits);
    }
    if (faults != null) {
      var unused = node.getServingLoops().thenAccept(loops -> serveFaultRequests(faults, loops));
    }
  }

  public Node getNode() {
    return node;
  }

  private static void serveFaultRequests(FaultInjector faults, List<NodeLoop> loops) {
    for (NodeLoop nodeLoop : loops) {
      LoopContext context = nodeLoop.context();
      context.loop().execute(() -> faults.startLoop(context, nodeLoop.raft()));
    }
  }

  /**
   * Moves this node's leaderships to other nodes, so that its exit delays no client. The JVM must
   * exit right afterwards.
   */
  public void prepareExit() {
    if (!LeadershipHandover.handOverLeaderships(node.getServingLoops().getNow(List.of()))) {
      LOG.warn("Stopping before every leadership was handed over");
    }
    try {
      node.markStopped();
    } catch (IOException exception) {
      LOG.warn(
          "Cannot record the stop, so a backup of this directory fails verification", exception);
    }
    LOG.info("Stopped");
    exit.beginExit();
  }

  /**
   * Nodes that share a machine, as a loopback address shows, free processors for each other by long
   * waits. On its own machine a node trades latency for its own CPU time, which counts for less on
   * the few controllers; see journal/decisions/event-loop-pacing.md.
   */
  private static Duration getMaxPacingInterval(NodeConfig config) throws IOException {
    boolean sharesMachine = InetAddress.getByName(config.listener().host()).isLoopbackAddress();
    int ownMachineMillis = config.roles().contains(Role.CONTROLLER) ? 1 : 3;
    return Duration.ofMillis(sharesMachine ? 30 : ownMachineMillis);
  }

  private static ClientLimits createClientLimits(
      int maxConnections, Path dataDirectory, int loopCount) throws IOException {
    long heapBytes = Runtime.getRuntime().maxMemory();
    long descriptorLimit = DescriptorUse.getLimit();
    ClientLimits limits =
        new ClientLimits(
            maxConnections,
            heapBytes / 4,
            heapBytes,
            descriptorLimit,
            DescriptorUse.estimateStartupCount(dataDirectory, loopCount));
    LOG.info(
        "Accepting {} client connections, with max.connections={}, {} MiB of heap and {} file descriptors",
        limits.getMaxClientCount(),
        maxConnections,
        heapBytes >> 20,
        descriptorLimit);
    return limits;
  }

  private static int getLoopCount(Settings settings, NodeConfig config) {
    int loopCount = settings.getInteger(Setting.EVENT_LOOP_COUNT, 0, MAX_LOOP_COUNT);
    int processorCount = Runtime.getRuntime().availableProcessors();
    int maxDefaultCount =
        config.roles().contains(Role.BROKER) ? MAX_BROKER_LOOP_COUNT : MAX_CONTROLLER_LOOP_COUNT;
    return loopCount > 0 ? loopCount : Math.min(maxDefaultCount, (processorCount + 1) / 2);
  }

  /** A broker does not load the native library. */
  private KeyValueStore.Factory createStoreFactory(
      NodeConfig config, Settings settings, Path dataDirectory) {
    if (!config.roles().contains(Role.CONTROLLER)) {
      return shard -> {
        throw new IOException("Node " + config.nodeId() + " is not a controller");
      };
    }
    RocksDbLibrary.loadLibrary(dataDirectory);
    RocksDbStoreFactory stores =
        new RocksDbStoreFactory(
            dataDirectory.resolve(DataDirectory.STATE_DIRECTORY),
            settings.getLong(Setting.KEY_STORE_MEMORY_MIB, 16, 1 << 20) << 20);
    exit.setCompactionCanceller(stores::cancelBackgroundWork);
    return stores;
  }

  private static long getCpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }
}
