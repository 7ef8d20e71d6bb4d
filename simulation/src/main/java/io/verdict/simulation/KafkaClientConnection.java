package io.verdict.simulation;

import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.EventLoop;
import io.verdict.testkit.simulator.SimulatedSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.jspecify.annotations.Nullable;

/**
 * A Kafka client's connection, with one request in flight. Like real clients, it begins with
 * ApiVersions, and abandons a request that times out by closing.
 */
final class KafkaClientConnection implements SimulatedSocket.Handler {
  private record Request(
      RequestHeader header, ApiMessage data, Consumer<@Nullable AbstractResponse> callback) {}

  private final KafkaProtocolClient client;
  private final RunContext context;
  private final SimulatedSocket socket;
  private final Queue<Request> requests = new ArrayDeque<>();
  private EventLoop.Timer timeoutTimer = () -> {};
  private boolean isClosed;

  KafkaClientConnection(KafkaProtocolClient client, Address address) {
    this.client = client;
    context = client.context;
    socket = SimulatedSocket.openSocket(context.simulator, client.process, address, this);
    sendRequest(
        new ApiVersionsRequestData()
            .setClientSoftwareName(client.isJava ? "apache-kafka-java" : "librdkafka")
            .setClientSoftwareVersion("1"),
        response -> {});
  }

  void close() {
    socket.close();
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Passes the response to {@code callback}, or null if the connection closes first. */
  void sendRequest(ApiMessage data, Consumer<@Nullable AbstractResponse> callback) {
    ApiKeys apiKey = ApiKeys.forId(data.apiKey());
    RequestHeader header =
        new RequestHeader(
            apiKey,
            KafkaRequests.getVersion(apiKey, client.usesProtocolV1),
            client.process.getHost(),
            0);
    requests.add(new Request(header, data, callback));
    if (requests.size() == 1) {
      transmitRequest(requests.element());
    }
  }

  @Override
  public void onFrame(ByteBuffer frame) {
    timeoutTimer.cancel();
    Request request = requests.remove();
    if (!requests.isEmpty()) {
      transmitRequest(requests.element());
    }
    AbstractResponse response = AbstractResponse.parseResponse(frame, request.header());
    Errors error = KafkaRequests.getError(response);
    context.incrementCounter("kafka " + response.apiKey() + " " + error);
    context.writeTrace(
        "%s <- %s %s %s",
        client.process.getHost(), socket.getRemoteHost(), response.apiKey(), error);
    request.callback().accept(response);
  }

  @Override
  public void onClose() {
    isClosed = true;
    timeoutTimer.cancel();
    while (!requests.isEmpty()) {
      requests.remove().callback().accept(null);
    }
  }

  private void transmitRequest(Request request) {
    RequestHeader header = request.header();
    Duration delay = client.requestDelay.apply(header.apiKey());
    if (!delay.isZero()) {
      context.writeTrace("%s delays by %s: %s", client.process.getHost(), delay, request.data());
      socket.delayOutput(delay);
    }
    socket.sendFrame(
        RequestUtils.serialize(
            header.data(), header.headerVersion(), request.data(), header.apiVersion()));
    timeoutTimer =
        client
            .getLoop()
            .schedule(
                client.requestTimeout.toNanos(),
                () -> {
                  context.incrementCounter("kafka " + header.apiKey() + " abandoned");
                  // Only for other clients does a broker rely on the close following the request.
                  if (client.isJava || client.delaysClose) {
                    socket.delayOutput(delay.multipliedBy(2));
                  }
                  socket.close();
                });
  }
}
