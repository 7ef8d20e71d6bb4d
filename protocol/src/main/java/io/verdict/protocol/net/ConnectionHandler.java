package io.verdict.protocol.net;

import io.verdict.protocol.message.Message;

/** Receives the events of connections, on their event loop. */
public interface ConnectionHandler {
  default void onOpen(Connection connection) {}

  void onMessage(Connection connection, Message message);

  /** Called exactly once per connection, also for one that never opened. */
  default void onClose(Connection connection, CloseReason reason, String detail) {}

  /** Why a connection closed. */
  enum CloseReason {
    /** Nothing listens at the address, which is evidence that the process is down. */
    REFUSED,
    /** The handshake failed: wire version, cluster id or authentication. */
    REJECTED,
    /** The remote end closed or reset it, the connect timed out, or its input was malformed. */
    LOST,
    /** This end called {@link Connection#close}. */
    LOCAL
  }
}
