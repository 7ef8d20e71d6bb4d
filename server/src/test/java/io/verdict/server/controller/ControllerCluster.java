package io.verdict.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterClient;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.message.ControllerMessage.AdminResponse;
import io.verdict.protocol.message.CoordinatorMessage.DeletionsMarked;
import io.verdict.protocol.message.CoordinatorMessage.MarkDeletions;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.AdminOperation.CreateTopic;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.timing.Timing;
import io.verdict.server.liveness.FailedBrokers;
import io.verdict.server.partition.BrokerConfig;
import io.verdict.server.partition.BrokerNode;
import io.verdict.server.raft.LogStore;
import io.verdict.server.raft.RaftConfig;
import io.verdict.server.raft.Replica;
import io.verdict.server.raft.StateMachine;
import io.verdict.server.raft.core.RaftHost;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MemoryConfig;
import io.verdict.server.runtime.MessageDispatcher;
import io.verdict.server.runtime.NodeMemory;
import io.verdict.server.runtime.PeerClocks;
import io.verdict.server.security.Authorizer;
import io.verdict.server.wal.NodeStorage;
import io.verdict.server.wal.StorageConfig;
import io.verdict.testkit.simulator.SimulatedDisk;
import io.verdict.testkit.simulator.SimulatedProcess;
import io.verdict.testkit.simulator.Simulator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A simulated cluster of three controllers, brokers on three racks and one client. The single shard
 * has no state, since only its leadership matters here.
 */
final class ControllerCluster {
  static final List<Integer> CONTROLLER_IDS = List.of(1, 2, 3);
  static final int FIRST_BROKER_ID = 10;
  static final int SHARD_GROUP_ID = GroupIds.getShardGroupId(0);
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  private static final int LOOP_COUNT = 2;
  private static final ClusterDescription DESCRIPTION =
      new ClusterDescription(
          new UUID(1, 1),
          1,
          CONTROLLER_IDS.stream()
              .map(id -> new ClusterDescription.Controller(id, getAddress(id)))
              .toList());

  /** One run of a node. */
  static final class Node {
    /** The heap that it reports for each partition that it leads. */
    long stateBytes;

    SimulatedProcess process;
    final RaftHost[] hosts = new RaftHost[LOOP_COUNT];
    final MessageDispatcher[] dispatchers = new MessageDispatcher[LOOP_COUNT];
    final LeadershipRegistry leaderships = new LeadershipRegistry(Timing.DEFAULT);
    BrokerRegistration registration;
    ClusterClient view;
  }

  final Simulator simulator;
  final ClusterClient client;
  private final Map<Integer, Node> nodes = new TreeMap<>();
  private final Map<Integer, SimulatedDisk> disks = new TreeMap<>();
  private final Map<Integer, Long> directoryIds = new TreeMap<>();
  private int clientCount;

  ControllerCluster(long seed, int brokerCount) {
    simulator = new Simulator(seed);
    CONTROLLER_IDS.forEach(this::startNode);
    IntStream.range(0, brokerCount).forEach(index -> startNode(FIRST_BROKER_ID + index));
    client = startClient(List.of(getAddress(FIRST_BROKER_ID)));
    runUntil(() -> getMetadata().getBrokers().size() == brokerCount);
  }

  static String getHost(int nodeId) {
    return "node" + nodeId;
  }

  static Address getAddress(int nodeId) {
    return new Address(getHost(nodeId), 9092);
  }

  Node getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  List<Integer> listNodeIds() {
    return List.copyOf(nodes.keySet());
  }

  SimulatedDisk getDisk(int nodeId) {
    return disks.computeIfAbsent(nodeId, unused -> new SimulatedDisk(simulator));
  }

  void eraseDisk(int nodeId) {
    disks.remove(nodeId);
    directoryIds.put(nodeId, simulator.getRandom().nextLong());
  }

  ClusterMetadata getMetadata() {
    return client.getMetadata();
  }

  int getMetadataLeaderId() {
    return client.getLeaderId(GroupIds.METADATA);
  }

  ClusterClient startClient(List<Address> bootstrapAddresses) {
    EventLoop loop = simulator.startProcess("client" + clientCount++, 1).getLoops().get(0);
    AtomicReference<ClusterClient> started = new AtomicReference<>();
    loop.execute(
        () ->
            started.set(
                new ClusterClient(
                    loop,
                    bootstrapAddresses,
                    (connection, message) -> {},
                    ClusterClient.Role.CLIENT)));
    runUntil(() -> started.get() != null);
    return started.get();
  }

