package io.verdict.server.backup.call;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.BackupMessage;
import io.verdict.protocol.message.BackupMessage.Refusal;
import io.verdict.protocol.message.BackupMessage.Response;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Versions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered requests of one event loop. A request is sent once, and fails with a {@link
 * BackupException}.
 */
public final class BackupCalls {
  private final EventLoop loop;
  private final Map<Long, Call> callsById = new LinkedHashMap<>();
  private long nextRequestId;

  private record Call(
      Connection connection, CompletableFuture<Response> response, EventLoop.Timer timer) {}

  public BackupCalls(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * {@code connection} is the result of a connection pool, and {@code createRequest} gets the
   * request id.
   */
  public <T extends Response> CompletableFuture<T> sendRequest(
      @Nullable Connection connection,
      int nodeId,
      long timeoutNanos,
      LongFunction<BackupMessage> createRequest,
      Class<T> responseType) {
    if (connection == null || !connection.isOpen()) {
      return CompletableFuture.failedFuture(
          new BackupException(
              ErrorCode.TIMED_OUT,
              nodeId == NodeIdentity.NO_NODE
                  ? "A group has no known leader"
                  : "Node %d is not connected".formatted(nodeId)));
    }
    if (!connection.supportsVersion(Versions.V4)) {
      return CompletableFuture.failedFuture(
          new BackupException(
              ErrorCode.INVALID_REQUEST,
              "An online backup needs release 0.4, which node %d lacks".formatted(nodeId)));
    }

    long requestId = nextRequestId++;
    CompletableFuture<Response> response = new CompletableFuture<>();
    EventLoop.Timer timer =
        loop.schedule(
            timeoutNanos,
            () -> failCall(requestId, "Node %d did not answer in time".formatted(nodeId)));
    callsById.put(requestId, new Call(connection, response, timer));
    connection.send(createRequest.apply(requestId));
    return response.thenApply(responseType::cast);
  }

  public void handleResponse(Connection connection, Response response) {
    Call call = callsById.get(response.requestId());
    if (call != null && call.connection().equals(connection)) {
      completeCall(response);
    }
  }

  public void handleClose(Connection connection) {
    List<Long> requestIds =
        callsById.entrySet().stream()
            .filter(entry -> entry.getValue().connection().equals(connection))
            .map(Map.Entry::getKey)
            .toList();
    requestIds.forEach(requestId -> failCall(requestId, "The connection to a node has closed"));
  }

  private void failCall(long requestId, String detail) {
    completeCall(new Refusal(requestId, ErrorCode.TIMED_OUT, detail));
  }

  private void completeCall(Response response) {
    Call call = callsById.remove(response.requestId());
    if (call == null) {
      return;
    }

    call.timer().cancel();
    if (response instanceof Refusal refusal) {
      call.response().completeExceptionally(new BackupException(refusal.error(), refusal.detail()));
    } else {
      call.response().complete(response);
    }
  }
}
