package io.verdict.server.gateway;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.cluster.ClusterClient;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.Description;
import io.verdict.protocol.message.ControllerMessage.ProtocolError;
import io.verdict.protocol.message.GatewayMessage.AttachProducer;
import io.verdict.protocol.message.GatewayMessage.ClientClosed;
import io.verdict.protocol.message.GatewayMessage.ClientIdentity;
import io.verdict.protocol.message.GatewayMessage.ClientRequest;
import io.verdict.protocol.message.GatewayMessage.ClientResponse;
import io.verdict.protocol.message.GatewayMessage.DetachProducer;
import io.verdict.protocol.message.GatewayMessage.Forward;
import io.verdict.protocol.message.GatewayMessage.ForwardToLeaders;
import io.verdict.protocol.message.GatewayMessage.GatewayStatus;
import io.verdict.protocol.message.GatewayMessage.LeaderResponse;
import io.verdict.protocol.message.GatewayMessage.OutcomeBatch;
import io.verdict.protocol.message.GatewayMessage.ProbeGateway;
import io.verdict.protocol.message.GatewayMessage.QuorumLease;
import io.verdict.protocol.message.GatewayMessage.RoutesChanged;
import io.verdict.protocol.message.GatewayMessage.VoteBatch;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Network;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.timing.ClientTiming;
import io.verdict.server.flow.CreditPool;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MemoryUse;
import io.verdict.server.runtime.MessageDispatcher;
import io.verdict.server.runtime.MetadataFeed;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Serves the producers that are attached to one event loop: it forwards their messages, and gives
 * them the metadata and evidence of the shards' quorums. It keeps nothing per request and decides
 * nothing, so a producer can move to another gateway at any time. See journal/decisions/gateway.md.
 */
public final class Gateway implements ClusterView.Listener {
  /** Above the largest write, and leaves room for an envelope. */
  public static final int MAX_NESTED_BYTES = Network.MAX_MESSAGE_BYTES / 2;

  /** Well within the 15 s by which a transaction may outlive its timeout. */
  private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final class Producer {
    final Connection connection;
    final ClientIdentity identity;
    long probeNanos;

    /** The loop's total pause at this producer's latest message. */
    long pausedNanos;

    /** False for a standby connection, which no leader knows. */
    boolean hasForwarded;

    Producer(Connection connection, long clientId) {
      this.connection = connection;
      Peer peer = connection.getPeer();
      identity = new ClientIdentity(clientId, peer.principal(), peer.wireVersion());
    }
  }

  private final EventLoop loop;
  private final ClusterClient cluster;
  private final MetadataFeed feed;
  private final RequestRouter router;
  private final CreditPool credits;
  private final Map<Connection, Producer> producers = new LinkedHashMap<>();
  private final Long2ObjectHashMap<Producer> producersByClientId = new Long2ObjectHashMap<>();
  private final IntArrayList reroutedGroupIds = new IntArrayList();
  private final Int2IntHashMap leaderIdsByShardGroup = new Int2IntHashMap(Integer.MIN_VALUE);

  /** The metadata version of each producer that the feed does not serve yet. */
  private final Map<Connection, Long> pendingSubscriptions = new LinkedHashMap<>();

  private Gateway(LoopContext context, ClusterClient cluster, int minRelayBrokerCount) {
    this.cluster = cluster;
    loop = context.loop();
    credits = new CreditPool(context, cluster);
    feed = new MetadataFeed(context.loop(), cluster.getMetadata(), context.authorizer());
    router = new RequestRouter(context, minRelayBrokerCount, this::onRouteChange);
  }

