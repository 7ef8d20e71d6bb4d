package io.verdict.protocol.netty;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLEngine;

/** The accepting end of TLS. It bounds the input that it cannot decrypt yet. */
final class AcceptedTlsHandler extends SslHandler {
  /** The JDK's limit on a handshake message. */
  private static final int MAX_HANDSHAKE_BYTES = 32 << 10;

  private final ClientLimits limits;
  private final AcceptedSocket socket;
  private int chargedBytes;

  AcceptedTlsHandler(
      SSLEngine engine, Executor executor, ClientLimits limits, AcceptedSocket socket) {
    super(engine, executor);
    this.limits = limits;
    this.socket = socket;
    // ProtocolDetector's timeout covers the whole handshake.
    setHandshakeTimeoutMillis(0);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    super.channelRead(context, message);
    if (!socket.isIdentified() && actualReadableBytes() > MAX_HANDSHAKE_BYTES) {
      throw new IllegalStateException("The handshake exceeds " + MAX_HANDSHAKE_BYTES + " bytes");
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    super.channelReadComplete(context);
    if (socket.isIdentified()
        && !socket.isNode()
        && !context.isRemoved()
        && !setChargedBytes(RetainedBuffers.getChargedBytes(internalBuffer()))) {
      throw new IllegalStateException("The node's buffers for partial TLS records are full");
    }
  }

  @Override
  public void handlerRemoved0(ChannelHandlerContext context) throws Exception {
    setChargedBytes(0);
    super.handlerRemoved0(context);
  }

  private boolean setChargedBytes(int byteCount) {
    int byteDelta = byteCount - chargedBytes;
    chargedBytes = byteCount;
    return byteDelta == 0 || limits.chargeSmallBuffers(byteDelta);
  }
}
