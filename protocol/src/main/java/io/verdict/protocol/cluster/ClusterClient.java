package io.verdict.protocol.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.AdminResponse;
import io.verdict.protocol.message.ControllerMessage.Announcement;
import io.verdict.protocol.message.ControllerMessage.Candidacy;
import io.verdict.protocol.message.ControllerMessage.Description;
import io.verdict.protocol.message.ControllerMessage.GetDescription;
import io.verdict.protocol.message.ControllerMessage.Leadership;
import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.message.ControllerMessage.PollResponse;
import io.verdict.protocol.message.GatewayMessage.CreditGrant;
import io.verdict.protocol.message.GatewayMessage.QuorumLease;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterDescription;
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
import io.verdict.protocol.timing.ClientTiming;
import io.verdict.protocol.timing.CreditTiming;
import io.verdict.protocol.timing.ElectionTiming;
import io.verdict.protocol.timing.Timing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the cluster's leaders and metadata, and pools the connections to its nodes. It is
 * created, used and closed on its event loop.
 */
public final class ClusterClient implements ClusterView, AutoCloseable {
  /** The kind of the local process. */
  public enum Role {
    CLIENT,
    NODE
  }

  /** The leader of the metadata log or of a shard, by the highest term announced. */
  private static final class ElectedLeader {
    /** Gets the group's requests: {@link #electedId}, or a candidate of a later term. */
    int nodeId = NodeIdentity.NO_NODE;

    int electedId = NodeIdentity.NO_NODE;
    long term = -1;

    /** The term of the latest candidacy that has been followed. */
    long candidateTerm = -1;

    /** Runs while {@link #nodeId} is a candidate. */
    EventLoop.@Nullable Timer candidacyTimer;

    long quorumExpiryNanos;
    boolean diskFull;

    /** A monotonic time after which a majority confirmed the leader, as shown by a poll. */
    long confirmationNanos = ControllerSubscriptions.NEVER;
  }

  private final EventLoop loop;
  private final Role role;
  private final MetadataFollower follower = new MetadataFollower();
  private final MetadataImage metadata = follower.getImage();
  private final MetadataConfirmations confirmations = new MetadataConfirmations();
  private final List<Listener> listeners = new CopyOnWriteArrayList<>();
  private final CreditTable credits = new CreditTable();
  private final LinkRouter router;
  private final ConnectionPool pool;
  private final Bootstrapper bootstrapper;
  private final ControllerSubscriptions subscriptions;
  private final PendingAdminRequests adminRequests;
  private final EventLoop.Timer timer;
  private ElectedLeader[] electedLeaders = {};
  private @Nullable ClusterDescription description;
  private Supplier<Timing> timingSource = metadata::getTiming;
  private Predicate<BrokerMetadata> isBrokerExcluded = broker -> false;
  private @Nullable String lastConnectionError;
  private long lastContactNanos;
  private long lastRefreshNanos;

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
    router.startMonitoring();
    pool = new ConnectionPool(loop, router, handler, new PoolOwner(), role == Role.NODE);
    subscriptions = new ControllerSubscriptions(loop, this);
    adminRequests = new PendingAdminRequests(loop, this);
    bootstrapper =
        new Bootstrapper(
            loop, bootstrapAddresses, this::setDescription, error -> lastConnectionError = error);
    listeners.add(adminRequests);
    timer = loop.scheduleRepeating(getTiming().getResponseNanos(), this::runPeriodicChecks);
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

