package io.verdict.server.raft.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.message.ControllerMessage.AdminResponse;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageBatch;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.timing.Timing;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MemoryConfig;
import io.verdict.server.runtime.MessageDispatcher;
import io.verdict.server.runtime.NodeMemory;
import io.verdict.server.runtime.PeerClocks;
import io.verdict.server.security.Authorizer;
import io.verdict.testkit.simulator.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A simulated node that runs only a {@link RaftHost}. */
final class RaftTestNode {
  private static final UUID CLUSTER_ID = new UUID(1, 1);
  private static final long RECONNECT_DELAY_NANOS = MILLISECONDS.toNanos(50);

  final int nodeId;
  final String hostName;
  final Map<Integer, HashingStateMachine> stateMachines = new TreeMap<>();
  final Map<Integer, Long> witnessedPositions = new TreeMap<>();
  private final RaftTestCluster cluster;
  MemoryDisk disk;
  SimulatedProcess process;
  MemoryLogStore store;
  RaftHost host;

  /** The number of batches that have arrived whole. */
  int batchCount;

  RaftTestNode(RaftTestCluster cluster, int nodeId) {
    this.cluster = cluster;
    this.nodeId = nodeId;
    hostName = "node" + nodeId;
    disk = new MemoryDisk(nodeId + 1000L);
  }

  /** Starts a process, which opens its stored replicas. */
  void start() {
    process = cluster.simulator.startProcess(hostName, 1);
    NodeIdentity identity =
        new NodeIdentity(CLUSTER_ID, nodeId, disk.directoryId, getLoop().getRandom().nextLong());
    process.setLocalIdentity(identity);
    MessageDispatcher dispatcher = new MessageDispatcher();
    ConnectionPool pool = new ConnectionPool(dispatcher);
    store = new MemoryLogStore(cluster.simulator, getLoop(), disk, cluster.checker);
    host =
        new RaftHost(
            LoopContext.create(
                identity,
                getLoop(),
                0,
                1,
                dispatcher,
                pool,
                Authorizer.UNRESTRICTED,
                new NodeMemory(MemoryConfig.DEFAULT),
                new PeerClocks()),
            store,
            (connection, position) ->
                witnessedPositions.merge(connection.getPeer().node().nodeId(), position, Math::max),
            cluster.config);
    stateMachines.clear();
    for (int groupId : host.getStoredGroupIds()) {
      openReplica(groupId, List.of());
    }
    try {
      process.listen(new Address(hostName, 1), loopIndex -> pool);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void openReplica(int groupId, List<ReplicaId> initialVoters) {
    stateMachines.computeIfAbsent(
        groupId,
        id ->
            host.openReplica(
                id,
                initialVoters,
                replica -> new HashingStateMachine(this, replica, cluster.checker)));
  }

  void deleteReplica(int groupId) {
    stateMachines.remove(groupId);
    host.deleteReplica(groupId);
  }

  /** Kills the process and loses every unsynced change. */
  void kill() {
    process.kill();
    disk.crash(0);
  }

  void restart() {
    kill();
    start();
  }

  void replaceDisk() {
    kill();
    disk = new MemoryDisk(disk.directoryId + 1000);
  }

  void stallDisk(Duration duration) {
    disk.stallEndNanos = cluster.simulator.getNowNanos() + duration.toNanos();
  }

  boolean isRunning() {
    return process.isAlive() && !process.isPaused();
  }

  EventLoop getLoop() {
    return process.getLoops().get(0);
  }

  ReplicaId getReplicaId() {
    return new ReplicaId(nodeId, disk.directoryId);
  }

  RaftReplica getReplica(int groupId) {
    return (RaftReplica) host.getReplica(groupId);
  }

  long getCommandCount(int groupId) {
    return stateMachines.get(groupId).getCommandCount();
  }

  /** Opens connections on demand, and passes incoming messages through the cluster's filter. */
  private final class ConnectionPool implements ClusterView, ConnectionHandler {
    private final MessageDispatcher dispatcher;
    private final Map<Integer, Connection> connections = new TreeMap<>();

    ConnectionPool(MessageDispatcher dispatcher) {
      this.dispatcher = dispatcher;
    }

    @Override
    public Connection getConnection(int remoteId, int groupId) {
      return connections.computeIfAbsent(
          remoteId, id -> getLoop().connect(new Address("node" + id, 1), groupId, this));
    }

    @Override
    public void onOpen(Connection connection) {
      dispatcher.onOpen(connection);
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      int sourceId = connection.getPeer().node().nodeId();
      List<Message> parts =
          message instanceof MessageBatch batch ? batch.listMessages() : List.of(message);
      List<Message> keptParts =
          parts.stream()
              .filter(part -> !cluster.filter.dropsMessage(sourceId, nodeId, part))
              .toList();
      if (keptParts.size() < parts.size()) {
        keptParts.forEach(part -> dispatcher.onMessage(connection, part));
      } else {
        batchCount += message instanceof MessageBatch ? 1 : 0;
        dispatcher.onMessage(connection, message);
      }
    }

    @Override
    public void onClose(Connection connection, CloseReason reason, String detail) {
      getLoop().schedule(RECONNECT_DELAY_NANOS, () -> connections.values().remove(connection));
      dispatcher.onClose(connection, reason, detail);
    }

    @Override
    public ClusterDescription getDescription() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Timing getTiming() {
      return Timing.DEFAULT;
    }

    @Override
    public ClusterMetadata getMetadata() {
      throw new UnsupportedOperationException();
    }

    @Override
    public int getLeaderId(int groupId) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean hasQuorum(int groupId) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean isMetadataCaughtUp() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void confirmMetadata(Consumer<Boolean> callback) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void sendAdminRequest(
        AdminOperation operation,
        boolean validateOnly,
        @Nullable RequestOrder clientOrder,
        long timeoutNanos,
        Consumer<AdminResponse> callback) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void addListener(Listener listener) {
      throw new UnsupportedOperationException();
    }
  }
}
