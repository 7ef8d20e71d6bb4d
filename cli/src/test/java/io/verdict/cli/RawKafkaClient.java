package io.verdict.cli;

import io.verdict.protocol.net.Address;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** A blocking Kafka connection that sends exactly what a test gives it. */
final class RawKafkaClient implements AutoCloseable {
  private final Socket socket;
  private final DataInputStream input;
  private final ArrayDeque<RequestHeader> pendingHeaders = new ArrayDeque<>();
  private int nextCorrelationId;
  private String clientId = "test";

  RawKafkaClient(Address address) throws IOException {
    this(new Socket(address.host(), address.port()));
  }

  RawKafkaClient(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setSoTimeout((int) StockClients.TIMEOUT.toMillis());
    input = new DataInputStream(socket.getInputStream());
  }

  static byte[] encodeFrame(RequestHeader header, ApiMessage request) {
    ByteBuffer body =
        RequestUtils.serialize(header.data(), header.headerVersion(), request, header.apiVersion());
    return ByteBuffer.allocate(Integer.BYTES + body.remaining())
        .putInt(body.remaining())
        .put(body)
        .array();
  }

  void setClientId(String clientId) {
    this.clientId = clientId;
  }

  void sendRequest(ApiMessage request, int version) throws IOException {
    RequestHeader header =
        new RequestHeader(
            ApiKeys.forId(request.apiKey()), (short) version, clientId, nextCorrelationId++);
    pendingHeaders.add(header);
    sendBytes(encodeFrame(header, request));
  }

  /** Reads the next response, and checks that it answers the oldest request. */
  <T> T receiveResponse(Class<T> type) throws IOException {
    ByteBuffer frame = ByteBuffer.wrap(input.readNBytes(input.readInt()));
    return type.cast(AbstractResponse.parseResponse(frame, pendingHeaders.remove()).data());
  }

  <T> T exchangeRequest(ApiMessage request, int version, Class<T> type) throws IOException {
    sendRequest(request, version);
    return receiveResponse(type);
  }

  /** Returns the next response without its correlation id, for a version that the codec lacks. */
  ByteBufferAccessor receiveBody() throws IOException {
    return new ByteBufferAccessor(
        ByteBuffer.wrap(input.readNBytes(input.readInt())).position(Integer.BYTES));
  }

  void sendBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  void shutdownOutput() throws IOException {
    socket.shutdownOutput();
  }

  byte[] readUntilClosed() throws IOException {
    return input.readAllBytes();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
