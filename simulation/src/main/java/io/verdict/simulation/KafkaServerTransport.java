package io.verdict.simulation;

import io.verdict.server.kafka.KafkaNode;
import io.verdict.server.kafka.connection.KafkaConnection;
import io.verdict.server.kafka.connection.KafkaTransport;
import io.verdict.testkit.simulator.SimulatedSocket;
import java.nio.ByteBuffer;

/** Connects an accepted socket to a node's Kafka protocol layer. Buffers are not modeled. */
record KafkaServerTransport(SimulatedSocket socket) implements KafkaTransport {
  private record Receiver(KafkaConnection connection) implements SimulatedSocket.Handler {
    @Override
    public void onFrame(ByteBuffer frame) {
      connection.receiveRequest(frame);
    }

    @Override
    public void onClose() {
      connection.receiveEndOfStream();
    }
  }

  static SimulatedSocket.Acceptor createAcceptor(KafkaNode node) {
    return (loopIndex, socket) -> {
      KafkaConnection connection = node.openConnection(loopIndex, new KafkaServerTransport(socket));
      return connection == null ? null : new Receiver(connection);
    };
  }

  @Override
  public void sendResponse(ByteBuffer response) {
    socket.sendFrame(response);
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void setReadEnabled(boolean enabled) {}

  @Override
  public void close() {
    socket.close();
  }

  @Override
  public String getClientHost() {
    return socket.getRemoteHost();
  }
}
