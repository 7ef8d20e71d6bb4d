package io.verdict.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.verdict.protocol.netty.ClientLimits;
import io.verdict.server.runtime.MemoryBudget;
import java.util.concurrent.Semaphore;

/**
 * Bounds the file descriptors and buffers of HTTP connections. It runs on the accepting thread, so
 * that a burst of connections cannot take the remaining descriptors before they are counted.
 */
final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
  private static final int MAX_CONNECTIONS = 10_000;

  /** A connection may hold half of this in TLS records, headers and a small body. */
  private static final int HEAP_BYTES_PER_CONNECTION = 200 << 10;

  /** A decoder retains the input of a whole read cycle while one of its lines is incomplete. */
  private static final int READ_BYTES = 8 << 10;

  /** The uncounted sockets that may wait for the close of an idle connection. */
  private static final int MAX_EVICTIONS = 8;

  /** The heap of a TLS engine, the headers and a small body before it is parsed. */
  private static final int CONNECTION_BYTES = 25 << 10;

  private final ClientLimits clientLimits;
  private final MemoryBudget budget;
  private int evictionCount;
  private final Semaphore permits = new Semaphore(getMaxConnections());

  private final IdleConnections idleConnections;

  ConnectionLimiter(
      ClientLimits clientLimits, MemoryBudget budget, IdleConnections idleConnections) {
    this.budget = budget;
    this.idleConnections = idleConnections;
    this.clientLimits = clientLimits;
  }

  static int getMaxConnections() {
    return (int)
        Math.min(MAX_CONNECTIONS, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION);
  }

  /** At a limit the longest idle connection gives way, so idle ones cannot block probes. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel channel = (Channel) accepted;
    if (tryAdmit(context, channel)) {
      return;
    }
    Channel idle = evictionCount < MAX_EVICTIONS ? idleConnections.takeOldest() : null;
    if (idle == null) {
      channel.unsafe().closeForcibly();
      return;
    }
    evictionCount++;
    // This listener follows those that release the slot.
    idle.closeFuture()
        .addListener(
            closed ->
                context
                    .executor()
                    .execute(
                        () -> {
                          evictionCount--;
                          if (!tryAdmit(context, channel)) {
                            channel.unsafe().closeForcibly();
                          }
                        }));
    idle.close();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
  private boolean tryAdmit(ChannelHandlerContext context, Channel channel) {
    if (!permits.tryAcquire()) {
      return false;
    }
    if (budget.isExhausted() || !clientLimits.admitHttpSocket(channel)) {
      permits.release();
      return false;
    }
    budget.reserveBytes(CONNECTION_BYTES);
    channel
        .closeFuture()
        .addListener(
            closed -> {
              budget.releaseBytes(CONNECTION_BYTES);
              permits.release();
            });
    channel
        .config()
        .setRecvByteBufAllocator(new FixedRecvByteBufAllocator(READ_BYTES).maxMessagesPerRead(1));
    context.fireChannelRead(channel);
    return true;
  }
}
