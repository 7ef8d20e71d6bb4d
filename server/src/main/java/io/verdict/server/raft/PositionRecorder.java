package io.verdict.server.raft;

import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.NodeIdentity;
import org.jspecify.annotations.Nullable;

/** Remembers the WAL positions that other nodes report, to detect a disk that was rolled back. */
@FunctionalInterface
public interface PositionRecorder {
  /** Records that the node at the other end of {@code connection} has synced {@code position}. */
  void recordPosition(Connection connection, long position);

  /** Returns the latest run of {@code nodeId} since a startup check, unless it has exited. */
  default @Nullable NodeIdentity findStartedRun(int nodeId) {
    return null;
  }
}
