package io.verdict.protocol.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.util.NetUtil;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.message.ControllerMessage;
import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.message.NodeMessage.GetNodeStatus;
import io.verdict.protocol.message.NodeMessage.StartupQuery;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.net.TransportRules;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.transaction.TransactionId;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NettyNetworkTest {
  private static final NodeIdentity SERVER_IDENTITY = new NodeIdentity(new UUID(1, 1), 7, 8, 9);
  private static final Message REQUEST = new GetNodeStatus(1);

  private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
  private final NettyNetwork server = new NettyNetwork("server", 3, fatalErrors::add);
  private final NettyNetwork client = new NettyNetwork("client", 1, fatalErrors::add);
  private final EventLoop clientLoop = client.getLoops().get(0);
  private final RecordingHandler clientHandler = new RecordingHandler();
  private final RecordingHandler serverHandler = new RecordingHandler();
  private Address address;
  private Closeable listener;

  @BeforeEach
  void startEchoServer() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", socket.getLocalPort());
    }
    server.setLocalIdentity(SERVER_IDENTITY);
    serverHandler.echoing = true;
    listener = server.listen(address, loopIndex -> serverHandler);
  }

  @AfterEach
  void closeNetworks() {
    client.close();
    server.close();
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void movesConnectionToLoopOfGroup() throws Exception {
    for (int groupId : new int[] {0, 0, 0, 4, 4, 4, 8, 8, 8}) {
      connectAndSend(groupId, REQUEST);
      assertThat(clientHandler.peers.take())
          .isEqualTo(new Peer(SERVER_IDENTITY, Peer.ANONYMOUS, groupId % 3, 3));
      assertThat(serverHandler.peers.take()).isEqualTo(new Peer(null, Peer.ANONYMOUS, 0, 1));
      assertThat(clientHandler.messages.take()).isEqualTo(REQUEST);
      assertThat(serverHandler.threadName).isEqualTo("server-loop-" + groupId % 3);
    }
  }

  @Test
  void connectsToTheSecondAddressOfAHostIfTheFirstRefuses() throws Exception {
    List<InetAddress> addresses = List.of(NetUtil.LOCALHOST6, NetUtil.LOCALHOST4);
    client.hostLookup = host -> addresses;
    address = new Address("cluster.invalid", address.port());

    connectAndSend(0, REQUEST);

    assertThat(clientHandler.messages.poll(20, SECONDS)).isEqualTo(REQUEST);
  }

  @Test
  void leavesAnAddressThatClosesBeforeItsFirstMessage() throws Exception {
    List<InetAddress> addresses = List.of(NetUtil.LOCALHOST4, NetUtil.LOCALHOST6);
    client.hostLookup = host -> addresses;
    connectAndSend(0);
    clientHandler.peers.take();

    server.close();
    clientHandler.closeReasons.take();

    assertThat(client.getHostAddresses(address).orderAddresses(addresses))
        .startsWith(NetUtil.LOCALHOST6);
  }

  @Test
  void rotatesAddressesUntilOneWorks() throws Exception {
    InetAddress silent = InetAddress.getByAddress(new byte[] {127, 0, 0, 1});
    InetAddress working = InetAddress.getByAddress(new byte[] {127, 0, 0, 2});
    HostAddresses host = new HostAddresses();

    assertThat(host.orderAddresses(List.of(silent, working))).startsWith(silent);
    assertThat(host.orderAddresses(List.of(silent, working))).startsWith(working);
    host.recordResult(working);
    assertThat(host.orderAddresses(List.of(silent, working))).startsWith(working);
  }

  @Test
  void carriesTheLargestMetadataOfEarlierReleases() throws Exception {
    serverHandler.reply = new MetadataUpdate(0, 1, new byte[20 << 20]);

    connectAndSend(0, REQUEST);

    assertThat(clientHandler.messages.poll(20, SECONDS)).isInstanceOf(MetadataUpdate.class);
  }

  @Test
  void oversizedReplyClosesOnlyItsConnection() throws Exception {
    serverHandler.reply =
        new MetadataUpdate(0, 1, new byte[TransportRules.getMaxMessageBytes(Versions.LATEST)]);

    connectAndSend(0, REQUEST);

    assertThat(clientHandler.closeReasons.poll(20, SECONDS)).isEqualTo(CloseReason.LOST);
    serverHandler.reply = REQUEST;
    connectAndSend(0, REQUEST);
    assertThat(clientHandler.messages.poll(20, SECONDS)).isEqualTo(REQUEST);
  }

  @Test
  void preservesOrderAndLargePayloads() throws Exception {
    Random random = new Random(1);
    List<Write> writes = new ArrayList<>();
    for (int index = 0; index < 2000; index++) {
      byte[] payload = new byte[index == 1000 ? 15 << 20 : random.nextInt(3000)];
      random.nextBytes(payload);
      writes.add(createWrite(payload));
    }
    connectAndSend(1, writes.toArray(Message[]::new));
    for (Write expected : writes) {
      assertThat(((Write) clientHandler.messages.take()).batch()).isEqualTo(expected.batch());
    }
  }

  @Test
  void receivesAFrameThatIsSplitAtAnyByte() throws Exception {
    byte[] message = MessageCodec.INSTANCE.encode(REQUEST);
    ByteBuffer frames = ByteBuffer.allocate(2 * (Integer.BYTES + message.length));
    frames.putInt(message.length).put(message).putInt(message.length).put(message);
    try (Socket socket = new Socket(address.host(), address.port())) {
      exchangeHandshake(socket, 1, 99);
      DataInputStream input = new DataInputStream(socket.getInputStream());
      for (int splitIndex = frames.limit() / 2; splitIndex < frames.limit(); splitIndex++) {
        // The first echo shows that the server has read the start of the second frame.
        socket.getOutputStream().write(frames.array(), 0, splitIndex);
        assertThat(input.readNBytes(input.readInt())).isEqualTo(message);
        socket.getOutputStream().write(frames.array(), splitIndex, frames.limit() - splitIndex);
        assertThat(input.readNBytes(input.readInt())).isEqualTo(message);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 3_000, 30_000})
  void separatesTheInterleavedFramesOfOneIteration(int payloadBytes) throws Exception {
    List<RecordingHandler> handlers = List.of(new RecordingHandler(), new RecordingHandler());
    List<Connection> connections = new ArrayList<>();
    for (RecordingHandler handler : handlers) {
      connections.add(callOnLoop(clientLoop, () -> clientLoop.connect(address, 0, handler)));
      handler.peers.take();
    }
    Random random = new Random(1);
    List<Write> writes = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      byte[] payload = new byte[payloadBytes];
      random.nextBytes(payload);
      writes.add(createWrite(payload));
    }
    clientLoop.execute(
        () -> {
          for (int index = 0; index < writes.size(); index++) {
            connections.get(index % 2).send(writes.get(index));
          }
        });
    for (int index = 0; index < writes.size(); index++) {
      assertThat(((Write) handlers.get(index % 2).messages.take()).batch())
          .isEqualTo(writes.get(index).batch());
    }
  }

  @Test
  void acceptsManyConnectionsInOneIteration() throws Exception {
    int connectionCount = 40;
    EventLoop loop = client.getLoops().get(0);
    AtomicInteger iterationCount = new AtomicInteger();
    BlockingQueue<Integer> acceptIterations = new LinkedBlockingQueue<>();
    client.setKafkaHandler(
        (channel, loopIndex, owner) -> acceptIterations.add(iterationCount.get()));
    listener.close();
    listener = client.listen(address, loopIndex -> serverHandler);
    CompletableFuture<Void> blocked = new CompletableFuture<>();
    CompletableFuture<Void> connected = new CompletableFuture<>();
    loop.execute(
        () -> {
          blocked.complete(null);
          connected.join();
          countIterations(loop, iterationCount);
        });
    blocked.join();

    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index < connectionCount; index++) {
        Socket socket = new Socket(address.host(), address.port());
        sockets.add(socket);
        socket.getOutputStream().write(new byte[Integer.BYTES]);
      }
      connected.complete(null);
      for (int index = 0; index < connectionCount; index++) {
        assertThat(acceptIterations.take()).isLessThan(connectionCount / 2);
      }
    } finally {
      connected.complete(null);
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static void countIterations(EventLoop loop, AtomicInteger count) {
    if (count.incrementAndGet() < 100) {
      loop.runBeforeFlush(() -> loop.execute(() -> countIterations(loop, count)));
    }
  }

  @Test
  void resolvesHostNames() throws Exception {
    address = new Address("localhost", address.port());
    connectAndSend(0, REQUEST);
    assertThat(clientHandler.messages.take()).isEqualTo(REQUEST);
  }

  /** A response to a closed socket would reset it, and discard what it has yet to send. */
  @Test
  void writesBufferedMessagesBeforeClosingAlthoughAResponseArrives() throws Exception {
    serverHandler.delay = Duration.ofMillis(200);
    serverHandler.reply = REQUEST;
    Connection connection = connectAndSend(2);
    clientHandler.peers.take();
    clientLoop.execute(
        () -> {
          connection.send(REQUEST);
          connection.send(createWrite(new byte[2 << 20]));
          connection.close();
        });

    serverHandler.closeReasons.take();

    assertThat(serverHandler.messages).hasSize(2).last().isInstanceOf(Write.class);
  }

  @Test
  void writesBufferedMessagesBeforeClosing() throws Exception {
    serverHandler.echoing = false;
    Connection connection = connectAndSend(2);
    clientHandler.peers.take();
    clientLoop.execute(
        () -> {
          connection.send(createWrite(new byte[8 << 20]));
          connection.close();
          connection.send(REQUEST);
        });
    assertThat(clientHandler.closeReasons.take()).isEqualTo(CloseReason.LOCAL);
    assertThat(serverHandler.closeReasons.take()).isEqualTo(CloseReason.LOST);
    assertThat(serverHandler.messages).singleElement().isInstanceOf(Write.class);
    client.close();
    assertThat(clientHandler.closeReasons).isEmpty();
  }

  @Test
  void reportsRefusalAfterListenerCloses() throws Exception {
    listener.close();
    connectAndSend(0, REQUEST);
    assertThat(clientHandler.closeReasons.take()).isEqualTo(CloseReason.REFUSED);
  }

  @Test
  void reportsAddressInUse() {
    assertThatThrownBy(() -> client.listen(address, loopIndex -> clientHandler))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(address.toString());
  }

  @Test
  void listensFromLoopThread() throws Exception {
    listener.close();
    callOnLoop(
        server.getLoops().get(1),
        () -> {
          try {
            server.listen(new Address(address.host(), 0), loopIndex -> serverHandler).close();
            return server.listen(address, loopIndex -> serverHandler);
          } catch (IOException failure) {
            throw new AssertionError(failure);
          }
        });
    connectAndSend(0, REQUEST);
    assertThat(clientHandler.messages.take()).isEqualTo(REQUEST);
  }

  @Test
  void rejectsNodeOfAnotherCluster() throws Exception {
    client.setLocalIdentity(new NodeIdentity(new UUID(2, 2), 1, 1, 1));
    connectAndSend(1, REQUEST);
    assertThat(clientHandler.closeReasons.take()).isEqualTo(CloseReason.REJECTED);
    assertThat(serverHandler.peers).isEmpty();
  }

  @Test
  void acceptsNodeOnlyMessagesFromNodesOnly() throws Exception {
    connectAndSend(0, new StartupQuery());
    assertThat(clientHandler.closeReasons.take()).isEqualTo(CloseReason.LOST);
    assertThat(serverHandler.messages).isEmpty();

    client.setLocalIdentity(new NodeIdentity(NodeIdentity.UNKNOWN_CLUSTER_ID, 1, 1, 1));
    connectAndSend(0, new StartupQuery());
    assertThat(serverHandler.messages.take()).isEqualTo(new StartupQuery());
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "98, 99"})
  void rejectsUnsupportedWireVersions(int minVersion, int maxVersion) throws Exception {
    try (Socket socket = new Socket(address.host(), address.port())) {
      assertThat(exchangeHandshake(socket, minVersion, maxVersion))
          .asString()
          .contains("No common wire version");
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ffffffff", "01000001", "00000000", "000000027f7f"})
  void closesOnlyTheConnectionWithMalformedFrame(String hex) throws Exception {
    try (Socket socket = new Socket(address.host(), address.port())) {
      Handshake.Acceptance acceptance = (Handshake.Acceptance) exchangeHandshake(socket, 1, 99);
      assertThat(acceptance.wireVersion()).isEqualTo(Handshake.MAX_WIRE_VERSION);
      socket.getOutputStream().write(HexFormat.of().parseHex(hex));
      byte[] frame = socket.getInputStream().readAllBytes();
      assertThat(MessageCodec.INSTANCE.decode(frame, Integer.BYTES, frame.length - Integer.BYTES))
          .isInstanceOf(ControllerMessage.ProtocolError.class);
    }
    connectAndSend(0, REQUEST);
    assertThat(clientHandler.messages.take()).isEqualTo(REQUEST);
  }

  @ParameterizedTest
  @ValueSource(strings = {"d656524400100000", "d65652440000000109", "0000000a"})
  void closesConnectionWithoutValidHandshake(String hex) throws Exception {
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write(HexFormat.of().parseHex(hex));
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void closesClientWhosePartialFrameExceedsTheNodeLimit() throws Exception {
    server.setClientLimits(new ClientLimits(10, 10_000, 1 << 30, 1_000, 0));
    try (Socket socket = new Socket(address.host(), address.port())) {
      exchangeHandshake(socket, Versions.OLDEST, Versions.LATEST);
      socket.getOutputStream().write(ByteBuffer.allocate(30_000).putInt(1 << 20).array());
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    // The closed connection's bytes are released, so a frame below the limit still fits.
    try (Socket socket = new Socket(address.host(), address.port())) {
      exchangeHandshake(socket, Versions.OLDEST, Versions.LATEST);
      socket.getOutputStream().write(ByteBuffer.allocate(20_000).putInt(1 << 20).array());
      socket.setSoTimeout(300);
      assertThatThrownBy(() -> socket.getInputStream().read())
          .isInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void tellsAClientThatTheDescriptorsAreExhausted() throws Exception {
    // The node's own descriptors, the spare ones and the reserved shares leave six.
    server.setClientLimits(new ClientLimits(1_000, 10_000, 1 << 30, 256, 146));
    for (int count = 0; count < 6; count++) {
      connectAndSend(0);
      clientHandler.peers.take();
    }
    try (Socket refused = new Socket(address.host(), address.port())) {
      assertThat(exchangeHandshake(refused, Versions.OLDEST, Versions.LATEST))
          .asString()
          .contains("file descriptor limit");
    }
  }

  @Test
  void boundsTheSumOfSmallPartialFrames() throws Exception {
    server.setClientLimits(new ClientLimits(10, 1 << 20, 16 * 40_000, 1_000, 0));
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int count = 0; count < 3; count++) {
        Socket socket = new Socket(address.host(), address.port());
        sockets.add(socket);
        exchangeHandshake(socket, Handshake.MAX_WIRE_VERSION, Handshake.MAX_WIRE_VERSION);
        socket.setSoTimeout(1);
        socket.getOutputStream().write(0);
      }
      await().until(() -> sockets.stream().anyMatch(NettyNetworkTest::isClosedByPeer));
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void sendsNothingToAPeerThatTheHandlerRejects() throws Exception {
    ConnectionHandler rejectingHandler =
        new ConnectionHandler() {
          @Override
          public void onOpen(Connection connection) {
            connection.close();
          }

          @Override
          public void onMessage(Connection connection, Message message) {}
        };
    clientLoop.execute(() -> clientLoop.connect(address, 0, rejectingHandler).send(REQUEST));

    serverHandler.closeReasons.take();
    assertThat(serverHandler.messages).isEmpty();
  }

  @Test
  void boundsSendBufferWhenReceiverStopsReading() throws Exception {
    Connection connection = connectAndSend(0);
    clientHandler.peers.take();
    CompletableFuture<Void> resumeSignal = new CompletableFuture<>();
    server.getLoops().get(0).execute(resumeSignal::join);
    Write write = createWrite(new byte[1 << 20]);
    long writableBytes = 0;
    long acceptedBytes = 0;
    try {
      while (callOnLoop(clientLoop, connection::isOpen)) {
        clientLoop.execute(() -> connection.send(write));
        acceptedBytes += write.batch().length;
        writableBytes += callOnLoop(clientLoop, connection::isWritable) ? write.batch().length : 0;
      }
    } finally {
      resumeSignal.complete(null);
    }
    assertThat(clientHandler.closeReasons.take()).isEqualTo(CloseReason.LOST);
    assertThat(acceptedBytes).isGreaterThanOrEqualTo(TransportRules.MAX_UNSENT_BYTES);
    assertThat(writableBytes).isBetween(1L, acceptedBytes / 2);
  }

  @Test
  void boundsTheSumOfUnsentBytesToNodes() throws Exception {
    client.setClientLimits(
        new ClientLimits(10, TransportRules.MAX_UNSENT_BYTES, 1 << 30, 1_000, 0));
    serverHandler.echoing = false;
    int messageCount = 56;
    Write write = createWrite(new byte[1 << 20]);
    // The second iteration needs the charges of a closed and a drained connection to be released.
    for (int iteration = 0; iteration < 2; iteration++) {
      List<Connection> connections = List.of(connectAndSend(0), connectAndSend(0));
      clientHandler.peers.take();
      clientHandler.peers.take();
      CompletableFuture<Void> resumeSignal = new CompletableFuture<>();
      CompletableFuture<Void> blockedSignal = new CompletableFuture<>();
      server
          .getLoops()
          .get(0)
          .execute(
              () -> {
                blockedSignal.complete(null);
                resumeSignal.join();
              });
      blockedSignal.join();
      try {
        for (Connection connection : connections) {
          for (int count = 0;
              count < messageCount && callOnLoop(clientLoop, connection::isOpen);
              count++) {
            clientLoop.execute(() -> connection.send(write));
          }
        }
        assertThat(clientHandler.closeReasons.poll(10, SECONDS)).isEqualTo(CloseReason.LOST);
        assertThat(callOnLoop(clientLoop, connections.get(0)::isOpen)).isTrue();
      } finally {
        resumeSignal.complete(null);
      }
      for (int count = 0; count < messageCount; count++) {
        assertThat(serverHandler.messages.take()).isInstanceOf(Write.class);
      }
    }
  }

  @Test
  void retainsAtMostTwiceTheUnsentBytesOfSmallMessages() throws Exception {
    List<ByteBuf> unsentBuffers = new ArrayList<>();
    client.setChannelInterceptor(
        (channel, remoteNode, loop) ->
            channel
                .pipeline()
                .addFirst(
                    new ChannelOutboundHandlerAdapter() {
                      @Override
                      public void write(
                          ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
                        unsentBuffers.add((ByteBuf) bytes);
                      }
                    }));
    Connection connection = connectAndSend(0);
    clientHandler.peers.take();

    // The large message makes the next buffer large too.
    for (Message message : List.of(REQUEST, createWrite(new byte[20_000]), REQUEST)) {
      CompletableFuture.runAsync(() -> connection.send(message), clientLoop).get();
    }

    assertThat(callOnLoop(clientLoop, () -> List.copyOf(unsentBuffers)))
        .hasSize(3)
        .allSatisfy(
            buffer ->
                assertThat(buffer.capacity()).isLessThanOrEqualTo(2 * buffer.readableBytes()));
    unsentBuffers.forEach(ByteBuf::release);
  }

  @Test
  void chargesReceiveBufferThatOneByteKeepsAllocated() {
    ByteBuf cumulation = Unpooled.buffer(8 << 20).writeByte(0);

    assertThat(RetainedBuffers.getChargedBytes(cumulation)).isEqualTo(4 << 20);
  }

  @Test
  void passesOtherProtocolToKafkaHandlerRoundRobin() throws Exception {
    BlockingQueue<Integer> loopIndexes = new LinkedBlockingQueue<>();
    server.setKafkaHandler(
        (channel, loopIndex, loop) -> {
          loopIndexes.add(loopIndex);
          channel
              .pipeline()
              .addLast(
                  new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object bytes) {
                      var unused = context.write(bytes);
                      loop.scheduleFlush(channel);
                    }
                  });
        });
    byte[] request = {0, 0, 0, 2, 5, 6};
    for (int connectionIndex = 0; connectionIndex < 3; connectionIndex++) {
      try (Socket socket = new Socket(address.host(), address.port())) {
        for (int requestIndex = 0; requestIndex < 2; requestIndex++) {
          socket.getOutputStream().write(request);
          assertThat(socket.getInputStream().readNBytes(request.length)).isEqualTo(request);
        }
      }
    }
    assertThat(loopIndexes).containsExactly(0, 1, 2);
  }

  @Test
  void flushesNothingAfterFatalError() throws Exception {
    RuntimeException failure = new IllegalStateException("Expected failure");
    serverHandler.failure = failure;
    connectAndSend(0, REQUEST);
    assertThat(fatalErrors.take()).isSameAs(failure);
    assertThat(clientHandler.closeReasons.take()).isEqualTo(CloseReason.LOST);
    assertThat(clientHandler.messages).isEmpty();
  }

  @Test
  void runsTasksAndTimersInOrder() throws Exception {
    BlockingQueue<String> events = new LinkedBlockingQueue<>();
    clientLoop.execute(
        () -> {
          clientLoop.schedule(0, () -> events.add("cancelled")).cancel();
          clientLoop.schedule(Long.MAX_VALUE, () -> events.add("never"));
          clientLoop.schedule(MILLISECONDS.toNanos(5), () -> events.add("timer"));
          clientLoop.runBeforeFlush(
              () -> clientLoop.runBeforeFlush(() -> events.add("beforeFlush")));
          events.add("task");
        });
    assertThat(List.of(events.take(), events.take(), events.take()))
        .containsExactly("task", "beforeFlush", "timer");
  }

  @Test
  void cancelsTimerThatIsAlreadyDue() throws Exception {
    BlockingQueue<String> events = new LinkedBlockingQueue<>();
    List<EventLoop.Timer> timers = new ArrayList<>();
    clientLoop.execute(
        () -> {
          clientLoop.schedule(0, () -> timers.forEach(EventLoop.Timer::cancel));
          timers.add(clientLoop.schedule(0, () -> events.add("cancelled")));
          clientLoop.schedule(0, () -> events.add("last"));
        });
    assertThat(events.take()).isEqualTo("last");
  }

  @Test
  void flushesAndRunsRepeatingTimerDespiteABacklogOfDueTimers() throws Exception {
    int timerCount = 100;
    AtomicInteger completedCount = new AtomicInteger();
    CompletableFuture<Integer> countAtFirstFlush = new CompletableFuture<>();
    CompletableFuture<Integer> countAtFirstRepetition = new CompletableFuture<>();
    Runnable slowTimer =
        () -> {
          new CompletableFuture<>().completeOnTimeout(true, 2, MILLISECONDS).join();
          completedCount.incrementAndGet();
          clientLoop.runBeforeFlush(() -> countAtFirstFlush.complete(completedCount.get()));
        };
    clientLoop.execute(
        () -> {
          for (int index = 0; index < timerCount; index++) {
            clientLoop.schedule(0, slowTimer);
          }
          clientLoop.scheduleRepeating(
              MILLISECONDS.toNanos(20),
              () -> countAtFirstRepetition.complete(completedCount.get()));
        });

    assertThat(countAtFirstFlush.get()).isLessThan(timerCount);
    assertThat(countAtFirstRepetition.get()).isLessThan(timerCount);
  }

  @Test
  void renewsTheRecentTimeForATimer() throws Exception {
    long delayNanos = MILLISECONDS.toNanos(20);
    CompletableFuture<Long> elapsedNanos = new CompletableFuture<>();
    clientLoop.execute(
        () -> {
          long startNanos = clientLoop.getRecentNanos();
          clientLoop.schedule(
              delayNanos, () -> elapsedNanos.complete(clientLoop.getRecentNanos() - startNanos));
        });
    assertThat(elapsedNanos.get()).isGreaterThanOrEqualTo(delayNanos);
  }

  @Test
  void excludesBlockedTimeFromActiveClock() throws Exception {
    long elapsedActiveNanos =
        callOnLoop(
            clientLoop,
            () -> {
              long startNanos = clientLoop.getActiveNanos();
              new CompletableFuture<>().completeOnTimeout(true, 400, MILLISECONDS).join();
              return clientLoop.getActiveNanos() - startNanos;
            });
    assertThat(elapsedActiveNanos).isBetween(0L, 2 * ActiveClock.TICK_INTERVAL_NANOS);
  }

  private Connection connectAndSend(int groupId, Message... messages) throws Exception {
    return callOnLoop(
        clientLoop,
        () -> {
          Connection connection = clientLoop.connect(address, groupId, clientHandler);
          List.of(messages).forEach(connection::send);
          return connection;
        });
  }

  private static <T> T callOnLoop(EventLoop loop, Supplier<T> supplier) throws Exception {
    return CompletableFuture.supplyAsync(supplier, loop).get(30, SECONDS);
  }

  private static boolean isClosedByPeer(Socket socket) {
    try {
      return socket.getInputStream().read() < 0;
    } catch (IOException failure) {
      return !(failure instanceof SocketTimeoutException);
    }
  }

  private static Write createWrite(byte[] payload) {
    return new Write(0, new TransactionId(1, 2, 3, 4), 0, 0, 1000, payload);
  }

  private static Handshake exchangeHandshake(Socket socket, int minVersion, int maxVersion)
      throws IOException {
    Handshake hello =
        new Handshake.Hello(minVersion, maxVersion, new Handshake.Endpoint(null, 0, 1), 0);
    socket.setTcpNoDelay(true);
    for (byte value : ByteBufUtil.getBytes(hello.encodeFrame())) {
      socket.getOutputStream().write(value);
    }
    DataInputStream input = new DataInputStream(socket.getInputStream());
    return Handshake.CODEC.decode(input.readNBytes(input.readInt()));
  }

  private static final class RecordingHandler implements ConnectionHandler {
    final BlockingQueue<Peer> peers = new LinkedBlockingQueue<>();
    final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
    final BlockingQueue<CloseReason> closeReasons = new LinkedBlockingQueue<>();
    volatile boolean echoing;
    volatile Message reply;
    volatile RuntimeException failure;
    volatile String threadName;
    volatile Duration delay = Duration.ZERO;

    @Override
    public void onOpen(Connection connection) {
      peers.add(connection.getPeer());
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      threadName = Thread.currentThread().getName();
      messages.add(message);
      LockSupport.parkNanos(delay.toNanos());
      if (echoing) {
        connection.send(reply == null ? message : reply);
      }
      if (failure != null) {
        throw failure;
      }
    }

    @Override
    public void onClose(Connection connection, CloseReason reason, String detail) {
      closeReasons.add(reason);
    }
  }
}
