package io.verdict.protocol.netty;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Orders the IP addresses of one host and port for a connection. The one that worked last comes
 * first. Otherwise they take turns, because a silent one uses up the whole handshake timeout. It is
 * thread-safe.
 */
final class HostAddresses {
  private @Nullable InetAddress workingAddress;
  private int attemptCount;

  synchronized List<InetAddress> orderAddresses(List<InetAddress> addresses) {
    List<InetAddress> ordered = new ArrayList<>(addresses);
    int workingIndex = ordered.indexOf(workingAddress);
    Collections.rotate(ordered, -(workingIndex >= 0 ? workingIndex : attemptCount++));
    return ordered;
  }

  /** {@code address} is null if a connection ended before its first message. */
  synchronized void recordResult(@Nullable InetAddress address) {
    workingAddress = address;
  }
}
