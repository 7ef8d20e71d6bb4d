package io.verdict.protocol.cluster;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.AdminRequest;
import io.verdict.protocol.message.ControllerMessage.AdminResponse;
import io.verdict.protocol.message.ControllerMessage.OrderedAdminRequest;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Requests to the metadata leader, each resent until it is answered or its deadline passes. */
final class PendingAdminRequests implements ClusterView.Listener {
  private static final int MAX_PENDING_COUNT = 1_000;

  private final EventLoop loop;
  private final ClusterClient cluster;
  private final Map<UUID, Request> requests = new LinkedHashMap<>();
  private final RetryScheduler retries;
  private final long sessionId;
  private long nextSequence;
  private boolean closed;

  PendingAdminRequests(EventLoop loop, ClusterClient cluster) {
    this.loop = loop;
    this.cluster = cluster;
    retries = RetryScheduler.followCluster(loop, cluster, RetryScheduler.Backoff.DEFAULT);
    sessionId = loop.getRandom().nextLong();
  }

  void addRequest(
      AdminOperation operation,
      boolean validateOnly,
      @Nullable RequestOrder clientOrder,
      long timeoutNanos,
      Consumer<AdminResponse> callback) {
    Request request = new Request(operation, validateOnly, clientOrder, timeoutNanos, callback);
    requests.put(request.requestId, request);
    if (closed) {
      loop.execute(request::failAsClosed);
    } else if (requests.size() > MAX_PENDING_COUNT) {
      loop.execute(
          () ->
              request.failRequest(
                  ErrorCode.OVERLOADED, MAX_PENDING_COUNT + " admin requests are pending"));
    } else {
      // The caller's own timeout would otherwise expire first, and hide the leader's refusal.
      request.timeoutTimer = loop.schedule(Math.max(0, timeoutNanos), request::checkTimeout);
      retries.startRequest(request);
    }
  }

  void onResponse(AdminResponse response) {
    Request request = requests.get(response.requestId());
    if (request == null) {
      return;
    }
    switch (response.error()) {
      case NOT_LEADER, NO_QUORUM, OVERLOADED -> {
        request.lastRefusal = response.detail();
        retries.resendAfterBackoff(request);
      }
      case CONFLICT -> request.handleConflict(response);
      default -> request.handleResult(response);
    }
  }

  void checkTimeouts() {
    if (!requests.isEmpty()) {
      List.copyOf(requests.values()).forEach(Request::checkTimeout);
    }
  }

  void close() {
    closed = true;
    List.copyOf(requests.values()).forEach(Request::failAsClosed);
  }

  @Override
  public void onConnectionOpen(int nodeId) {
    if (nodeId == cluster.getLeaderId(GroupIds.METADATA)) {
      retries.onRouteChange(GroupIds.METADATA);
    }
  }

  @Override
  public void onMetadataChange(int[] changedGroupIds) {
    List.copyOf(requests.values()).forEach(Request::completeIfVisible);
  }

  private final class Request extends RetryScheduler.Request {
    final UUID requestId = new UUID(loop.getRandom().nextLong(), loop.getRandom().nextLong());
    final long startNanos = loop.getMonotonicNanos();
    final AdminOperation operation;
    final boolean validateOnly;
    final long timeoutNanos;
    final Consumer<AdminResponse> callback;
    final boolean isDelegated;
    RequestOrder order;

    EventLoop.@Nullable Timer timeoutTimer;
    @Nullable String lastRefusal;
    @Nullable AdminResponse response;

    Request(
        AdminOperation operation,
        boolean validateOnly,
        @Nullable RequestOrder clientOrder,
        long timeoutNanos,
        Consumer<AdminResponse> callback) {
      this.operation = operation;
      this.validateOnly = validateOnly;
      this.timeoutNanos = timeoutNanos;
      this.callback = callback;
      isDelegated = clientOrder != null;
      order =
          clientOrder != null
              ? clientOrder
              : new RequestOrder(cluster.getMetadata().getVersion(), sessionId, nextSequence++);
    }

    @Override
    public int getGroupId() {
      return GroupIds.METADATA;
    }

    @Override
    protected boolean sendRequest(RetryScheduler.Cause cause) {
      long remainingMillis =
          NANOSECONDS.toMillis(timeoutNanos - (loop.getMonotonicNanos() - startNanos));
      Connection leader =
          cluster.getConnection(cluster.getLeaderId(GroupIds.METADATA), GroupIds.METADATA);
      if (remainingMillis <= 0 || leader == null || !leader.isOpen()) {
        return false;
      }
      int timeoutMillis = (int) Math.min(remainingMillis, Integer.MAX_VALUE);
      AdminRequest request = new AdminRequest(requestId, operation, validateOnly, timeoutMillis);
      leader.send(new OrderedAdminRequest(request, order));
      return true;
    }

    /** A caller that still waits is concurrent with the conflicting change, and may follow it. */
    void handleConflict(AdminResponse conflict) {
      if (isDelegated) {
        handleResult(conflict);
      } else if (conflict.metadataVersion() > order.baseVersion()) {
        order = order.withBaseVersion(conflict.metadataVersion());
        retries.resendRequests(this::equals, RetryScheduler.Cause.START);
      }
    }

    void handleResult(AdminResponse result) {
      response = result;
      retries.removeRequest(this);
      completeIfVisible();
    }

    void checkTimeout() {
      long nowNanos = loop.getMonotonicNanos();
      if (nowNanos - startNanos >= timeoutNanos) {
        String cause = lastRefusal != null ? lastRefusal : cluster.getLastConnectionError();
        failRequest(
            ErrorCode.TIMED_OUT,
            "The metadata leader did not answer within %d ms%s"
                .formatted(
                    NANOSECONDS.toMillis(timeoutNanos),
                    cause == null ? "" : "; last error: " + cause));
      }
    }

    void completeIfVisible() {
      if (response != null && cluster.getMetadata().getVersion() >= response.metadataVersion()) {
        completeRequest(response);
      }
    }

    void failAsClosed() {
      failRequest(ErrorCode.TIMED_OUT, "The client was closed before the metadata leader answered");
    }

    /** Reports {@code error}, unless the leader has answered and only the metadata is late. */
    void failRequest(ErrorCode error, String detail) {
      completeRequest(response != null ? response : new AdminResponse(requestId, error, detail, 0));
    }

    private void completeRequest(AdminResponse result) {
      if (requests.remove(requestId) != null) {
        if (timeoutTimer != null) {
          timeoutTimer.cancel();
        }
        retries.removeRequest(this);
        callback.accept(result);
      }
    }
  }
}
