package io.verdict.server.gateway;

import static io.verdict.protocol.net.NodeIdentity.NO_NODE;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.GatewayMessage.ClientClosed;
import io.verdict.protocol.message.GatewayMessage.ClientRequest;
import io.verdict.protocol.message.GatewayMessage.ClientResponse;
import io.verdict.protocol.message.GatewayMessage.RelayRequest;
import io.verdict.protocol.message.GatewayMessage.RelayRoutesChanged;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Peer;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MemoryUse;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Carries a gateway's requests to the leaders. In a large cluster it sends those for partitions
 * through the {@link RelayGrid}, and is itself a relay for other gateways. A relay never uses a
 * second one.
 */
final class RequestRouter implements ClusterView.Listener {
  private final int nodeId;
  private final EventLoop loop;
  private final ClusterView cluster;
  private final int minRelayBrokerCount;
  private final IntConsumer onRelayChange;
  private final ForwardingQueues queues;

  /** The return path of each producer for which this loop relays. */
  private final Long2ObjectHashMap<Connection> gatewaysByClientId = new Long2ObjectHashMap<>();

  /** By node id and loop index, the connections on which nodes with lower ids send requests. */
  private final Int2ObjectHashMap<@Nullable Connection[]> acceptedByNodeId =
      new Int2ObjectHashMap<>();

  /** The connections in use whose loss the cluster client does not report as a route change. */
  private final Set<Connection> watchedConnections = new HashSet<>();

  private final IntArrayList reroutedGroupIds = new IntArrayList();
  private boolean isLargeCluster;
  private RelayGrid grid = RelayGrid.NONE;

  /** {@code onRelayChange} gets each partition whose requests may have been lost at a relay. */
  RequestRouter(LoopContext context, int minRelayBrokerCount, IntConsumer onRelayChange) {
    this.minRelayBrokerCount = minRelayBrokerCount;
    this.onRelayChange = onRelayChange;
    nodeId = context.identity().nodeId();
    cluster = context.cluster();
    loop = context.loop();
    queues = new ForwardingQueues(loop, context.getBudget(MemoryUse.FORWARDED_MESSAGES));
    context.dispatcher().register(RelayRequest.class, this::relayRequest);
    context.dispatcher().register(RelayRoutesChanged.class, this::handleRelayRoutes);
    cluster.addListener(this);
  }

  void sendToLeader(int groupId, ClientRequest request) {
    Connection relay = findRelay(groupId);
    Connection nextHop = relay != null ? relay : findLeader(groupId);
    if (nextHop != null) {
      queues.sendMessage(
          nextHop,
          relay != null ? new RelayRequest(new int[] {groupId}, request) : request,
          request.message().length);
    }
  }

  /** Sends one copy to each event loop that leads any of the groups. */
  void sendToLeaders(int[] groupIds, ClientRequest request) {
    Map<@Nullable Connection, IntArrayList> groupIdsByRelay = new LinkedHashMap<>();
    for (int groupId : groupIds) {
      groupIdsByRelay
          .computeIfAbsent(findRelay(groupId), unused -> new IntArrayList())
          .addInt(groupId);
    }
    groupIdsByRelay.forEach(
        (relay, ids) -> {
          if (relay == null) {
            sendDirectly(ids.toIntArray(), request);
          } else {
            queues.sendMessage(
                relay,
                new RelayRequest(ids.toIntArray(), request),
                request.message().length + ids.size() * Integer.BYTES);
          }
        });
  }

  /** Sends {@code closed} after the producer's queued requests. */
  void announceClose(ClientClosed closed) {
    queues.sendToAll(closed);
  }

  /** Notes that a request has arrived on {@code connection}. */
  void recordRequest(Connection connection) {
    Peer peer = connection.getPeer();
    int peerId = getNodeId(connection);
    if (!isLargeCluster || peerId >= nodeId) {
      return;
    }
    @Nullable Connection[] connections = acceptedByNodeId.get(peerId);
    if (connections == null || connections.length != peer.loopCount()) {
      connections = new Connection[peer.loopCount()];
      acceptedByNodeId.put(peerId, connections);
    }
    connections[peer.loopIndex()] = connection;
  }

  void relayResponse(ClientResponse response) {
    Connection gateway = gatewaysByClientId.get(response.clientId());
    if (gateway != null) {
      RemoteClient.sendResponse(gateway, response);
    }
  }

  void relayClose(Connection source, ClientClosed closed) {
    if (source.equals(gatewaysByClientId.get(closed.clientId()))) {
      gatewaysByClientId.remove(closed.clientId());
      announceClose(closed);
    }
  }

