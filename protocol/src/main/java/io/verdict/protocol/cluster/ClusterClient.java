package io.verdict.protocol.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.AdminResponse;
import io.verdict.protocol.message.ControllerMessage.Announcement;
import io.verdict.protocol.message.ControllerMessage.Description;
import io.verdict.protocol.message.ControllerMessage.GetDescription;
import io.verdict.protocol.message.ControllerMessage.Leadership;
import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.message.ControllerMessage.PollResponse;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.routing.LinkRouter;
import io.verdict.protocol.timing.Timing;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the cluster's leaders and metadata, and pools the connections to its nodes. It is
 * created, used and closed on its event loop.
 */
public final class ClusterClient implements ClusterView, AutoCloseable {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(250);

  /** The controllers may have moved if all are silent for this long. */
  private static final long BOOTSTRAP_AGAIN_NANOS = MILLISECONDS.toNanos(3_000);

  private static final long DESCRIPTION_REFRESH_NANOS = MILLISECONDS.toNanos(1_000);

  /** The kind of the local process. */
  public enum Role {
    CLIENT,
    NODE,
    /** A client that polls the controllers, so that it knows the age of its quorum evidence. */
    PRODUCER
  }

  /** The leader of the metadata log or of a shard, by the highest term announced. */
  private static final class ElectedLeader {
    int nodeId = NodeIdentity.NO_NODE;
    long term = -1;
    long quorumExpiryNanos;
    boolean diskFull;

    /** The time at which this client first sent its latest commit request that succeeded. */
    long commitNanos;
  }

  private final EventLoop loop;
  private final Role role;
  private final MetadataImage metadata = new MetadataImage();
  private final List<Listener> listeners = new CopyOnWriteArrayList<>();
  private final LinkRouter router;
  private final ConnectionPool pool;
  private final Bootstrapper bootstrapper;
  private final ControllerSubscriptions subscriptions;
  private final PendingAdminRequests adminRequests;
  private final EventLoop.Timer timer;
  private ElectedLeader[] electedLeaders = {};
  private @Nullable ClusterDescription description;
  private Supplier<Timing> timingSource = metadata::getTiming;
  private @Nullable String lastConnectionError;
  private long lastContactNanos;
  private long lastRefreshNanos;

  /** Saves every write the cache misses of looking up its partition's replicas. */
  private boolean areAllBrokersAlive;

  /**
   * Starts to discover the cluster from any of {@code bootstrapAddresses}.
   *
   * @param handler receives the events of pooled connections, and all messages that are not this
   *     class's own
   */
  public ClusterClient(
      EventLoop loop, List<Address> bootstrapAddresses, ConnectionHandler handler, Role role) {
    this.loop = loop;
    this.role = role;
    router = new LinkRouter(loop, this);
    if (role != Role.PRODUCER) {
      router.startMonitoring();
    }
    pool = new ConnectionPool(loop, router, handler, new PoolOwner(), role == Role.NODE);
    subscriptions = new ControllerSubscriptions(loop, pool, metadata, role == Role.PRODUCER);
    adminRequests = new PendingAdminRequests(loop, this);
    bootstrapper =
        new Bootstrapper(
            loop, bootstrapAddresses, this::setDescription, error -> lastConnectionError = error);
    listeners.add(adminRequests);
    timer = loop.scheduleRepeating(TICK_NANOS, this::runPeriodicChecks);
    bootstrapper.requestDescription();
  }

  /** Starts to follow a cluster whose description is known. */
  public ClusterClient(
      EventLoop loop, ClusterDescription description, ConnectionHandler handler, Role role) {
    this(loop, List.of(), handler, role);
    setDescription(description);
  }

  /** Starts a node's view, whose timing must be in force before any metadata exists. */
  public static ClusterClient startNodeView(
      EventLoop loop, ClusterDescription description, ConnectionHandler handler, Timing timing) {
    ClusterClient view = new ClusterClient(loop, description, handler, Role.NODE);
    view.timingSource = () -> timing;
    return view;
  }

