package io.verdict.protocol.netty;

import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.Socket;
import org.jspecify.annotations.Nullable;

/** Creates sockets for epoll where it is available, and for NIO elsewhere. */
final class SocketTransport {
  /** Netty caches buffers of up to this size per thread. */
  static final int CACHED_BUFFER_BYTES = 32 << 10;

  /** Reads at most 1 MiB per channel and iteration, so that one sender cannot starve the others. */
  private static final RecvByteBufAllocator RECEIVE_ALLOCATOR =
      new FixedRecvByteBufAllocator(CACHED_BUFFER_BYTES).maxMessagesPerRead(32);

  private static final boolean USE_EPOLL = Epoll.isAvailable();

  /** NIO accepts a whole batch before any of its sockets is counted. */
  private static final int MAX_ACCEPTS_PER_ITERATION = USE_EPOLL ? 256 : 16;

  private SocketTransport() {}

  static IoHandlerFactory createIoHandlerFactory() {
    return USE_EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  static Channel createServerChannel() {
    Channel channel = USE_EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    channel.config().setOption(ChannelOption.SO_REUSEADDR, true);
    // A paced loop would otherwise accept one connection per interval.
    channel
        .config()
        .<ServerChannelRecvByteBufAllocator>getRecvByteBufAllocator()
        .respectMaybeMoreData(false)
        .maxMessagesPerRead(MAX_ACCEPTS_PER_ITERATION);
    return channel;
  }

  static Channel createClientChannel() {
    Channel channel = USE_EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
    configureChannel(channel);
    return channel;
  }

  /** Returns the socket of an epoll channel whose only handler is {@code handler}, or else null. */
  static @Nullable Socket findPlainSocket(Channel channel, ChannelHandler handler) {
    return channel instanceof EpollSocketChannel epollChannel
            && handler.equals(channel.pipeline().first())
        ? (Socket) epollChannel.fd()
        : null;
  }

  /** Prepares a connecting or accepted channel, before any protocol handler is added. */
  static void configureChannel(Channel channel) {
    channel
        .config()
        .setAllocator(PooledByteBufAllocator.DEFAULT)
        .setRecvByteBufAllocator(RECEIVE_ALLOCATOR);
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
  }
}
