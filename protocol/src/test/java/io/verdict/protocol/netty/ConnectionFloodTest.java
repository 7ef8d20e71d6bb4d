package io.verdict.protocol.netty;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.security.Authenticator;
import io.verdict.protocol.security.ScramExchange;
import io.verdict.protocol.security.TestCertificate;
import io.verdict.protocol.security.TlsContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import javax.net.ssl.SSLSession;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Two nodes with TLS, whose clients take all that they may. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConnectionFloodTest {
  private static final long HEAP_BYTES = 1L << 30;

  /** The start of a TLS record of 16 KiB. */
  private static final byte[] PARTIAL_RECORD = {22, 3, 3, 64, 0, 1};

  private static TlsContext tls;

  private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
  private final NettyNetwork acceptor = new NettyNetwork("acceptor", 1, fatalErrors::add);
  private final NettyNetwork initiator = new NettyNetwork("initiator", 1, fatalErrors::add);
  private final ClientLimits limits = new ClientLimits(1_000, HEAP_BYTES, HEAP_BYTES, 256, 0);
  private final List<Socket> sockets = new ArrayList<>();
  private Address address;

  @BeforeAll
  static void createStores(@TempDir Path directory) throws Exception {
    TestCertificate node =
        TestCertificate.generateCertificate(directory, TestCertificate.NODE_OPTIONS);
    tls = new TlsContext(node.writeStores(directory, node));
  }

  @BeforeEach
  void startNodes() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", socket.getLocalPort());
    }
    acceptor.setLocalIdentity(new NodeIdentity(new UUID(1, 1), 1, 1, 1));
    initiator.setLocalIdentity(new NodeIdentity(new UUID(1, 1), 2, 2, 2));
    acceptor.setAuthenticator(new TrustingAuthenticator());
    initiator.setAuthenticator(new TrustingAuthenticator());
    acceptor.setClientLimits(limits);
    acceptor.listen(address, loopIndex -> (connection, message) -> {});
  }

  @AfterEach
  void stopNodes() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    initiator.close();
    acceptor.close();
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void refusesClientsWhileTheNodesHeapIsExhausted() {
    Semaphore freeBytes = new Semaphore(20 << 10);
    limits.setHeapAccount(
        new ClientLimits.HeapAccount() {
          @Override
          public boolean tryReserveBytes(long byteCount) {
            return freeBytes.tryAcquire((int) byteCount);
          }

          @Override
          public void releaseBytes(long byteCount) {
            freeBytes.release((int) byteCount);
          }
        });
    EmbeddedChannel first = new EmbeddedChannel();
    assertThat(limits.admitClient(first)).isTrue();
    assertThat(limits.admitClient(new EmbeddedChannel())).isFalse();
    assertThat(limits.describeRefusal()).contains("free heap");

    first.finishAndReleaseAll();
    assertThat(limits.admitClient(new EmbeddedChannel())).isTrue();
  }

  @Test
  void connectsNodesWhileNoClientHandshakeAdvances() throws Exception {
    CompletableFuture<Void> resumeSignal = new CompletableFuture<>();
    for (NettyNetwork network : List.of(acceptor, initiator)) {
      network.clientHandshakes.bindChannel(new EmbeddedChannel()).execute(resumeSignal::join);
    }
    try {
      assertThat(connectNodes().get(30, SECONDS)).isEqualTo("open");
    } finally {
      resumeSignal.complete(null);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void admitsANodeAfterMoreStalledSocketsThanDescriptors(boolean sendsBytes) throws Exception {
    for (int count = 0; count < 300; count++) {
      Socket socket = openSocket();
      socket.getOutputStream().write(sendsBytes ? PARTIAL_RECORD : new byte[0]);
    }

    assertThat(connectNodes().get(30, SECONDS)).isEqualTo("open");
    await()
        .until(
            () -> sockets.stream().filter(ConnectionFloodTest::isOpen).count(),
            openCount ->
                openCount
                    <= (sendsBytes ? limits.getClientHandshakeCapacity() : 0)
                        + limits.getSocketLimits().getMaxUnidentifiedCount());
    assertThat(isOpen(sockets.get(0))).as("the oldest socket is protected").isTrue();
  }

  @Test
  void letsHandshakesBorrowHalfOfTheFreeClientSlots() {
    List<EmbeddedChannel> handshakes = beginHandshakes(200, /* claimsToBeNode= */ false);
    handshakes.forEach(ConnectionFloodTest::runEviction);
    int clientCount = 0;
    while (limits.admitClient(new EmbeddedChannel())) {
      clientCount++;
    }

    assertThat(handshakes).filteredOn(EmbeddedChannel::isOpen).hasSize(8 + 152 / 2);
    assertThat(clientCount).isEqualTo(152 / 2);
    assertThat(limits.canAcceptSocket()).isTrue();
  }

  @Test
  void keepsANodesHandshakeThroughAFloodOfClientHandshakes() {
    assertThat(isNodeHandshakeOpenDuringFlood(/* floodClaimsToBeNodes= */ false)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "a handshake's claim to be a node is verified only at its end",
      withExceptions = MultipleFailuresError.class)
  void keepsANodesHandshakeThroughAFloodThatImitatesNodes() {
    var actual = isNodeHandshakeOpenDuringFlood(/* floodClaimsToBeNodes= */ true);
    assertAll(() -> assertThat(actual).isTrue());
  }

  /** A node begins its handshake after 200 others, and 200 more follow before it can finish. */
  private boolean isNodeHandshakeOpenDuringFlood(boolean floodClaimsToBeNodes) {
    beginHandshakes(200, floodClaimsToBeNodes);
    EmbeddedChannel node = beginHandshakes(1, /* claimsToBeNode= */ true).get(0);
    beginHandshakes(200, floodClaimsToBeNodes);
    runEviction(node);
    return node.isOpen();
  }

  private List<EmbeddedChannel> beginHandshakes(int count, boolean claimsToBeNode) {
    List<EmbeddedChannel> channels = Stream.generate(EmbeddedChannel::new).limit(count).toList();
    for (EmbeddedChannel channel : channels) {
      new AcceptedSocket(limits, channel, channel.eventLoop()).beginHandshake(claimsToBeNode);
    }
    return channels;
  }

  private static void runEviction(EmbeddedChannel channel) {
    channel.runPendingTasks();
    channel.advanceTimeBy(1, SECONDS);
    channel.runPendingTasks();
  }

  @Test
  void leavesTheHandshakeTimeoutToTheProtocolDetector() {
    EmbeddedChannel channel = new EmbeddedChannel();
    AcceptedSocket socket = new AcceptedSocket(limits, channel, channel.eventLoop());
    channel.pipeline().addLast(new TlsAcceptor(acceptor, tls, socket));
    channel.writeInbound(Unpooled.wrappedBuffer(PARTIAL_RECORD));

    channel.advanceTimeBy(59, SECONDS);
    channel.runPendingTasks();

    assertThat(channel.pipeline().get(SslHandler.class).handshakeFuture().isDone()).isFalse();
  }

  @Test
  void boundsThePartialRecordsOfAllClients() {
    ClientLimits smallLimits = new ClientLimits(1_000, HEAP_BYTES, 16 * 40_000, 1_000, 0);
    acceptor.setClientLimits(smallLimits);
    EmbeddedChannel first = sendPartialRecord(smallLimits);
    sendPartialRecord(smallLimits);

    assertThatThrownBy(() -> sendPartialRecord(smallLimits)).hasMessageContaining("are full");
    first.finishAndReleaseAll();
    assertThat(smallLimits.chargeSmallBuffers(1)).as("the first charge was released").isTrue();
  }

  @Test
  void closesClientsWhenTheNodeNeedsTheirDescriptors() {
    List<EmbeddedChannel> clients = new ArrayList<>();
    for (var client = new EmbeddedChannel();
        limits.admitClient(client);
        client = new EmbeddedChannel()) {
      clients.add(client);
    }
    assertThat(clients).hasSize(152);

    int fileCount = 100;
    limits.updateDescriptorUse(() -> clients.size() + fileCount);

    assertThat(clients).filteredOn(EmbeddedChannel::isOpen).hasSize(60);
  }

  @Test
  void limitsClientsByTheHeap() {
    SocketLimits small = SocketLimits.computeLimits(50_000, 384 << 20, 1 << 20, 200);
    SocketLimits usual = SocketLimits.computeLimits(50_000, 2L << 30, 1 << 20, 200);

    assertThat(small.describeClientLimit()).contains("9830", "heap");
    assertThat(usual.maxClientCount()).isEqualTo(50_000);
  }

  /** Returns the channel of a client whose few bytes retain a whole read buffer. */
  private EmbeddedChannel sendPartialRecord(ClientLimits clientLimits) {
    EmbeddedChannel channel = new EmbeddedChannel();
    AcceptedSocket socket = new AcceptedSocket(clientLimits, channel, channel.eventLoop());
    channel.pipeline().addLast(new TlsAcceptor(acceptor, tls, socket));
    assertThat(socket.admitClient()).isTrue();
    channel.writeInbound(
        Unpooled.buffer(SocketTransport.CACHED_BUFFER_BYTES).writeBytes(PARTIAL_RECORD));
    return channel;
  }

  private Socket openSocket() throws IOException {
    Socket socket = new Socket(address.host(), address.port());
    sockets.add(socket);
    socket.setSoTimeout(1);
    return socket;
  }

  private static boolean isOpen(Socket socket) {
    try {
      return socket.getInputStream().read() >= 0;
    } catch (IOException failure) {
      return failure instanceof SocketTimeoutException;
    }
  }

  /** Completes with "open", or with the cause of the close. */
  private CompletableFuture<String> connectNodes() {
    CompletableFuture<String> result = new CompletableFuture<>();
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public void onOpen(Connection connection) {
            result.complete("open");
          }

          @Override
          public void onMessage(Connection connection, Message message) {}

          @Override
          public void onClose(Connection connection, CloseReason reason, String detail) {
            result.complete(detail);
          }
        };
    initiator
        .getLoops()
        .get(0)
        .execute(() -> initiator.getLoops().get(0).connect(address, 0, handler));
    return result;
  }

  private static final class TrustingAuthenticator implements Authenticator {
    @Override
    public TlsContext getTls() {
      return tls;
    }

    @Override
    public String findCertificatePrincipal(SSLSession session) {
      return "User:node";
    }

    @Override
    public boolean isNodePrincipal(String certificatePrincipal) {
      return true;
    }

    @Override
    public boolean isReady(int loopIndex) {
      return true;
    }

    @Override
    public ScramExchange startExchange(int loopIndex, String mechanism) {
      throw new UnsupportedOperationException();
    }
  }
}
