package io.verdict.server.runtime;

import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.message.GatewayMessage.RetriableWrite;
import io.verdict.protocol.message.GatewayMessage.VotingWrite;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.runtime.Prefetcher;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds native producers' writes, in order, until the event loop's next tick. The writes of one
 * tick then share every later packet and fsync without waiting again. See
 * journal/decisions/write-ticks.md.
 */
final class TickQueue {
  /** More writes would share nothing further. */
  static final int MAX_HELD_BYTES = 1 << 20;

  /** The cost of a larger write is that of its bytes, which a tick does not reduce. */
  static final int MAX_COUNTED_BYTES = 8 << 10;

  private static final int WRITE_OVERHEAD_BYTES = 256;

  private final EventLoop loop;
  private final BiConsumer<Connection, Message> handler;
  private final Consumer<List<Write>> prefetcher;
  private final List<Connection> connections = new ArrayList<>();
  private final List<Message> messages = new ArrayList<>();

  /** The write in each of {@link #messages}. */
  private final List<Write> writes = new ArrayList<>();

  private EventLoop.@Nullable Timer timer;
  private @Nullable Connection previousConnection;
  private int heldBytes;

  /** The handler of a voting write dispatches the nested write, which must not wait again. */
  private boolean isReleasing;

  TickQueue(
      EventLoop loop, Consumer<List<Write>> prefetcher, BiConsumer<Connection, Message> handler) {
    this.loop = loop;
    this.prefetcher = prefetcher;
    this.handler = handler;
  }

  /** Returns true if the handler gets {@code message} from this queue, now or at the tick. */
  boolean offerMessage(Connection connection, Message message) {
    Write write = isReleasing ? null : findWrite(message);
    if (write == null) {
      return false;
    }
    // Each flush would wait for a tick of its own, so it waits only to keep its producer's order.
    if (message instanceof Write && !connections.contains(connection)) {
      return false;
    }
    // One producer may be waiting for each answer, and then a tick would merge nothing.
    if (!connection.equals(previousConnection) && write.batch().length <= MAX_COUNTED_BYTES) {
      previousConnection = connection;
      loop.recordArrival();
    }
    connections.add(connection);
    messages.add(message);
    writes.add(write);
    heldBytes += write.batch().length + WRITE_OVERHEAD_BYTES;
    if (timer == null) {
      long delayNanos = loop.getTickDelayNanos();
      timer = delayNanos > 0 ? loop.schedule(delayNanos, this::releaseWrites) : null;
    }
    if (timer == null || heldBytes > MAX_HELD_BYTES) {
      releaseWrites();
    }
    return true;
  }

  private static @Nullable Write findWrite(Message message) {
    if (message instanceof RetriableWrite retriable) {
      return retriable.voting().write();
    } else if (message instanceof VotingWrite voting) {
      return voting.write();
    }
    return message instanceof Write write ? write : null;
  }

  private void releaseWrites() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    heldBytes = 0;
    isReleasing = true;
    for (int index = 0; index < messages.size(); index++) {
      if (index % Prefetcher.MAX_BATCH_SIZE == 0) {
        prefetcher.accept(
            writes.subList(index, Math.min(index + Prefetcher.MAX_BATCH_SIZE, writes.size())));
      }
      handler.accept(connections.get(index), messages.get(index));
    }
    connections.clear();
    messages.clear();
    writes.clear();
    isReleasing = false;
  }
}
