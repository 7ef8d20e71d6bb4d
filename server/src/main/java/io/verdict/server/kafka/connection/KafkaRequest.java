package io.verdict.server.kafka.connection;

import com.google.common.base.Strings;
import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Writable;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.ResponseHeader;
import org.jspecify.annotations.Nullable;

/** A request that awaits its response. It is confined to its connection's event loop. */
public final class KafkaRequest {
  /** Kafka Streams appends this to the client id, whatever the application configures. */
  private static final Pattern STREAMS_PRODUCER_SUFFIX =
      Pattern.compile("-StreamThread-\\d+-producer$");

  private static final Pattern STREAMS_RESTORE_CONSUMER_SUFFIX =
      Pattern.compile("-(StreamThread|StateUpdater)-\\d+-restore-consumer$");

  /** A response up to this size is sent even when the memory for responses is exhausted. */
  private static final int SMALL_RESPONSE_BYTES = 64 << 10;

  private final int sizeBytes;

  private final KafkaConnection connection;
  private final RequestHeader header;
  private ProduceWindow.@Nullable Ticket ticket;
  private boolean expectsResponse = true;
  private int decodedBytes;
  private boolean isComplete;
  private @Nullable ByteBuffer response;
  private Consumer<ApiMessage> responseEditor = data -> {};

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

  /** Returns whether this node accepts a timeout that was rounded up to {@code timeoutSeconds}. */
  public boolean isValidTransactionTimeout(int timeoutSeconds) {
    return (timeoutSeconds - 1) * 1_000 < connection.loop.node.getMaxTransactionTimeoutMillis();
  }

  /**
   * Returns the code that tells this client of {@code error}. Kafka Streams stops on
   * TRANSACTION_ABORTABLE and recovers only from fencing, which other applications treat as fatal.
   * librdkafka recovers from UNKNOWN_PRODUCER_ID by an abort and a new epoch.
   */
  public short encodeTransactionError(Errors error) {
    if (error != Errors.TRANSACTION_ABORTABLE) {
      return error.code();
    }
    if (isProtocolV1Write()) {
      return Errors.UNKNOWN_PRODUCER_ID.code();
    }
    return isFromKafkaStreams() ? Errors.INVALID_PRODUCER_EPOCH.code() : error.code();
  }

  /** Such a task stops for good on TRANSACTION_ABORTABLE. MirrorMaker's tasks are among them. */
  public boolean isFromConnectSource() {
    return Strings.nullToEmpty(header.clientId()).startsWith("connector-producer-");
  }

  public boolean isFromKafkaStreams() {
    return STREAMS_PRODUCER_SUFFIX.matcher(Strings.nullToEmpty(header.clientId())).find();
  }

  /** Returns whether the client id is that of a Kafka Streams consumer of changelogs. */
  public boolean isFromStreamsRestoreConsumer() {
    return STREAMS_RESTORE_CONSUMER_SUFFIX.matcher(Strings.nullToEmpty(header.clientId())).find();
  }

  /** Returns whether this is a write whose version does not name its transaction. */
  public boolean isProtocolV1Write() {
    return switch (header.apiKey()) {
      case PRODUCE -> getVersion() < 12;
      case TXN_OFFSET_COMMIT -> getVersion() < 5;
      default -> false;
    };
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns what this request holds of the budget for requests. */
  int getChargedBytes() {
    return sizeBytes + decodedBytes;
  }

  void setDecodedBytes(int decodedBytes) {
    this.decodedBytes = decodedBytes;
  }

  public RequestHeader getHeader() {
    return header;
  }

  public short getVersion() {
    return header.apiVersion();
  }

  /** Returns whether the connection's close has withdrawn this request. */
  public boolean isAbandoned() {
    return connection.hasAbandoned(this);
  }

  public boolean expectsResponse() {
    return expectsResponse;
  }

  void setExpectsResponse(boolean expectsResponse) {
    this.expectsResponse = expectsResponse;
  }

  /**
   * Returns whether its quota is in debt, which other connections may have caused since its start.
   */
  public boolean exceedsQuota() {
    return connection.throttle.exceedsQuota(this);
  }

  void setTicket(ProduceWindow.Ticket ticket) {
    this.ticket = ticket;
  }

  /** Lets {@code editor} change the handler's response before it is sent. */
  void setResponseEditor(Consumer<ApiMessage> editor) {
    responseEditor = editor;
  }

  /** Sends {@code data} after the responses to all earlier requests. */
  public void sendResponse(ApiMessage data) {
    sendResponse(data, getVersion());
  }

  void sendResponse(ApiMessage data, short version) {
    responseEditor.accept(data);
    if (data instanceof ProduceResponseData produce) {
      produce.setThrottleTimeMs(
          Math.max(
              connection.throttle.getThrottleMillis(this),
              ticket == null ? 0 : ticket.getThrottleMillis()));
    }
    encodeResponse(
        cache -> data.size(cache, version), (output, cache) -> data.write(output, cache, version));
  }

  /** As {@link #sendResponse(ApiMessage)}, for a body that is encoded in the request's version. */
  public void sendEncodedResponse(ByteBuffer body) {
    encodeResponse(cache -> body.remaining(), (output, cache) -> output.writeByteBuffer(body));
  }

  private void encodeResponse(
      ToIntFunction<ObjectSerializationCache> computeBodySize,
      BiConsumer<Writable, ObjectSerializationCache> writeBody) {
    try {
      ObjectSerializationCache cache = new ObjectSerializationCache();
      int bodyBytes = computeBodySize.applyAsInt(cache);
      // A fetch has reserved its records before it read them.
      if (bodyBytes > SMALL_RESPONSE_BYTES
          && header.apiKey() != ApiKeys.FETCH
          && !connection.loop.node.responseBudget.fitsHardLimit(bodyBytes)) {
        throw new InvalidRequestException(bodyBytes + " bytes exceed the memory for responses");
      }
      ResponseHeader responseHeader = header.toResponseHeader();
      ByteBuffer buffer =
          ByteBuffer.allocate(
              responseHeader.data().size(cache, responseHeader.headerVersion()) + bodyBytes);
      Writable output = new BatchList.Writer(buffer);
      responseHeader.data().write(output, cache, responseHeader.headerVersion());
      int bodyPosition = buffer.position();
      writeBody.accept(output, cache);
      if (header.apiKey() == ApiKeys.FETCH) {
        // The throttle time is the first field, and depends on the size.
        connection.throttle.recordFetchResponse(this, bodyBytes);
        buffer.putInt(bodyPosition, connection.throttle.getThrottleMillis(this));
      }
      response = buffer.flip();
    } catch (RuntimeException e) {
      // A response echoes client input, such as a string that its own encoding cannot hold.
      connection.closeAfterError("Cannot encode the response to " + header.apiKey(), e);
    }
    completeRequest();
  }

  /** Completes the request; called directly only if the protocol defines no response for it. */
  public void completeRequest() {
    InvariantViolation.check(!isComplete, "A Kafka request was answered twice");
    isComplete = true;
    if (ticket != null) {
      ticket.releaseBytes();
    }
    connection.processRequests();
  }

  boolean isComplete() {
    return isComplete;
  }

  @Nullable ByteBuffer getResponse() {
    return response;
  }
}
