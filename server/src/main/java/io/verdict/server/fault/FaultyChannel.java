package io.verdict.server.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.verdict.protocol.fault.Fault;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.TransportRules;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Delays or holds the bytes of one socket. As with TCP, they stay in order, and are lost only
 * together with the connection.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Results go to the promise of each write.
final class FaultyChannel extends ChannelDuplexHandler {
  private static final long PARTITION_POLL_NANOS = MILLISECONDS.toNanos(20);
  private static final long NOT_DRAWN = -1;

  /** Bytes in transit; {@code promise} is null for received ones. */
  private record Chunk(ByteBuf bytes, @Nullable ChannelPromise promise, long dueNanos) {}

  private final Supplier<ActiveFaults> faults;
  private final int remoteNodeId;
  private final EventLoop loop;
  private final ReleaseQueue releaseQueue;
  private final Direction inbound = new Direction(true);
  private final Direction outbound = new Direction(false);

  /** A client has the {@code remoteNodeId} {@link NodeIdentity#NO_NODE}. */
  FaultyChannel(
      Supplier<ActiveFaults> faults, int remoteNodeId, EventLoop loop, ReleaseQueue releaseQueue) {
    this.faults = faults;
    this.remoteNodeId = remoteNodeId;
    this.loop = loop;
    this.releaseQueue = releaseQueue;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!inbound.holdBytes(context, (ByteBuf) message, null)) {
      context.fireChannelRead(message);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    inbound.batchDueNanos = NOT_DRAWN;
    context.fireChannelReadComplete();
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    Fault.DropResponses drop = faults.get().drop;
    if (drop != null && isClient() && loop.getRandom().nextDouble() < drop.fraction()) {
      // The write then fails as on any closed channel.
      context.close();
    }
    if (!outbound.holdBytes(context, (ByteBuf) message, promise)) {
      context.write(message, promise);
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    outbound.batchDueNanos = NOT_DRAWN;
    context.flush();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (!inbound.isBlocked()) {
      inbound.releaseChunks(context, Long.MAX_VALUE);
    }
    inbound.discardChunks();
    outbound.discardChunks();
    context.fireChannelInactive();
  }

  private boolean isClient() {
    return remoteNodeId == NodeIdentity.NO_NODE;
  }

  private final class Direction {
    private final boolean isInbound;
    private final Queue<Chunk> chunks = new ArrayDeque<>(4);
    private long heldBytes;
    private boolean releaseScheduled;

    /** The chunks of one flush, or of one read, share a delay, as one packet would. */
    private long batchDueNanos = NOT_DRAWN;

    Direction(boolean isInbound) {
      this.isInbound = isInbound;
    }

    boolean isBlocked() {
      return faults.get().isBlocked(remoteNodeId, isInbound);
    }

    /** Takes {@code bytes} and returns true, unless they may pass at once. */
    boolean holdBytes(
        ChannelHandlerContext context, ByteBuf bytes, @Nullable ChannelPromise promise) {
      // A node delays what it sends itself, so each message is delayed once.
      Fault.Delay delay = isInbound && !isClient() ? null : faults.get().delay;
      if ((delay == null && chunks.isEmpty() && !isBlocked()) || !context.channel().isActive()) {
        return false;
      }
      if (batchDueNanos == NOT_DRAWN) {
        batchDueNanos = loop.getMonotonicNanos() + (delay == null ? 0 : drawDelayNanos(delay));
      }
      chunks.add(new Chunk(bytes, promise, batchDueNanos));
      heldBytes += bytes.readableBytes();
      if (heldBytes > TransportRules.MAX_UNSENT_BYTES) {
        context.close();
      }
      scheduleRelease(context, batchDueNanos);
      return true;
    }

    private long drawDelayNanos(Fault.Delay delay) {
      return loop.getRandom()
          .nextLong(
              MILLISECONDS.toNanos(delay.minMillis()), MILLISECONDS.toNanos(delay.maxMillis()) + 1);
    }

    private void scheduleRelease(ChannelHandlerContext context, long dueNanos) {
      if (!releaseScheduled) {
        releaseScheduled = true;
        releaseQueue.scheduleRelease(dueNanos, () -> releaseDueChunks(context));
      }
    }

    private void releaseDueChunks(ChannelHandlerContext context) {
      long horizonNanos = releaseQueue.getReleaseHorizonNanos();
      boolean blocked = isBlocked();
      if (!blocked) {
        releaseChunks(context, horizonNanos);
      }
      releaseScheduled = false;
      if (!chunks.isEmpty()) {
        scheduleRelease(
            context, blocked ? horizonNanos + PARTITION_POLL_NANOS : chunks.element().dueNanos());
      }
    }

    void releaseChunks(ChannelHandlerContext context, long horizonNanos) {
      if (chunks.isEmpty()) {
        return;
      }
      while (!chunks.isEmpty() && chunks.element().dueNanos() <= horizonNanos) {
        Chunk chunk = chunks.remove();
        heldBytes -= chunk.bytes().readableBytes();
        if (chunk.promise() == null) {
          context.fireChannelRead(chunk.bytes());
        } else {
          context.write(chunk.bytes(), chunk.promise());
        }
      }
      if (isInbound) {
        context.fireChannelReadComplete();
      } else {
        context.flush();
      }
    }

    void discardChunks() {
      while (!chunks.isEmpty()) {
        Chunk chunk = chunks.remove();
        chunk.bytes().release();
        if (chunk.promise() != null && !chunk.promise().isVoid()) {
          chunk.promise().tryFailure(new ClosedChannelException());
        }
      }
    }
  }
}
