package io.verdict.server.kafka;

import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.jspecify.annotations.Nullable;

/** A request that awaits its response. It is confined to its connection's event loop. */
public final class KafkaRequest {
  private final int sizeBytes;

  private final KafkaConnection connection;
  private final RequestHeader header;
  private boolean isComplete;
  private @Nullable ByteBuffer response;

  KafkaRequest(KafkaConnection connection, RequestHeader header, int sizeBytes) {
    this.connection = connection;
    this.header = header;
    this.sizeBytes = sizeBytes;
  }

  public KafkaConnection getConnection() {
    return connection;
  }

  /** Returns whether the client may perform {@code operation} on a resource. */
  public boolean isAllowed(Operation operation, ResourceType type, String resourceName) {
    return connection
        .getAuthorizer()
        .isAllowed(connection.getPrincipal(), operation, type, resourceName);
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  public RequestHeader getHeader() {
    return header;
  }

  public short getVersion() {
    return header.apiVersion();
  }

  /** Sends {@code data} after the responses to all earlier requests. */
  public void sendResponse(ApiMessage data) {
    sendResponse(data, getVersion());
  }

  void sendResponse(ApiMessage data, short version) {
    ResponseHeader responseHeader = header.toResponseHeader();
    try {
      response =
          RequestUtils.serialize(
              responseHeader.data(), responseHeader.headerVersion(), data, version);
    } catch (RuntimeException e) {
      // A response echoes client input, such as a string that its own encoding cannot hold.
      connection.closeAfterError("Cannot encode the response to " + header.apiKey(), e);
    }
    completeRequest();
  }

  /** Completes the request; called directly only if the protocol defines no response for it. */
  void completeRequest() {
    InvariantViolation.check(!isComplete, "A Kafka request was answered twice");
    isComplete = true;
    connection.processRequests();
  }

  boolean isComplete() {
    return isComplete;
  }

  @Nullable ByteBuffer getResponse() {
    return response;
  }
}
