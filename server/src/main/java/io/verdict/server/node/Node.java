package io.verdict.server.node;

import io.verdict.protocol.cluster.ClusterClient;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.LossMessage.Generation;
import io.verdict.protocol.message.NodeMessage.Founding;
import io.verdict.protocol.message.TunnelMessage;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.routing.TunnelAcceptor;
import io.verdict.protocol.timing.NodeTiming;
import io.verdict.runtime.KeyValueStore;
import io.verdict.runtime.Worker;
import io.verdict.server.backup.source.CutServer;
import io.verdict.server.backup.source.LogServer;
import io.verdict.server.backup.source.PointTracker;
import io.verdict.server.controller.BrokerRegistration;
import io.verdict.server.controller.Controller;
import io.verdict.server.controller.DiscoveryHandler;
import io.verdict.server.controller.LeadershipRegistry;
import io.verdict.server.controller.MetadataRestore;
import io.verdict.server.controller.PartitionReporter;
import io.verdict.server.controller.ServiceReporter;
import io.verdict.server.coordinator.Coordinator;
import io.verdict.server.coordinator.LossPolicy;
import io.verdict.server.coordinator.RestorePoint;
import io.verdict.server.coordinator.format.StateRecord;
import io.verdict.server.flow.CreditIssuer;
import io.verdict.server.gateway.Gateway;
import io.verdict.server.identity.DataDirectory;
import io.verdict.server.identity.ForeignNodes;
import io.verdict.server.identity.RestoreMarker;
import io.verdict.server.kafka.KafkaNode;
import io.verdict.server.kafka.group.GroupNode;
import io.verdict.server.liveness.FailedBrokers;
import io.verdict.server.node.NodeConfig.Role;
import io.verdict.server.partition.Broker;
import io.verdict.server.partition.BrokerNode;
import io.verdict.server.raft.LogStore;
import io.verdict.server.raft.core.RaftHost;
import io.verdict.server.recovery.backup.RestoreSettlements;
import io.verdict.server.recovery.fence.GenerationFence;
import io.verdict.server.recovery.rollback.PositionStore;
import io.verdict.server.recovery.rollback.RollbackDetector;
import io.verdict.server.recovery.rollback.RollbackReporter;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.LoopWatchdog;
import io.verdict.server.runtime.MessageDispatcher;
import io.verdict.server.runtime.NodeMemory;
import io.verdict.server.runtime.PeerClocks;
import io.verdict.server.security.AccessPolicy;
import io.verdict.server.security.Authorizer;
import io.verdict.server.security.MessageGuard;
import io.verdict.server.startup.StartupCheck;
import io.verdict.server.wal.NodeStorage;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wires one node. The same class runs in a server process and in the simulator. */
public final class Node {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  private final NodeConfig config;
  private final ComponentConfigs components;
  private final NodeEnvironment environment;
  private final AccessPolicy accessPolicy;
  private final List<EventLoop> loops;
  private final LoopWatchdog loopWatchdog;
  private final DataDirectory directory;
  private final PositionStore positions;
  private final UnlistedControllers unlistedControllers;
  private final ForeignNodes foreignNodes;
  private final Worker identityWorker;
  private final List<GenerationFence> fences;
  private final Map<Integer, StateRecord.SettleTransactions> restoreSettlements;
  private final LeadershipRegistry leaderships;
  private final PointTracker.Point storedBackupPoint;
  private final FailedBrokers failedBrokers = new FailedBrokers();
  private final NodeMemory memory;
  private final PeerClocks peerClocks = new PeerClocks();
  private final BrokerNode brokerNode;
  private final KafkaNode kafkaNode;
  private final GroupNode groupNode;
  private final AtomicReferenceArray<@Nullable NodeLoop> nodeLoops;
  private final AtomicInteger startedLoopCount = new AtomicInteger();
  private final CompletableFuture<List<NodeLoop>> servingLoops = new CompletableFuture<>();
  private volatile boolean isWarmingUp;