  /** Makes an event loop a gateway, and a destination of other gateways. */
  public static void startGateway(
      LoopContext context, ClusterClient cluster, int minRelayBrokerCount) {
    Gateway gateway = new Gateway(context, cluster, minRelayBrokerCount);
    MessageDispatcher dispatcher = context.dispatcher();
    dispatcher.enableTicks(context.loop());
    dispatcher.register(AttachProducer.class, gateway::attachProducer);
    dispatcher.register(ProbeGateway.class, gateway::answerProbe);
    dispatcher.register(Forward.class, gateway::forwardToLeader);
    dispatcher.register(ForwardToLeaders.class, gateway::forwardToLeaders);
    dispatcher.register(
        ClientResponse.class, (leader, response) -> gateway.relayResponse(response));
    // Every node has a gateway, so this also delivers the pushes for its partitions.
    dispatcher.register(
        OutcomeBatch.class,
        (leader, batch) -> dispatcher.dispatchMessages(leader, batch.listMessages()));
    dispatcher.addCloseListener(
        (connection, reason) -> gateway.removeConnection(connection, false));
    dispatcher.register(
        DetachProducer.class, (connection, request) -> gateway.removeConnection(connection, true));
    cluster.addListener(gateway);

    long intervalNanos = new ClientTiming(cluster.getTiming()).getLeasePollNanos();
    context.loop().scheduleRepeating(intervalNanos, gateway::runTimers);
    new RemoteClients(dispatcher, gateway.router, context.getBudget(MemoryUse.REMOTE_CLIENTS))
        .registerHandlers();
  }

  @Override
  public void onMetadataDelta(long baseVersion, MetadataDelta delta) {
    if (baseVersion == 0 || producers.isEmpty()) {
      feed.discardDeltas();
    } else {
      // Every producer gets each delta twice, and a saturated cluster has many impairments.
      feed.addDelta(baseVersion, delta.omitImpairmentDetails());
    }
    feed.publishUpdates();
  }

  @Override
  public void onRouteChange(int groupId) {
    if (!producers.isEmpty()) {
      if (reroutedGroupIds.isEmpty()) {
        loop.runBeforeFlush(this::announceRoutes);
      }
      reroutedGroupIds.addInt(groupId);
    }
    if (GroupIds.isShard(groupId)) {
      announceReturnPath(groupId);
    }
  }

  /**
   * A shard answers commits on the connections that carry votes. This loop may have none to send,
   * and its producers' answers would wait for the new leader's handshake.
   */
  private void announceReturnPath(int shardGroupId) {
    int leaderId = cluster.getLeaderId(shardGroupId);
    int previousLeaderId = leaderIdsByShardGroup.put(shardGroupId, leaderId);
    if (producers.isEmpty() || previousLeaderId < 0 || previousLeaderId == leaderId) {
      return;
    }
    Connection leader = cluster.getConnection(leaderId, shardGroupId);
    if (leader != null && leader.supportsVersion(Versions.V4)) {
      leader.send(new VoteBatch(new long[0], List.of()));
    }
  }

  private void attachProducer(Connection connection, AttachProducer request) {
    if (!connection.isOpen() || producers.containsKey(connection)) {
      return;
    }
    if (producers.isEmpty()) {
      cluster.pollControllers();
    }
    Producer producer = new Producer(connection, loop.getRandom().nextLong());
    producer.pausedNanos = getPausedNanos();
    producers.put(connection, producer);
    producersByClientId.put(producer.identity.clientId(), producer);
    connection.send(new Description(requireNonNull(cluster.getDescription())));
    pendingSubscriptions.put(connection, request.metadataVersion());
    startSubscriptions();
  }

  /** With outdated metadata, a producer would map keys by a topic's former partition count. */
  private void startSubscriptions() {
    if (cluster.isMetadataCaughtUp()) {
      Map<Connection, Long> subscriptions = new LinkedHashMap<>(pendingSubscriptions);
      pendingSubscriptions.clear();
      subscriptions.forEach(feed::addProducer);
    }
  }

  private void removeConnection(Connection connection, boolean hasMoved) {
    router.removeConnection(connection);
    Producer producer = producers.remove(connection);
    if (producer != null) {
      producersByClientId.remove(producer.identity.clientId());
      pendingSubscriptions.remove(connection);
      feed.removeSubscriber(connection);
      if (producer.hasForwarded) {
        router.announceClose(new ClientClosed(producer.identity.clientId(), hasMoved));
      }
    }
  }

