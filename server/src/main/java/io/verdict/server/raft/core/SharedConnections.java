package io.verdict.server.raft.core;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Peer;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets two event loops replicate in both directions over the connection that the node with the
 * lower id has opened, so that one's appends share packets with its responses to the other's.
 */
final class SharedConnections {
  private final int localNodeId;
  private final Map<Peer, Connection> connectionsByPeer = new HashMap<>();

  SharedConnections(int localNodeId) {
    this.localNodeId = localNodeId;
  }

  /** A heartbeat identifies the connection that a peer monitors, and reopens when it fails. */
  void recordHeartbeat(Connection connection) {
    Peer peer = connection.getPeer();
    if (requireNonNull(peer.node()).nodeId() < localNodeId && connection.isOpen()) {
      Connection previous = connectionsByPeer.put(peer, connection);
      if (previous != null && !previous.equals(connection)) {
        previous.close(); // The peer has closed it, but a failed link does not report that.
      }
    }
  }

  void removeConnection(Connection connection) {
    connectionsByPeer.values().remove(connection);
  }

  /** Returns the connection to use for the remote end of {@code ownConnection}, which is open. */
  Connection selectConnection(Connection ownConnection) {
    Connection shared = connectionsByPeer.get(ownConnection.getPeer());
    return shared != null && shared.isOpen() ? shared : ownConnection;
  }
}
