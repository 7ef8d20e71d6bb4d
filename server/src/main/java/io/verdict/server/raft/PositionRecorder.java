package io.verdict.server.raft;

import io.verdict.protocol.net.Connection;

/** Remembers the WAL positions that other nodes report, to detect a disk that was rolled back. */
@FunctionalInterface
public interface PositionRecorder {
  /** Records that the node at the other end of {@code connection} has synced {@code position}. */
  void recordPosition(Connection connection, long position);
}
