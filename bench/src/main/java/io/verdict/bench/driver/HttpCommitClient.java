package io.verdict.bench.driver;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.SimpleChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AttributeKey;
import io.verdict.protocol.net.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** One producer's connections. It uses one server, and moves to the next after a failure. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, or times out.
final class HttpCommitClient {
  private static final long RESPONSE_TIMEOUT_MILLIS = 2_000;
  private static final int MAX_RESPONSE_BYTES = 16 << 20;
  private static final AttributeKey<CompletableFuture<byte[]>> RESPONSE =
      AttributeKey.valueOf("response");

  private final EventLoopGroup group;
  private final List<Address> servers;
  private final List<SimpleChannelPool> pools;
  private final AtomicInteger serverIndex;

  HttpCommitClient(EventLoopGroup group, List<Address> servers, int firstServerIndex) {
    this.group = group;
    this.servers = servers;
    pools = servers.stream().map(this::createPool).toList();
    serverIndex = new AtomicInteger(firstServerIndex);
  }

  /** Returns the body of the response, or fails if there is none in time. */
  CompletableFuture<byte[]> postCommit(byte[] body) {
    int index = serverIndex.get();
    SimpleChannelPool pool = pools.get(index);
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    pool.acquire()
        .addListener(
            acquisition -> {
              if (acquisition.isSuccess()) {
                Channel channel = (Channel) acquisition.getNow();
                channel.attr(RESPONSE).set(response);
                response.whenComplete(
                    (unused, failure) -> {
                      if (failure != null) {
                        channel.close();
                      }
                      pool.release(channel);
                    });
                channel.writeAndFlush(createRequest(servers.get(index), body));
              } else {
                response.completeExceptionally(acquisition.cause());
              }
            });
    return response
        .orTimeout(RESPONSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .whenComplete(
            (unused, failure) -> {
              if (failure != null) {
                serverIndex.compareAndSet(index, (index + 1) % servers.size());
              }
            });
  }

  void close() {
    pools.forEach(SimpleChannelPool::closeAsync);
  }

  private static FullHttpRequest createRequest(Address server, byte[] body) {
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.POST, "/v1/commit", Unpooled.wrappedBuffer(body));
    request
        .headers()
        .set("Host", server.toString())
        .set("Content-Type", "application/json")
        .setInt("Content-Length", body.length);
    return request;
  }

  private SimpleChannelPool createPool(Address server) {
    return new SimpleChannelPool(
        new Bootstrap()
            .group(group)
            .channel(NioSocketChannel.class)
            .remoteAddress(new InetSocketAddress(server.host(), server.port())),
        new AbstractChannelPoolHandler() {
          @Override
          public void channelCreated(Channel channel) {
            channel
                .pipeline()
                .addLast(
                    new HttpClientCodec(),
                    new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                    new ResponseHandler());
          }
        });
  }

  private static final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      context.channel().attr(RESPONSE).get().complete(ByteBufUtil.getBytes(response.content()));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      CompletableFuture<byte[]> response = context.channel().attr(RESPONSE).get();
      if (response != null) {
        response.completeExceptionally(new IOException("The connection closed"));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
