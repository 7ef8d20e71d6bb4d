package io.verdict.server.raft.core;

import io.verdict.protocol.message.RaftMessage.Append;
import io.verdict.protocol.message.RaftMessage.Heartbeat;
import io.verdict.protocol.message.RaftMessage.HeartbeatResponse;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Versions;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The liveness and flow control of one connection, shared by all groups that replicate over it. */
public final class PeerLink {

  private final Connection connection;
  private final RaftHost host;
  private final Set<Replicator> replicators = new LinkedHashSet<>();
  private final Set<Replicator> blockedReplicators = new LinkedHashSet<>();

  /** Null if the peer's release has no batches. */
  private final @Nullable AppendBatcher batcher;

  private long inFlightBytes;
  private long witnessedPosition;

  /** Set by every response and cleared by every poll, so that responses read no clock. */
  private boolean responded;

  private boolean alive = true;
  private boolean diskStalled;
  private boolean diskFull;
  private long lastResponseNanos;
  private long nextHeartbeatNanos;
  private long healthySinceNanos;

  PeerLink(RaftHost host, Connection connection, boolean diskFull) {
    this.diskFull = diskFull;
    this.host = host;
    this.connection = connection;
    batcher =
        connection.supportsVersion(Versions.V4)
            ? new AppendBatcher(host.getLoop(), connection)
            : null;
    lastResponseNanos = host.getNowNanos();
    healthySinceNanos = lastResponseNanos;
  }

  public Connection getConnection() {
    return connection;
  }

  @Nullable AppendBatcher getBatcher() {
    return batcher;
  }

  void sendAppend(Append append) {
    if (batcher != null) {
      batcher.sendBatch();
    }
    connection.send(append);
  }

  boolean isAlive() {
    return alive;
  }

  boolean isDiskFull() {
    return diskFull;
  }

  boolean isHealthy() {
    return alive && !diskStalled && !diskFull;
  }

  public long getHealthySinceNanos() {
    return healthySinceNanos;
  }

  boolean isUnused() {
    return replicators.isEmpty();
  }

  void addReplicator(Replicator replicator) {
    replicators.add(replicator);
  }

  void removeReplicator(Replicator replicator) {
    replicators.remove(replicator);
    blockedReplicators.remove(replicator);
  }

  boolean hasCapacity() {
    return inFlightBytes < host.getConfig().maxConnectionInFlightBytes() && connection.isWritable();
  }

  /** Catch-up leaves half of the capacity to the groups that are up to date. */
  boolean hasCatchUpCapacity() {
    return inFlightBytes < host.getConfig().maxConnectionInFlightBytes() / 2
        && connection.isWritable();
  }

  void addInFlightBytes(long deltaBytes) {
    inFlightBytes += deltaBytes;
  }

  void waitForCapacity(Replicator replicator) {
    blockedReplicators.add(replicator);
  }

  /** Gives free capacity to the groups that have waited longest. */
  void resumeBlockedReplicators() {
    while (!blockedReplicators.isEmpty() && hasCapacity()) {
      Replicator replicator = blockedReplicators.iterator().next();
      blockedReplicators.remove(replicator);
      replicator.sendPending(false);
    }
  }

  void recordResponse(long walPosition) {
    responded = true;
    alive = true;
    if (walPosition > witnessedPosition) {
      witnessedPosition = walPosition;
      host.recordPosition(connection, walPosition);
    }
  }

  void handleHeartbeatResponse(HeartbeatResponse response) {
    recordResponse(response.walPosition());
    diskStalled = response.diskStalled();
    diskFull = response.diskFull();
  }

  void poll(long nowNanos) {
    if (responded) {
      responded = false;
      lastResponseNanos = nowNanos;
    }
    long silenceNanos = nowNanos - lastResponseNanos;
    alive = silenceNanos < host.getTiming().getContactTimeoutNanos();
    if (!isHealthy()) {
      healthySinceNanos = nowNanos;
    }
    if (silenceNanos >= host.getTiming().getReconnectTimeoutNanos()) {
      connection.close();
    } else if (nowNanos >= nextHeartbeatNanos && !host.getPeerMonitor().isProbing(connection)) {
      nextHeartbeatNanos = nowNanos + host.getTiming().getRetryDelayNanos();
      connection.send(new Heartbeat(host.getStore().getSyncedWalPosition()));
    }
    resumeBlockedReplicators();
  }

  void moveReplicatorsToSharedLink() {
    List.copyOf(replicators).forEach(Replicator::moveToSharedLink);
  }

  void handleClose() {
    for (Replicator replicator : List.copyOf(replicators)) {
      replicator.handleConnectionLoss();
    }
  }
}