  private Node(
      NodeConfig config,
      ComponentConfigs components,
      NodeEnvironment environment,
      AccessPolicy accessPolicy)
      throws IOException {
    this.config = config;
    leaderships = new LeadershipRegistry(config.timing());
    this.components = components;
    this.environment = environment;
    this.accessPolicy = accessPolicy;
    loops = environment.network().getLoops();
    loopWatchdog = new LoopWatchdog(loops, new NodeTiming(config.timing()));
    foreignNodes = new ForeignNodes(loops.get(0), new NodeTiming(config.timing()));
    environment.network().setForeignNodeListener(foreignNodes::recordContact);
    directory =
        new DataDirectory(
            environment.disk(),
            config.nodeId(),
            environment.random(),
            () ->
                NodeStorage.open(
                    environment.disk(), environment.workers(), loops, components.storage()));
    positions =
        new PositionStore(
            environment.disk(), config.nodeId(), config.advertisedListener(), config.controllers());
    unlistedControllers = new UnlistedControllers(positions);
    identityWorker = environment.workers().createWorker("identity");
    fences =
        Stream.generate(() -> new GenerationFence(directory, identityWorker))
            .limit(loops.size())
            .toList();
    restoreSettlements = RestoreSettlements.readSettlements(environment.disk());
    storedBackupPoint = PointTracker.readPoint(environment.disk());
    memory = new NodeMemory(components.memory());
    brokerNode = new BrokerNode(loops.size(), components.broker(), memory, environment.workers());
    kafkaNode = new KafkaNode(loops.size(), memory, loopWatchdog);
    groupNode = new GroupNode(loops.size(), environment.workers());
    nodeLoops = new AtomicReferenceArray<>(loops.size());
  }

  /** Recovers the data directory and listens, which blocks. The node serves after its check. */
  public static Node startNode(
      NodeConfig config, ComponentConfigs components, NodeEnvironment environment)
      throws IOException {
    return startNode(config, components, environment, AccessPolicy.UNRESTRICTED);
  }

  /** Starts a node whose network authenticates its clients. */
  public static Node startNode(
      NodeConfig config,
      ComponentConfigs components,
      NodeEnvironment environment,
      AccessPolicy accessPolicy)
      throws IOException {
    Node node = new Node(config, components, environment, accessPolicy);
    node.startCheck();
    return node;
  }

  /** Completes, on an event loop, when every loop serves. */
  public CompletableFuture<List<NodeLoop>> getServingLoops() {
    return servingLoops;
  }

  /** Sets what the node reports in its status. It serves either way. */
  public void setWarmingUp(boolean isWarmingUp) {
    this.isWarmingUp = isWarmingUp;
  }

  public KafkaNode getKafkaNode() {
    return kafkaNode;
  }

  public NodeStorage getStorage() {
    return directory.getStorage();
  }

  /**
   * The original cluster may still run at the addresses that a backup or a clone has registered.
   */
  boolean isBrokerExcluded(BrokerMetadata registered) {
    return directory.isExcludedRun(registered.incarnationId())
        || positions.isFormerRegistration(registered);
  }

  /** Records that the process is about to exit. It blocks. */
  void markStopped() throws IOException {
    directory.markStopped();
  }

  private void startCheck() throws IOException {
    environment.network().setLocalIdentity(directory.getNodeIdentity());
    StartupCheck check =
        new StartupCheck(
            loops.get(0),
            directory,
            positions,
            identityWorker,
            config.controllers(),
            config.shardCount(),
            new NodeTiming(config.timing()),
            /* usesTls= */ accessPolicy.enforced());
    environment
        .network()
        .listen(
            config.listener(),
            loopIndex -> {
              NodeLoop nodeLoop = nodeLoops.get(loopIndex);
              return nodeLoop == null
                  ? check.createHandler(loopIndex)
                  : fences.get(loopIndex).wrapHandler(nodeLoop.context().dispatcher());
            });
    loops.get(0).execute(() -> check.start(this::startLoops));
  }

