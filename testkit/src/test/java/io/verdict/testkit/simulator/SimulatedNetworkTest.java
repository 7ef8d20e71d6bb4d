package io.verdict.testkit.simulator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.NodeMessage.GetNodeStatus;
import io.verdict.protocol.message.NodeMessage.StartupQuery;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Peer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
  private static final Address ADDRESS = new Address("server", 1);
  private static final NodeIdentity IDENTITY = new NodeIdentity(new UUID(1, 1), 1, 1, 1);
  private static final List<Message> MESSAGES =
      LongStream.range(0, 20).<Message>mapToObj(GetNodeStatus::new).toList();

  private Simulator simulator;
  private SimulatedProcess server;
  private SimulatedProcess client;
  private RecordingHandler serverHandler;
  private RecordingHandler clientHandler;

  @BeforeEach
  void startProcesses() throws IOException {
    startSimulation(1);
  }

  @Test
  void deliversInOrderToLoopOfGroup() {
    Connection connection = connect();
    for (Message message : MESSAGES) {
      connection.send(message);
      simulator.runFor(ofMillis(10));
    }
    connection.close();
    simulator.runFor(ofSeconds(1));
    assertThat(serverHandler.messages).isEqualTo(MESSAGES);
    assertThat(connection.getPeer()).isEqualTo(new Peer(IDENTITY, Peer.ANONYMOUS, 2, 3));
    assertThat(clientHandler.closeReasons).containsExactly(CloseReason.LOCAL);
    assertThat(serverHandler.closeReasons).containsExactly(CloseReason.LOST);
  }

  @Test
  void losesOnlyASuffixOnReset() throws IOException {
    Set<Integer> deliveredCounts = new HashSet<>();
    for (long seed = 0; seed < 30; seed++) {
      sendAndReset(seed);
      deliveredCounts.add(serverHandler.messages.size());
      assertThat(serverHandler.messages)
          .isEqualTo(MESSAGES.subList(0, serverHandler.messages.size()));
      assertThat(clientHandler.closeReasons).containsExactly(CloseReason.LOST);
      assertThat(serverHandler.closeReasons).containsExactly(CloseReason.LOST);
    }
    assertThat(deliveredCounts).hasSizeGreaterThan(5);
  }

  @Test
  void dependsOnlyOnSeed() throws IOException {
    assertThat(sendAndReset(5)).isEqualTo(sendAndReset(5)).isNotEqualTo(sendAndReset(6));
  }

  @Test
  void holdsMessagesWhileOneDirectionIsBlocked() {
    Connection connection = connectAndWait();
    simulator.getNetwork().blockLink("client", "server");
    MESSAGES.forEach(connection::send);
    MESSAGES.forEach(serverHandler.connection::send);
    simulator.runFor(ofSeconds(10));
    assertThat(serverHandler.messages).isEmpty();
    assertThat(clientHandler.messages).isEqualTo(MESSAGES);

    simulator.getNetwork().healLinks();
    simulator.runFor(ofSeconds(1));
    assertThat(serverHandler.messages).isEqualTo(MESSAGES);
  }

  @Test
  void resetsAndRefusesAfterKill() {
    connectAndWait();
    server.kill();
    simulator.runFor(ofSeconds(1));
    connect();
    simulator.runFor(ofSeconds(1));
    assertThat(clientHandler.closeReasons).containsExactly(CloseReason.LOST, CloseReason.REFUSED);
    assertThat(serverHandler.closeReasons).isEmpty();
  }

  @Test
  void staysSilentAfterPowerLossUntilRestart() {
    Connection connection = connectAndWait();
    server.losePower();
    connect();
    simulator.runFor(ofSeconds(10));
    assertThat(connection.isOpen()).isTrue();
    assertThat(clientHandler.closeReasons).containsExactly(CloseReason.LOST);

    simulator.startProcess("server", 1);
    simulator.runUntil(() -> !connection.isOpen(), ofSeconds(1));
  }

  @Test
  void rejectsNodeOfAnotherCluster() {
    client.setLocalIdentity(new NodeIdentity(new UUID(2, 2), 2, 2, 2));
    connect();
    simulator.runFor(ofSeconds(10));
    assertThat(clientHandler.closeReasons).containsExactly(CloseReason.REJECTED);
    assertThat(serverHandler.connection).isNull();
  }

  @Test
  void closesClientThatSendsNodeOnlyMessage() {
    connect().send(new StartupQuery());
    simulator.runFor(ofSeconds(1));
    assertThat(serverHandler.messages).isEmpty();
    assertThat(clientHandler.closeReasons).containsExactly(CloseReason.LOST);
  }

  private void startSimulation(long seed) throws IOException {
    simulator = new Simulator(seed);
    simulator.getNetwork().setDelay(Duration.ZERO, ofMillis(50));
    server = simulator.startProcess("server", 3);
    client = simulator.startProcess("client", 1);
    serverHandler = new RecordingHandler();
    clientHandler = new RecordingHandler();
    server.setLocalIdentity(IDENTITY);
    server.listen(ADDRESS, loopIndex -> serverHandler);
  }

  private long sendAndReset(long seed) throws IOException {
    startSimulation(seed);
    Connection connection = connectAndWait();
    MESSAGES.forEach(connection::send);
    simulator.runFor(ofMillis(1));
    simulator.getNetwork().resetConnections("client");
    simulator.runFor(ofSeconds(1));
    return simulator.getTraceHash();
  }

  private Connection connect() {
    return client.getLoops().get(0).connect(ADDRESS, 5, clientHandler);
  }

  private Connection connectAndWait() {
    Connection connection = connect();
    simulator.runUntil(connection::isOpen, ofSeconds(1));
    return connection;
  }

  private static final class RecordingHandler implements ConnectionHandler {
    final List<Message> messages = new ArrayList<>();
    final List<CloseReason> closeReasons = new ArrayList<>();
    Connection connection;

    @Override
    public void onOpen(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      messages.add(message);
    }

    @Override
    public void onClose(Connection connection, CloseReason reason, String detail) {
      closeReasons.add(reason);
    }
  }
}
