package io.verdict.protocol.routing;

import io.verdict.protocol.message.TunnelMessage;
import io.verdict.protocol.message.TunnelMessage.CloseTunnel;
import io.verdict.protocol.message.TunnelMessage.TunnelData;
import io.verdict.protocol.message.TunnelMessage.TunnelOpened;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.net.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The tunnels that end on one event loop. */
final class TunnelTable {
  private final EventLoop loop;
  private final Map<Connection, Map<Long, Tunnel>> tunnelsByCarrier = new HashMap<>();

  /** Only the end that opened a carrier opens tunnels in it, so its ids are unique there. */
  private long nextTunnelId;

  TunnelTable(EventLoop loop) {
    this.loop = loop;
  }

  Tunnel createTunnel(Connection carrier, ConnectionHandler handler) {
    return addTunnel(carrier, nextTunnelId++, handler);
  }

  Tunnel addTunnel(Connection carrier, long tunnelId, ConnectionHandler handler) {
    Map<Long, Tunnel> tunnels = tunnelsByCarrier.computeIfAbsent(carrier, key -> new TreeMap<>());
    Tunnel tunnel = new Tunnel(loop, carrier, tunnelId, handler, () -> tunnels.remove(tunnelId));
    tunnels.put(tunnelId, tunnel);
    return tunnel;
  }

  Map<Long, Tunnel> getTunnels(Connection carrier) {
    return tunnelsByCarrier.getOrDefault(carrier, Map.of());
  }

  /** Delivers a message to its tunnel, unless that has been closed. */
  void handleMessage(Connection carrier, TunnelMessage message) {
    if (message instanceof TunnelData data) {
      runIfPresent(carrier, data.tunnelId(), tunnel -> tunnel.receiveMessage(data.message()));
    } else if (message instanceof TunnelOpened opened) {
      runIfPresent(carrier, opened.tunnelId(), tunnel -> tunnel.completeHandshake(opened.target()));
    } else if (message instanceof CloseTunnel close) {
      runIfPresent(
          carrier,
          close.tunnelId(),
          tunnel -> tunnel.closeTunnel(CloseReason.LOST, "the other end closed the tunnel"));
    }
  }

  void closeTunnels(Connection carrier) {
    for (Tunnel tunnel : List.copyOf(getTunnels(carrier).values())) {
      tunnel.closeTunnel(CloseReason.LOST, "the connection that carried the tunnel closed");
    }
    tunnelsByCarrier.remove(carrier);
  }

  private void runIfPresent(Connection carrier, long tunnelId, Consumer<Tunnel> action) {
    Tunnel tunnel = getTunnels(carrier).get(tunnelId);
    if (tunnel != null) {
      action.accept(tunnel);
    }
  }
}
