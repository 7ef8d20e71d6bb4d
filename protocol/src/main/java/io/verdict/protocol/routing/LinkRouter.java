package io.verdict.protocol.routing;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.timing.RoutingTiming;
import io.verdict.protocol.timing.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Opens one event loop's connections to nodes, directly or through a third node. When a link fails
 * or recovers it closes the connections on the old path, so their users reconnect and resend as
 * after any other failure.
 */
public final class LinkRouter implements AutoCloseable {

  /** With more links than this, idle brokers are pinged less often, which bounds the ping rate. */
  private static final int PINGS_PER_INTERVAL = 32;

  /** What the router needs to know about the cluster. */
  public interface Topology {
    /** Returns null until a bootstrap server has answered. */
    @Nullable ClusterDescription getDescription();

    ClusterMetadata getMetadata();

    Timing getTiming();

    /** Returns the pooled connection to the loop that owns {@code groupId} on {@code nodeId}. */
    @Nullable Connection getConnection(int nodeId, int groupId);
  }

  private final EventLoop loop;
  private final Topology topology;
  private final TunnelTable tunnels;
  private final Map<Integer, NodeLink> links = new TreeMap<>();
  private EventLoop.@Nullable Timer timer;
  private int localNodeId = NodeIdentity.NO_NODE;

  /** Creates a router that connects directly until {@link #startMonitoring} is called. */
  public LinkRouter(EventLoop loop, Topology topology) {
    this.loop = loop;
    this.topology = topology;
    tunnels = new TunnelTable(loop);
  }

  public void startMonitoring() {
    timer = loop.scheduleRepeating(RoutingTiming.CHECK_INTERVAL_NANOS, this::checkLinks);
  }

  /** Lets a node relay tunnels, and pass those that end at {@code localEnd} to {@code handler}. */
  public TunnelAcceptor createAcceptor(Peer localEnd, ConnectionHandler handler) {
    localNodeId = Objects.requireNonNull(localEnd.node()).nodeId();
    return new TunnelAcceptor(tunnels, topology, localEnd, handler);
  }

  /** Like {@link EventLoop#connect}, on the path that currently reaches {@code nodeId}. */
  public Connection connect(int nodeId, Address address, int groupId, ConnectionHandler handler) {
    return links
        .computeIfAbsent(
            nodeId, id -> new NodeLink(loop, tunnels, id, address, this::selectCarrier))
        .connect(address, groupId, handler);
  }

  /** Returns the nodes that are reached through a relay, in ascending order. */
  public List<Integer> getRelayedNodeIds() {
    return links.entrySet().stream()
        .filter(entry -> entry.getValue().isFailed())
        .map(Map.Entry::getKey)
        .toList();
  }

  @Override
  public void close() {
    if (timer != null) {
      timer.cancel();
    }
    links.values().forEach(NodeLink::closeRelayedPath);
  }

  private void checkLinks() {
    RoutingTiming timing = new RoutingTiming(topology.getTiming());
    // Selecting a carrier may add a link.
    for (int nodeId : List.copyOf(links.keySet())) {
      NodeLink link = Objects.requireNonNull(links.get(nodeId));
      if (nodeId == localNodeId) {
        continue;
      }
      if (isController(nodeId)) {
        // Announcements arrive unasked, so only a pong shows that both directions work.
        link.checkPaths(timing, timing.getPingIntervalNanos(), true);
      } else {
        BrokerMetadata broker = topology.getMetadata().getBroker(nodeId);
        link.getDirectPath().recordTraffic();
        link.checkPaths(
            timing,
            timing.getPingIntervalNanos() * Math.max(1, links.size() / PINGS_PER_INTERVAL),
            broker != null && broker.alive());
      }
    }
  }

  private boolean isController(int nodeId) {
    ClusterDescription description = Objects.requireNonNull(topology.getDescription());
    for (ClusterDescription.Controller controller : description.listKnownControllers()) {
      if (controller.nodeId() == nodeId) {
        return true;
      }
    }
    return false;
  }

  /** Draws a responsive node. If there is none, it connects to a broker for the next attempt. */
  private @Nullable Connection selectCarrier() {
    List<Connection> carriers = new ArrayList<>();
    links.forEach(
        (nodeId, link) -> {
          Connection carrier = link.getDirectPath().findCarrier();
          if (carrier != null && nodeId != localNodeId) {
            carriers.add(carrier);
          }
        });
    if (!carriers.isEmpty()) {
      return carriers.get(loop.getRandom().nextInt(carriers.size()));
    }
    topology.getMetadata().getBrokers().stream()
        .filter(broker -> broker.alive() && !links.containsKey(broker.nodeId()))
        .findFirst()
        .ifPresent(broker -> topology.getConnection(broker.nodeId(), GroupIds.METADATA));
    return null;
  }
}
