package io.verdict.server.raft;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.NodeIdentity;

/**
 * The identity under which a replica votes and acknowledges. Every way to lose a log changes it, so
 * a replica never answers for promises that it has forgotten.
 *
 * @param generation {@link #FOUNDING_GENERATION}, or random for a replica that was created later
 */
public record Member(int nodeId, long directoryId, long generation) {
  public static final long FOUNDING_GENERATION = 0;

  public static Member createFounder(ReplicaId id) {
    return new Member(id.nodeId(), id.directoryId(), FOUNDING_GENERATION);
  }

  public static Member createFromPeer(Connection connection, long generation) {
    NodeIdentity node = requireNonNull(connection.getPeer().node());
    return new Member(node.nodeId(), node.directoryId(), generation);
  }
}