  private void startLoops(Founding founding) {
    if (founding.shardCount() != config.shardCount()) {
      LOG.warn(
          "state.shard.count={} has no effect, because the cluster was founded with {} shards",
          config.shardCount(),
          founding.shardCount());
    }
    environment.network().setLocalIdentity(directory.getNodeIdentity());
    for (int index = 0; index < loops.size(); index++) {
      int loopIndex = index;
      loops.get(loopIndex).execute(() -> startLoop(loopIndex, founding));
    }
  }

  private void startLoop(int loopIndex, Founding founding) {
    nodeLoops.set(loopIndex, createComponents(loopIndex, founding));
    if (startedLoopCount.incrementAndGet() == loops.size()) {
      directory.getStorage().enableCheckpoints();
      LOG.info(
          "Node {} serves as {} on {} with {} event loops",
          config.nodeId(),
          config.roles(),
          config.listener(),
          loops.size());
      servingLoops.complete(IntStream.range(0, loops.size()).mapToObj(nodeLoops::get).toList());
    }
  }

  /** Records a corrupt store before the node halts, or else every restart would halt again. */
  private Worker createStoreWorker(String name) {
    Worker worker = environment.workers().createWorker(name);
    return task ->
        worker.submit(
            () -> {
              try {
                task.run();
              } catch (KeyValueStore.CorruptStoreException exception) {
                directory.markSuspect();
                throw new IOException(
                    exception.getMessage() + ". Restart this node to rejoin as a new member",
                    exception);
              }
            });
  }

  private static void acceptTunnels(LoopContext context, ClusterClient cluster) {
    MessageDispatcher dispatcher = context.dispatcher();
    Peer localEnd =
        new Peer(context.identity(), Peer.ANONYMOUS, context.loopIndex(), context.loopCount());
    TunnelAcceptor acceptor = cluster.getRouter().createAcceptor(localEnd, dispatcher);
    dispatcher.register(TunnelMessage.class, acceptor::handleMessage);
    dispatcher.addCloseListener((connection, reason) -> acceptor.handleClose(connection));
  }

  private void trackRoles(ClusterView cluster) {
    cluster.addListener(
        new ClusterView.Listener() {
          @Override
          public void onMetadataChange(int[] changedGroupIds) {
            memory.updateReplicatedLimits(config.controllers(), cluster.getMetadata());
          }
        });
  }

  private LossPolicy createLossPolicy() {
    RestoreMarker marker = directory.getRestoreMarker();
    Generation generation = Objects.requireNonNull(directory.getGeneration());
    return new LossPolicy(
        marker == null || marker.isLossless()
            ? null
            : new RestorePoint(
                marker.backupWallClockMillis(), marker.lastTerms(), restoreSettlements),
        generation.id(),
        // A generation with ancestors is that of a later recovery.
        marker != null
            && marker.isLossless()
            && marker.minClusterVersion() >= Versions.V5
            && generation.ancestorIds().isEmpty());
  }