  void startNode(int nodeId) {
    Node node = new Node();
    nodes.put(nodeId, node);
    node.process = simulator.startProcess(getHost(nodeId), LOOP_COUNT);
    node.process.attachDisk(getDisk(nodeId));
    NodeIdentity identity =
        new NodeIdentity(
            DESCRIPTION.clusterId(),
            nodeId,
            directoryIds.getOrDefault(nodeId, (long) nodeId),
            simulator.getRandom().nextLong());
    node.process.setLocalIdentity(identity);
    try {
      NodeStorage storage =
          NodeStorage.open(
              getDisk(nodeId), node.process, node.process.getLoops(), StorageConfig.TINY);
      storage.enableCheckpoints();
      for (int index = 0; index < LOOP_COUNT; index++) {
        int loopIndex = index;
        node.dispatchers[index] = new MessageDispatcher();
        node.process
            .getLoops()
            .get(index)
            .execute(() -> startLoop(node, identity, loopIndex, storage.getLogStore(loopIndex)));
      }
      node.process.listen(getAddress(nodeId), index -> node.dispatchers[index]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void startLoop(Node node, NodeIdentity identity, int loopIndex, LogStore store) {
    EventLoop loop = node.process.getLoops().get(loopIndex);
    MessageDispatcher dispatcher = node.dispatchers[loopIndex];
    ClusterClient cluster =
        new ClusterClient(loop, DESCRIPTION, dispatcher, ClusterClient.Role.NODE);
    LoopContext context =
        LoopContext.create(
            identity,
            loop,
            loopIndex,
            LOOP_COUNT,
            dispatcher,
            cluster,
            Authorizer.UNRESTRICTED,
            new NodeMemory(MemoryConfig.DEFAULT),
            new PeerClocks());
    RaftHost host = new RaftHost(context, store, (connection, position) -> {}, RaftConfig.DEFAULT);
    node.hosts[loopIndex] = host;
    DiscoveryHandler.register(context);
    ControllerConfig config = ControllerConfig.DEFAULT;
    List<ReplicaId> voters = CONTROLLER_IDS.stream().map(id -> new ReplicaId(id, id)).toList();
    int nodeId = identity.nodeId();
    if (!CONTROLLER_IDS.contains(nodeId)) {
      new BrokerNode(
              context.loopCount(), BrokerConfig.DEFAULT, context.memory(), name -> task -> {})
          .startBroker(context, host);
      new PartitionReporter(context, host::getReplica, groupId -> node.stateBytes);
      context.load().startSampling();
      new ServiceReporter(context, host.getPeerMonitor(), store);
      if (loopIndex == 0) {
        node.view = cluster;
        node.registration =
            new BrokerRegistration(context, store, getAddress(nodeId), "rack" + nodeId % 3);
      }
    } else if (loopIndex == 0) {
      new Controller(context, host, voters, node.leaderships, new FailedBrokers(), config);
    } else {
      Consumer<Replica> listener = node.leaderships.createListener(loop);
      host.openReplica(SHARD_GROUP_ID, voters, replica -> new EmptyShard(replica, listener));
      dispatcher.register(
          MarkDeletions.class,
          (connection, request) ->
              connection.send(new DeletionsMarked(request.requestId(), ErrorCode.NONE)));
    }
  }

  private record EmptyShard(Replica replica, Consumer<Replica> listener) implements StateMachine {
    @Override
    public void applyEntry(long index, long term, byte[] payload) {}

    @Override
    public byte[] createSnapshot() {
      return new byte[0];
    }

    @Override
    public void restoreSnapshot(long index, byte[] state) {}

    @Override
    public void onLeadershipGained() {
      listener.accept(replica);
    }
  }

  void deposeLeaders() {
    for (int nodeId : CONTROLLER_IDS) {
      Node node = getNode(nodeId);
      for (int index = 0; index < LOOP_COUNT; index++) {
        node.process.getLoops().get(index).execute(node.hosts[index]::deposeLeaders);
      }
    }
  }

  AdminResponse sendRequest(AdminOperation operation, boolean validateOnly) {
    AtomicReference<AdminResponse> response = new AtomicReference<>();
    client.sendAdminRequest(operation, validateOnly, TIMEOUT.dividedBy(2).toNanos(), response::set);
    runUntil(() -> response.get() != null);
    return response.get();
  }

  void performOperation(AdminOperation operation) {
    AdminResponse response = sendRequest(operation, false);
    assertThat(response.error()).as(response.detail()).isEqualTo(ErrorCode.NONE);
  }

  /** Creates the topic {@code orders}, and runs until every broker counts as stable. */
  ControllerCluster createTopic(int partitionCount) {
    performOperation(new CreateTopic("orders", partitionCount, 3, Map.of()));
    runUntil(this::areAllPartitionsServing);
    simulator.runFor(Duration.ofSeconds(5));
    return this;
  }

  PartitionMetadata getPartition(int partitionIndex) {
    return getMetadata().getPartition(getMetadata().getTopic("orders").groupIds()[partitionIndex]);
  }

  Replica getReplica(int nodeId, int groupId) {
    RaftHost host = getNode(nodeId).hosts[GroupIds.getLoopIndex(groupId, LOOP_COUNT)];
    return host == null ? null : host.getReplica(groupId);
  }

  /** Returns whether the leader that the client knows for each partition accepts entries. */
  boolean areAllPartitionsServing() {
    return getMetadata().getPartitions().stream().allMatch(this::isServing);
  }

  private boolean isServing(PartitionMetadata partition) {
    SimulatedProcess process = getNode(partition.leaderId()).process;
    Replica replica = getReplica(partition.leaderId(), partition.groupId());
    return process.isAlive()
        && !process.isPaused()
        && replica != null
        && replica.hasQuorum()
        && replica.getTerm() == partition.leaderEpoch();
  }

  long countLeaderships(int nodeId) {
    return getMetadata().getPartitions().stream()
        .filter(partition -> partition.leaderId() == nodeId)
        .count();
  }

  long countReplicas(int nodeId) {
    return getMetadata().getPartitions().stream()
        .filter(partition -> NodeIds.contains(partition.replicaNodeIds(), nodeId))
        .count();
  }

  int getMaxLeaderEpoch() {
    return getMetadata().getPartitions().stream()
        .mapToInt(PartitionMetadata::leaderEpoch)
        .max()
        .orElseThrow();
  }

  /** Returns the simulated time that it took until {@code condition} held. */
  Duration runUntil(BooleanSupplier condition) {
    long startNanos = simulator.getNowNanos();
    simulator.runUntil(condition, TIMEOUT);
    return Duration.ofNanos(simulator.getNowNanos() - startNanos);
  }
}
