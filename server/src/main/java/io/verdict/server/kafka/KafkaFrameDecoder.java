package io.verdict.server.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.netty.RetainedBuffers;
import io.verdict.server.kafka.connection.KafkaConnection;
import io.verdict.server.kafka.proxy.ProduceSplitter;
import io.verdict.server.runtime.MemoryBudget;
import java.nio.charset.StandardCharsets;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Splits the stream into frames, and charges the partial frame to the node's budget. A large
 * Produce request waits for its quota in the socket, where it takes no memory from other clients.
 */
final class KafkaFrameDecoder extends LengthFieldBasedFrameDecoder {
  /** A partial frame up to this size is buffered until twice the node's budget is in use. */
  private static final int GUARANTEED_FRAME_BYTES = 64 << 10;

  private static final int MAX_ANONYMOUS_FRAME_BYTES = 4 << 10;

  /** The client id's length follows the frame's length, API key, version and correlation id. */
  private static final int CLIENT_ID_INDEX = 14;

  private final Channel channel;
  private final EventLoop loop;
  private final MemoryBudget budget;
  private final @Nullable KafkaConnection connection;
  private final ProduceSplitter splitter;
  private int reservedBytes;
  private boolean isReadEnabled = true;
  private boolean isFramePaid;
  private long frameCount;

  /** Whether the next frame is a later part of a split request. */
  private boolean continuesRequest;

  /** Runs while the partial frame waits for its quota. */
  private EventLoop.@Nullable Timer quotaTimer;

  KafkaFrameDecoder(
      Channel channel,
      EventLoop loop,
      MemoryBudget budget,
      @Nullable KafkaConnection connection,
      ProduceSplitter splitter) {
    super(Integer.BYTES + KafkaConnection.MAX_REQUEST_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
    this.channel = channel;
    this.loop = loop;
    this.budget = budget;
    this.connection = connection;
    this.splitter = splitter;
  }

  void setReadEnabled(boolean enabled) {
    isReadEnabled = enabled;
    updateAutoRead();
  }

  @Override
  protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf input) throws Exception {
    if (!splitter.isSplitting()
        && connection != null
        && connection.mayBeKafkajs()
        && ProduceSplitter.hasSplittableLength(input)) {
      if (input.readableBytes() < ProduceSplitter.FRAME_START_BYTES) {
        return null;
      }
      splitter.startFrame(input);
    }
    Object frame = splitter.isSplitting() ? splitter.readPart(input) : super.decode(context, input);
    if (frame != null) {
      frameCount++;
      isFramePaid = false;
      if (continuesRequest && connection != null) {
        connection.throttle.recordContinuation(frameCount);
      }
      continuesRequest = splitter.isSplitting();
    }
    return frame;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    super.channelRead(context, message);
    checkQuota();
    ByteBuf input = internalBuffer();
    if (quotaTimer != null && RetainedBuffers.getChargedBytes(input) > input.readableBytes()) {
      // The buffer still has the previous frame's size. The superclass replaces an empty one.
      super.channelRead(context, context.alloc().buffer(input.readableBytes()).writeBytes(input));
    }
    setReservedBytes(context.isRemoved() ? 0 : RetainedBuffers.getChargedBytes(internalBuffer()));
    if (actualReadableBytes() > MAX_ANONYMOUS_FRAME_BYTES
        && connection != null
        && connection.awaitsAuthentication()) {
      throw new IllegalStateException(
          "A request before authentication exceeds " + MAX_ANONYMOUS_FRAME_BYTES + " bytes");
    }
    if (reservedBytes > GUARANTEED_FRAME_BYTES
        ? budget.getAvailableBytes() < 0
        : reservedBytes > 0 && !budget.fitsHardLimit(0)) {
      throw new IllegalStateException("The node's request buffers are full");
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (quotaTimer == null) {
      super.channelReadComplete(context);
    } else {
      // The superclass would read on until the frame is complete.
      context.fireChannelReadComplete();
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    cancelQuotaTimer();
    setReservedBytes(0);
    splitter.close();
  }

  private void checkQuota() {
    cancelQuotaTimer();
    ByteBuf input = internalBuffer();
    String clientId = isFramePaid || splitter.isSplitting() ? null : findLargeWriter(input);
    if (clientId != null && connection != null && !connection.awaitsAuthentication()) {
      long delayNanos =
          connection.throttle.prepayWrite(clientId, input.getInt(input.readerIndex()));
      isFramePaid = delayNanos == 0;
      quotaTimer = isFramePaid ? null : loop.schedule(delayNanos, this::checkQuota);
    }
    updateAutoRead();
  }

  /** Returns the client id if {@code input} starts with the header of a large Produce request. */
  private static @Nullable String findLargeWriter(ByteBuf input) {
    int index = input.readerIndex();
    if (input.readableBytes() < CLIENT_ID_INDEX
        || input.getInt(index) <= GUARANTEED_FRAME_BYTES
        || input.getShort(index + Integer.BYTES) != ApiKeys.PRODUCE.id) {
      return null;
    }
    int length = Math.max(0, input.getShort(index + CLIENT_ID_INDEX - Short.BYTES));
    return input.readableBytes() < CLIENT_ID_INDEX + length
        ? null
        : input.toString(index + CLIENT_ID_INDEX, length, StandardCharsets.UTF_8);
  }

  private void cancelQuotaTimer() {
    if (quotaTimer != null) {
      quotaTimer.cancel();
      quotaTimer = null;
    }
  }

  private void updateAutoRead() {
    boolean isAutoRead = isReadEnabled && quotaTimer == null;
    if (channel.config().isAutoRead() != isAutoRead) {
      channel.config().setAutoRead(isAutoRead);
    }
  }

  private void setReservedBytes(int byteCount) {
    if (byteCount != reservedBytes) {
      budget.reserveBytes(byteCount - reservedBytes);
      reservedBytes = byteCount;
    }
  }
}
