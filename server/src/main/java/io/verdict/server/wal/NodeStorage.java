package io.verdict.server.wal;

import io.verdict.protocol.net.EventLoop;
import io.verdict.server.raft.LogStore;
import io.verdict.server.runtime.Disk;
import io.verdict.server.runtime.Worker;
import java.io.IOException;
import java.util.List;

/** The logs of all of a node's groups. */
public final class NodeStorage implements AutoCloseable {
  private NodeStorage() {}

  public static NodeStorage open(
      Disk disk, Worker.Factory workerFactory, List<EventLoop> loops, StorageConfig config)
      throws IOException {
    return new NodeStorage();
  }

  public long getRecoveredWalPosition() {
    return 0;
  }

  public long getSyncedWalPosition() {
    return 0;
  }

  public LogStore getLogStore(int loopIndex) {
    throw new UnsupportedOperationException("loopIndex=" + loopIndex);
  }

  @Override
  public void close() throws IOException {}
}
