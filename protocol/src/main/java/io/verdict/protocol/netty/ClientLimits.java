package io.verdict.protocol.netty;

import io.netty.channel.Channel;
import io.verdict.protocol.net.Network;
import io.verdict.protocol.net.TransportRules;
import io.verdict.protocol.transaction.Limits;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds what a node's clients occupy together. Other nodes are exempt, and their unsent bytes have
 * a separate total, so that clients at the limit cannot displace replication. It is thread-safe.
 */
public final class ClientLimits {
  /** What a native connection may buffer without being charged. */
  static final int UNCHARGED_BYTES = 16 << 10;

  /** The uncharged unsent bytes of a connection to a node, which cover ordinary flow control. */
  static final int UNCHARGED_NODE_BYTES = 2 * TransportRules.HIGH_WATERMARK_BYTES;

  /** A write of the largest batch. */
  private static final int MAX_FRAME_BYTES = Limits.MAX_BATCH_BYTES + 1024;

  final int maxFrameBytes;
  private final int maxConnections;
  private final long maxAcceptedSockets;
  private final long maxHttpSockets;
  private final boolean isLimitedByDescriptors;
  private final long maxBufferedBytes;
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final AtomicInteger socketCount = new AtomicInteger();
  private final AtomicInteger handshakeCount = new AtomicInteger();
  private final AtomicLong bufferedBytes = new AtomicLong();
  private final AtomicLong unsentNodeBytes = new AtomicLong();

  /**
   * Creates the limits of one node.
   *
   * @param maxConnections of native and Kafka clients; separately, of unfinished handshakes
   * @param maxBufferedBytes of native clients' partial frames and unsent responses; separately, of
   *     unsent messages to nodes
   * @param descriptorLimit of the process. Clients get three quarters of it, and all accepted
   *     sockets seven eighths, because a node that cannot open a file halts
   */
  public ClientLimits(int maxConnections, long maxBufferedBytes, long descriptorLimit) {
    this(maxConnections, maxBufferedBytes, descriptorLimit, MAX_FRAME_BYTES);
  }

  private ClientLimits(
      int maxConnections, long maxBufferedBytes, long descriptorLimit, int maxFrameBytes) {
    this.maxConnections = (int) Math.min(maxConnections, descriptorLimit / 4 * 3);
    this.maxAcceptedSockets = descriptorLimit / 8 * 7;
    this.maxHttpSockets = descriptorLimit / 16 * 13;
    this.isLimitedByDescriptors = this.maxConnections < maxConnections;
    this.maxBufferedBytes = maxBufferedBytes;
    this.maxFrameBytes = maxFrameBytes;
  }

  static ClientLimits createUnlimited() {
    return new ClientLimits(
        Integer.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, Network.MAX_MESSAGE_BYTES);
  }

  /**
   * Returns false if {@code channel} must be closed at once; otherwise counts it until it closes.
   */
  boolean admitSocket(Channel channel) {
    return countSocket(channel, maxAcceptedSockets);
  }

  /** As {@link #admitSocket}, but leaves half of the sockets beyond the clients' share to nodes. */
  public boolean admitHttpSocket(Channel channel) {
    return countSocket(channel, maxHttpSockets);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
  private boolean countSocket(Channel channel, long maxSocketCount) {
    if (socketCount.incrementAndGet() > maxSocketCount) {
      socketCount.decrementAndGet();
      return false;
    }
    channel.closeFuture().addListener(unused -> socketCount.decrementAndGet());
    return true;
  }

  /** Counts {@code channel} until it closes, and returns false if it exceeds the limit. */
  @SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
  boolean admitConnection(Channel channel) {
    channel.closeFuture().addListener(unused -> connectionCount.decrementAndGet());
    return connectionCount.incrementAndGet() <= maxConnections;
  }

  /** Returns false if the handshake exceeds the limit. {@link #endHandshake} follows either way. */
  boolean beginHandshake() {
    return handshakeCount.incrementAndGet() <= maxConnections;
  }

  void endHandshake() {
    handshakeCount.decrementAndGet();
  }

  /** Changes the charged total, and returns false if it grew and now exceeds the limit. */
  boolean chargeBytes(long byteDelta) {
    return bufferedBytes.addAndGet(byteDelta) <= maxBufferedBytes || byteDelta <= 0;
  }

  /** As {@link #chargeBytes}, for connections to nodes. One alone never exceeds the limit. */
  boolean chargeNodeBytes(long byteDelta) {
    long maxBytes = Math.max(maxBufferedBytes, TransportRules.MAX_UNSENT_BYTES);
    return unsentNodeBytes.addAndGet(byteDelta) <= maxBytes || byteDelta <= 0;
  }

  String describeConnectionLimit() {
    return isLimitedByDescriptors
        ? "The node has "
            + maxConnections
            + " client connections, the most that its file descriptor limit allows"
        : "The node has reached max.connections=" + maxConnections;
  }
}
