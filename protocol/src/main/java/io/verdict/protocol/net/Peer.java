package io.verdict.protocol.net;

import org.jspecify.annotations.Nullable;

/**
 * The remote end of a connection, as established by the handshake.
 *
 * @param node the remote node, or null for a client
 * @param principal the authenticated name, or {@link #ANONYMOUS}
 * @param loopIndex the remote event loop that owns the connection
 * @param loopCount the number of event loops of the remote process
 * @param wireVersion the highest of {@link Versions} that both ends support
 */
public record Peer(
    @Nullable NodeIdentity node, String principal, int loopIndex, int loopCount, int wireVersion) {
  public static final String ANONYMOUS = "User:ANONYMOUS";

  /** Describes an end that runs this release. */
  public Peer(@Nullable NodeIdentity node, String principal, int loopIndex, int loopCount) {
    this(node, principal, loopIndex, loopCount, Versions.LATEST);
  }
}
