package io.verdict.server.fault;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.PendingWriteQueue;
import io.verdict.protocol.fault.Fault;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.netty.RetainedBuffers;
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

  /** Above this total per loop, a channel that holds bytes stops reading, as at a full window. */
  static final int MAX_HELD_INBOUND_BYTES = 4 << 20;

  /** The objects of one held buffer. */
  private static final int CHUNK_OVERHEAD_BYTES = 128;

  private final Supplier<ActiveFaults> faults;
  private final int remoteNodeId;
  private final EventLoop loop;
  private final ReleaseQueue releaseQueue;
  private final Inbound inbound = new Inbound();
  private final Outbound outbound = new Outbound();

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
    if (inbound.mustHoldBytes(context)) {
      inbound.holdBytes(context, RetainedBuffers.trimCapacity((ByteBuf) message));
    } else {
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
    if (outbound.mustHoldBytes(context)) {
      outbound.holdBytes(context, RetainedBuffers.trimCapacity((ByteBuf) message), promise);
    } else {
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

  private abstract class Direction {
    /** The due time of each held chunk. */
    final Queue<Long> dueTimes = new ArrayDeque<>(4);

    /** The chunks of one flush, or of one read, share a delay, as one packet would. */
    long batchDueNanos = NOT_DRAWN;

    private final boolean isInbound;
    private final Retransmission retransmission = new Retransmission();
    private boolean releaseScheduled;

    Direction(boolean isInbound) {
      this.isInbound = isInbound;
    }

    abstract void releaseChunk(ChannelHandlerContext context);

    abstract void completeRelease(ChannelHandlerContext context);

    boolean isBlocked() {
      return faults.get().isBlocked(remoteNodeId, isInbound);
    }

    boolean mustHoldBytes(ChannelHandlerContext context) {
      ActiveFaults active = faults.get();
      if ((active.faults.isEmpty() && dueTimes.isEmpty()) || !context.channel().isActive()) {
        return false;
      }
      long nowNanos = loop.getMonotonicNanos();
      if (batchDueNanos == NOT_DRAWN) {
        batchDueNanos = nowNanos + active.drawDelayNanos(remoteNodeId, isInbound, loop.getRandom());
        if (!isInbound && active.loss != null) {
          active.countPacket(
              retransmission.sendPacket(nowNanos, active.loss.fraction(), loop.getRandom()));
        }
      }
      return !dueTimes.isEmpty()
          || Math.max(batchDueNanos, retransmission.getDueNanos()) > nowNanos
          || isBlocked();
    }

    void addChunk(ChannelHandlerContext context) {
      dueTimes.add(batchDueNanos);
      scheduleRelease(context, batchDueNanos);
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
      if (!blocked && retransmission.getDueNanos() <= horizonNanos) {
        releaseChunks(context, horizonNanos);
      }
      releaseScheduled = false;
      if (!dueTimes.isEmpty()) {
        long pollNanos = horizonNanos + (blocked ? PARTITION_POLL_NANOS : 1);
        scheduleRelease(context, Math.max(pollNanos, dueTimes.element()));
      }
    }

    void releaseChunks(ChannelHandlerContext context, long horizonNanos) {
      if (dueTimes.isEmpty()) {
        return;
      }
      while (!dueTimes.isEmpty() && dueTimes.element() <= horizonNanos) {
        dueTimes.remove();
        releaseChunk(context);
      }
      completeRelease(context);
    }
  }

  private final class Inbound extends Direction {
    private final Queue<ByteBuf> chunks = new ArrayDeque<>(4);
    private boolean isReadSuspended;

    Inbound() {
      super(true);
    }

    void holdBytes(ChannelHandlerContext context, ByteBuf bytes) {
      chunks.add(bytes);
      addChunk(context);
      releaseQueue.heldInboundBytes += bytes.capacity() + CHUNK_OVERHEAD_BYTES;
      if (releaseQueue.heldInboundBytes > MAX_HELD_INBOUND_BYTES) {
        isReadSuspended = true;
        context.channel().config().setAutoRead(false);
      }
    }

    @Override
    void releaseChunk(ChannelHandlerContext context) {
      ByteBuf bytes = removeChunk();
      // Before the delivery, so that a later handler can suspend reading again.
      if (isReadSuspended && chunks.isEmpty()) {
        isReadSuspended = false;
        context.channel().config().setAutoRead(true);
      }
      context.fireChannelRead(bytes);
    }

    @Override
    void completeRelease(ChannelHandlerContext context) {
      context.fireChannelReadComplete();
    }

    void discardChunks() {
      dueTimes.clear();
      while (!chunks.isEmpty()) {
        removeChunk().release();
      }
    }

    private ByteBuf removeChunk() {
      ByteBuf bytes = chunks.remove();
      releaseQueue.heldInboundBytes -= bytes.capacity() + CHUNK_OVERHEAD_BYTES;
      return bytes;
    }
  }

  /** Its bytes count as the channel's unsent ones, so the sender's own limits bound them. */
  private final class Outbound extends Direction {
    private @Nullable PendingWriteQueue writes;

    Outbound() {
      super(false);
    }

    void holdBytes(ChannelHandlerContext context, ByteBuf bytes, ChannelPromise promise) {
      if (writes == null) {
        writes = new PendingWriteQueue(context);
      }
      writes.add(bytes, promise);
      addChunk(context);
    }

    @Override
    void releaseChunk(ChannelHandlerContext context) {
      requireNonNull(writes).removeAndWrite();
    }

    @Override
    void completeRelease(ChannelHandlerContext context) {
      context.flush();
    }

    void discardChunks() {
      dueTimes.clear();
      if (writes != null) {
        writes.removeAndFailAll(new ClosedChannelException());
      }
    }
  }
}
