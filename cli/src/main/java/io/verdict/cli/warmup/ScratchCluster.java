package io.verdict.cli.warmup;

import com.google.common.io.Closer;
import com.google.common.net.InetAddresses;
import io.verdict.protocol.metadata.ClusterDescription.Controller;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.netty.NettyNetwork;
import io.verdict.protocol.timing.Timing;
import io.verdict.runtime.FileDisk;
import io.verdict.server.coordinator.store.RocksDbStoreFactory;
import io.verdict.server.kafka.NettyKafkaTransport;
import io.verdict.server.node.ComponentConfigs;
import io.verdict.server.node.Node;
import io.verdict.server.node.NodeConfig;
import io.verdict.server.node.NodeConfig.Role;
import io.verdict.server.node.NodeEnvironment;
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
 * Three nodes in this process, which found their own cluster on loopback ports. All of them have
 * the warmed roles, so that those replicate. Only the first has the other role. They share the
 * node's heap and disk, so with TLS they serve only the certificates of nodes.
 */
final class ScratchCluster {
  private static final String HOST = "127.0.0.1";
  private static final int NODE_COUNT = 3;
  private static final long NODE_HEAP_BYTES = 64 << 20;
  private static final long KEY_STORE_BYTES = 16 << 20;

  /** The longest timeouts, because the nodes start on interpreted code and share processors. */
  private static final Timing TIMING = new Timing(200, 400, 400);

  private static final ComponentConfigs COMPONENTS =
      new ComponentConfigs(
          StorageConfig.createForHeap(NODE_HEAP_BYTES),
          ComponentConfigs.DEFAULT.raft(),
          ComponentConfigs.DEFAULT.controller(),
          ComponentConfigs.DEFAULT.coordinator(),
          ComponentConfigs.DEFAULT.broker(),
          new MemoryConfig(NODE_HEAP_BYTES, Map.of()));

  private final Set<Role> warmedRoles;
  private final SecuritySettings security;
  private final Closer resources;
  private final Consumer<Throwable> failureHandler;
  private final List<Address> addresses = new ArrayList<>();

  /** Starts the nodes. Closing {@code resources} stops them. */
  ScratchCluster(
      Set<Role> warmedRoles,
      SecuritySettings security,
      Path directory,
      Closer resources,
      Consumer<Throwable> failureHandler)
      throws IOException {
    this.warmedRoles = warmedRoles;
    this.security = security;
    this.resources = resources;
    this.failureHandler = failureHandler;
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      addresses.add(reserveAddress());
    }
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      startNode(nodeId, directory.resolve("node-" + nodeId));
    }
  }

  Map<String, Object> createClientProperties() {
    Map<String, Object> properties = new HashMap<>(security.createLoopbackProperties());
    properties.put("bootstrap.servers", addresses.get(0).toString());
    return properties;
  }

  int countNodes(Role role) {
    return warmedRoles.contains(role) ? NODE_COUNT : 1;
  }

  /** The bound socket keeps other processes from getting the port, and lets a node listen on it. */
  private Address reserveAddress() throws IOException {
    Socket reservation = resources.register(new Socket());
    reservation.setReuseAddress(true);
    reservation.bind(new InetSocketAddress(InetAddresses.forString(HOST), 0));
    return new Address(HOST, reservation.getLocalPort());
  }

  private void startNode(int nodeId, Path directory) throws IOException {
    List<Controller> controllers =
        IntStream.range(0, countNodes(Role.CONTROLLER))
            .mapToObj(id -> new Controller(id, addresses.get(id)))
            .toList();
    Set<Role> roles = nodeId == 0 ? EnumSet.allOf(Role.class) : warmedRoles;
    Address address = addresses.get(nodeId);
    NodeConfig config =
        new NodeConfig(nodeId, roles, controllers, address, address, null, 1, TIMING);
    String name = ScratchLogFilter.THREAD_NAME_PREFIX + "-" + nodeId;
    FileDisk disk = resources.register(FileDisk.open(directory));
    RocksDbStoreFactory stores =
        new RocksDbStoreFactory(directory.resolve("state"), KEY_STORE_BYTES);
    resources.register(stores::close);
    // The loops must stop before the workers, and those before the storage.
    Closer storage = resources.register(Closer.create());
    ThreadWorkerFactory workers = new ThreadWorkerFactory(name, failureHandler);
    resources.register(workers::abortWorkers);
    NettyNetwork network = new NettyNetwork(name, 1, Duration.ofMillis(1), failureHandler);
    resources.register(network::close);
    NodeAuthenticator authenticator = security.createLoopbackAuthenticator(config);
    network.setAuthenticator(
        authenticator == null ? null : new ScratchAuthenticator(authenticator));
    Node node =
        Node.startNode(
            config,
            COMPONENTS,
            new NodeEnvironment(network, disk, workers, stores, new SecureRandom(), () -> 0));
    storage.register(() -> node.getStorage().close());
    network.setKafkaHandler(NettyKafkaTransport.createChannelHandler(node.getKafkaNode()));
  }
}
