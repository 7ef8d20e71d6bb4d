package io.verdict.server.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.message.ControllerMessage.AdminRequest;
import io.verdict.protocol.message.ControllerMessage.BrokerHeartbeat;
import io.verdict.protocol.message.ControllerMessage.BrokerReachability;
import io.verdict.protocol.message.ControllerMessage.OrderedAdminRequest;
import io.verdict.protocol.message.ControllerMessage.PartitionLoads;
import io.verdict.protocol.message.ControllerMessage.PartitionReports;
import io.verdict.protocol.message.ControllerMessage.Poll;
import io.verdict.protocol.message.ControllerMessage.ServiceReport;
import io.verdict.protocol.message.ControllerMessage.Subscribe;
import io.verdict.protocol.message.CoordinatorMessage.FindAbandonedDeletions;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.ReplicationTiming;
import io.verdict.server.liveness.FailedBrokers;
import io.verdict.server.raft.LogReader;
import io.verdict.server.raft.Replica;
import io.verdict.server.raft.ReplicaHost;
import io.verdict.server.raft.StateMachine;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MessageDispatcher;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A controller node's replica of the metadata log, and the services built on it. */
public final class Controller {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(50);
  private static final long REACHABILITY_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long RETENTION_INTERVAL_NANOS = SECONDS.toNanos(10);
  private static final long SEGMENT_BYTES = 1 << 20;
  private static final int RETAINED_SEGMENT_COUNT = 3;

  private final LoopContext context;
  private final FailedBrokers failedBrokers;
  private final ControllerConfig config;
  private final MetadataState state = new MetadataState();
  private final PartitionTraffic traffic = new PartitionTraffic(state.getImage());
  private final ReplicationTiming timing;
  private final BrokerLiveness liveness;
  private final ImpairmentDetector impairments;
  private final MetadataPublisher publisher;
  private final ResumeDelay resumeDelay;
  private final DeletionBarrier deletionBarrier;
  private final Consumer<Replica> leadershipListener;
  private final Replica replica;

  private @Nullable MetadataRestore restore;
  private List<Integer> failedBrokerIds = List.of();

  /** Exists only while this node leads the metadata log. */
  private @Nullable MetadataLeader leader;

  /**
   * Starts the controller, on the loop that owns the metadata log, which is loop 0.
   *
   * @param initialVoters the metadata log's founding membership
   * @param leaderships shared with the node's state-log shards
   * @param failedBrokers likewise
   */
  public Controller(
      LoopContext context,
      ReplicaHost host,
      List<ReplicaId> initialVoters,
      LeadershipRegistry leaderships,
      FailedBrokers failedBrokers,
      ControllerConfig config) {
    this.context = context;
    this.config = config;
    this.failedBrokers = failedBrokers;
    EventLoop loop = context.loop();
    timing = new ReplicationTiming(context.cluster().getTiming());
    liveness =
        new BrokerLiveness(
            loop,
            state.getImage(),
            config,
            timing,
            () -> leaderships.getConfirmationAgeNanos(GroupIds.METADATA, loop.getMonotonicNanos()),
            this::onLivenessChange);
    impairments =
        new ImpairmentDetector(
            loop, state.getImage(), liveness, traffic, timing, this::onLivenessChange);
    publisher = new MetadataPublisher(loop, state.getImage(), leaderships, context.authorizer());
    resumeDelay = new ResumeDelay(loop, context.cluster().getTiming());
    deletionBarrier = new DeletionBarrier(context);
    leadershipListener = leaderships.createListener(loop);
    replica =
        host.openReplica(GroupIds.METADATA, initialVoters, MetadataStateMachine::new).ownReplica;
    replica.setTargetVoters(
        Objects.requireNonNull(context.cluster().getDescription()).controllers().stream()
            .mapToInt(ClusterDescription.Controller::nodeId)
            .toArray());
    registerHandlers(context.dispatcher());
    loop.scheduleRepeating(TICK_NANOS, this::runPeriodicTasks);
    loop.scheduleRepeating(REACHABILITY_INTERVAL_NANOS, this::reportReachability);
    loop.scheduleRepeating(timing.getReportIntervalNanos(), liveness::recordLeaderCounts);
    loop.scheduleRepeating(RETENTION_INTERVAL_NANOS, this::trimLog);
  }

  /** Must be called in the iteration that creates the controller. */
  public void setRestore(MetadataRestore restore) {
    this.restore = restore;
  }

  /** Fences the cluster, if this node leads the metadata log for long enough. */
  public void requestFence() {
    if (leader != null) {
      leader.requestFence();
    }
  }

  public Replica getReplica() {
    return replica;
  }

