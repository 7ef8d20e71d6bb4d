package io.verdict.server.coordinator;

import io.verdict.protocol.cluster.ClusterClient;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.metadata.ClusterDescription.Controller;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.timing.Timing;
import io.verdict.server.node.ComponentConfigs;
import io.verdict.server.node.Node;
import io.verdict.server.node.NodeConfig;
import io.verdict.server.node.NodeEnvironment;
import io.verdict.server.raft.Replica;
import io.verdict.server.wal.StorageConfig;
import io.verdict.testkit.simulator.SimulatedDisk;
import io.verdict.testkit.simulator.SimulatedKeyValueStores;
import io.verdict.testkit.simulator.SimulatedProcess;
import io.verdict.testkit.simulator.Simulator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Three complete controller nodes in the simulator, with no brokers. */
public final class SimulatedControllers {
  static final int NODE_COUNT = 3;
  static final int SHARD_COUNT = 3;
  public static final Duration TIMEOUT = Duration.ofSeconds(30);

  final Simulator simulator;
  public final List<ControllerHost> hosts = new ArrayList<>();
  private final List<Controller> controllers = new ArrayList<>();
  private ComponentConfigs configs;
  private int clientCount;

  /** A machine whose disk and stores outlive its processes. */
  public final class ControllerHost {
    public final Controller controller;
    public final SimulatedDisk disk = new SimulatedDisk(simulator);
    public SimulatedKeyValueStores stores = new SimulatedKeyValueStores(simulator.getRandom());
    public SimulatedProcess process;
    Node node;

    ControllerHost(Controller controller) {
      this.controller = controller;
    }

    public String getName() {
      return controller.address().host();
    }

    public void startNode() {
      process = simulator.startProcess(getName(), 2);
      process.attachDisk(disk);
      NodeConfig config =
          new NodeConfig(
              controller.nodeId(),
              Set.of(NodeConfig.Role.CONTROLLER),
              controllers,
              controller.address(),
              controller.address(),
              null,
              SHARD_COUNT,
              Timing.DEFAULT);
      try {
        node =
            Node.startNode(
                config,
                configs,
                new NodeEnvironment(
                    process, disk, process, stores, simulator.getRandom(), () -> 0));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    public void eraseData() {
      disk.eraseContents();
      stores = new SimulatedKeyValueStores(simulator.getRandom());
    }

    /** Returns null until the node serves. */
    public @Nullable Replica getReplica(int shard) {
      return node.getServingLoops().getNow(List.of()).stream()
          .flatMap(loop -> loop.coordinator().getReplicas().stream())
          .filter(replica -> replica.getGroupId() == GroupIds.getShardGroupId(shard))
          .findAny()
          .orElse(null);
    }

    public boolean isLeader(int shard) {
      Replica replica = getReplica(shard);
      return process.isAlive() && replica != null && replica.isLeader();
    }
  }

  /** A client process, and every message that it has received. */
  public record ClientHost(
      SimulatedProcess process, CoordinatorClient client, List<Message> received) {
    /** Runs {@code action} on the client's loop. */
    <T> CompletableFuture<T> startCall(Function<CoordinatorClient, CompletableFuture<T>> action) {
      return CompletableFuture.completedFuture(client).thenComposeAsync(action, client.getLoop());
    }

    public <T> List<T> getReceived(Class<T> type) {
      return received.stream().filter(type::isInstance).map(type::cast).toList();
    }
  }

  SimulatedControllers(long seed, StorageConfig storage, CoordinatorConfig config) {
    simulator = new Simulator(seed);
    ComponentConfigs defaults = ComponentConfigs.DEFAULT;
    configs =
        new ComponentConfigs(
            storage,
            defaults.raft(),
            defaults.controller(),
            config.withoutBrokers(),
            defaults.broker());
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      controllers.add(new Controller(nodeId, new Address("controller" + nodeId, 9092)));
      hosts.add(new ControllerHost(controllers.get(nodeId)));
    }
    hosts.forEach(ControllerHost::startNode);
  }

  /** Changes the configuration of the nodes that start from now on. */
  public void setConfig(CoordinatorConfig config) {
    configs =
        new ComponentConfigs(
            configs.storage(),
            configs.raft(),
            configs.controller(),
            config.withoutBrokers(),
            configs.broker());
  }

  public ClientHost startClient() {
    return startClient(ClusterClient.Role.CLIENT);
  }

  /** With the role NODE, the client may send what brokers send. */
  public ClientHost startClient(ClusterClient.Role role) {
    SimulatedProcess process = simulator.startProcess("client" + clientCount++, 1);
    EventLoop loop = process.getLoops().get(0);
    if (role == ClusterClient.Role.NODE) {
      NodeIdentity identity =
          waitFor(hosts.get(0).node.getServingLoops()).get(0).context().identity();
      process.setLocalIdentity(
          new NodeIdentity(identity.clusterId(), NODE_COUNT + clientCount, 1, 1));
    }
    List<Address> addresses = controllers.stream().map(Controller::address).toList();
    CoordinatorClient client =
        waitFor(
            CompletableFuture.supplyAsync(
                () -> new CoordinatorClient(loop, addresses, SHARD_COUNT, role), loop));
    List<Message> received = new ArrayList<>();
    client.setMessageListener(received::add);
    return new ClientHost(process, client, received);
  }

  /** Sends {@code messages} once, in one iteration, to a shard's replica on {@code target}. */
  public void sendMessages(
      ClientHost source, ControllerHost target, int shard, Message... messages) {
    EventLoop loop = source.client().getLoop();
    loop.execute(
        () -> {
          Connection connection =
              loop.connect(
                  target.controller.address(), GroupIds.getShardGroupId(shard), source.client());
          Arrays.stream(messages).forEach(connection::send);
        });
  }

  public <T> T runCall(ClientHost host, Function<CoordinatorClient, CompletableFuture<T>> action) {
    return waitFor(host.startCall(action));
  }

  <T> T waitFor(CompletableFuture<T> future) {
    simulator.runUntil(future::isDone, TIMEOUT);
    return future.join();
  }

  public ControllerHost waitForLeader(int shard) {
    simulator.runUntil(
        () -> hosts.stream().filter(host -> host.isLeader(shard)).count() == 1, TIMEOUT);
    return hosts.stream().filter(host -> host.isLeader(shard)).findAny().orElseThrow();
  }

  public void isolateFromControllers(ControllerHost isolated) {
    List<String> others =
        hosts.stream().filter(host -> !host.equals(isolated)).map(ControllerHost::getName).toList();
    simulator.getNetwork().partitionHosts(List.of(isolated.getName()), others);
  }

  public void restartAllAfterPowerLoss() {
    hosts.forEach(host -> host.process.losePower());
    hosts.forEach(ControllerHost::startNode);
  }
}
