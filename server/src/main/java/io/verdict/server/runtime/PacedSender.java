package io.verdict.server.runtime;

import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;

/**
 * Limits the packet rate between brokers and a shard's leader by delaying messages, so that those
 * for one connection share a packet. Below that rate it adds no delay.
 */
public final class PacedSender {
  private static final long MAX_INTERVAL_NANOS = 20_000_000;

  private record QueuedMessage(Connection connection, Message message) {}

  private final EventLoop loop;
  private final IntToLongFunction computeIntervalNanos;
  private final List<QueuedMessage> queue = new ArrayList<>();
  private final Set<Connection> flushedConnections = new HashSet<>();
  private long nextFlushNanos;

  /**
   * Creates a sender.
   *
   * @param computeIntervalNanos maps the connection count of one flush to the time until the next
   */
  public PacedSender(EventLoop loop, IntToLongFunction computeIntervalNanos) {
    this.loop = loop;
    this.computeIntervalNanos = computeIntervalNanos;
    nextFlushNanos = loop.getMonotonicNanos();
  }

  public void sendMessage(Connection connection, Message message) {
    if (queue.isEmpty()) {
      long delayNanos = nextFlushNanos - loop.getMonotonicNanos();
      if (delayNanos > 0) {
        loop.schedule(delayNanos, this::flushQueue);
      } else {
        loop.runBeforeFlush(this::flushQueue);
      }
    }
    queue.add(new QueuedMessage(connection, message));
  }

  private void flushQueue() {
    for (QueuedMessage queued : queue) {
      queued.connection().send(queued.message());
      flushedConnections.add(queued.connection());
    }
    long intervalNanos =
        Math.min(computeIntervalNanos.applyAsLong(flushedConnections.size()), MAX_INTERVAL_NANOS);
    // A paced loop runs timers late. Without this credit it could flush only every second
    // iteration.
    nextFlushNanos =
        Math.max(nextFlushNanos, loop.getMonotonicNanos() - intervalNanos / 2) + intervalNanos;
    queue.clear();
    flushedConnections.clear();
  }
}