  private void registerHandlers(MessageDispatcher dispatcher) {
    dispatcher.register(Subscribe.class, deferAfterPause(publisher::onSubscribe));
    dispatcher.register(Poll.class, deferAfterPause(publisher::onPoll));
    dispatcher.register(BrokerHeartbeat.class, liveness::onHeartbeat);
    dispatcher.register(ServiceReport.class, impairments::onReport);
    dispatcher.register(
        AdminRequest.class,
        (connection, request) -> onAdminRequest(connection, request, RequestOrder.UNCONDITIONAL));
    dispatcher.register(
        OrderedAdminRequest.class,
        (connection, ordered) -> onAdminRequest(connection, ordered.request(), ordered.order()));
    dispatcher.register(
        PartitionReports.class,
        (connection, message) -> {
          if (leader != null) {
            leader.onPartitionReports(message.reports());
          }
        });
    dispatcher.register(
        FindAbandonedDeletions.class,
        (connection, query) -> {
          if (leader != null) {
            leader.reportAbandonedDeletions(connection, query);
          }
        });
    dispatcher.register(PartitionLoads.class, (connection, loads) -> traffic.recordLoads(loads));
    dispatcher.register(
        BrokerReachability.class,
        (connection, message) -> {
          if (leader != null) {
            int nodeId = Objects.requireNonNull(connection.getPeer().node()).nodeId();
            leader.onBrokerReachability(nodeId, message.brokerCount());
          }
        });
    dispatcher.addCloseListener(
        (connection, reason) -> {
          publisher.onClose(connection);
          liveness.onClose(connection);
        });
  }

  /** A subscriber keeps the highest version and term, even those of an abandoned history. */
  private <T> BiConsumer<Connection, T> deferAfterPause(BiConsumer<Connection, T> handler) {
    return (connection, request) ->
        resumeDelay.submitTask(
            () -> {
              if (connection.isOpen()) {
                handler.accept(connection, request);
              }
            });
  }

  private void onAdminRequest(Connection connection, AdminRequest request, RequestOrder order) {
    if (leader != null) {
      leader.onAdminRequest(connection, request, order);
    } else {
      connection.send(MetadataLeader.createNotLeaderResponse(request));
    }
  }

  private void onLivenessChange() {
    reportNewFailures();
    if (leader != null) {
      leader.requestLeaderScan();
    }
  }

  private void reportNewFailures() {
    List<Integer> previousIds = failedBrokerIds;
    failedBrokerIds = liveness.listFailedBrokerIds();
    if (config.minBrokersPerWithdrawal() * failedBrokerIds.size()
        <= state.getImage().getBrokers().size()) {
      failedBrokerIds.stream()
          .filter(brokerId -> !previousIds.contains(brokerId))
          .forEach(failedBrokers::reportFailure);
    }
  }

  private void runPeriodicTasks() {
    resumeDelay.runDueTasks();
    liveness.updateStatuses();
    if (leader != null) {
      leader.runPeriodicTasks();
    }
    publisher.publishDue();
  }

  private void reportReachability() {
    if (leader == null) {
      context
          .cluster()
          .sendToLeader(GroupIds.METADATA, new BrokerReachability(liveness.countUpBrokers()));
    }
  }

  /** Every segment starts with a snapshot, so old segments serve only replicas that lag. */
  private void trimLog() {
    LogReader log = replica.getLogReader();
    List<LogReader.Segment> segments = log.getSegments();
    if (!segments.isEmpty() && segments.get(segments.size() - 1).entryBytes() > SEGMENT_BYTES) {
      log.rollSegment();
    }
    if (segments.size() > RETAINED_SEGMENT_COUNT) {
      log.deleteSegmentsThrough(segments.get(segments.size() - RETAINED_SEGMENT_COUNT).baseIndex());
    }
  }

  private final class MetadataStateMachine implements StateMachine {
    private final Replica ownReplica;

    MetadataStateMachine(Replica ownReplica) {
      this.ownReplica = ownReplica;
    }

    @Override
    public void applyEntry(long index, long term, byte[] payload) {
      MetadataRecord.Entry entry = (MetadataRecord.Entry) MetadataRecord.CODEC.decode(payload);
      long baseVersion = state.getImage().getVersion();
      state.applyEntry(index, entry);
      publisher.publishDelta(baseVersion, entry.delta());
      if (leader != null) {
        leader.onEntryApplied(index);
      }
    }

    @Override
    public byte[] createSnapshot() {
      return state.createSnapshot();
    }

    @Override
    public void restoreSnapshot(long index, byte[] snapshot) {
      state.restoreSnapshot(snapshot);
      publisher.discardDeltas();
    }

    @Override
    public void onLeadershipGained() {
      liveness.restartIsolationPeriod();
      leader =
          new MetadataLeader(
              context.loop(),
              ownReplica,
              state,
              liveness,
              publisher,
              traffic,
              new ClusterSettingsPlanner(
                  context.cluster(), state.getImage(), config.maxClusterVersion()),
              restore,
              deletionBarrier,
              config,
              timing);
      leadershipListener.accept(ownReplica);
    }

    @Override
    public void onLeadershipLost() {
      if (leader != null) {
        leader.close();
        leader = null;
      }
    }
  }
}