  private void forwardToLeader(Connection connection, Forward request) {
    Producer producer = admitMessage(connection, request.message(), 1);
    if (producer != null) {
      router.sendToLeader(
          request.groupId(), new ClientRequest(producer.identity, request.message()));
    }
  }

  private void forwardToLeaders(Connection connection, ForwardToLeaders request) {
    Producer producer = admitMessage(connection, request.message(), request.groupIds().length);
    if (producer != null) {
      router.sendToLeaders(
          request.groupIds(), new ClientRequest(producer.identity, request.message()));
    }
  }

  /** Returns the sender, or closes its connection and returns null. */
  private @Nullable Producer admitMessage(Connection connection, byte[] message, int groupCount) {
    Producer producer = producers.get(connection);
    if (producer != null && closeAfterPause(producer)) {
      return null;
    }
    String defect;
    if (producer == null) {
      defect = "AttachProducer must precede a message to forward";
    } else if ((message.length + 1L) * groupCount > MAX_NESTED_BYTES) {
      defect = "The messages to forward exceed the limit of " + MAX_NESTED_BYTES + " bytes";
    } else if (cluster.getMetadata().getClusterVersion() < Versions.OLDEST) {
      defect = "This node has not yet seen cluster version " + Versions.OLDEST;
    } else {
      producer.hasForwarded = true;
      return producer;
    }
    connection.send(new ProtocolError(defect));
    connection.close();
    return null;
  }

  /**
   * Returns true, and closes the connection, if its next message may have waited out a long pause
   * of this loop. Its transaction may have timed out meanwhile. A producer that still runs resends.
   */
  private boolean closeAfterPause(Producer producer) {
    long previousPausedNanos = producer.pausedNanos;
    producer.pausedNanos = getPausedNanos();
    if (producer.pausedNanos - previousPausedNanos <= MAX_PAUSE_NANOS) {
      return false;
    }
    removeConnection(producer.connection, /* hasMoved= */ true);
    producer.connection.close();
    return true;
  }

  private long getPausedNanos() {
    return loop.getMonotonicNanos() - loop.getActiveNanos();
  }

  private void relayResponse(ClientResponse response) {
    Producer producer = producersByClientId.get(response.clientId());
    if (producer != null) {
      producer.connection.send(new LeaderResponse(response.message()));
    } else {
      router.relayResponse(response);
    }
  }

  private void answerProbe(Connection connection, ProbeGateway probe) {
    Producer producer = producers.get(connection);
    if (producer != null && !closeAfterPause(producer)) {
      producer.probeNanos = probe.requestNanos();
      sendStatus(producer, cluster.getQuorumLeases());
    }
  }

  private void sendStatus(Producer producer, List<QuorumLease> leases) {
    producer.connection.send(
        new GatewayStatus(
            producer.probeNanos,
            producer.identity.clientId(),
            leases,
            cluster.getCreditGrants(),
            credits.getShareBytes(producers.size()),
            producer.connection.hasScarceClientSlots()));
  }

  @Override
  public void onCreditGrants() {
    if (credits.takeChange(producers.size())) {
      List<QuorumLease> leases = cluster.getQuorumLeases();
      producers.values().forEach(producer -> sendStatus(producer, leases));
    }
  }

  private void announceRoutes() {
    RoutesChanged announcement = new RoutesChanged(reroutedGroupIds.toIntArray());
    reroutedGroupIds.clear();
    boolean hasElection = !Arrays.stream(announcement.groupIds()).allMatch(GroupIds::isPartition);
    List<QuorumLease> evidence = cluster.getQuorumLeases();
    for (Producer producer : producers.values()) {
      if (hasElection) {
        sendStatus(producer, evidence);
      }
      // A producer that writes directly may not have forwarded anything.
      producer.connection.send(announcement);
    }
  }

  private void runTimers() {
    if (!producers.isEmpty()) {
      cluster.pollControllers();
      startSubscriptions();
      feed.publishUpdates();
    }
  }
}
