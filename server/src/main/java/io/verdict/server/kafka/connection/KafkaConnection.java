package io.verdict.server.kafka.connection;

import io.verdict.protocol.ThrottledLog;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.security.Authenticator;
import io.verdict.server.runtime.HandlerFailures;
import io.verdict.server.runtime.MemoryBudget;
import io.verdict.server.security.Authorizer;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decodes one client's requests and returns the responses in request order. Consecutive Produce
 * requests run concurrently; any other request runs alone. It is confined to its event loop.
 */
public final class KafkaConnection {
  /** The largest Produce request, which has room for two batches of the largest size. */
  public static final int MAX_REQUEST_BYTES = 17 << 20;

  /** The limit behind a commit, whose successors are ordered by their times of arrival. */
  public static final int MAX_PIPELINED_COMMITS = 1_024;

  /** Lower, because decoding other requests takes many times their size. */
  private static final int MAX_CONTROL_REQUEST_BYTES = 4 << 20;

  /** A request whose elements take at most this much is decoded whatever the node's budget. */
  private static final int GUARANTEED_DECODED_BYTES = 4 << 10;

  private static final int MAX_PIPELINED_REQUESTS = 32;
  private static final int MAX_PIPELINED_BYTES = 8 << 20;

  /** Kafka's default, which clients undercut with their own idle timeout. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final long FLUSH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final ThrottledLog REFUSALS = new ThrottledLog(KafkaConnection.class);
  private static final Logger LOG = LoggerFactory.getLogger(KafkaConnection.class);

  public final KafkaLoop loop;

  public final RequestThrottle throttle;

  private final SendTimeBounds sendTime;
  private final KafkaTransport transport;
  private final MemoryBudget requestBudget;
  private final EventLoop.Timer idleTimer;
  private final ArrayDeque<ByteBuffer> queuedFrames = new ArrayDeque<>();
  private final ArrayDeque<KafkaRequest> activeRequests = new ArrayDeque<>();
  private final Map<Class<?>, ConnectionAttachment> attachments = new LinkedHashMap<>();
  private final MisdirectionDetector misdirection = new MisdirectionDetector();
  private @Nullable ClientAuthentication authentication;
  private ClientLibrary library = ClientLibrary.UNNAMED;
  private boolean hasRecentActivity;
  private boolean isProcessing;
  private boolean isClosed;

  /** Whether the client has closed the connection, and the broker has not closed it as well. */
  private boolean isDraining;

  public KafkaConnection(KafkaLoop loop, KafkaTransport transport) {
    this.loop = loop;
    this.transport = transport;
    this.throttle = new RequestThrottle(this, loop);
    this.sendTime = new SendTimeBounds(loop, this);
    this.requestBudget = new MemoryBudget(MAX_PIPELINED_BYTES, loop.node.requestBudget);
    this.idleTimer = loop.getEventLoop().scheduleRepeating(IDLE_TIMEOUT_NANOS, this::closeIfIdle);
  }

  /** Returns the authenticated name of the client, or {@link Peer#ANONYMOUS}. */
  public String getPrincipal() {
    return Objects.requireNonNullElse(
        authentication == null ? null : authentication.getPrincipal(), Peer.ANONYMOUS);
  }

  /** Admits only authentication requests until the client has a principal. */
  public void requireAuthentication(
      Authenticator authenticator, @Nullable String certificatePrincipal) {
    authentication = new ClientAuthentication(loop, this, authenticator, certificatePrincipal);
  }

  public boolean awaitsAuthentication() {
    return authentication != null && authentication.getPrincipal() == null;
  }

  ClientAuthentication getAuthentication() {
    if (authentication == null) {
      throw new InvalidRequestException("SASL needs security.protocol=SASL_SSL on the node");
    }
    return authentication;
  }

  RequestGuard createGuard() {
    return new RequestGuard(getAuthorizer(), getPrincipal());
  }

  public Authorizer getAuthorizer() {
    return loop.getContext().authorizer();
  }

  public SendTimeBounds getSendTime() {
    return sendTime;
  }

