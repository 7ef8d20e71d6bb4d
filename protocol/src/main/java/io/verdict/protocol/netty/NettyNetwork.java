package io.verdict.protocol.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.LoopPacer;
import io.verdict.protocol.net.Network;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.PacketCounts;
import io.verdict.protocol.net.TransportRules;
import io.verdict.protocol.security.Authenticator;
import io.verdict.protocol.security.CertificateStatus;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Event loops on daemon threads, connected over TCP. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel.
public final class NettyNetwork implements Network {
  /** A client's messages go to different sockets, so pacing saves it only wake-ups. */
  private static final Duration CLIENT_MAX_PACING_INTERVAL = Duration.ofMillis(4);

  private static final Logger LOGGER = LoggerFactory.getLogger(NettyNetwork.class);
  private static final int RESOLVER_THREAD_COUNT = 4;
  private static final int MAX_QUEUED_RESOLUTIONS = 65_536;

  /** Handshakes have a queue for each origin, so that clients delay no connection between nodes. */
  final HandshakeExecutor outgoingHandshakes;

  final HandshakeExecutor nodeHandshakes;
  final HandshakeExecutor clientHandshakes;

  /** Tests replace it. */
  volatile Function<String, List<InetAddress>> hostLookup = NettyNetwork::lookUpHost;

  private final Map<Address, HostAddresses> hostAddresses = new ConcurrentHashMap<>();
  private final List<NettyLoop> loops = new ArrayList<>();
  private final Consumer<Throwable> fatalErrorHandler;
  private final ThreadPoolExecutor resolver;
  private volatile @Nullable Authenticator authenticator;
  private volatile ClientLimits clientLimits = ClientLimits.createUnlimited();
  private volatile @Nullable NodeIdentity identity;
  private volatile Consumer<NodeIdentity> foreignNodeListener = node -> {};
  private volatile KafkaChannelHandler kafkaHandler = (channel, loopIndex, loop) -> channel.close();

  private volatile ChannelInterceptor interceptor = (channel, remoteNode, loop) -> {};
  private volatile long wallClockOffsetMillis;
  private volatile @Nullable Supplier<PacketCounts> packetCounter;

  public NettyNetwork(String name, int loopCount, Consumer<Throwable> fatalErrorHandler) {
    this(name, loopCount, CLIENT_MAX_PACING_INTERVAL, fatalErrorHandler);
  }

