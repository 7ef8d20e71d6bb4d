package io.verdict.protocol.routing;

import io.verdict.protocol.message.ControllerMessage.Ping;
import io.verdict.protocol.message.ControllerMessage.PollResponse;
import io.verdict.protocol.message.ControllerMessage.Pong;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.NodeMessage.PositionReport;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.protocol.message.TunnelMessage;
import io.verdict.protocol.net.Clock;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.NodeIdentity;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The connections to one node that take the same route, and whether that route answers. */
final class NetworkPath {
  private static final long NEVER = Long.MAX_VALUE;

  /** Opens a connection along the path. */
  @FunctionalInterface
  interface Connector {
    Connection connect(int groupId, ConnectionHandler handler);
  }

  private final int nodeId;
  private final Clock clock;
  private final TunnelTable tunnels;
  private final Connector connector;
  private final List<Channel> channels = new ArrayList<>();

  /** A connection that only tests the path. It is in {@link #channels} too. */
  private @Nullable Channel probe;

  private int testedGroupId;
  private long responseNanos;
  private long waitStartNanos = NEVER;
  private long responsiveSinceNanos = NEVER;
  private int pongCount;
  private boolean isOverdue;
  private boolean hasReceivedMessage;

  NetworkPath(int nodeId, Clock clock, TunnelTable tunnels, Connector connector) {
    this.nodeId = nodeId;
    this.clock = clock;
    this.tunnels = tunnels;
    this.connector = connector;
  }

  Connection connect(int groupId, ConnectionHandler handler) {
    return openChannel(groupId, handler).connection;
  }

  private Channel openChannel(int groupId, ConnectionHandler handler) {
    if (findOpenChannel() == null) {
      awaitResponse(groupId);
    }
    Channel channel = new Channel(groupId, handler);
    channels.add(channel);
    return channel;
  }

  /** Returns whether the last {@link #checkResponse} found a ping or a handshake timed out. */
  boolean isOverdue() {
    return isOverdue;
  }

  /** Returns whether the path has answered, and in time, for {@code durationNanos} at least. */
  boolean isResponsiveFor(long durationNanos) {
    return clock.getActiveNanos() - responsiveSinceNanos >= durationNanos;
  }

  int getPongCount() {
    return pongCount;
  }

  /** Returns a group of the remote event loop from which a response was last expected. */
  int getTestedGroupId() {
    return testedGroupId;
  }

  /** Returns a connection that can carry a tunnel, or null. */
  @Nullable Connection findCarrier() {
    Channel channel = findOpenChannel();
    return channel != null && probe == null && !isOverdue && channel.connection.isOpen()
        ? channel.connection
        : null;
  }

  /**
   * Counts received messages as responses. A controller's announcements would make that invalid.
   */
  void recordTraffic() {
    if (hasReceivedMessage) {
      hasReceivedMessage = false;
      recordResponse();
    }
  }

  void checkResponse(long pingIntervalNanos, long timeoutNanos) {
    long nowNanos = clock.getActiveNanos();
    if (nowNanos - waitStartNanos >= timeoutNanos) {
      isOverdue = true;
      responsiveSinceNanos = NEVER;
    } else if (waitStartNanos == NEVER && nowNanos - responseNanos >= pingIntervalNanos) {
      Channel channel = findOpenChannel();
      if (channel != null) {
        awaitResponse(channel.groupId);
        channel.connection.send(new Ping());
      }
    }
  }

  void openProbe(int groupId) {
    if (probe == null) {
      probe = openChannel(groupId, new ProbeHandler());
    }
  }

  void closeProbe() {
    if (probe != null) {
      probe.connection.close();
    }
  }

  void closeConnections() {
    List.copyOf(channels).forEach(channel -> channel.connection.close());
  }

  private @Nullable Channel findOpenChannel() {
    for (Channel channel : channels) {
      if (channel.connection.isOpen()) {
        return channel;
      }
    }
    return null;
  }

  private void awaitResponse(int groupId) {
    if (waitStartNanos == NEVER) {
      waitStartNanos = clock.getActiveNanos();
      testedGroupId = groupId;
    }
  }

  /**
   * A node sends positions, and Raft requests on a shared connection, while it receives nothing.
   */
  private static boolean isUnsolicited(Message message) {
    return message instanceof PositionReport
        || (message instanceof RaftMessage
            && !(message instanceof RaftMessage.AppendResponse)
            && !(message instanceof RaftMessage.AppendBatchResponse)
            && !(message instanceof RaftMessage.HeartbeatResponse));
  }

  private void recordResponse() {
    responseNanos = clock.getActiveNanos();
    responsiveSinceNanos = Math.min(responsiveSinceNanos, responseNanos);
    waitStartNanos = NEVER;
    isOverdue = false;
  }

  /** The pong of a node that has taken over the address says nothing about this path. */
  private final class ProbeHandler implements ConnectionHandler {
    @Override
    public void onOpen(Connection opened) {
      NodeIdentity node = opened.getPeer().node();
      if (node == null || node.nodeId() != nodeId) {
        opened.close();
      }
    }

    @Override
    public void onMessage(Connection source, Message message) {}
  }

  /** Observes the events of one connection, and takes out those of the tunnels that it carries. */
  private final class Channel implements ConnectionHandler {
    final int groupId;
    final ConnectionHandler handler;
    final Connection connection;

    Channel(int groupId, ConnectionHandler handler) {
      this.groupId = groupId;
      this.handler = handler;
      connection = connector.connect(groupId, this);
    }

    @Override
    public void onOpen(Connection opened) {
      handler.onOpen(opened); // It closes a connection to the wrong cluster.

      if (opened instanceof Tunnel) {
        recordResponse();
      } else if (waitStartNanos != NEVER) {
        // A faulty link may complete handshakes and then carry nothing.
        opened.send(new Ping());
      }
    }

    @Override
    public void onMessage(Connection source, Message message) {
      hasReceivedMessage |= !isUnsolicited(message);
      if (message instanceof TunnelMessage tunnelMessage) {
        tunnels.handleMessage(source, tunnelMessage);
        return;
      }
      if (message instanceof Pong) {
        pongCount++;
        recordResponse();
      } else if (message instanceof PollResponse) {
        recordResponse(); // A loop that polls the controllers needs no ping beside that.
      }
      handler.onMessage(source, message);
    }

    @Override
    public void onClose(Connection closed, CloseReason reason, String detail) {
      channels.remove(this);
      if (equals(probe)) {
        probe = null;
      }
      if (reason == CloseReason.REJECTED) {
        recordResponse(); // A tunnel must not bypass the node's refusal.
      }
      tunnels.closeTunnels(closed);
      handler.onClose(closed, reason, detail);
    }
  }
}
