package io.verdict.server.partition;

import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.AdminResponse;
import io.verdict.protocol.message.GatewayMessage.BacklogReport;
import io.verdict.protocol.message.GatewayMessage.ProbeBacklog;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.timing.Timing;
import io.verdict.server.raft.RaftConfig;
import io.verdict.server.raft.core.RaftHost;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MemoryConfig;
import io.verdict.server.runtime.MemoryUse;
import io.verdict.server.runtime.MessageDispatcher;
import io.verdict.server.runtime.NodeMemory;
import io.verdict.server.runtime.PeerClocks;
import io.verdict.server.security.Authorizer;
import io.verdict.server.wal.NodeStorage;
import io.verdict.server.wal.StorageConfig;
import io.verdict.testkit.simulator.SimulatedDisk;
import io.verdict.testkit.simulator.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node of a {@link BrokerFixture}, across its restarts. */
public final class BrokerProcess {
  private final BrokerFixture fixture;
  private final int nodeId;
  public final SimulatedDisk disk;

  /** Applies from the next start. */
  StorageConfig storageConfig = StorageConfig.TINY;

  /** Applies from the next start. */
  public MemoryConfig memoryConfig = MemoryConfig.DEFAULT;

  /** Applies from the next start. */
  BrokerConfig brokerConfig = BrokerConfig.DEFAULT;

  private long incarnationId;
  private @Nullable Incarnation incarnation;

  BrokerProcess(BrokerFixture fixture, int nodeId) {
    this.fixture = fixture;
    this.nodeId = nodeId;
    this.disk = new SimulatedDisk(fixture.simulator);
  }

  static Address getAddress(int nodeId) {
    return new Address("node" + nodeId, 9092);
  }