  private NodeLoop createComponents(int loopIndex, Founding founding) {
    EventLoop loop = loops.get(loopIndex);
    NodeIdentity identity = directory.getNodeIdentity();
    ClusterDescription description =
        new ClusterDescription(founding.clusterId(), founding.shardCount(), config.controllers());
    MessageDispatcher dispatcher = new MessageDispatcher();
    GenerationFence fence = fences.get(loopIndex);
    ClusterClient cluster =
        ClusterClient.startNodeView(fence.wrapLoop(loop), description, dispatcher, config.timing());
    cluster.excludeBrokers(this::isBrokerExcluded);
    if (loopIndex == 0) {
      trackRoles(cluster);
    }
    Authorizer authorizer =
        new Authorizer(accessPolicy, cluster.getMetadata(), cluster::isMetadataCaughtUp);
    if (accessPolicy.enforced()) {
      dispatcher.setClientGuard(new MessageGuard(authorizer, cluster.getMetadata())::admitMessage);
    }
    LoopContext context =
        LoopContext.create(
            identity,
            loop,
            loopIndex,
            loops.size(),
            dispatcher,
            cluster,
            authorizer,
            memory,
            peerClocks);

    context.load().startSampling();
    DiscoveryHandler.register(context);
    Gateway.startGateway(context, cluster, components.broker().minRelayBrokerCount());
    acceptTunnels(context, cluster);
    LoopQueries loopQueries = new LoopQueries(context, () -> servingLoops.getNow(List.of()));
    new NodeRequests(context, loopQueries, environment.cpuNanos(), () -> isWarmingUp)
        .registerHandlers();
    RollbackDetector rollbackDetector =
        new RollbackDetector(
            context, directory, positions, identityWorker, config.advertisedListener());
    new RollbackReporter(context, directory, identityWorker, founding.shardCount());
    LogStore logStore = directory.getStorage().getLogStore(loopIndex);

    new HealthRequests(
            loopQueries,
            logStore,
            foreignNodes,
            environment.network()::getCertificateStatus,
            new PointTracker(context, environment.disk(), identityWorker, storedBackupPoint))
        .registerHandlers();
    RaftHost raft = new RaftHost(context, logStore, rollbackDetector, components.raft());

    CreditIssuer.startIssuer(context, cluster, logStore);
    fence.setConflictListener(rollbackDetector::recordConflict);
    raft.setOtherLoopStallSource(() -> loopWatchdog.getStallNanos(loopIndex));
    raft.setNodeLoadsSource(
        () ->
            servingLoops.getNow(List.of()).stream().map(other -> other.context().load()).toList());
    raft.setLeaderPriority(components.controller().rackPreference().getPriority(config.rack()));
    raft.setTargetAgreement(new ControllerAgreement(context)::hasSameControllers);
    Controller controller = null;
    Coordinator coordinator = null;
    if (config.roles().contains(Role.CONTROLLER)) {
      raft.getPeerMonitor()
          .addListener(() -> unlistedControllers.updateDescription(loopIndex, raft, cluster));
      LossPolicy lossPolicy = createLossPolicy();
      if (loopIndex == 0) {
        controller =
            new Controller(
                context,
                raft,
                founding.controllers(),
                leaderships,
                failedBrokers,
                components.controller());
      }

      coordinator =
          new Coordinator(
              context,
              raft,
              description,
              founding.controllers(),
              this::createStoreWorker,
              environment.stores(),
              leaderships.createListener(loop),
              failedBrokers,
              lossPolicy,
              components.coordinator());
    }
    RestoreMarker marker = directory.getRestoreMarker();
    if (controller != null && marker != null) {
      controller.setRestore(
          new MetadataRestore(
              marker.backupWallClockMillis(),
              marker.getLastTerm(GroupIds.METADATA),
              marker.minClusterVersion()));
    }
    Broker broker = null;
    BrokerRegistration registration = null;
    if (config.roles().contains(Role.BROKER)) {
      broker = brokerNode.startBroker(context, raft);
      new PartitionReporter(context, raft::getReplica, broker::getStoredBytes);
      new ServiceReporter(context, raft.getPeerMonitor(), logStore);
      if (loopIndex == 0) {
        registration =
            new BrokerRegistration(context, logStore, config.advertisedListener(), config.rack());
      }
    }
    new LogServer(context, raft, coordinator, broker);
    if (controller != null) {
      new CutServer(
          context,
          cluster,
          Objects.requireNonNull(directory.getGeneration()).id(),
          controller::requestFence);
    }

    groupNode.startLoop(kafkaNode.startLoop(context, broker));
    return new NodeLoop(context, raft, controller, coordinator, broker, registration);
  }
}