  /**
   * Starts the loops.
   *
   * @param name the prefix of thread names
   * @param maxPacingInterval how long a busy loop lets events accumulate; zero disables pacing
   * @param fatalErrorHandler receives an exception that escaped a task or handler, on the loop that
   *     ran it; that loop runs nothing more and closes its connections
   */
  public NettyNetwork(
      String name,
      int loopCount,
      Duration maxPacingInterval,
      Consumer<Throwable> fatalErrorHandler) {
    if (loopCount < 1) {
      throw new IllegalArgumentException("loopCount must be positive, but is " + loopCount);
    }
    // Deriving the codec takes too long to do on a loop that is serving.
    Objects.requireNonNull(MessageCodec.INSTANCE);
    this.fatalErrorHandler = fatalErrorHandler;
    // A discarded resolution ends in a handshake timeout.
    resolver =
        new ThreadPoolExecutor(
            RESOLVER_THREAD_COUNT,
            RESOLVER_THREAD_COUNT,
            10,
            SECONDS,
            new LinkedBlockingQueue<>(MAX_QUEUED_RESOLUTIONS),
            new DefaultThreadFactory(name + "-resolver", true),
            new ThreadPoolExecutor.DiscardPolicy());
    resolver.allowCoreThreadTimeOut(true);
    outgoingHandshakes = new HandshakeExecutor(name + "-handshake-outgoing", loopCount);
    nodeHandshakes = new HandshakeExecutor(name + "-handshake-node", loopCount);
    clientHandshakes = new HandshakeExecutor(name + "-handshake-client", loopCount);
    for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
      loops.add(
          new NettyLoop(
              this,
              loopIndex,
              name + "-loop-" + loopIndex,
              new LoopPacer(maxPacingInterval.toNanos())));
    }
    loops.forEach(NettyLoop::start);
  }

  @Override
  public List<EventLoop> getLoops() {
    return Collections.unmodifiableList(loops);
  }

  @Override
  public void setLocalIdentity(@Nullable NodeIdentity identity) {
    this.identity = identity;
  }

  @Override
  public void setForeignNodeListener(Consumer<NodeIdentity> listener) {
    foreignNodeListener = listener;
  }

  /** As {@link TransportRules#findIdentityConflict}, for a node that connects to this one. */
  @Nullable String checkInitiator(@Nullable NodeIdentity initiator) {
    String conflict = TransportRules.findIdentityConflict(identity, initiator);
    if (conflict != null && initiator != null) {
      foreignNodeListener.accept(initiator);
    }
    return conflict;
  }

  /**
   * Requires TLS and authentication on all later connections, unless {@code authenticator} is null.
   */
  public void setAuthenticator(@Nullable Authenticator authenticator) {
    this.authenticator = authenticator;
  }

  @Override
  public @Nullable CertificateStatus getCertificateStatus() {
    Authenticator current = authenticator;
    return current == null ? null : current.getTls().getCertificateStatus();
  }

  public void setClientLimits(ClientLimits clientLimits) {
    this.clientLimits = clientLimits;
  }

  /** Serves the Kafka protocol on every listener. Until then, such connections are closed. */
  public void setKafkaHandler(KafkaChannelHandler kafkaHandler) {
    this.kafkaHandler = kafkaHandler;
  }

  /** Sets the hook of fault injection, which applies to later connections. */
  public void setChannelInterceptor(ChannelInterceptor interceptor) {
    this.interceptor = interceptor;
  }

  /** Injects a fault: shifts the wall clock of every loop. */
  public void setWallClockOffsetMillis(long offsetMillis) {
    wallClockOffsetMillis = offsetMillis;
  }

  @Override
  public Closeable listen(Address address, IntFunction<ConnectionHandler> handlerForLoop)
      throws IOException {
    Channel channel;
    try {
      channel = SocketTransport.createServerChannel();
    } catch (ChannelException failure) {
      throw new IOException("Cannot listen on " + address + ": " + failure.getMessage(), failure);
    }
    channel.pipeline().addLast(new Acceptor(handlerForLoop));
    // A loop cannot wait for itself, but on its own thread these operations are synchronous.
    NettyLoop loop =
        loops.stream().filter(NettyLoop::isCurrentThread).findFirst().orElse(loops.get(0));
    ChannelFuture result = loop.ioLoop.register(channel).awaitUninterruptibly();
    if (result.isSuccess()) {
      result =
          channel
              .bind(new InetSocketAddress(address.host(), address.port()))
              .awaitUninterruptibly();
    }
    if (!result.isSuccess()) {
      channel.close();
      throw new IOException("Cannot listen on " + address + ": " + result.cause(), result.cause());
    }
    return () -> {
      if (channel.isOpen()) {
        channel.close().awaitUninterruptibly();
        if (!loop.isCurrentThread()) {
          // NIO releases the port at the next poll, which precedes any newly scheduled task.
          loop.ioLoop.schedule(() -> {}, 0, SECONDS).awaitUninterruptibly();
        }
      }
    };
  }

  /** Runs the tasks submitted so far, and waits for the loops unless one of them is the caller. */
  @Override
  public void close() {
    resolver.shutdownNow();
    List.of(outgoingHandshakes, nodeHandshakes, clientHandshakes)
        .forEach(HandshakeExecutor::stopThreads);
    loops.forEach(NettyLoop::requestStop);
    if (loops.stream().noneMatch(NettyLoop::isCurrentThread)) {
      loops.forEach(NettyLoop::waitUntilStopped);
    }
  }

  @Nullable Authenticator getAuthenticator() {
    return authenticator;
  }

  ClientLimits getClientLimits() {
    return clientLimits;
  }

  NettyLoop getLoopOfGroup(int groupId) {
    return loops.get(GroupIds.getLoopIndex(groupId, loops.size()));
  }

  Handshake.Endpoint describeEndpoint(NettyLoop loop) {
    return new Handshake.Endpoint(identity, loop.loopIndex, loops.size());
  }

  /** Replaces the host's TCP counters while packet loss is injected; null restores them. */
  public void setPacketCounter(@Nullable Supplier<PacketCounts> counter) {
    packetCounter = counter;
  }

  PacketCounts getPacketCounts() {
    Supplier<PacketCounts> counter = packetCounter;
    return counter == null ? TcpStatistics.readCounts() : counter.get();
  }

  long getWallClockOffsetMillis() {
    return wallClockOffsetMillis;
  }

  void interceptChannel(Channel channel, @Nullable NodeIdentity remoteNode, NettyLoop loop) {
    interceptor.interceptChannel(channel, remoteNode, loop);
  }

  void acceptKafkaChannel(Channel channel, NettyLoop loop) {
    interceptChannel(channel, null, loop);
    kafkaHandler.acceptChannel(channel, loop.loopIndex, loop);
  }

  void reportFatalError(Throwable failure) {
    try {
      fatalErrorHandler.accept(failure);
    } catch (RuntimeException handlerFailure) {
      LOGGER.error("The fatal-error handler failed on {}", failure.toString(), handlerFailure);
    }
  }

  HostAddresses getHostAddresses(Address address) {
    return hostAddresses.computeIfAbsent(address, unused -> new HostAddresses());
  }

  private static List<InetAddress> lookUpHost(String host) {
    try {
      return List.of(InetAddress.getAllByName(host));
    } catch (UnknownHostException unknown) {
      return List.of();
    }
  }

  /** Calls {@code callback} on any thread; a DNS lookup must not block an event loop. */
  void resolveAddress(Address address, Consumer<List<InetAddress>> callback) {
    Runnable resolution =
        () ->
            callback.accept(
                getHostAddresses(address).orderAddresses(hostLookup.apply(address.host())));
    if (NetUtil.isValidIpV4Address(address.host()) || NetUtil.isValidIpV6Address(address.host())) {
      resolution.run();
    } else {
      resolver.execute(resolution);
    }
  }

  /** Distributes accepted channels over the loops, round-robin. */
  private final class Acceptor extends ChannelInboundHandlerAdapter {
    private final IntFunction<ConnectionHandler> handlerForLoop;
    private int nextLoopIndex;

    Acceptor(IntFunction<ConnectionHandler> handlerForLoop) {
      this.handlerForLoop = handlerForLoop;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
      Channel channel = (Channel) accepted;
      NettyLoop loop = loops.get(nextLoopIndex);
      nextLoopIndex = (nextLoopIndex + 1) % loops.size();
      try {
        SocketTransport.configureChannel(channel);
      } catch (ChannelException failure) {
        channel.unsafe().closeForcibly();
        return;
      }
      AcceptedSocket socket = new AcceptedSocket(clientLimits, channel, loop.ioLoop);
      Authenticator required = authenticator;
      if (required != null) {
        channel.pipeline().addLast(new TlsAcceptor(NettyNetwork.this, required.getTls(), socket));
      }
      channel.pipeline().addLast(new ProtocolDetector(loop, handlerForLoop, socket));
      loop.ioLoop.register(channel);
      if (context.channel().config().isAutoRead()) {
        pauseWhileFull(context);
      }
    }

    /** New connections wait in the kernel's backlog, which takes none of the descriptors. */
    private void pauseWhileFull(ChannelHandlerContext context) {
      boolean canAccept = clientLimits.canAcceptSocket();
      context.channel().config().setAutoRead(canAccept);
      if (!canAccept) {
        context.executor().schedule(() -> pauseWhileFull(context), 1, MILLISECONDS);
      }
    }

    /** Backs off, because accept keeps failing while the process has no free file descriptor. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOGGER.warn(
          "Cannot accept a connection on {}: {}",
          context.channel().localAddress(),
          cause.toString());
      context.channel().config().setAutoRead(false);
      context.executor().schedule(() -> context.channel().config().setAutoRead(true), 1, SECONDS);
    }
  }
}
