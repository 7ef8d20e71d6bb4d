package io.verdict.client;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Resends idempotent requests until their owner removes them. Confined to the event loop.
 *
 * @param <K> what a response has in common with its request
 * @param <V> the owner's state for a request
 */
final class RequestTable<K, V> {
  private final EventLoop loop;
  private final ClusterView view;
  private final ResendTimer resendTimer;
  private final Map<K, Request<V>> requests = new LinkedHashMap<>();

  RequestTable(EventLoop loop, ClusterView view, ClientConfig config, int resendRate) {
    this.loop = loop;
    this.view = view;
    resendTimer = new ResendTimer(loop, config, resendRate, this::resendDueRequests);
  }

  /** A pending request. */
  static final class Request<V> extends ResendTimer.Schedule {
    final int groupId;
    final int nodeId;
    final Message message;
    final V state;

    /** When the request was added, or its route last changed. */
    long routeNanos;

    /** Creates a request for the leader of {@code groupId}. */
    Request(int groupId, Message message, V state) {
      this(groupId, NodeIdentity.NO_NODE, message, state);
    }

    Request(int groupId, int nodeId, Message message, V state) {
      this.groupId = groupId;
      this.nodeId = nodeId;
      this.message = message;
      this.state = state;
    }

    String describeTarget() {
      return nodeId == NodeIdentity.NO_NODE
          ? "the leader of state log shard " + GroupIds.getShard(groupId)
          : "node " + nodeId;
    }
  }

  static boolean isRetriable(ErrorCode error) {
    return switch (error) {
      case NOT_LEADER, NO_QUORUM, OVERLOADED, DISK_FULL, TIMED_OUT -> true;
      default -> false;
    };
  }

  /** Sends {@code request}, which replaces any earlier one with {@code key}. */
  void addRequest(K key, Request<V> request) {
    requests.put(key, request);
    request.routeNanos = loop.getMonotonicNanos();
    sendRequest(request, request.routeNanos);
  }

  /** Adds {@code request} when a first copy of it has been sent on another path. */
  void addSentRequest(K key, Request<V> request) {
    requests.put(key, request);
    request.routeNanos = loop.getMonotonicNanos();
    resendTimer.recordSend(request, request.routeNanos);
  }

  @Nullable Request<V> getRequest(K key) {
    return requests.get(key);
  }

  Collection<Request<V>> getRequests() {
    return requests.values();
  }

  @Nullable Request<V> removeRequest(K key) {
    return requests.remove(key);
  }

  void resendAfterBackoff(Request<V> request) {
    resendTimer.recordFailure(request);
  }

  void resendToGroup(int groupId) {
    resendRequests(request -> request.groupId == groupId);
  }

  void resendRequests(Predicate<Request<V>> filter) {
    long nowNanos = loop.getMonotonicNanos();
    for (Request<V> request : requests.values()) {
      if (filter.test(request)) {
        request.routeNanos = nowNanos;
        resendTimer.recordRouteChange(request);
        sendRequest(request, nowNanos);
      }
    }
  }

  void clearRequests() {
    requests.clear();
    resendTimer.cancelTimer();
  }

  private void resendDueRequests() {
    long nowNanos = loop.getMonotonicNanos();
    for (Request<V> request : requests.values()) {
      if (resendTimer.isDue(request, nowNanos)) {
        sendRequest(request, nowNanos);
      }
    }
  }

  private int selectTargetId(Request<V> request) {
    if (request.nodeId != NodeIdentity.NO_NODE) {
      return request.nodeId;
    }
    return request.message instanceof CoordinatorMessage.Forwardable
        ? view.selectResolverId(request.groupId)
        : view.getLeaderId(request.groupId);
  }

  private void sendRequest(Request<V> request, long nowNanos) {
    Connection connection = view.getConnection(selectTargetId(request), request.groupId);
    if (connection == null || !connection.isWritable()) {
      resendTimer.recordFailure(request);
    } else {
      connection.send(request.message);
      resendTimer.recordSend(request, nowNanos);
    }
  }
}
