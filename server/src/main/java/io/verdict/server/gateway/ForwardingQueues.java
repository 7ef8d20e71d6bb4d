package io.verdict.server.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.message.GatewayMessage.ClientRequest;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Holds a gateway's requests while their leader's connection is above its watermark, because
 * heartbeats share that connection. A request above the limits is dropped, and its producer resends
 * it.
 */
final class ForwardingQueues {
  private static final int MAX_TOTAL_BYTES = 32 << 20;

  /** One paused leader must leave room for the others. */
  private static final int MAX_LEADER_BYTES = MAX_TOTAL_BYTES / 2;

  private static final int REQUEST_OVERHEAD_BYTES = 64;
  private static final long DRAIN_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  private static final class Backlog {
    final ArrayDeque<ClientRequest> requests = new ArrayDeque<>(0);
    int sizeBytes;
  }

  private final EventLoop loop;

  /** Has every connection that has carried a request. */
  private final Map<Connection, Backlog> backlogs = new LinkedHashMap<>();

  private int totalBytes;
  private boolean isDrainScheduled;

  ForwardingQueues(EventLoop loop) {
    this.loop = loop;
  }

  void sendRequest(Connection leader, ClientRequest request) {
    Backlog backlog = backlogs.computeIfAbsent(leader, unused -> new Backlog());
    if (backlog.sizeBytes == 0 && leader.isWritable()) {
      leader.send(request);
    } else if (backlog.sizeBytes < MAX_LEADER_BYTES && totalBytes < MAX_TOTAL_BYTES) {
      backlog.requests.add(request);
      addBytes(backlog, getSizeBytes(request));
      scheduleDrain();
    }
  }

  void sendToAllLeaders(Message message) {
    for (Connection leader : backlogs.keySet()) {
      if (leader.isWritable()) {
        leader.send(message);
      }
    }
  }

  void removeLeader(Connection leader) {
    Backlog backlog = backlogs.remove(leader);
    if (backlog != null) {
      totalBytes -= backlog.sizeBytes;
    }
  }

  private void scheduleDrain() {
    if (!isDrainScheduled && totalBytes > 0) {
      isDrainScheduled = true;
      loop.schedule(DRAIN_INTERVAL_NANOS, this::drainBacklogs);
    }
  }

  private void drainBacklogs() {
    isDrainScheduled = false;
    backlogs.forEach(
        (leader, backlog) -> {
          while (backlog.sizeBytes > 0 && leader.isWritable()) {
            ClientRequest request = backlog.requests.removeFirst();
            addBytes(backlog, -getSizeBytes(request));
            leader.send(request);
          }
        });
    scheduleDrain();
  }

  private void addBytes(Backlog backlog, int byteCount) {
    backlog.sizeBytes += byteCount;
    totalBytes += byteCount;
  }

  private static int getSizeBytes(ClientRequest request) {
    return request.message().length + REQUEST_OVERHEAD_BYTES;
  }
}
