package io.verdict.protocol.routing;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.codec.MalformedDataException;
import io.verdict.protocol.message.ControllerMessage.ProtocolError;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.message.TunnelMessage;
import io.verdict.protocol.message.TunnelMessage.CloseTunnel;
import io.verdict.protocol.message.TunnelMessage.TunnelData;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.net.TransportRules;
import org.jspecify.annotations.Nullable;

/** One end of a connection whose messages travel inside another connection, its carrier. */
final class Tunnel implements Connection {
  /** Leaves room for the other fields of {@link TunnelData}. */
  private static final int ENVELOPE_BYTES = 32;

  private final EventLoop loop;
  private final Connection carrier;
  private final long id;
  private final ConnectionHandler handler;
  private final Runnable closeListener;
  private @Nullable Peer peer;
  private long lastReceiveNanos;
  private boolean closed;

  Tunnel(
      EventLoop loop,
      Connection carrier,
      long id,
      ConnectionHandler handler,
      Runnable closeListener) {
    this.loop = loop;
    this.carrier = carrier;
    this.id = id;
    this.handler = handler;
    this.closeListener = closeListener;
  }

  long getId() {
    return id;
  }

  void completeHandshake(Peer remote) {
    if (peer == null && !closed) {
      peer = remote;
      lastReceiveNanos = loop.getActiveNanos();
      handler.onOpen(this);
    }
  }

  void receiveMessage(byte[] encoded) {
    Message message;
    try {
      message = MessageCodec.INSTANCE.decode(encoded);
    } catch (MalformedDataException exception) {
      closeTunnel(CloseReason.LOST, "malformed message in a tunnel: " + exception.getMessage());
      return;
    }
    lastReceiveNanos = loop.getActiveNanos();
    if (message instanceof ProtocolError error) {
      closeTunnel(CloseReason.LOST, error.detail());
    } else if (peer == null
        || message instanceof TunnelMessage
        || !TransportRules.isPermitted(peer, message)) {
      closeTunnel(
          CloseReason.LOST, message.getClass().getSimpleName() + " is not permitted in the tunnel");
    } else {
      handler.onMessage(this, message);
    }
  }

  void closeTunnel(CloseReason reason, String detail) {
    if (!closed) {
      closed = true;
      closeListener.run();
      carrier.send(new CloseTunnel(id));
      loop.execute(() -> handler.onClose(this, reason, detail));
    }
  }

  @Override
  public void send(Message message) {
    if (closed || !carrier.isOpen()) {
      return;
    }
    // The carrier's other end decodes the message. A relay encodes it again for the next hop.
    int wireVersion = carrier.getPeer().wireVersion();
    byte[] encoded = MessageCodec.INSTANCE.encode(message, wireVersion);
    if (encoded.length + ENVELOPE_BYTES > TransportRules.getMaxMessageBytes(wireVersion)) {
      closeTunnel(CloseReason.LOST, "a message of " + encoded.length + " bytes exceeds a tunnel");
    } else if (peer != null && peer.node() == null && !carrier.isWritable()) {
      // Responses to a client must not overflow a carrier that nodes share.
      closeTunnel(CloseReason.LOST, "the tunnel's carrier is congested");
    } else {
      carrier.send(new TunnelData(id, encoded));
    }
  }

  @Override
  public boolean isOpen() {
    return peer != null && !closed;
  }

  @Override
  public boolean isWritable() {
    return !closed && carrier.isWritable();
  }

  @Override
  public Peer getPeer() {
    return requireNonNull(peer);
  }

  @Override
  public long getLastReceiveNanos() {
    return lastReceiveNanos;
  }

  @Override
  public void close() {
    closeTunnel(CloseReason.LOCAL, "closed by this end");
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }

  @Override
  public int hashCode() {
    return 31 * carrier.hashCode() + Long.hashCode(id);
  }
}