  boolean isIdle() {
    return queuedFrames.isEmpty() && activeRequests.isEmpty();
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Returns whether the connection's close has withdrawn {@code request}. */
  boolean hasAbandoned(KafkaRequest request) {
    return isClosed && (!isDraining || request.expectsResponse());
  }

  public String getClientHost() {
    return transport.getClientHost();
  }

  /** Takes ownership of a request, given without its length prefix. */
  public void receiveRequest(ByteBuffer frame) {
    if (!isClosed) {
      requestBudget.reserveBytes(frame.remaining());
      sendTime.recordArrival();
      queuedFrames.add(frame);
      processRequests();
    }
  }

  /** Sends and starts what is ready. The transport calls it when it becomes writable. */
  public void processRequests() {
    if (isProcessing) {
      return;
    }
    isProcessing = true;
    endFetchWaitIfBlocking();
    sendResponses();
    while (canStartRequest()) {
      startRequest(queuedFrames.removeFirst());
      endFetchWaitIfBlocking();
      sendResponses();
    }
    isProcessing = false;
    int requestCount = queuedFrames.size() + activeRequests.size();
    if (!isClosed) {
      boolean isCommitting =
          !activeRequests.isEmpty()
              && activeRequests.getFirst().getHeader().apiKey() == ApiKeys.OFFSET_COMMIT;
      int maxRequestCount = isCommitting ? MAX_PIPELINED_COMMITS : MAX_PIPELINED_REQUESTS;
      transport.setReadEnabled(
          requestCount == 0
              || (requestCount < maxRequestCount
                  && !throttle.isWaiting()
                  && requestBudget.getAvailableBytes() > 0));
    }
  }

  /** Closes the connection; repeated calls have no effect. Active requests run to completion. */
  public void close() {
    isDraining = false;
    queuedFrames.forEach(frame -> requestBudget.releaseBytes(frame.remaining()));
    queuedFrames.clear();
    closeStream();
  }

  /**
   * Handles the client's close, which abandons its waiting requests. Only a Produce request with
   * {@code acks=0} is still performed, because its client considers it complete.
   */
  public void receiveEndOfStream() {
    if (!isClosed) {
      isDraining = true;
      closeStream();
      processRequests();
    }
  }

  private void closeStream() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    idleTimer.cancel();
    if (authentication != null) {
      authentication.cancelTimer();
    }
    attachments.values().forEach(ConnectionAttachment::close);
    transport.close();
  }

  /** Closes the connection once the responses that were sent so far have been flushed. */
  public void closeAfterFlush() {
    loop.getEventLoop().schedule(FLUSH_DELAY_NANOS, this::close);
  }

  /** Returns this connection's attachment of {@code type}, which the first call creates. */
  public <T extends ConnectionAttachment> T getAttachment(Class<T> type, Supplier<T> factory) {
    return type.cast(attachments.computeIfAbsent(type, key -> factory.get()));
  }

  public boolean isJavaClient() {
    return library == ClientLibrary.JAVA;
  }

  public boolean isLibrdkafka() {
    return library == ClientLibrary.LIBRDKAFKA;
  }

  public boolean mayBeKafkajs() {
    return library == ClientLibrary.UNNAMED;
  }

  void setLibrary(ClientLibrary library) {
    this.library = library;
  }

  /** Closes the connection after a handler has failed, whose request will never complete. */
  void abandonRequests() {
    close();
    activeRequests.forEach(request -> requestBudget.releaseBytes(request.getChargedBytes()));
    activeRequests.clear();
  }

  void closeAfterError(String description, RuntimeException cause) {
    REFUSALS.logEvent(
        () ->
            "Closing the Kafka connection from %s: %s: %s"
                .formatted(getClientHost(), description, cause));
    LOG.debug("Cause", cause);
    close();
  }

  /** After a failover, a consumer's Metadata and OffsetForLeaderEpoch queue behind its fetch. */
  private void endFetchWaitIfBlocking() {
    if (!queuedFrames.isEmpty() && !hasApiKey(queuedFrames.getFirst(), ApiKeys.FETCH)) {
      attachments.values().forEach(ConnectionAttachment::onRequestQueued);
    }
  }

  private boolean canStartRequest() {
    if (queuedFrames.isEmpty() || !(isDraining || transport.isWritable()) || throttle.isWaiting()) {
      return false;
    }
    if (activeRequests.isEmpty()) {
      return true;
    }
    ByteBuffer frame = queuedFrames.getFirst();
    return activeRequests.size() < MAX_PIPELINED_REQUESTS
        && activeRequests.getLast().getHeader().apiKey() == ApiKeys.PRODUCE
        && hasApiKey(frame, ApiKeys.PRODUCE);
  }

  private static boolean hasApiKey(ByteBuffer frame, ApiKeys apiKey) {
    return frame.remaining() >= Short.BYTES && frame.getShort(frame.position()) == apiKey.id;
  }

  private void startRequest(ByteBuffer frame) {
    int sizeBytes = frame.remaining();
    KafkaRequest request = null;
    KafkaConnection previous = loop.swapActiveConnection(this);
    try {
      int maxBytes =
          hasApiKey(frame, ApiKeys.PRODUCE) ? MAX_REQUEST_BYTES : MAX_CONTROL_REQUEST_BYTES;
      if (sizeBytes > maxBytes) {
        throw new InvalidRequestException(
            "Request of %d bytes exceeds the limit of %d".formatted(sizeBytes, maxBytes));
      }
      RequestReader reader = new RequestReader(frame);
      request = new KafkaRequest(this, reader.readHeader(), sizeBytes);
      activeRequests.add(request);
      sendTime.recordStart();
      dispatchRequest(request, reader);
    } catch (RuntimeException e) {
      HandlerFailures.rethrowIfFatal(e);
      // The generated parsers report malformed input with many unchecked exception types.
      if (request == null || activeRequests.removeLastOccurrence(request)) {
        requestBudget.releaseBytes(request == null ? sizeBytes : request.getChargedBytes());
      }
      closeAfterError("Invalid request", e);
    } finally {
      loop.swapActiveConnection(previous);
    }
  }

