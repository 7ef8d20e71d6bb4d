package io.verdict.server.runtime;

import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageBatcher;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;

/**
 * Limits the packet rate between brokers and a shard's leader by delaying messages, so that those
 * for one connection share a packet. Below that rate it adds no delay.
 *
 * @param <B> collects the items that share a message
 */
public final class PacedSender<B extends MessageBatcher> {
  /** It binds only beyond 800 event loops of brokers, or 400 if a controller leads two shards. */
  private static final long MAX_INTERVAL_NANOS = 50_000_000;

  /** What waits for one connection: {@code messages}, and then the items in {@code batcher}. */
  private final class Queue {
    final List<Message> messages = new ArrayList<>();
    final B batcher = createBatcher.get();

    void closeBatch() {
      Message batch = batcher.takeMessage();
      if (batch != null) {
        messages.add(batch);
      }
    }
  }

  private final EventLoop loop;
  private final IntToLongFunction computeIntervalNanos;
  private final Supplier<B> createBatcher;
  private final Map<Connection, Queue> queues = new LinkedHashMap<>();

  /** They keep the capacity of their arrays. */
  private final ArrayDeque<Queue> spareQueues = new ArrayDeque<>();

  private long nextFlushNanos;

  /**
   * Creates a sender.
   *
   * @param computeIntervalNanos maps the connection count of one flush to the time until the next
   */
  public PacedSender(
      EventLoop loop, Supplier<B> createBatcher, IntToLongFunction computeIntervalNanos) {
    this.createBatcher = createBatcher;
    this.loop = loop;
    this.computeIntervalNanos = computeIntervalNanos;
    nextFlushNanos = loop.getMonotonicNanos();
  }

  public void sendMessage(Connection connection, Message message) {
    Queue queue = openQueue(connection);
    queue.closeBatch();
    queue.messages.add(message);
  }

  /** Returns the batcher to which the caller adds one item for {@code connection}. */
  public B openBatch(Connection connection) {
    Queue queue = openQueue(connection);
    if (queue.batcher.isFull()) {
      queue.closeBatch();
    }
    return queue.batcher;
  }

  private Queue openQueue(Connection connection) {
    Queue queue = queues.get(connection);
    if (queue == null) {
      if (queues.isEmpty()) {
        scheduleFlush();
      }
      queue = spareQueues.isEmpty() ? new Queue() : spareQueues.pop();
      queues.put(connection, queue);
    }
    return queue;
  }

  private void scheduleFlush() {
    long delayNanos = nextFlushNanos - loop.getMonotonicNanos();
    if (delayNanos > 0) {
      loop.schedule(delayNanos, this::flushQueues);
    } else {
      loop.runBeforeFlush(this::flushQueues);
    }
  }

  private void flushQueues() {
    queues.forEach(
        (connection, queue) -> {
          queue.closeBatch();
          queue.messages.forEach(connection::send);
          queue.messages.clear();
          spareQueues.push(queue);
        });
    long intervalNanos =
        Math.min(computeIntervalNanos.applyAsLong(queues.size()), MAX_INTERVAL_NANOS);
    // A paced loop runs timers late. Without this credit it could flush only every second
    // iteration.
    nextFlushNanos =
        Math.max(nextFlushNanos, loop.getMonotonicNanos() - intervalNanos / 2) + intervalNanos;
    queues.clear();
  }
}