  void removeConnection(Connection connection) {
    queues.removeConnection(connection);
    if (gatewaysByClientId.containsValue(connection)) {
      for (long clientId : List.copyOf(gatewaysByClientId.keySet())) {
        relayClose(connection, new ClientClosed(clientId, /* hasMoved= */ true));
      }
    }
    if (watchedConnections.remove(connection)) {
      int peerId = getNodeId(connection);
      reportPartitions(leaderId -> leaderId == peerId || grid.getRelayId(leaderId) == peerId);
    }
  }

  @Override
  public void onMetadataChange(int[] changedGroupIds) {
    ClusterMetadata metadata = cluster.getMetadata();
    isLargeCluster = metadata.getBrokers().size() >= minRelayBrokerCount;
    queues.setPaced(isLargeCluster);
    RelayGrid previous = grid;
    grid = isLargeCluster ? RelayGrid.createGrid(nodeId, metadata) : RelayGrid.NONE;
    if (!watchedConnections.isEmpty() && !grid.equals(previous)) {
      reportPartitions(leaderId -> grid.getRelayId(leaderId) != previous.getRelayId(leaderId));
    }
  }

  @Override
  public void onRouteChange(int groupId) {
    if (GroupIds.isPartition(groupId) && !gatewaysByClientId.isEmpty()) {
      if (reroutedGroupIds.isEmpty()) {
        loop.runBeforeFlush(this::announceRoutes);
      }
      reroutedGroupIds.addInt(groupId);
    }
  }

  private void announceRoutes() {
    RelayRoutesChanged announcement = new RelayRoutesChanged(reroutedGroupIds.toIntArray());
    reroutedGroupIds.clear();
    gatewaysByClientId.values().stream()
        .distinct()
        .filter(Connection::isWritable)
        .forEach(gateway -> gateway.send(announcement));
  }

  private void relayRequest(Connection gateway, RelayRequest relayed) {
    if (gateway.isOpen()) {
      recordRequest(gateway);
      gatewaysByClientId.put(relayed.request().client().clientId(), gateway);
      sendDirectly(relayed.groupIds(), relayed.request());
    }
  }

  private void handleRelayRoutes(Connection relay, RelayRoutesChanged changed) {
    int relayId = getNodeId(relay);
    Arrays.stream(changed.groupIds())
        .filter(groupId -> getRelayId(groupId) == relayId)
        .forEach(onRelayChange);
  }

  private void sendDirectly(int[] groupIds, ClientRequest request) {
    Set<Connection> leaders = new HashSet<>();
    for (int groupId : groupIds) {
      Connection leader = findLeader(groupId);
      if (leader != null && (groupIds.length == 1 || leaders.add(leader))) {
        queues.sendMessage(leader, request, request.message().length);
      }
    }
  }

  /** A relay is bypassed until its connection is open. */
  private @Nullable Connection findRelay(int groupId) {
    int relayId = getRelayId(groupId);
    Connection relay = relayId == NO_NODE ? null : findConnection(relayId, groupId);
    if (relay == null || !relay.isOpen()) {
      return null;
    }
    watchedConnections.add(relay);
    return relay;
  }

  private int getRelayId(int groupId) {
    return GroupIds.isPartition(groupId) ? grid.getRelayId(cluster.getLeaderId(groupId)) : NO_NODE;
  }

  /**
   * After a null result, the cluster reports a route change once there is a connection and a
   * quorum.
   */
  private @Nullable Connection findLeader(int groupId) {
    return GroupIds.isPartition(groupId) || cluster.hasQuorum(groupId)
        ? findConnection(cluster.getLeaderId(groupId), groupId)
        : null;
  }

  /** Requests on a connection that the peer uses too need no TCP acknowledgements of their own. */
  private @Nullable Connection findConnection(int peerId, int groupId) {
    @Nullable Connection[] connections = acceptedByNodeId.get(peerId);
    Connection accepted =
        connections == null || !GroupIds.isPartition(groupId)
            ? null
            : connections[GroupIds.getLoopIndex(groupId, connections.length)];
    // A silent connection may have failed without being closed.
    if (accepted == null
        || !accepted.isOpen()
        || loop.getActiveNanos() - accepted.getLastReceiveNanos()
            > cluster.getTiming().getDurableResponseNanos()) {
      return cluster.getConnection(peerId, groupId);
    }
    watchedConnections.add(accepted);
    return accepted;
  }

  private static int getNodeId(Connection connection) {
    return Objects.requireNonNull(connection.getPeer().node()).nodeId();
  }

  private void reportPartitions(IntPredicate isAffectedLeader) {
    for (PartitionMetadata partition : cluster.getMetadata().getPartitions()) {
      if (isAffectedLeader.test(partition.leaderId())) {
        onRelayChange.accept(partition.groupId());
      }
    }
  }
}