  /** Continues a request that has waited for its quota or for the window. */
  void resumeRequest(KafkaRequest request, Runnable continuation) {
    if (request.isAbandoned()) {
      request.completeRequest();
    } else {
      loop.runClientTask(this, unused -> continuation.run());
      processRequests();
    }
  }

  private void dispatchRequest(KafkaRequest request, RequestReader reader) {
    ApiKeys apiKey = request.getHeader().apiKey();
    if (authentication != null && !authentication.admitsRequest(apiKey)) {
      throw new InvalidRequestException(apiKey + " needs a client certificate or a SASL login");
    }
    if (!getAuthorizer().isReady()) {
      // A client retries after a disconnection, but treats a denial as fatal.
      throw new InvalidRequestException("The node has not received the ACLs yet");
    }
    if (apiKey != ApiKeys.API_VERSIONS && !loop.getContext().cluster().isMetadataCaughtUp()) {
      // Outdated metadata would deny existing topics, and a list of topics has no error code.
      throw new InvalidRequestException("The node has not received the current metadata yet");
    }
    loop.getContext().dispatcher().countMessage();
    KafkaLoop.Api api = loop.findApi(apiKey, request.getVersion());
    if (api != null) {
      ApiMessage data = reader.readBody(request.getHeader());
      request.setExpectsResponse(
          !(data instanceof ProduceRequestData produce && produce.acks() == 0));
      if (request.isAbandoned()) {
        request.completeRequest();
        return;
      }
      if (apiKey != ApiKeys.FETCH) {
        // A fetch's session holds its partitions instead.
        chargeDecodedBytes(request, reader.estimateDecodedBytes());
      }
      Errors denial = createGuard().checkRequest(apiKey, data);
      if (denial == Errors.NONE) {
        throttle.startRequest(request, data, () -> api.handler().handleRequest(request, data));
      } else {
        RequestDenial.answerRequest(request, data, denial, api.handler());
      }
    } else if (apiKey == ApiKeys.API_VERSIONS) {
      new ApiVersionsHandler(loop).refuseVersion(request);
    } else {
      throw new InvalidRequestException(
          "%s version %d is not supported".formatted(apiKey, request.getVersion()));
    }
  }

  private void chargeDecodedBytes(KafkaRequest request, int byteCount) {
    if (byteCount > GUARANTEED_DECODED_BYTES && !loop.node.requestBudget.fitsHardLimit(byteCount)) {
      throw new InvalidRequestException(
          "A request that decodes to %d bytes exceeds the memory for requests"
              .formatted(byteCount));
    }
    request.setDecodedBytes(byteCount);
    requestBudget.reserveBytes(byteCount);
  }

  private void sendResponses() {
    while (!activeRequests.isEmpty() && activeRequests.getFirst().isComplete()) {
      KafkaRequest request = activeRequests.removeFirst();
      requestBudget.releaseBytes(request.getChargedBytes());
      hasRecentActivity = true;
      ByteBuffer response = request.getResponse();
      if (response != null && !isClosed) {
        closeIfMisdirected(request, response);
        transport.sendResponse(response);
        sendTime.recordResponse();
      }
    }
  }

  /** Without a quorum every node refuses, so a refusal says nothing about the connection. */
  private void closeIfMisdirected(KafkaRequest request, ByteBuffer response) {
    if (misdirection.recordResponse(
            request.getHeader(), response, loop.getEventLoop().getMonotonicNanos())
        && loop.getContext().cluster().hasQuorum(GroupIds.METADATA)) {
      REFUSALS.logEvent(
          () ->
              "Closing the Kafka connection from %s, whose requests are all for another node"
                  .formatted(getClientHost()));
      closeAfterFlush();
    }
  }

  /** Closes the connection if its client has not read a response. */
  public void closeIfUnwritable() {
    if (!transport.isWritable()) {
      REFUSALS.logEvent(
          () ->
              "Closing the Kafka connection from %s, which reads no response while memory is low"
                  .formatted(getClientHost()));
      close();
    }
  }

  private void closeIfIdle() {
    if (!hasRecentActivity && activeRequests.isEmpty()) {
      close();
    }
    hasRecentActivity = false;
  }
}