  @Override
  public Timing getTiming() {
    return timingSource.get();
  }

  @Override
  public @Nullable ClusterDescription getDescription() {
    return description;
  }

  @Override
  public ClusterMetadata getMetadata() {
    return metadata;
  }

  @Override
  public int getLeaderId(int groupId) {
    if (groupId >= 0 && groupId < electedLeaders.length) {
      return electedLeaders[groupId].nodeId;
    }
    PartitionMetadata partition = metadata.getPartition(groupId);
    return partition == null ? NodeIdentity.NO_NODE : partition.leaderId();
  }

  @Override
  public int selectResolverId(int shardGroupId) {
    int leaderId = getLeaderId(shardGroupId);
    // Relayed commits also show the quorum of a leader that this client cannot reach.
    boolean isReachable = role != Role.PRODUCER || subscriptions.isResponsive(leaderId);
    return hasQuorum(shardGroupId) && isReachable
        ? leaderId
        : subscriptions.drawResponsiveId(leaderId);
  }

  @Override
  public boolean hasQuorum(int groupId) {
    if (groupId >= 0 && groupId < electedLeaders.length) {
      return getEvidenceClockNanos() < electedLeaders[groupId].quorumExpiryNanos;
    }
    PartitionMetadata partition = metadata.getPartition(groupId);
    if (partition == null) {
      return false;
    }
    if (areAllBrokersAlive) {
      return true;
    }
    int aliveCount = 0;
    for (int nodeId : partition.replicaNodeIds()) {
      aliveCount += isBrokerAlive(nodeId) ? 1 : 0;
    }
    // During a reassignment the voters are unknown here, so this errs towards a quorum.
    return 2 * aliveCount > partition.targetNodeIds().length
        || (aliveCount > 0 && partition.isReassigning());
  }

  @Override
  public @Nullable Connection getConnection(int nodeId, int groupId) {
    return pool.getConnection(nodeId, groupId);
  }

  @Override
  public void sendAdminRequest(
      AdminOperation operation,
      boolean validateOnly,
      @Nullable RequestOrder clientOrder,
      long timeoutNanos,
      Consumer<AdminResponse> callback) {
    adminRequests.addRequest(operation, validateOnly, clientOrder, timeoutNanos, callback);
  }

  @Override
  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  /** Returns the monotonic time until which a producer's {@link #hasQuorum} holds for a shard. */
  public long getQuorumExpiryNanos(int shardGroupId) {
    return electedLeaders[shardGroupId].quorumExpiryNanos;
  }

  /**
   * Records that a shard has committed a transaction, which shows that it had a quorum after the
   * monotonic time {@code requestNanos}, at which this client first sent the commit request.
   */
  public void recordCommit(int shardGroupId, long requestNanos) {
    ElectedLeader leader = electedLeaders[shardGroupId];
    leader.commitNanos = Math.max(leader.commitNanos, requestNanos);
    extendQuorum(leader, requestNanos);
  }

  /** Returns whether a shard's leader has announced that no majority has free disk space. */
  public boolean isDiskFull(int shardGroupId) {
    return electedLeaders[shardGroupId].diskFull;
  }

  @Override
  public List<Integer> getRelayedNodeIds() {
    return router.getRelayedNodeIds();
  }

  public LinkRouter getRouter() {
    return router;
  }

  /** Returns the address and cause of the latest connection failure, for error messages. */
  public @Nullable String getLastConnectionError() {
    return lastConnectionError;
  }

  /** Closes all connections, without calling the handler, and fails the pending admin requests. */
  @Override
  public void close() {
    timer.cancel();
    listeners.clear();
    bootstrapper.cancelAttempts();
    pool.close();
    router.close();
    adminRequests.close();
  }

