package io.verdict.server.coordinator.decision;

import io.verdict.protocol.message.CoordinatorMessage.ForwardedResponse;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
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
    Connection relay, @Nullable String clientPrincipal, long requesterId) implements Connection {

  @Override
  public void send(Message message) {
    // The relay decodes the response, and encodes it again for its requester.
    relay.send(
        new ForwardedResponse(
            requesterId, MessageCodec.INSTANCE.encode(message, relay.getPeer().wireVersion())));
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
        : new Peer(null, clientPrincipal, peer.loopIndex(), peer.loopCount(), Versions.OLDEST);
  }

  @Override
  public long getLastReceiveNanos() {
    return relay.getLastReceiveNanos();
  }

  /** Does nothing, because other requesters share the relay's connection. */
  @Override
  public void close() {}
}
