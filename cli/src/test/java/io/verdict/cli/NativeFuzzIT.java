package io.verdict.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.reflect.ClassPath;
import io.verdict.cli.RawNativeClient.Closure;
import io.verdict.client.Committed;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.message.BrokerMessage.WriteResponse;
import io.verdict.protocol.message.ControllerMessage.AdminRequest;
import io.verdict.protocol.message.ControllerMessage.Ping;
import io.verdict.protocol.message.ControllerMessage.Pong;
import io.verdict.protocol.message.CoordinatorMessage.CloseProducer;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.security.Authorizer;
import io.verdict.server.security.MessageGuard;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Invalid input on the native protocol never stops a node. {@code -Dfuzz.seed} varies the input.
 */
class NativeFuzzIT {
  private static final int ROUND_COUNT = Integer.getInteger("fuzz.rounds", 10);
  private static final int MESSAGES_PER_CONNECTION = 500;
  private static final int MAX_CONNECTIONS = 40;
  private static final int NATIVE_MAGIC = 0xD656_5244;

  private final Random random = new Random(Long.getLong("fuzz.seed", 1));
  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster =
        TestCluster.startCluster(
            1,
            1,
            Map.of("event.loop.count", "1", "max.connections", String.valueOf(MAX_CONNECTIONS)));
    createTopic("fuzz");
  }

  @AfterEach
  void checkCluster() throws IOException {
    try {
      checkNodes();
      commitRecord("before-restart");
      // Whatever was accepted must also be recoverable.
      cluster.processes().killCluster();
      cluster.processes().startCluster();
      commitRecord("after-restart");
    } finally {
      cluster.close();
    }
  }

  @Test
  void survivesEveryRequestWithBoundaryValues() throws IOException {
    List<Class<? extends Message>> requestTypes = listRequestTypes();
    Set<ErrorCode> writeErrors = EnumSet.noneOf(ErrorCode.class);
    for (int round = 0; round < ROUND_COUNT; round++) {
      try (var producer = openProducer()) {
        MessageGenerator generator =
            new MessageGenerator(
                random, List.of(producer.beginTransaction().getHandle().transactionId()));
        for (Class<? extends Message> type : requestTypes) {
          for (LocalNode node : cluster.processes().nodes()) {
            sendRequests(node, type, generator, writeErrors);
          }
        }
      }
    }
    assertThat(writeErrors)
        .as("The input reaches the log")
        .contains(ErrorCode.NONE, ErrorCode.INVALID_REQUEST);
  }

  @Test
  void survivesMutatedHandshakesAndFrames() throws IOException {
    MessageGenerator generator =
        new MessageGenerator(random, List.of(new TransactionId(5, 0, 0, 0)));
    List<Class<? extends Message>> requestTypes = listRequestTypes();
    for (int index = 0; index < 200 * ROUND_COUNT; index++) {
      Message message = generator.generateMessage(generator.selectElement(requestTypes));
      try (Socket socket = openSocket(generator.selectElement(cluster.processes().nodes()))) {
        if (message == null || index % 3 == 0) {
          socket.getOutputStream().write(mutateBytes(createHello()));
        } else {
          completeHandshake(socket);
          socket
              .getOutputStream()
              .write(
                  mutateBytes(createFrame(MessageCodec.INSTANCE.encode(message, Versions.LATEST))));
        }
        socket.shutdownOutput();
        socket.getInputStream().readAllBytes();
      } catch (SocketException reset) {
        checkNodes();
      }
    }
  }

  @Test
  void namesTheLimitThatAClientExceeds() throws IOException {
    LocalNode broker = cluster.processes().getNode(2);
    try (RawNativeClient client =
        new RawNativeClient(broker.config().listener(), 0, Map.of(), null)) {
      client.sendMessage(new Pong());
      assertThat(client.receiveEvent(Closure.class).detail()).contains("does not accept Pong");
    }
    try (Socket socket = openSocket(broker)) {
      completeHandshake(socket);
      new DataOutputStream(socket.getOutputStream()).writeInt(3 << 20);
      assertThat(socket.getInputStream())
          .asString(ISO_8859_1)
          .contains("Frame length 3145728 is outside");
    }
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index < MAX_CONNECTIONS; index++) {
        sockets.add(openSocket(broker));
        completeHandshake(sockets.get(index));
      }
      try (RawNativeClient client =
          new RawNativeClient(broker.config().listener(), 0, Map.of(), null)) {
        assertThat(client.receiveEvent(Closure.class).detail()).contains("max.connections=40");
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private void sendRequests(
      LocalNode node,
      Class<? extends Message> type,
      MessageGenerator generator,
      Set<ErrorCode> writeErrors)
      throws IOException {
    try (RawNativeClient client =
        new RawNativeClient(node.config().listener(), 0, Map.of(), null)) {
      // Each admin request costs an fsync.
      int count =
          type == AdminRequest.class ? MESSAGES_PER_CONNECTION / 5 : MESSAGES_PER_CONNECTION;
      int pendingCount = 0;
      for (int index = 0; index < count; index++) {
        Message message = generator.generateMessage(type);
        if (message != null && !deletesTargetTopic(message)) {
          client.sendMessage(message);
          pendingCount += message instanceof Write ? 1 : 0;
        }
      }
      client.sendMessage(new Ping());
      pendingCount++;
      // A write is answered after its fsync, so the pong may overtake its response.
      while (pendingCount > 0) {
        Object event = client.receiveEvent(Object.class);
        if (event instanceof WriteResponse response) {
          writeErrors.add(response.error());
          pendingCount--;
        } else if (event instanceof Pong) {
          pendingCount--;
        } else if (event instanceof Closure) {
          // A node closes the connection if it lacks the role that handles the type.
          break;
        }
      }
    }
    checkNodes();
  }

  private static boolean deletesTargetTopic(Message message) {
    return message instanceof AdminRequest request
        && request.operation().equals(new AdminOperation.DeleteTopic("fuzz"));
  }

  private static List<Class<? extends Message>> listRequestTypes() throws IOException {
    MessageGuard guard = new MessageGuard(Authorizer.UNRESTRICTED, new MetadataImage());
    return ClassPath.from(Message.class.getClassLoader()).getAllClasses().stream()
        .filter(info -> info.getPackageName().equals(Message.class.getPackageName()))
        .map(ClassPath.ClassInfo::load)
        .filter(guard::hasRule)
        // Closing the producer comes last, since it fences the transactions that the others use.
        .sorted(
            Comparator.<Class<?>, Boolean>comparing(type -> type == CloseProducer.class)
                .thenComparing(Class::getName))
        .<Class<? extends Message>>map(type -> type.asSubclass(Message.class))
        .toList();
  }

  private void checkNodes() throws IOException {
    for (LocalNode node : cluster.processes().nodes()) {
      assertThat(node.getLogFile())
          .content()
          .doesNotContain("Fatal error", "A handler of client input failed");
      node.checkRunning();
    }
  }

  private void commitRecord(String topic) {
    createTopic(topic);
    try (var producer = openProducer()) {
      assertThat(producer.commitRecords(topic, List.of(new ProducerRecord<>(topic, "value"))))
          .isInstanceOf(Committed.class);
    }
  }

  private void createTopic(String name) {
    try (VerdictAdmin admin = cluster.openAdmin()) {
      admin.performOperation(new AdminOperation.DrainBroker(2, false));
      admin.performOperation(new AdminOperation.CreateTopic(name, 3, 1, Map.of()));
    }
  }

  private VerdictProducer<String, String> openProducer() {
    return VerdictProducer.open(
        cluster.createClientProperties(), new StringSerializer(), new StringSerializer());
  }

  private byte[] mutateBytes(byte[] bytes) {
    for (int count = random.nextInt(3); count >= 0; count--) {
      bytes[random.nextInt(Math.min(bytes.length, 100))] = (byte) random.nextInt();
    }
    return bytes;
  }

  private static Socket openSocket(LocalNode node) throws IOException {
    Socket socket = new Socket(node.config().listener().host(), node.config().listener().port());
    socket.setSoTimeout(60_000);
    return socket;
  }

  private static void completeHandshake(Socket socket) throws IOException {
    socket.getOutputStream().write(createHello());
    DataInputStream input = new DataInputStream(socket.getInputStream());
    input.skipNBytes(input.readInt());
  }

  private static byte[] createHello() {
    record Hello(
        int minWireVersion,
        int maxWireVersion,
        boolean isNode,
        int loopIndex,
        int loopCount,
        int groupId) {}
    byte[] hello =
        Codec.of(Hello.class).encode(new Hello(Versions.OLDEST, Versions.LATEST, false, 0, 1, 0));
    return Bytes.concat(
        Ints.toByteArray(NATIVE_MAGIC), createFrame(Bytes.concat(new byte[] {0}, hello)));
  }

  private static byte[] createFrame(byte[] payload) {
    return Bytes.concat(Ints.toByteArray(payload.length), payload);
  }
}
