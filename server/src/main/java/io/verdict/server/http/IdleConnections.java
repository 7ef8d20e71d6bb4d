package io.verdict.server.http;

import io.netty.channel.Channel;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The connections without a pending request, which give way to new ones. It is thread-safe. */
final class IdleConnections {
  /** A connection in use is never closed between two of its requests. */
  private static final long MIN_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Map<Channel, Long> idleSinceNanos = new LinkedHashMap<>();

  synchronized void addConnection(Channel channel) {
    idleSinceNanos.putIfAbsent(channel, System.nanoTime());
  }

  synchronized void removeConnection(Channel channel) {
    idleSinceNanos.remove(channel);
  }

  /** Removes and returns the connection that has been idle for longest, or null. */
  synchronized @Nullable Channel takeOldest() {
    Iterator<Map.Entry<Channel, Long>> entries = idleSinceNanos.entrySet().iterator();
    Map.Entry<Channel, Long> oldest = entries.hasNext() ? entries.next() : null;
    if (oldest == null || System.nanoTime() - oldest.getValue() < MIN_IDLE_NANOS) {
      return null;
    }
    entries.remove();
    return oldest.getKey();
  }
}
