package io.verdict.server.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.verdict.protocol.netty.KafkaChannelHandler;
import io.verdict.protocol.netty.NettyLoop;
import io.verdict.protocol.security.Authenticator;
import io.verdict.server.kafka.connection.KafkaConnection;
import io.verdict.server.kafka.connection.KafkaTransport;
import io.verdict.server.kafka.proxy.ProduceSplitter;
import io.verdict.server.runtime.MemoryBudget;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries a {@link KafkaConnection} over a Netty channel. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes the channel.
public final class NettyKafkaTransport extends ChannelInboundHandlerAdapter
    implements KafkaTransport {
  private static final Logger LOG = LoggerFactory.getLogger(NettyKafkaTransport.class);

  private final MemoryBudget responseBudget;
  private final ProduceSplitter splitter;
  private final KafkaFrameDecoder decoder;
  private final Channel channel;
  private final NettyLoop loop;
  private final @Nullable KafkaConnection connection;

  private NettyKafkaTransport(KafkaNode node, Channel channel, int loopIndex, NettyLoop loop) {
    this.responseBudget = node.getResources().responseBudget;
    this.splitter = new ProduceSplitter(node.getResources().requestBudget, responseBudget);
    this.channel = channel;
    this.loop = loop;
    this.connection = node.openConnection(loopIndex, this);
    this.decoder =
        new KafkaFrameDecoder(
            channel, loop, node.getResources().requestBudget, connection, splitter);
    Authenticator authenticator = loop.getAuthenticator();
    if (connection != null && authenticator != null) {
      connection.requireAuthentication(authenticator, loop.findCertificatePrincipal(channel));
    }
  }

  public static KafkaChannelHandler createChannelHandler(KafkaNode node) {
    return (channel, loopIndex, loop) -> {
      NettyKafkaTransport transport = new NettyKafkaTransport(node, channel, loopIndex, loop);
      channel.pipeline().addLast(transport.decoder, transport);
      if (transport.connection == null) {
        channel.close();
      }
    };
  }

  @Override
  public void sendResponse(ByteBuffer response) {
    ByteBuffer merged = splitter.mergeResponse(response);
    if (merged != null) {
      writeResponse(merged);
    }
  }

  private void writeResponse(ByteBuffer response) {
    int sizeBytes = response.remaining();
    ByteBuf frame = channel.alloc().ioBuffer(Integer.BYTES + sizeBytes);
    responseBudget.reserveBytes(sizeBytes);
    channel
        .write(frame.writeInt(sizeBytes).writeBytes(response))
        .addListener(result -> responseBudget.releaseBytes(sizeBytes));
    loop.scheduleFlush(channel);
  }

  @Override
  public boolean isWritable() {
    return channel.isWritable();
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    decoder.setReadEnabled(enabled);
  }

  @Override
  public void close() {
    channel.close();
  }

  @Override
  public String getClientHost() {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? address.getHostString()
        : "unknown";
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf frame = (ByteBuf) message;
    ByteBuffer request = ByteBuffer.wrap(ByteBufUtil.getBytes(frame));
    frame.release();
    callConnection(target -> target.receiveRequest(request));
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      // This may be called during a flush, when it is too late to add work to the iteration.
      loop.execute(() -> callConnection(KafkaConnection::processRequests));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    loop.execute(() -> callConnection(KafkaConnection::receiveEndOfStream));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof Error) {
      loop.reportFatalError(cause);
    } else if (!(cause instanceof IOException)) {
      LOG.info("Closing the Kafka connection from {}: {}", getClientHost(), cause.toString());
    }
    channel.close();
  }

  private void callConnection(Consumer<KafkaConnection> action) {
    try {
      if (connection != null) {
        action.accept(connection);
      }
    } catch (RuntimeException | Error failure) {
      loop.reportFatalError(failure);
    }
  }
}
