package io.verdict.protocol.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.verdict.protocol.security.TlsContext;
import java.util.List;

/** Starts TLS when an accepted channel's first bytes arrive, so an idle socket costs no engine. */
final class TlsAcceptor extends ByteToMessageDecoder {
  private final NettyNetwork network;
  private final TlsContext tls;
  private boolean rejected;

  TlsAcceptor(NettyNetwork network, TlsContext tls) {
    this.network = network;
    this.tls = tls;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    if (!rejected && input.readableBytes() >= Integer.BYTES) {
      if (input.getInt(input.readerIndex()) == Handshake.MAGIC) {
        rejected = true;
        ProtocolDetector.rejectChannel(
            context.channel(), "The node requires TLS; set security.protocol to SSL or SASL_SSL");
      } else {
        context.pipeline().replace(this, null, network.createTlsHandler(tls.createServerEngine()));
      }
    }
    if (rejected) {
      input.skipBytes(input.readableBytes());
    }
  }
}