  private void runPeriodicChecks() {
    long nowNanos = loop.getActiveNanos();
    if (description == null || nowNanos - lastContactNanos > BOOTSTRAP_AGAIN_NANOS) {
      lastContactNanos = nowNanos;
      bootstrapper.requestDescription();
    }
    if (role != Role.NODE && nowNanos - lastRefreshNanos > DESCRIPTION_REFRESH_NANOS) {
      lastRefreshNanos = nowNanos;
      refreshDescription();
    }
    pool.checkConnections();
    subscriptions.subscribeToAll();
    if (role == Role.PRODUCER) {
      subscriptions.pollControllers(this::getCommitNanos);
    }
    subscriptions.checkSource();
    adminRequests.checkTimeouts();
  }

  /**
   * A producer's evidence ages while it is paused, as the promise of fast refusal requires. Others
   * discount their own pauses.
   */
  private long getEvidenceClockNanos() {
    return role == Role.PRODUCER ? loop.getMonotonicNanos() : loop.getActiveNanos();
  }

  private void extendQuorum(ElectedLeader leader, long confirmationNanos) {
    leader.quorumExpiryNanos =
        Math.max(
            leader.quorumExpiryNanos, confirmationNanos + getTiming().getQuorumEvidenceNanos());
  }

  /** Returns the oldest {@code commitNanos} of the shards that {@code nodeId} leads, or 0. */
  private long getCommitNanos(int nodeId) {
    return Arrays.stream(electedLeaders, GroupIds.getShardGroupId(0), electedLeaders.length)
        .filter(leader -> leader.nodeId == nodeId)
        .mapToLong(leader -> leader.commitNanos)
        .min()
        .orElse(0);
  }

  /** A silent controller may have been replaced, and a missing leader may be a new controller. */
  private void refreshDescription() {
    long nowNanos = getEvidenceClockNanos();
    if (!subscriptions.areAllResponsive()
        || Arrays.stream(electedLeaders).anyMatch(leader -> nowNanos >= leader.quorumExpiryNanos)) {
      int nodeId = subscriptions.drawResponsiveId(NodeIdentity.NO_NODE);
      Connection connection = pool.getConnection(nodeId, GroupIds.METADATA);
      if (connection != null) {
        connection.send(new GetDescription());
      }
    }
  }

  private void setDescription(ClusterDescription received) {
    lastContactNanos = loop.getActiveNanos();
    if (description == null) {
      electedLeaders = new ElectedLeader[GroupIds.getShardGroupId(received.shardCount())];
      Arrays.setAll(electedLeaders, unused -> new ElectedLeader());
    } else if (!received.clusterId().equals(description.clusterId())) {
      lastConnectionError =
          "a bootstrap server belongs to cluster %s, not to %s"
              .formatted(received.clusterId(), description.clusterId());
      return;
    }
    if (!received.equals(description)) {
      description = received;
      subscriptions.setControllers(received.controllers());
      listeners.forEach(listener -> listener.onMetadataChange(new int[0]));
    }
  }

  private void onAnnouncement(int nodeId, Announcement announcement) {
    lastContactNanos = loop.getActiveNanos();
    subscriptions.onAnnouncement(nodeId, announcement.metadataVersion());
    // The network may have held the announcement for any time, so its arrival proves nothing.
    long creationNanos =
        role == Role.PRODUCER ? subscriptions.getAnsweredRequestNanos(nodeId) : lastContactNanos;
    for (Leadership leadership : announcement.leaderships()) {
      ElectedLeader leader = electedLeaders[leadership.groupId()];
      if (leadership.term() >= leader.term) {
        leader.diskFull = leadership.diskFull();
        extendQuorum(leader, creationNanos - MILLISECONDS.toNanos(leadership.quorumAgeMillis()));
      }
      if (leadership.term() > leader.term) {
        leader.term = leadership.term();
        leader.nodeId = nodeId;
        notifyRouteChange(leadership.groupId());
      }
    }
  }

