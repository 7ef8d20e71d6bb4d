package io.verdict.protocol.netty;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.verdict.protocol.security.TlsContext;
import java.util.List;

/** Starts TLS when an accepted channel's first bytes arrive, so an idle socket costs no engine. */
final class TlsAcceptor extends ByteToMessageDecoder {
  /**
   * The ALPN protocol that a node offers, and that no acceptor selects. It only keeps the handshake
   * out of the clients' queue, and grants no permission.
   */
  static final String NODE_PROTOCOL_NAME = "verdict-node";

  private final NettyNetwork network;
  private final TlsContext tls;
  private final AcceptedSocket socket;
  private boolean rejected;

  TlsAcceptor(NettyNetwork network, TlsContext tls, AcceptedSocket socket) {
    this.network = network;
    this.tls = tls;
    this.socket = socket;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    // A node's ClientHello has the name in its first TCP segment.
    boolean claimsToBeNode =
        ByteBufUtil.indexOf(Unpooled.wrappedBuffer(NODE_PROTOCOL_NAME.getBytes(US_ASCII)), input)
            >= 0;
    socket.beginHandshake(claimsToBeNode);
    if (!rejected && input.readableBytes() >= Integer.BYTES) {
      if (input.getInt(input.readerIndex()) == Handshake.MAGIC) {
        rejected = true;
        ProtocolDetector.rejectChannel(
            context.channel(), "The node requires TLS; set security.protocol to SSL or SASL_SSL");
      } else {
        HandshakeExecutor executor =
            claimsToBeNode ? network.nodeHandshakes : network.clientHandshakes;
        context
            .pipeline()
            .replace(
                this,
                null,
                new AcceptedTlsHandler(
                    tls.createServerEngine(),
                    executor.bindChannel(context.channel()),
                    network.getClientLimits(),
                    socket));
      }
    }
    if (rejected) {
      input.skipBytes(input.readableBytes());
    }
  }
}
