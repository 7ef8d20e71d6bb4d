package io.verdict.protocol.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.verdict.protocol.codec.MalformedDataException;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.TransportRules;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the first bytes of an accepted channel, and replaces itself with the right protocol. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes the channel.
final class ProtocolDetector extends ByteToMessageDecoder {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProtocolDetector.class);

  /** Long, because a Kafka consumer sends its first request only when the application polls. */
  private static final long DETECTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final int PREFIX_BYTES = 2 * Integer.BYTES;

  private final NettyLoop loop;
  private final IntFunction<ConnectionHandler> handlerForLoop;
  private EventLoop.@Nullable Timer detectionTimer;

  ProtocolDetector(NettyLoop loop, IntFunction<ConnectionHandler> handlerForLoop) {
    this.loop = loop;
    this.handlerForLoop = handlerForLoop;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    detectionTimer = loop.schedule(DETECTION_TIMEOUT_NANOS, context::close);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (detectionTimer != null) {
      detectionTimer.cancel();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("Closing {} before its handshake: {}", context.channel(), cause.toString());
    context.close();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    if (input.readableBytes() < Integer.BYTES || !context.channel().isActive()) {
      return;
    }
    if (input.getInt(input.readerIndex()) != Handshake.MAGIC) {
      loop.runGuarded(() -> loop.network.acceptKafkaChannel(context.channel(), loop));
      // Removal passes the buffered bytes to the handlers that were just added.
      context.pipeline().remove(this);
      return;
    }
    if (input.readableBytes() < PREFIX_BYTES) {
      return;
    }
    int frameBytes = input.getInt(input.readerIndex() + Integer.BYTES);
    if (frameBytes < 0 || frameBytes > Handshake.MAX_FRAME_BYTES) {
      throw new MalformedDataException("Invalid handshake length " + frameBytes);
    }
    if (input.readableBytes() < PREFIX_BYTES + frameBytes) {
      return;
    }
    Handshake handshake =
        Handshake.CODEC.decode(input.skipBytes(PREFIX_BYTES).readSlice(frameBytes));
    if (!(handshake instanceof Handshake.Hello hello) || input.isReadable()) {
      throw new MalformedDataException("Expected a Hello frame and nothing after it");
    }
    context.channel().config().setAutoRead(false);
    context.pipeline().remove(this);
    moveChannel(context.channel(), hello);
  }

  private void moveChannel(Channel channel, Handshake.Hello hello) {
    NettyLoop targetLoop = loop.network.getLoopOfGroup(hello.groupId());
    Runnable answer = () -> targetLoop.execute(() -> answerHello(targetLoop, channel, hello));
    if (targetLoop == loop) {
      answer.run();
    } else {
      channel
          .deregister()
          .addListener(
              deregistration ->
                  targetLoop.ioLoop.register(channel).addListener(registration -> answer.run()));
    }
  }

  private void answerHello(NettyLoop targetLoop, Channel channel, Handshake.Hello hello) {
    Handshake.Endpoint endpoint = targetLoop.network.describeEndpoint(targetLoop);
    int wireVersion = Math.min(hello.maxWireVersion(), Handshake.MAX_WIRE_VERSION);
    String conflict =
        wireVersion < Math.max(hello.minWireVersion(), Handshake.MIN_WIRE_VERSION)
            ? "No common wire version: the initiator supports %d to %d, the acceptor %d to %d"
                .formatted(
                    hello.minWireVersion(),
                    hello.maxWireVersion(),
                    Handshake.MIN_WIRE_VERSION,
                    Handshake.MAX_WIRE_VERSION)
            : TransportRules.findIdentityConflict(endpoint.node(), hello.endpoint().node());
    if (conflict != null) {
      channel
          .writeAndFlush(new Handshake.Rejection(conflict).encodeFrame())
          .addListener(ChannelFutureListener.CLOSE);
      return;
    }
    channel.writeAndFlush(new Handshake.Acceptance(wireVersion, endpoint).encodeFrame());
    if (channel.isActive()) {
      NettyConnection.accept(
          targetLoop,
          channel,
          hello.endpoint().createPeer(),
          handlerForLoop.apply(targetLoop.loopIndex));
      channel.config().setAutoRead(true);
    }
  }
}
