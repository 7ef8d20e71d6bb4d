package io.verdict.protocol.net;

import io.verdict.protocol.message.Message;

/**
 * An ordered stream of messages between two event loops. When it closes, any suffix of the sent
 * messages may be lost. It is confined to its event loop and has identity equality, with a hash
 * code that is deterministic in the simulator.
 */
public interface Connection {
  /**
   * Encodes {@code message} now and writes it at the end of the iteration. Messages sent before the
   * handshake completes are queued; messages sent after the connection closed are dropped.
   */
  void send(Message message);

  /** Returns whether the handshake has completed and the connection has not closed. */
  boolean isOpen();

  /** Returns false while the send buffer is above its high watermark; bulk senders then wait. */
  boolean isWritable();

  /** Returns the remote end. It is available from {@link ConnectionHandler#onOpen} on. */
  Peer getPeer();

  /** Returns whether the connection is open and may carry the messages of {@code wireVersion}. */
  default boolean supportsVersion(int wireVersion) {
    return isOpen() && getPeer().wireVersion() >= wireVersion;
  }

  /** Returns whether this node needs its remaining client connections for essential ones. */
  default boolean hasScarceClientSlots() {
    return false;
  }

  /** Returns {@link Clock#getActiveNanos} at the time when bytes last arrived. */
  long getLastReceiveNanos();

  /**
   * Returns {@link Clock#getActiveNanos} at the time when a node last reported that it is slowly
   * receiving this client's messages, or {@link Long#MIN_VALUE}.
   */
  default long getLastProgressNanos() {
    return Long.MIN_VALUE;
  }

  /** Writes the buffered messages and closes; {@link ConnectionHandler#onClose} follows later. */
  void close();
}
