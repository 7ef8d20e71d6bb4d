package io.verdict.server.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.netty.ClientLimits;
import io.verdict.server.kafka.connection.NodeResources;
import io.verdict.server.runtime.MemoryUse;
import io.verdict.server.runtime.NodeMemory;
import io.verdict.server.security.NodeAuthenticator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts HTTP connections on threads of their own, so that they cannot delay the event loops. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends the connection.
public final class HttpServer extends ChannelInitializer<Channel> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpServer.class);
  private static final int PROCESSORS_PER_THREAD = 4;

  private static final int MAX_PENDING_QUERIES = 256;

  /** What Netty's decoder substitutes if it fails in the request line. */
  private static final String UNDECODED_TARGET = "/bad-request";

  /** The time to send a request and receive its response, which also ends idle connections. */
  private static final long EXCHANGE_TIMEOUT_SECONDS = 30;

  private final Function<Request, CompletableFuture<Response>> router;
  private final @Nullable NodeAuthenticator authenticator;

  /** One per connection, counted separately because a commit continues after a disconnection. */
  private final Semaphore commitPermits = new Semaphore(ConnectionLimiter.getMaxConnections());

  private final Semaphore queryPermits = new Semaphore(MAX_PENDING_QUERIES);
  private final IdleConnections idleConnections = new IdleConnections();
  private final BodyBudget bodyBudget;
  private final Map<EventExecutor, ThreadLag> lagsByThread = new ConcurrentHashMap<>();

  HttpServer(
      Function<Request, CompletableFuture<Response>> router,
      @Nullable NodeAuthenticator authenticator,
      NodeMemory memory) {
    bodyBudget = new BodyBudget(memory);
    this.router = router;
    this.authenticator = authenticator;
  }

  /**
   * Listens until the process exits.
   *
   * @param authenticator null for a node without TLS and authentication
   * @param hostNames the names by which a node without TLS may be addressed
   * @param clientProperties those of a client with the node's own permissions
   */
  public static void startServer(
      Address listener,
      ObservedNode node,
      @Nullable NodeAuthenticator authenticator,
      List<String> hostNames,
      Map<String, Object> clientProperties,
      ClientLimits clientLimits,
      NodeResources resources)
      throws IOException {
    Router router =
        new Router(
            node,
            new AccessControl(node, authenticator, hostNames),
            clientProperties,
            resources.commitQuotas);
    NodeMemory memory = resources.memory;
    HttpServer server = new HttpServer(router::routeRequest, authenticator, memory);
    var threads =
        new MultiThreadIoEventLoopGroup(
            Math.max(1, Runtime.getRuntime().availableProcessors() / PROCESSORS_PER_THREAD),
            new DefaultThreadFactory("http", true),
            NioIoHandler.newFactory());
    threads.forEach(thread -> server.lagsByThread.put(thread, new ThreadLag(thread)));
    ChannelFuture binding =
        new ServerBootstrap()
            .group(threads)
            .channel(NioServerSocketChannel.class)
            .handler(
                new ConnectionLimiter(
                    clientLimits,
                    memory.getBudget(MemoryUse.HTTP_CONNECTIONS),
                    server.idleConnections))
            .childHandler(server)
            .bind(listener.host(), listener.port())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "Cannot listen on http.listener=" + listener + ": " + binding.cause(), binding.cause());
    }
    LOG.info("Serving {} on {}", authenticator == null ? "HTTP" : "HTTPS", listener);
  }

  @Override
  protected void initChannel(Channel channel) {
    ExchangeHandler exchange =
        new ExchangeHandler(lagsByThread.computeIfAbsent(channel.eventLoop(), ThreadLag::new));
    if (authenticator != null) {
      SslHandler tls = new SslHandler(authenticator.getTls().createServerEngine());
      tls.setHandshakeTimeout(EXCHANGE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      channel.pipeline().addLast(tls);
    }
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(
                new HttpDecoderConfig()
                    .setHeadersFactory(
                        new LimitedHeadersFactory(DefaultHttpHeadersFactory.headersFactory()))
                    .setTrailersFactory(
                        new LimitedHeadersFactory(DefaultHttpHeadersFactory.trailersFactory()))),
            new HttpServerKeepAliveHandler(),
            new BodyAggregator(bodyBudget, () -> exchange.requestPending),
            exchange);
  }

  private CompletableFuture<Response> handleRequest(Request request) {
    boolean isCommit = request.isCommit();
    Function<HttpError, Response> describeError =
        isCommit ? error -> CommitResponses.describeError(error, null) : HttpError::toResponse;
    Semaphore requestPermits = isCommit ? commitPermits : queryPermits;
    if ((isCommit && !request.memory().admitCommit(request.body().remaining()))
        || !requestPermits.tryAcquire()) {
      return CompletableFuture.completedFuture(
          describeError.apply(
              HttpError.fromErrorCode(ErrorCode.OVERLOADED, "Too many requests are pending")));
    }
    return CompletableFuture.completedFuture(request)
        .thenCompose(router)
        .exceptionally(failure -> describeError.apply(HttpError.fromFailure(failure)))
        .whenComplete((response, failure) -> requestPermits.release());
  }

  /** An intermediary may have damaged or enlarged this copy of a request, and no other. */
  private static Response describeDecoderFailure(FullHttpRequest message) {
    Throwable cause = message.decoderResult().cause();
    if (cause instanceof TooLongHttpLineException && message.uri().equals(UNDECODED_TARGET)) {
      return new HttpError(414, "LIMIT_EXCEEDED", "The request line exceeds 4 KiB").toResponse();
    }
    HttpError error =
        cause instanceof TooLongHttpHeaderException
            ? new HttpError(431, "LIMIT_EXCEEDED", "The headers exceed 8 KiB")
            : HttpError.fromErrorCode(
                ErrorCode.INVALID_REQUEST, "The request line, a header or a chunk is malformed");
    return RequestTargets.mayBeCommit(message) || message.uri().equals(UNDECODED_TARGET)
        ? CommitResponses.describeError(error, null)
        : error.toResponse();
  }

  /** Serves the requests of one connection, one at a time. */
  private final class ExchangeHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
    private final ThreadLag lag;
    private Future<?> timeout = CompletableFuture.completedFuture(null);
    private boolean requestPending;

    ExchangeHandler(ThreadLag lag) {
      this.lag = lag;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      idleConnections.addConnection(context.channel());
      restartTimeout(context);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      idleConnections.removeConnection(context.channel());
      timeout.cancel(false);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOG.debug("Closing an HTTP connection", cause);
      context.close();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest message) {
      if (message.decoderResult().cause()
          instanceof LimitedHeadersFactory.TooManyFieldsException excess) {
        throw excess;
      }
      requestPending = true;
      idleConnections.removeConnection(context.channel());
      if (message.decoderResult().isFailure()) {
        FullHttpResponse response = describeDecoderFailure(message).toNettyResponse();
        HttpUtil.setKeepAlive(response, false);
        context.writeAndFlush(response);
        return;
      }
      restartTimeout(context);
      SslHandler tls = context.pipeline().get(SslHandler.class);
      Request request =
          new Request(
              message.method().name(),
              message.uri(),
              message.headers(),
              ByteBuffer.wrap(ByteBufUtil.getBytes(message.content())),
              context.pipeline().get(BodyAggregator.class).takeReservation(),
              tls == null ? null : tls.engine().getSession(),
              context.executor(),
              new CommitDeadline(context.executor(), lag.getLagNanos()));
      CompletableFuture<Response> result = handleRequest(request);
      (request.isCommit() ? request.deadline().limitResponse(result) : result)
          .thenAcceptAsync(
              response -> sendResponse(context, request, response, result), context.executor());
    }

    /** The request's memory is in use until {@code result} too is complete. */
    private void sendResponse(
        ChannelHandlerContext context,
        Request request,
        Response response,
        CompletableFuture<Response> result) {
      context
          .writeAndFlush(response.toNettyResponse())
          .addListener(
              written -> {
                result.whenComplete((unused, failure) -> request.memory().releaseMemory());
                requestPending = false;
                if (context.channel().isActive()) {
                  idleConnections.addConnection(context.channel());
                }
              });
    }

    private void restartTimeout(ChannelHandlerContext context) {
      timeout.cancel(false);
      timeout =
          context
              .executor()
              .schedule(() -> context.close(), EXCHANGE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }
}
