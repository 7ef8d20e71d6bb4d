package io.verdict.server.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Holds a gateway's messages while their connection is above its watermark, because heartbeats
 * share that connection. If paced, it also delays them, so that they share packets. A message above
 * the limits is dropped, and its producer resends it.
 */
final class ForwardingQueues {
  private static final int MAX_TOTAL_BYTES = 32 << 20;

  /** One paused node must leave room for the others. */
  private static final int MAX_CONNECTION_BYTES = MAX_TOTAL_BYTES / 2;

  private static final int MESSAGE_OVERHEAD_BYTES = 64;
  private static final long BACKLOG_POLL_NANOS = MILLISECONDS.toNanos(1);

  /** 3,000 packets per second, if paced. */
  private static final long PACKET_INTERVAL_NANOS = 333_000;

  private static final long MAX_PACING_NANOS = MILLISECONDS.toNanos(10);

  private record QueuedMessage(Message message, int sizeBytes) {}

  private static final class Backlog {
    final ArrayDeque<QueuedMessage> messages = new ArrayDeque<>(0);
    int sizeBytes;
  }

  private final EventLoop loop;

  /** Has every connection that has carried a message. */
  private final Map<Connection, Backlog> backlogs = new LinkedHashMap<>();

  private int totalBytes;
  private boolean isPaced;
  private boolean isDrainScheduled;
  private long nextDrainNanos;

  ForwardingQueues(EventLoop loop) {
    this.loop = loop;
    nextDrainNanos = loop.getMonotonicNanos();
  }

  void setPaced(boolean isPaced) {
    this.isPaced = isPaced;
  }

  void sendMessage(Connection connection, Message message, int payloadBytes) {
    Backlog backlog = backlogs.computeIfAbsent(connection, unused -> new Backlog());
    if (!isPaced && backlog.sizeBytes == 0 && connection.isWritable()) {
      connection.send(message);
    } else if (backlog.sizeBytes < MAX_CONNECTION_BYTES && totalBytes < MAX_TOTAL_BYTES) {
      int sizeBytes = payloadBytes + MESSAGE_OVERHEAD_BYTES;
      backlog.messages.add(new QueuedMessage(message, sizeBytes));
      addBytes(backlog, sizeBytes);
      scheduleDrain();
    }
  }

  void sendToAll(Message message) {
    for (Connection connection : backlogs.keySet()) {
      sendMessage(connection, message, 0);
    }
  }

  void removeConnection(Connection connection) {
    Backlog backlog = backlogs.remove(connection);
    if (backlog != null) {
      totalBytes -= backlog.sizeBytes;
    }
  }

  private void scheduleDrain() {
    if (!isDrainScheduled && totalBytes > 0) {
      isDrainScheduled = true;
      long delayNanos = nextDrainNanos - loop.getMonotonicNanos();
      if (delayNanos > 0) {
        loop.schedule(delayNanos, this::drainBacklogs);
      } else {
        loop.runBeforeFlush(this::drainBacklogs);
      }
    }
  }

  private void drainBacklogs() {
    isDrainScheduled = false;
    int packetCount = 0;
    for (Map.Entry<Connection, Backlog> entry : backlogs.entrySet()) {
      packetCount += drainBacklog(entry.getKey(), entry.getValue()) ? 1 : 0;
    }
    long pacingNanos =
        isPaced ? Math.min(packetCount * PACKET_INTERVAL_NANOS, MAX_PACING_NANOS) : 0;
    nextDrainNanos =
        loop.getMonotonicNanos() + Math.max(pacingNanos, totalBytes > 0 ? BACKLOG_POLL_NANOS : 0);
    scheduleDrain();
  }

  /** Returns whether it has sent anything. */
  private boolean drainBacklog(Connection connection, Backlog backlog) {
    int initialBytes = backlog.sizeBytes;
    while (backlog.sizeBytes > 0 && connection.isWritable()) {
      QueuedMessage queued = backlog.messages.removeFirst();
      addBytes(backlog, -queued.sizeBytes());
      connection.send(queued.message());
    }
    return backlog.sizeBytes < initialBytes;
  }

  private void addBytes(Backlog backlog, int byteCount) {
    backlog.sizeBytes += byteCount;
    totalBytes += byteCount;
  }
}