  private void onMetadataUpdate(MetadataUpdate message) {
    boolean isSnapshot = message.baseVersion() == 0;
    // After a change of source, both controllers may send the same versions.
    if (message.version() <= metadata.getVersion()
        || (!isSnapshot && message.baseVersion() != metadata.getVersion())) {
      return;
    }
    MetadataDelta delta = MetadataDelta.CODEC.decode(message.delta());
    MetadataImage.Update update =
        isSnapshot
            ? metadata.applySnapshot(message.version(), delta)
            : metadata.applyDelta(message.version(), delta);
    areAllBrokersAlive = metadata.getBrokers().stream().allMatch(BrokerMetadata::alive);
    for (MetadataDelta.Change change : delta.changes()) {
      if (change instanceof MetadataDelta.SetBroker set && set.broker().alive()) {
        pool.resetBackoff(set.broker().nodeId());
      }
    }
    listeners.forEach(listener -> listener.onMetadataChange(update.changedGroupIds()));
    for (int groupId : update.reroutedGroupIds()) {
      notifyRouteChange(groupId);
    }
  }

  private void notifyRouteChange(int groupId) {
    for (Listener listener : listeners) {
      listener.onRouteChange(groupId);
    }
  }

  private boolean isBrokerAlive(int nodeId) {
    BrokerMetadata broker = metadata.getBroker(nodeId);
    return broker != null && broker.alive();
  }

  private @Nullable Address getControllerAddress(int nodeId) {
    if (description != null) {
      for (ClusterDescription.Controller controller : description.controllers()) {
        if (controller.nodeId() == nodeId) {
          return controller.address();
        }
      }
    }
    return null;
  }

  private final class PoolOwner implements ConnectionPool.Owner {
    @Override
    public @Nullable Address getAddress(int nodeId) {
      Address address = getControllerAddress(nodeId);
      BrokerMetadata broker = metadata.getBroker(nodeId);
      return address != null || broker == null ? address : broker.address();
    }

    @Override
    public boolean isInCluster(NodeIdentity identity) {
      return description != null && description.clusterId().equals(identity.clusterId());
    }

    /** A client reopens only its subscription to a controller that leads nothing. */
    @Override
    public boolean shouldReconnect(int nodeId) {
      return isBrokerAlive(nodeId)
          || (getControllerAddress(nodeId) != null
              && (role == Role.NODE
                  || Arrays.stream(electedLeaders).anyMatch(leader -> leader.nodeId == nodeId)));
    }

    @Override
    public void onOpen(int nodeId, IntStream interruptedGroupIds) {
      subscriptions.subscribeToAll();
      listeners.forEach(listener -> listener.onConnectionOpen(nodeId));
      interruptedGroupIds
          .filter(groupId -> getLeaderId(groupId) == nodeId)
          .forEach(ClusterClient.this::notifyRouteChange);
    }

    @Override
    public IntStream getLedGroupIds(int nodeId) {
      return IntStream.concat(
          IntStream.range(0, electedLeaders.length)
              .filter(groupId -> electedLeaders[groupId].nodeId == nodeId),
          metadata.getPartitions().stream()
              .filter(partition -> partition.leaderId() == nodeId)
              .mapToInt(PartitionMetadata::groupId));
    }

    @Override
    public boolean onMessage(int nodeId, Message message) {
      if (message instanceof Announcement announcement) {
        onAnnouncement(nodeId, announcement);
      } else if (message instanceof PollResponse response) {
        subscriptions.onPollResponse(nodeId, response);
      } else if (message instanceof MetadataUpdate update) {
        onMetadataUpdate(update);
      } else if (message instanceof AdminResponse response) {
        adminRequests.onResponse(response);
      } else if (message instanceof Description response && role != Role.NODE) {
        setDescription(response.description());
      } else {
        return false;
      }
      return true;
    }

    @Override
    public void onClose(int nodeId, Connection connection, CloseReason reason, String error) {
      lastConnectionError = error;
      subscriptions.onClose(nodeId, connection);
      listeners.forEach(listener -> listener.onConnectionClose(nodeId, reason));
    }
  }
}
