package io.verdict.protocol.routing;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.message.TunnelMessage.OpenTunnel;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.RoutingTiming;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the path to one node. The direct link counts as failed only while the node answers
 * through a relay, so a paused or dead node changes no route.
 */
final class NodeLink {
  private static final Logger LOG = LoggerFactory.getLogger(NodeLink.class);

  /** The relays that are tried without a backoff between them. */
  private static final int IMMEDIATE_RELAY_COUNT = 3;

  private final EventLoop loop;
  private final TunnelTable tunnels;
  private final int nodeId;
  private final Supplier<@Nullable Connection> carrierSelector;
  private final NetworkPath directPath;
  private Address address;
  private @Nullable RelayedPath relayedPath;

  /** Whether new connections take {@link #relayedPath}. */
  private boolean isFailed;

  /** Whether the direct path has not answered since it failed, so a new relay is used at once. */
  private boolean isFailureConfirmed;

  private int relayAttemptCount;
  private long relayAttemptNanos;

  private record RelayedPath(int relayId, NetworkPath path) {}

  NodeLink(
      EventLoop loop,
      TunnelTable tunnels,
      int nodeId,
      Address address,
      Supplier<@Nullable Connection> carrierSelector) {
    this.loop = loop;
    this.tunnels = tunnels;
    this.nodeId = nodeId;
    this.address = address;
    this.carrierSelector = carrierSelector;
    directPath =
        new NetworkPath(
            nodeId,
            loop,
            tunnels,
            (groupId, handler) -> loop.connect(this.address, groupId, handler));
  }

  Connection connect(Address currentAddress, int groupId, ConnectionHandler handler) {
    address = currentAddress;
    return (isFailed ? requireNonNull(relayedPath).path : directPath).connect(groupId, handler);
  }

  boolean isFailed() {
    return isFailed;
  }

  NetworkPath getDirectPath() {
    return directPath;
  }

  /** {@code isNodeExpected} is false for a node that is known to be down. */
  void checkPaths(RoutingTiming timing, long pingIntervalNanos, boolean isNodeExpected) {
    directPath.checkResponse(pingIntervalNanos, timing.getResponseTimeoutNanos(1));
    if (relayedPath != null) {
      checkRelayedPath(relayedPath, timing);
    }
    if (!directPath.isOverdue()) {
      isFailureConfirmed = false;
      relayAttemptCount = 0;
    } else if (relayedPath == null && isNodeExpected && isRelayAttemptDue(timing)) {
      openRelayedPath();
    }
  }

  private boolean isRelayAttemptDue(RoutingTiming timing) {
    return relayAttemptCount < IMMEDIATE_RELAY_COUNT
        || loop.getActiveNanos() - relayAttemptNanos >= timing.getRelayBackoffNanos();
  }

  private void openRelayedPath() {
    Connection carrier = carrierSelector.get();
    if (carrier == null) {
      return;
    }
    NetworkPath.Connector connector =
        (groupId, handler) -> {
          Tunnel tunnel = tunnels.createTunnel(carrier, handler);
          carrier.send(new OpenTunnel(tunnel.getId(), nodeId, groupId));
          if (!carrier.isOpen()) {
            tunnels.closeTunnels(carrier);
          }
          return tunnel;
        };
    int relayId = requireNonNull(carrier.getPeer().node()).nodeId();
    relayedPath = new RelayedPath(relayId, new NetworkPath(nodeId, loop, tunnels, connector));
    // It tests the same event loop, which may be all that has stalled.
    relayedPath.path.openProbe(directPath.getTestedGroupId());
    relayAttemptCount++;
  }

  private void checkRelayedPath(RelayedPath current, RoutingTiming timing) {
    if (directPath.isOverdue()) {
      current.path.recordTraffic();
      current.path.checkResponse(0, timing.getResponseTimeoutNanos(2));
    } else {
      // The relay is only a precaution now, so its own failure must not cost a heartbeat timeout.
      current.path.checkResponse(0, timing.getResponseTimeoutNanos(1));
    }
    if (current.path.isOverdue()
        || directPath.isResponsiveFor(isFailed ? timing.getRecoveryNanos() : 0)) {
      if (isFailed) {
        LOG.info("Node {} is no longer reached through node {}", nodeId, current.relayId);
      }
      closeRelayedPath();
      return;
    }
    current.path.openProbe(directPath.getTestedGroupId());
    isFailureConfirmed |= current.path.getPongCount() >= timing.getConfirmingPongCount();
    if (!isFailed && isFailureConfirmed && current.path.isResponsiveFor(0)) {
      LOG.warn("The link to node {} has failed; routing through node {}", nodeId, current.relayId);
      isFailed = true;
      relayAttemptCount = 0;
      directPath.closeConnections();
    } else if (current.path.isResponsiveFor(0)) {
      directPath.openProbe(directPath.getTestedGroupId());
    }
  }

  void closeRelayedPath() {
    if (relayedPath != null) {
      relayedPath.path.closeConnections();
    }
    relayedPath = null;
    isFailed = false;
    relayAttemptNanos = loop.getActiveNanos();
    directPath.closeProbe();
  }
}
