package io.verdict.protocol.netty;

import io.netty.channel.Channel;
import io.netty.util.concurrent.EventExecutor;
import io.verdict.protocol.ThrottledLog;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Counts one accepted socket in the limit of its current stage. Until its handshake ends, any
 * socket may belong to a node, so none is refused: a full stage evicts an older socket instead.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes the channel.
final class AcceptedSocket {
  private static final ThrottledLog EVICTIONS = new ThrottledLog(AcceptedSocket.class);

  private final ClientLimits limits;
  private final Channel channel;
  private final EventExecutor executor;

  /** Null once the peer is identified, or the socket closed. */
  private volatile @Nullable EvictingPool<AcceptedSocket> pool;

  private volatile boolean isNode;

  /** {@code executor} is the one with which {@code channel} will be registered. */
  AcceptedSocket(ClientLimits limits, Channel channel, EventExecutor executor) {
    this.limits = limits;
    this.channel = channel;
    this.executor = executor;
    limits.unidentifiedCount.incrementAndGet();
    int maxSilentCount = limits.getSocketLimits().maxSilentCount();
    enterPool(limits.silentSockets, maxSilentCount, maxSilentCount);
    channel.closeFuture().addListener(closed -> endHandshake());
  }

  /** Records that the first bytes did not complete the handshake. Later calls have no effect. */
  void beginHandshake(boolean claimsToBeNode) {
    if (limits.silentSockets.equals(pool)) {
      limits.silentSockets.removeMember(this);
      int reservedCount = limits.getSocketLimits().maxHandshakeCount();
      if (claimsToBeNode) {
        enterPool(limits.nodeHandshakes, reservedCount, reservedCount);
      } else {
        enterPool(limits.clientHandshakes, reservedCount, limits.getClientHandshakeCapacity());
      }
    }
  }

  /** Returns false if the client exceeds the limit, and must be closed. */
  boolean admitClient() {
    boolean isAdmitted = limits.admitClient(channel);
    if (isAdmitted) {
      endHandshake();
    }
    return isAdmitted;
  }

  /** From now on the socket counts among the node's own descriptors. */
  void admitNode() {
    isNode = true;
    endHandshake();
  }

  boolean isIdentified() {
    return pool == null;
  }

  boolean isNode() {
    return isNode;
  }

  private void enterPool(EvictingPool<AcceptedSocket> newPool, int minCapacity, int capacity) {
    pool = newPool;
    AcceptedSocket evicted = newPool.addMember(this, minCapacity, capacity);
    if (evicted != null) {
      evicted.closeUnlessAdvanced(newPool);
    }
  }

  /** Lets the socket's loop poll first, because the bytes that it needs may have arrived. */
  private void closeUnlessAdvanced(EvictingPool<AcceptedSocket> fullPool) {
    Runnable eviction =
        () -> {
          if (fullPool.equals(pool)) {
            EVICTIONS.logEvent(
                () ->
                    "Closing " + channel.remoteAddress() + ": too many handshakes are unfinished");
            channel.close();
          }
        };
    executor.execute(() -> executor.schedule(eviction, 1, TimeUnit.MILLISECONDS));
  }

  private void endHandshake() {
    EvictingPool<AcceptedSocket> currentPool = pool;
    if (currentPool != null) {
      pool = null;
      currentPool.removeMember(this);
      limits.unidentifiedCount.decrementAndGet();
    }
  }
}
