package io.verdict.protocol.net;

import io.verdict.protocol.security.CertificateStatus;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The event loops and listeners of one node or client. Any thread may call its methods. */
public interface Network extends AutoCloseable {
  /** The largest encoded message that every wire version carries; see {@link TransportRules}. */
  int MAX_MESSAGE_BYTES = 16 << 20;

  List<EventLoop> getLoops();

  /** Sets the identity presented in later handshakes. Clients have none, which is the default. */
  void setLocalIdentity(@Nullable NodeIdentity identity);

  /** Sets the listener, called on any thread, for nodes of another cluster that are rejected. */
  void setForeignNodeListener(Consumer<NodeIdentity> listener);

  /**
   * Accepts connections at {@code address} until the result is closed, which leaves accepted
   * connections open.
   *
   * @param handlerForLoop maps a loop index to its handler; called on that loop, per connection
   * @throws IOException if {@code address} cannot be bound
   */
  Closeable listen(Address address, IntFunction<ConnectionHandler> handlerForLoop)
      throws IOException;

  /** Returns null unless this is a node with TLS. */
  default @Nullable CertificateStatus getCertificateStatus() {
    return null;
  }

  /** Closes all listeners and connections, without calling handlers, and stops the loops. */
  @Override
  void close();
}
