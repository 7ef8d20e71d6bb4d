package io.verdict.server.coordinator.decision;

import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.net.Versions;
import org.jspecify.annotations.Nullable;

/**
 * The leader's end of the path to one requester, through the node at {@code relay}.
 *
 * @param clientPrincipal null if the requester is a node
 */
public record RelayedConnection(
    Connection relay, @Nullable String clientPrincipal, long requesterId, ResponseSender sender)
    implements Connection {
  /** Wraps a response for the relay. One instance serves all requests, so that paths are equal. */
  public interface ResponseSender {
    void sendResponse(Connection relay, long requesterId, Message response);
  }

  @Override
  public void send(Message message) {
    sender.sendResponse(relay, requesterId, message);
  }

  @Override
  public boolean isOpen() {
    return relay.isOpen();
  }

  @Override
  public boolean isWritable() {
    return relay.isWritable();
  }

  /** A client must not acquire the permissions of the node that relays its request. */
  @Override
  public Peer getPeer() {
    Peer peer = relay.getPeer();
    return clientPrincipal == null
        ? peer
        : new Peer(null, clientPrincipal, peer.loopIndex(), peer.loopCount(), Versions.V1);
  }

  @Override
  public long getLastReceiveNanos() {
    return relay.getLastReceiveNanos();
  }

  /** Does nothing, because other requesters share the relay's connection. */
  @Override
  public void close() {}
}