  /** Opens no connection to the address in a registration that matches {@code isExcluded}. */
  public void excludeBrokers(Predicate<BrokerMetadata> isExcluded) {
    isBrokerExcluded = isExcluded;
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
  public MetadataImage getMetadata() {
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
    return hasQuorum(shardGroupId) ? leaderId : subscriptions.selectRandomResponsiveId(leaderId);
  }

  @Override
  public boolean hasQuorum(int groupId) {
    if (groupId >= 0 && groupId < electedLeaders.length) {
      return loop.getActiveNanos() < electedLeaders[groupId].quorumExpiryNanos;
    }
    return follower.hasPartitionQuorum(groupId);
  }

  @Override
  public boolean isMetadataCaughtUp() {
    return confirmations.isCaughtUp();
  }

  @Override
  public void confirmMetadata(Consumer<Boolean> callback) {
    confirmations.addRequest(loop.getMonotonicNanos(), callback);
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

  /** Sets the credit time that further polls report, or 0 for the maximum. */
  public void setCreditMillis(int creditMillis) {
    subscriptions.creditMillis = creditMillis;
  }

  public List<CreditGrant> getCreditGrants() {
    return credits.getGrants();
  }

  @Override
  public int getReducedCreditMillis(int groupId) {
    return credits.getCreditMillis(getLeaderId(groupId), groupId);
  }

  /** Asks every controller for an announcement that renews {@link #getQuorumLeases}. */
  public void pollControllers() {
    subscriptions.pollControllers();
  }

  /**
   * Returns the age of each shard's quorum. Unlike {@link #hasQuorum}, it is never too young: it
   * includes the delay of the announcement and the pauses of this process.
   */
  public List<QuorumLease> getQuorumLeases() {
    List<QuorumLease> leases = new ArrayList<>();
    for (int groupId = GroupIds.getShardGroupId(0); groupId < electedLeaders.length; groupId++) {
      ElectedLeader leader = electedLeaders[groupId];
      if (leader.confirmationNanos > ControllerSubscriptions.NEVER) {
        long ageMillis =
            NANOSECONDS.toMillis(loop.getMonotonicNanos() - leader.confirmationNanos) + 1;
        leases.add(
            new QuorumLease(
                GroupIds.getShard(groupId),
                ageMillis,
                leader.diskFull,
                getReducedCreditMillis(groupId)));
      }
    }
    return leases;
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

  /** As {@link MetadataFollower#startSubscription}. A node's process outlives no restore. */
  long startSubscription(boolean hasOtherSource) {
    boolean isContinuous = hasOtherSource || role == Role.NODE;
    if (!isContinuous) {
      Arrays.stream(electedLeaders).forEach(leader -> leader.term = -1);
      confirmations.discardAnnouncement();
    }
    return follower.startSubscription(isContinuous);
  }

  private void runPeriodicChecks() {
    long nowNanos = loop.getActiveNanos();
    ClientTiming timing = new ClientTiming(getTiming());
    // The controllers may have moved if all are silent.
    if (description == null || nowNanos - lastContactNanos > timing.getConnectionTimeoutNanos()) {
      lastContactNanos = nowNanos;
      bootstrapper.requestDescription();
    }
    if (role != Role.NODE && nowNanos - lastRefreshNanos > timing.getControllerSilenceNanos()) {
      lastRefreshNanos = nowNanos;
      refreshDescription();
    }
    Bootstrapper.Server relay = findBootstrapRelay();
    if (relay != null) {
      pool.getConnection(relay.nodeId(), GroupIds.METADATA);
    }
    pool.checkConnections();
    subscriptions.subscribeToAll();

    adminRequests.checkTimeouts();
    confirmations.failRequestsBefore(loop.getMonotonicNanos() - getTiming().getQuorumLeaseNanos());
    if (confirmations.hasRequests()) {
      subscriptions.pollController(getLeaderId(GroupIds.METADATA));
    }
  }

  /** Until a controller has sent the brokers, no other node can carry a tunnel to it. */
  private Bootstrapper.@Nullable Server findBootstrapRelay() {
    return role == Role.CLIENT && metadata.getVersion() == 0 ? bootstrapper.getLastServer() : null;
  }

  /** A silent controller may have been replaced, and a missing leader may be a new controller. */
  private void refreshDescription() {
    long nowNanos = loop.getActiveNanos();
    if (!subscriptions.areAllResponsive()
        || Arrays.stream(electedLeaders).anyMatch(leader -> nowNanos >= leader.quorumExpiryNanos)) {
      int nodeId = subscriptions.selectRandomResponsiveId(NodeIdentity.NO_NODE);
      Connection connection = pool.getConnection(nodeId, GroupIds.METADATA);
      if (connection != null) {
        connection.send(new GetDescription());
      }
    }
  }

  /** Replaces the description, unless {@code received} is that of another cluster. */
  public void setDescription(ClusterDescription received) {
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
      subscriptions.setControllers(received.listKnownControllers());
      listeners.forEach(listener -> listener.onMetadataChange(new int[0]));
    }
  }

  private void onAnnouncement(int nodeId, Announcement announcement) {
    lastContactNanos = loop.getActiveNanos();
    long pollNanos = subscriptions.recordAnnouncement(nodeId);
    credits.updateGrants(announcement.grants(), lastContactNanos, new CreditTiming(getTiming()));
    for (Leadership leadership : announcement.leaderships()) {
      ElectedLeader leader = electedLeaders[leadership.groupId()];
      boolean hadQuorum = hasQuorum(leadership.groupId());
      if (leadership.term() >= leader.term) {
        leader.diskFull = leadership.diskFull();
        long ageNanos = MILLISECONDS.toNanos(leadership.quorumAgeMillis());
        leader.confirmationNanos = Math.max(leader.confirmationNanos, pollNanos - ageNanos);
        leader.quorumExpiryNanos =
            Math.max(
                leader.quorumExpiryNanos,
                lastContactNanos - ageNanos + getTiming().getQuorumLeaseNanos());
        if (leadership.groupId() == GroupIds.METADATA
            && ageNanos < getTiming().getQuorumLeaseNanos()) {
          // The announced age is rounded down to milliseconds.
          confirmations.recordAnnouncement(
              announcement.metadataVersion(), pollNanos - ageNanos - MILLISECONDS.toNanos(1));
        }
      }
      if (leadership.term() > leader.term) {
        boolean hasRequests =
            hadQuorum
                && leader.candidacyTimer != null
                && leader.candidateTerm == leadership.term()
                && leader.nodeId == nodeId;
        leader.term = leadership.term();
        leader.electedId = nodeId;
        endCandidacy(leader);
        if (!hasRequests) {
          pool.resetBackoff(nodeId);
          notifyRouteChange(leadership.groupId());
        }
      } else if (!hadQuorum && hasQuorum(leadership.groupId())) {
        notifyRouteChange(leadership.groupId());
      }
    }
    confirmations.completeRequests(metadata.getVersion());
    if (!announcement.grants().isEmpty()) {
      listeners.forEach(Listener::onCreditGrants);
    }
  }

  /** A candidate may lose without a successor, since its requests may not reach the voters. */
  private void onCandidacy(int nodeId, Candidacy candidacy) {
    int groupId = candidacy.groupId();
    ElectedLeader leader = electedLeaders[groupId];
    if (candidacy.term() <= Math.max(leader.term, leader.candidateTerm)) {
      return;
    }
    endCandidacy(leader);
    leader.nodeId = nodeId;
    leader.candidateTerm = candidacy.term();
    leader.candidacyTimer =
        loop.schedule(
            new ElectionTiming(getTiming()).getCandidacyTimeoutNanos(),
            () -> {
              endCandidacy(leader);
              notifyRouteChange(groupId);
            });
    pool.resetBackoff(nodeId);
    notifyRouteChange(groupId);
  }

  private static void endCandidacy(ElectedLeader leader) {
    leader.nodeId = leader.electedId;
    if (leader.candidacyTimer != null) {
      leader.candidacyTimer.cancel();
      leader.candidacyTimer = null;
    }
  }

  private void onMetadataUpdate(MetadataUpdate message) {
    MetadataFollower.Change applied = follower.applyUpdate(message);
    if (applied == null) {
      return;
    }
    MetadataImage.Update update = applied.update();
    listeners.forEach(listener -> listener.onMetadataDelta(message.baseVersion(), applied.delta()));
    for (MetadataDelta.Change change : applied.delta().changes()) {
      if (change instanceof MetadataDelta.SetBroker set && set.broker().alive()) {
        pool.resetBackoff(set.broker().nodeId());
      }
    }
    listeners.forEach(listener -> listener.onMetadataChange(update.changedGroupIds()));
    for (int groupId : update.reroutedGroupIds()) {
      pool.resetBackoff(getLeaderId(groupId));
      notifyRouteChange(groupId);
    }
    confirmations.completeRequests(metadata.getVersion());
  }

  private void notifyRouteChange(int groupId) {
    for (Listener listener : listeners) {
      listener.onRouteChange(groupId);
    }
  }

  private @Nullable Address getControllerAddress(int nodeId) {
    if (description != null) {
      for (ClusterDescription.Controller controller : description.listKnownControllers()) {
        if (controller.nodeId() == nodeId) {
          return controller.address();
        }
      }
    }
    return null;
  }

  private final class PoolOwner implements ConnectionPool.Owner {
    @Override
    public ClientTiming getTiming() {
      return new ClientTiming(ClusterClient.this.getTiming());
    }

    @Override
    public @Nullable Address getAddress(int nodeId) {
      Address address = getControllerAddress(nodeId);
      Bootstrapper.Server relay = findBootstrapRelay();
      if (address == null && relay != null && relay.nodeId() == nodeId) {
        return relay.address();
      }
      BrokerMetadata broker = metadata.getBroker(nodeId);
      return address != null || broker == null || isBrokerExcluded.test(broker)
          ? address
          : broker.address();
    }

    @Override
    public boolean isInCluster(NodeIdentity identity) {
      return description != null && description.clusterId().equals(identity.clusterId());
    }

    /** A client reopens only its subscription to a controller that leads nothing. */
    @Override
    public boolean shouldReconnect(int nodeId) {
      return follower.isBrokerAlive(nodeId)
          || (getControllerAddress(nodeId) != null
              && (role == Role.NODE
                  || Arrays.stream(electedLeaders).anyMatch(leader -> leader.nodeId == nodeId)));
    }

    @Override
    public void onOpen(int nodeId, IntStream interruptedGroupIds) {
      subscriptions.subscribeToAll();
      if (role == Role.NODE && getControllerAddress(nodeId) != null) {
        // A shard's new leader is busy, and a lost handshake packet would cost a second.
        for (int groupId = 0; groupId < electedLeaders.length; groupId++) {
          pool.getConnection(nodeId, groupId);
        }
      }
      listeners.forEach(listener -> listener.onConnectionOpen(nodeId));
      // After an outage the former leader has probably restarted, so its announcement is awaited.
      interruptedGroupIds
          .filter(groupId -> getLeaderId(groupId) == nodeId)
          .filter(groupId -> GroupIds.isPartition(groupId) || hasQuorum(groupId))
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
      } else if (message instanceof Candidacy candidacy) {
        onCandidacy(nodeId, candidacy);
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
      subscriptions.onClose(connection);
      listeners.forEach(listener -> listener.onConnectionClose(nodeId, reason));
    }
  }
}
