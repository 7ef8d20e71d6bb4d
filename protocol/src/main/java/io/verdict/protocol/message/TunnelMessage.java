package io.verdict.protocol.message;

import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.net.Peer;

/**
 * Carries a connection through a relay node. It consists of two tunnels, from the origin to the
 * relay and from the relay to the target, whose ids are chosen by the end that opens them.
 */
public sealed interface TunnelMessage extends Message {
  /** Asks the relay to connect to the loop of {@code targetId} that owns {@code groupId}. */
  @Tag(1)
  record OpenTunnel(long tunnelId, int targetId, int groupId) implements TunnelMessage {}

  /** Asks the target to accept a connection from {@code origin}, which the relay authenticated. */
  @Tag(2)
  record AcceptTunnel(long tunnelId, Peer origin) implements TunnelMessage, NodeOnly {}

  /** Answers {@link OpenTunnel} and {@link AcceptTunnel}. */
  @Tag(3)
  record TunnelOpened(long tunnelId, Peer target) implements TunnelMessage, NodeOnly {}

  /** Carries one encoded message, in either direction. */
  @Tag(4)
  record TunnelData(long tunnelId, byte[] message) implements TunnelMessage {}

  /** Closes or refuses a tunnel, in either direction. */
  @Tag(5)
  record CloseTunnel(long tunnelId) implements TunnelMessage {}
}
