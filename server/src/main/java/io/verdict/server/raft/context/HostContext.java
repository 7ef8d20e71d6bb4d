package io.verdict.server.raft.context;

import io.verdict.protocol.message.RaftMessage;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.ReplicationTiming;
import io.verdict.server.raft.LogStore;
import io.verdict.server.raft.RaftConfig;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The clock, storage and connections that the replicas of one event loop share. */
public interface HostContext {
  long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  int getNodeId();

  long getNowNanos();

  EventLoop getLoop();

  LogStore getStore();

  ReplicationTiming getTiming();

  RaftConfig getConfig();

  @Nullable Connection getOpenConnection(int nodeId, int groupId);

  /**
   * Returns the open connection for a group's appends and probes, or null. An elected group shares
   * none, since its followers campaign when the leader's connection closes.
   */
  @Nullable Connection getAppendConnection(int nodeId, int groupId);

  /** Sends {@code message} if a connection is open. The caller resends it if necessary. */
  void sendToNode(int nodeId, int groupId, RaftMessage message);
}
