package io.verdict.server.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.message.GatewayMessage.ClientClosed;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.server.runtime.MemoryBudget;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Holds a gateway's messages while their connection is above its watermark, because heartbeats
 * share that connection. If paced, it also delays them, so that they share packets. A request above
 * the limits is dropped, and its producer resends it. Nobody resends a close, so none is dropped.
 */
final class ForwardingQueues {
  /** Bounds the delay of a message. */
  private static final int MAX_CONNECTION_BYTES = 16 << 20;

  private static final int MESSAGE_OVERHEAD_BYTES = 128;

  /** All connections share the message itself. */
  private static final int QUEUED_CLOSE_BYTES = 32;

  /** More than the producers that can be connected to one node by default. */
  static final int MAX_QUEUED_CLOSE_COUNT = 65_536;

  private static final long BACKLOG_POLL_NANOS = MILLISECONDS.toNanos(1);

  /** 3,000 packets per second, if paced. */
  private static final long PACKET_INTERVAL_NANOS = 333_000;

  private static final long MAX_PACING_NANOS = MILLISECONDS.toNanos(10);

  private record QueuedMessage(Message message, int sizeBytes) {}

  private static final class Backlog {
    final ArrayDeque<QueuedMessage> messages = new ArrayDeque<>(0);

    /** One paused node must leave room for the others. */
    final MemoryBudget budget;

    int closeCount;

    Backlog(MemoryBudget nodeBudget) {
      budget = MemoryBudget.createFairShare(MAX_CONNECTION_BYTES, nodeBudget);
    }
  }

  private final EventLoop loop;
  private final MemoryBudget budget;

  /** Has every connection that has carried a message. */
  private final Map<Connection, Backlog> backlogs = new LinkedHashMap<>();

  private boolean isPaced;
  private boolean isDrainScheduled;
  private long nextDrainNanos;

  ForwardingQueues(EventLoop loop, MemoryBudget nodeBudget) {
    budget = new MemoryBudget(Long.MAX_VALUE, nodeBudget);
    this.loop = loop;
    nextDrainNanos = loop.getMonotonicNanos();
  }

  void setPaced(boolean isPaced) {
    this.isPaced = isPaced;
  }

  void sendMessage(Connection connection, Message message, int payloadBytes) {
    Backlog backlog = backlogs.get(connection);
    if (backlog == null) {
      backlog = new Backlog(budget);
      backlogs.put(connection, backlog);
    }
    int sizeBytes = payloadBytes + MESSAGE_OVERHEAD_BYTES;
    if (canSendDirectly(connection, backlog)) {
      connection.send(message);
    } else if (backlog.budget.tryReserveBytes(sizeBytes)) {
      backlog.messages.add(new QueuedMessage(message, sizeBytes));
      scheduleDrain();
    }
  }

  /**
   * Only this message, or the close of its connection, frees the receiver's state of a producer.
   */
  void sendToAll(ClientClosed closed) {
    backlogs.forEach(
        (connection, backlog) -> {
          if (canSendDirectly(connection, backlog)) {
            connection.send(closed);
          } else if (backlog.closeCount < MAX_QUEUED_CLOSE_COUNT) {
            backlog.closeCount++;
            backlog.budget.reserveBytes(QUEUED_CLOSE_BYTES);
            backlog.messages.add(new QueuedMessage(closed, QUEUED_CLOSE_BYTES));
          } else {
            connection.close();
          }
        });
    scheduleDrain();
  }

  private boolean canSendDirectly(Connection connection, Backlog backlog) {
    return !isPaced && backlog.messages.isEmpty() && connection.isWritable();
  }

  void removeConnection(Connection connection) {
    Backlog backlog = backlogs.remove(connection);
    if (backlog != null) {
      backlog.budget.close();
    }
  }

  private void scheduleDrain() {
    if (!isDrainScheduled && budget.getUsedBytes() > 0) {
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
        loop.getMonotonicNanos()
            + Math.max(pacingNanos, budget.getUsedBytes() > 0 ? BACKLOG_POLL_NANOS : 0);
    scheduleDrain();
  }

  /** Returns whether it has sent anything. */
  private boolean drainBacklog(Connection connection, Backlog backlog) {
    int initialCount = backlog.messages.size();
    while (!backlog.messages.isEmpty() && connection.isWritable()) {
      QueuedMessage queued = backlog.messages.removeFirst();
      backlog.budget.releaseBytes(queued.sizeBytes());
      backlog.closeCount -= queued.message() instanceof ClientClosed ? 1 : 0;
      connection.send(queued.message());
    }
    return backlog.messages.size() < initialCount;
  }
}
