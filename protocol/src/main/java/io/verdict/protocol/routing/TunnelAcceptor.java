package io.verdict.protocol.routing;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.TunnelMessage;
import io.verdict.protocol.message.TunnelMessage.AcceptTunnel;
import io.verdict.protocol.message.TunnelMessage.CloseTunnel;
import io.verdict.protocol.message.TunnelMessage.OpenTunnel;
import io.verdict.protocol.message.TunnelMessage.TunnelOpened;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.Peer;
import org.jspecify.annotations.Nullable;

/** Makes one event loop of a node the relay and the target of other processes' tunnels. */
public final class TunnelAcceptor {
  /** A client needs one for each event loop of the nodes that it cannot reach. */
  private static final int MAX_TUNNELS_PER_CLIENT = 64;

  private final TunnelTable tunnels;
  private final LinkRouter.Topology topology;
  private final Peer localEnd;
  private final ConnectionHandler handler;

  TunnelAcceptor(
      TunnelTable tunnels, LinkRouter.Topology topology, Peer localEnd, ConnectionHandler handler) {
    this.tunnels = tunnels;
    this.topology = topology;
    this.localEnd = localEnd;
    this.handler = handler;
  }

  /** Handles a message from an accepted connection. */
  public void handleMessage(Connection carrier, TunnelMessage message) {
    if (message instanceof OpenTunnel request) {
      relayTunnel(carrier, request);
    } else if (message instanceof AcceptTunnel request && carrier.isOpen()) {
      carrier.send(new TunnelOpened(request.tunnelId(), localEnd));
      tunnels.addTunnel(carrier, request.tunnelId(), handler).completeHandshake(request.origin());
    } else {
      tunnels.handleMessage(carrier, message);
    }
  }

  public void handleClose(Connection carrier) {
    tunnels.closeTunnels(carrier);
  }

  private void relayTunnel(Connection origin, OpenTunnel request) {
    Connection target =
        isAdmissible(origin, request)
            ? topology.getConnection(request.targetId(), request.groupId())
            : null;
    if (target == null || target instanceof Tunnel || !target.isOpen()) {
      origin.send(new CloseTunnel(request.tunnelId()));
      return;
    }
    Forwarder toTarget = new Forwarder(() -> {});
    Forwarder toOrigin =
        new Forwarder(
            () -> origin.send(new TunnelOpened(request.tunnelId(), getPeer(target, origin))));
    Tunnel inbound = tunnels.addTunnel(origin, request.tunnelId(), toTarget);
    Tunnel outbound = tunnels.createTunnel(target, toOrigin);
    toTarget.destination = outbound;
    toOrigin.destination = inbound;
    inbound.completeHandshake(origin.getPeer());
    target.send(new AcceptTunnel(outbound.getId(), getPeer(origin, target)));
  }

  private boolean isAdmissible(Connection origin, OpenTunnel request) {
    var existing = tunnels.getTunnels(origin);
    return origin.isOpen()
        && request.groupId() >= 0
        && !existing.containsKey(request.tunnelId())
        && (origin.getPeer().node() != null || existing.size() < MAX_TUNNELS_PER_CLIENT);
  }

  /** Returns the remote end of {@code hop}, with the wire version that both hops support. */
  private static Peer getPeer(Connection hop, Connection otherHop) {
    Peer peer = hop.getPeer();
    int wireVersion = Math.min(peer.wireVersion(), otherHop.getPeer().wireVersion());
    return new Peer(peer.node(), peer.principal(), peer.loopIndex(), peer.loopCount(), wireVersion);
  }

  /** Passes the events of one of a relay's two tunnels to the other. */
  private static final class Forwarder implements ConnectionHandler {
    private final Runnable openListener;
    private @Nullable Tunnel destination;

    Forwarder(Runnable openListener) {
      this.openListener = openListener;
    }

    @Override
    public void onOpen(Connection source) {
      openListener.run();
    }

    @Override
    public void onMessage(Connection source, Message message) {
      Tunnel tunnel = requireNonNull(destination);
      // A client's requests must not overflow a carrier that nodes share.
      if (source.getPeer().node() == null && !tunnel.isWritable()) {
        source.close();
      } else {
        tunnel.send(message);
      }
    }

    @Override
    public void onClose(Connection source, CloseReason reason, String detail) {
      requireNonNull(destination).close();
    }
  }
}