  public void startProcess() {
    incarnationId++;
    try {
      incarnation = new Incarnation();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void losePower() {
    getIncarnation().process.losePower();
  }

  String getHost() {
    return getAddress(nodeId).host();
  }

  NodeIdentity getIdentity() {
    return new NodeIdentity(BrokerFixture.CLUSTER_ID, nodeId, nodeId + 1, incarnationId);
  }

  EventLoop getLoop() {
    return getIncarnation().loop;
  }

  public long getUsedBytes(MemoryUse use) {
    return getIncarnation().memory.getBudget(use).getUsedBytes();
  }

  long getAvailableBytes(MemoryUse use) {
    return getIncarnation().memory.getBudget(use).getAvailableBytes();
  }

  public Broker getBroker() {
    return Objects.requireNonNull(getIncarnation().broker);
  }

  public @Nullable Partition findPartition() {
    Broker broker = getIncarnation().broker;
    return broker == null ? null : broker.getPartition(BrokerFixture.GROUP_ID);
  }

  public void execute(Runnable task) {
    getLoop().execute(task);
  }

  void receiveMessage(Connection connection, Message message) {
    MessageDispatcher dispatcher = getIncarnation().dispatcher;
    execute(() -> dispatcher.onMessage(connection, message));
  }

  /** Advances this node's metadata to {@code version}. */
  void receiveMetadata(int version) {
    Incarnation current = getIncarnation();
    execute(() -> current.advanceMetadata(version));
  }

  public void reportRouteChange(int groupId) {
    Incarnation current = getIncarnation();
    execute(() -> current.listeners.forEach(listener -> listener.onRouteChange(groupId)));
  }

  public void stepWallClock(Duration step) {
    getIncarnation().process.stepWallClock(step);
  }

  private Incarnation getIncarnation() {
    return Objects.requireNonNull(incarnation);
  }

  private final class Incarnation implements ClusterView {
    private final Connection shardLeader =
        new RecordingConnection(
            new NodeIdentity(BrokerFixture.CLUSTER_ID, 1_000, 1, 1), Peer.ANONYMOUS) {
          @Override
          public void send(Message message) {
            if (message instanceof ProbeBacklog probe) {
              if (fixture.shard.answersProbes) {
                deliverMessage(BrokerProcess.this, new BacklogReport(probe.messageCount(), false));
              }
            } else {
              fixture.shard.receiveMessage(BrokerProcess.this, message);
            }
          }
        };

    final SimulatedProcess process = fixture.simulator.startProcess(getHost(), 1);
    final EventLoop loop = process.getLoops().get(0);
    final MessageDispatcher dispatcher = new MessageDispatcher();
    final NodeMemory memory = new NodeMemory(memoryConfig);
    final MetadataImage metadata = new MetadataImage();
    final List<Listener> listeners = new ArrayList<>();
    final Map<Integer, Connection> connections = new TreeMap<>();
    final Map<Integer, Long> connectNanos = new TreeMap<>();
    @Nullable Broker broker;

    Incarnation() throws IOException {
      process.attachDisk(disk);
      process.setLocalIdentity(getIdentity());
      NodeStorage storage = NodeStorage.open(disk, process, process.getLoops(), storageConfig);
      storage.enableCheckpoints();
      LoopContext context =
          LoopContext.create(
              getIdentity(),
              loop,
              0,
              1,
              dispatcher,
              this,
              Authorizer.UNRESTRICTED,
              memory,
              new PeerClocks());

      dispatcher.addCloseListener((connection, reason) -> connections.values().remove(connection));
      loop.execute(
          () -> {
            RaftHost host =
                new RaftHost(
                    context,
                    storage.getLogStore(0),
                    (connection, position) -> {},
                    RaftConfig.DEFAULT);
            broker = new BrokerNode(1, brokerConfig, memory, process).startBroker(context, host);
          });
      process.listen(getAddress(nodeId), loopIndex -> dispatcher);
    }

    void advanceMetadata(int version) {
      while (metadata.getVersion() < version) {
        int index = (int) metadata.getVersion();
        int[] changedIds =
            metadata.applyDelta(index + 1, fixture.metadataLog.get(index)).changedGroupIds();
        listeners.forEach(listener -> listener.onMetadataChange(changedIds));
      }
    }

    @Override
    public ClusterDescription getDescription() {
      return new ClusterDescription(
          BrokerFixture.CLUSTER_ID, 1, fixture.shard.controllers.listControllers());
    }

    @Override
    public Timing getTiming() {
      return Timing.DEFAULT;
    }

    @Override
    public ClusterMetadata getMetadata() {
      return metadata;
    }

    @Override
    public int getLeaderId(int groupId) {
      PartitionMetadata partition = metadata.getPartition(groupId);
      return partition == null ? NodeIdentity.NO_NODE : partition.leaderId();
    }

    @Override
    public boolean hasQuorum(int groupId) {
      return GroupIds.isPartition(groupId) || fixture.shard.isReachable;
    }

    @Override
    public boolean isMetadataCaughtUp() {
      return true;
    }

    @Override
    public void confirmMetadata(Consumer<Boolean> callback) {
      int version = fixture.metadataLog.size();
      loop.execute(() -> callback.accept(metadata.getVersion() >= version));
    }

    @Override
    public @Nullable Connection getConnection(int targetId, int groupId) {
      if (targetId == NodeIdentity.NO_NODE && !GroupIds.isPartition(groupId)) {
        return shardLeader;
      }
      Connection controller =
          fixture.shard.controllers.findConnection(BrokerProcess.this, targetId);
      if (controller != null) {
        return controller;
      }
      long nowNanos = loop.getMonotonicNanos();
      if (!connections.containsKey(targetId)
          && nowNanos >= connectNanos.getOrDefault(targetId, 0L)) {
        connectNanos.put(targetId, nowNanos + TimeUnit.MILLISECONDS.toNanos(50));
        connections.put(targetId, loop.connect(getAddress(targetId), groupId, dispatcher));
      }
      return connections.get(targetId);
    }

    @Override
    public boolean sendToLeader(int groupId, Message message) {
      fixture.shard.receiveMessage(BrokerProcess.this, message);
      return true;
    }

    @Override
    public void sendAdminRequest(
        AdminOperation operation,
        boolean validateOnly,
        @Nullable RequestOrder clientOrder,
        long timeoutNanos,
        Consumer<AdminResponse> callback) {
      throw new UnsupportedOperationException("A broker sends no admin request");
    }

    @Override
    public void addListener(Listener listener) {
      listeners.add(listener);
    }
  }
}
