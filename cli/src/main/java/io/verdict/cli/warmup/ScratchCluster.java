package io.verdict.cli.warmup;

import com.google.common.io.Closer;
import com.google.common.net.InetAddresses;
import io.verdict.protocol.fault.Fault;
import io.verdict.protocol.message.FaultMessage.InjectFault;
import io.verdict.protocol.metadata.ClusterDescription.Controller;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.netty.NettyNetwork;
import io.verdict.protocol.timing.Timing;
import io.verdict.runtime.FileDisk;
import io.verdict.server.controller.ControllerConfig;
import io.verdict.server.controller.RackPreference;
import io.verdict.server.coordinator.store.RocksDbStoreFactory;
import io.verdict.server.fault.FaultInjector;
import io.verdict.server.kafka.NettyKafkaTransport;
import io.verdict.server.node.ComponentConfigs;
import io.verdict.server.node.Node;
import io.verdict.server.node.NodeConfig;
import io.verdict.server.node.NodeConfig.Role;
import io.verdict.server.node.NodeEnvironment;
import io.verdict.server.node.NodeLoop;
import io.verdict.server.node.SecuritySettings;
import io.verdict.server.runtime.MemoryConfig;
import io.verdict.server.runtime.ThreadWorkerFactory;
import io.verdict.server.security.NodeAuthenticator;
import io.verdict.server.wal.StorageConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Three nodes in this process, which found their own cluster on loopback ports. All of them are
 * brokers, so that one can fail. Only the first is a controller, unless that role is warmed. They
 * share the node's heap and disk, so with TLS they serve only the certificates of nodes. They
 * accept no fault requests.
 */
final class ScratchCluster {
  static final int NODE_COUNT = 3;

  private static final String HOST = "127.0.0.1";
  private static final long NODE_HEAP_BYTES = 64 << 20;
  private static final long KEY_STORE_BYTES = 16 << 20;

  /** One failed broker withdraws the attempts that wait for it, and its leaderships soon return. */
  private static final ControllerConfig CONTROLLER =
      new ControllerConfig(
          Duration.ofSeconds(1),
          ControllerConfig.DEFAULT.maxConcurrentReassignments(),
          ControllerConfig.DEFAULT.maxClusterVersion(),
          ControllerConfig.DEFAULT.minBalancedWriteRate(),
          /* minBrokersPerWithdrawal= */ 1,
          RackPreference.NONE);

  private static final ComponentConfigs COMPONENTS =
      new ComponentConfigs(
          StorageConfig.createForHeap(NODE_HEAP_BYTES),
          ComponentConfigs.DEFAULT.raft(),
          CONTROLLER,
          ComponentConfigs.DEFAULT.coordinator(),
          ComponentConfigs.DEFAULT.broker(),
          new MemoryConfig(NODE_HEAP_BYTES, Map.of()));

  private record ScratchNode(Node node, NettyNetwork network, FaultInjector faults) {}

  private final int controllerCount;
  private final SecuritySettings security;
  private final Closer resources;
  private final Consumer<Throwable> failureHandler;
  private final List<Address> addresses = new ArrayList<>();
  private final List<ScratchNode> nodes = new ArrayList<>();
  private long faultCount;

  /** Starts the nodes. Closing {@code resources} stops them. */
  ScratchCluster(
      Set<Role> warmedRoles,
      SecuritySettings security,
      Path directory,
      Closer resources,
      Consumer<Throwable> failureHandler)
      throws IOException {
    controllerCount = warmedRoles.contains(Role.CONTROLLER) ? NODE_COUNT : 1;
    this.security = security;
    this.resources = resources;
    this.failureHandler = failureHandler;
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      addresses.add(reserveAddress());
    }
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      nodes.add(startNode(nodeId, directory.resolve("node-" + nodeId)));
    }
  }

  Map<String, Object> createClientProperties() {
    Map<String, Object> properties = new HashMap<>(security.createLoopbackProperties());
    properties.put("bootstrap.servers", addresses.get(0).toString());
    properties.put("client.id", ScratchLogFilter.THREAD_NAME_PREFIX);
    return properties;
  }

  /** Starts a fault of the network or the disk, which ends after {@code duration}. */
  void injectFault(int nodeId, Fault fault, Duration duration) {
    InjectFault request = new InjectFault(faultCount++, fault, duration.toMillis());
    FaultInjector faults = nodes.get(nodeId).faults();
    runOnLoop(nodeId, loop -> faults.injectFault(loop.context().loop(), request));
  }

  void deposeLeaders(int nodeId) {
    runOnLoop(nodeId, loop -> loop.raft().deposeLeaders());
  }

  /** Closes the node's connections without a handover, as an exit does. */
  void stopNode(int nodeId) {
    nodes.get(nodeId).network().close();
  }

  private void runOnLoop(int nodeId, Consumer<NodeLoop> action) {
    for (NodeLoop loop : nodes.get(nodeId).node().getServingLoops().getNow(List.of())) {
      loop.context().loop().execute(() -> action.accept(loop));
    }
  }

  /** The bound socket keeps other processes from getting the port, and lets a node listen on it. */
  private Address reserveAddress() throws IOException {
    Socket reservation = resources.register(new Socket());
    reservation.setReuseAddress(true);
    reservation.bind(new InetSocketAddress(InetAddresses.forString(HOST), 0));
    return new Address(HOST, reservation.getLocalPort());
  }

  private ScratchNode startNode(int nodeId, Path directory) throws IOException {
    List<Controller> controllers =
        IntStream.range(0, controllerCount)
            .mapToObj(id -> new Controller(id, addresses.get(id)))
            .toList();
    Set<Role> roles = nodeId < controllerCount ? EnumSet.allOf(Role.class) : Set.of(Role.BROKER);
    Address address = addresses.get(nodeId);
    NodeConfig config =
        new NodeConfig(
            nodeId, roles, controllers, address, address, "rack-" + nodeId, 1, Timing.DEFAULT);
    String name = ScratchLogFilter.THREAD_NAME_PREFIX + "-" + nodeId;
    FileDisk disk = resources.register(FileDisk.open(directory));
    RocksDbStoreFactory stores =
        new RocksDbStoreFactory(directory.resolve("state"), KEY_STORE_BYTES);
    resources.register(stores::close);
    // The loops must stop before the workers, and those before the storage.
    Closer storage = resources.register(Closer.create());
    ThreadWorkerFactory workers = new ThreadWorkerFactory(name, failureHandler);
    resources.register(workers::abortWorkers);
    // A stalled worker cannot stop, and its fault no longer ends once the loop has stopped.
    Closer stalls = resources.register(Closer.create());
    NettyNetwork network = new NettyNetwork(name, 1, Duration.ofMillis(1), failureHandler);
    resources.register(network::close);
    NodeAuthenticator authenticator = security.createLoopbackAuthenticator(config);
    network.setAuthenticator(
        authenticator == null ? null : new ScratchAuthenticator(authenticator));
    FaultInjector faults = new FaultInjector(network, disk);
    stalls.register(faults::clearFaults);
    Node node =
        Node.startNode(
            config,
            COMPONENTS,
            new NodeEnvironment(
                network, faults.getDisk(), workers, stores, new SecureRandom(), () -> 0));
    storage.register(() -> node.getStorage().close());
    network.setKafkaHandler(NettyKafkaTransport.createChannelHandler(node.getKafkaNode()));
    return new ScratchNode(node, network, faults);
  }
}
