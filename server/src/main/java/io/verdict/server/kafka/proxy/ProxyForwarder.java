package io.verdict.server.kafka.proxy;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ProxyMessage.AppendBatch;
import io.verdict.protocol.message.ProxyMessage.OperationResult;
import io.verdict.protocol.message.ProxyMessage.PartitionOperation;
import io.verdict.protocol.message.ProxyMessage.ProxyRequest;
import io.verdict.protocol.message.ProxyMessage.ProxyResponse;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.timing.ProxyTiming;
import io.verdict.server.kafka.connection.ConnectionAttachment;
import io.verdict.server.kafka.connection.KafkaConnection;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Sends the operations of one event loop's proxied clients to the partitions' leaders. A client
 * repeats a whole request if one partition fails, so an operation follows a change of leader
 * wherever that can neither duplicate nor reorder records.
 *
 * <p>The caller authorizes an operation, and counts its bytes against its client's budget.
 */
public final class ProxyForwarder implements ClusterView.Listener {
  private static final OperationResult NO_LEADER =
      new OperationResult(
          Errors.NOT_LEADER_OR_FOLLOWER.code(), "The partition's leader has not answered");

  private final KafkaLoop loop;
  private final ProxyExecutor executor;
  private final UpgradeGuard guard;
  private final ClusterView cluster;
  private final ProxyTiming timing;
  private final Map<Long, Attempt> attemptsByRequestId = new LinkedHashMap<>();
  private long nextRequestId;

  private record Call(
      OperationQueue queue,
      PartitionOperation operation,
      boolean isIdempotent,
      long deadlineNanos,
      BooleanSupplier isAbandoned,
      Consumer<OperationResult> callback) {}

  /** A call that was sent to {@code leaderId}, which is this node if there is no connection. */
  private record Attempt(
      long requestId, Call call, int leaderId, @Nullable Connection connection) {}

  /** The operations of one client connection on one partition, which start in order. */
  private static final class OperationQueue {
    final KafkaConnection client;
    final int groupId;
    final ArrayDeque<Call> unsentCalls = new ArrayDeque<>(1);
    long lastRequestId;
    boolean isRetryScheduled;

    OperationQueue(KafkaConnection client, int groupId) {
      this.client = client;
      this.groupId = groupId;
    }
  }

  /** Holds a queue only until its latest operation completes. */
  private static final class ClientQueues implements ConnectionAttachment {
    final Map<Integer, OperationQueue> queuesByGroupId = new HashMap<>();
  }

  public ProxyForwarder(KafkaLoop loop) {
    this.loop = loop;
    executor = new ProxyExecutor(loop);
    guard = new UpgradeGuard(loop.getContext());
    cluster = loop.getContext().cluster();
    timing = new ProxyTiming(cluster.getTiming());
    cluster.addListener(this);
    loop.getContext()
        .dispatcher()
        .register(
            ProxyResponse.class,
            (connection, response) -> completeAttempt(response.requestId(), response.result()));
    loop.getContext()
        .dispatcher()
        .addCloseListener(
            (connection, reason) ->
                abandonAttempts(findAttempts(attempt -> connection.equals(attempt.connection()))));
  }

  /** Sets how this broker performs an operation of {@code type} as the partition's leader. */
  public <T extends PartitionOperation> void registerHandler(
      Class<T> type, ProxyExecutor.OperationHandler<T> handler) {
    executor.registerHandler(type, handler);
  }

  /**
   * Performs {@code operation} at the leader of {@code groupId}, and calls {@code callback} once.
   *
   * @param isIdempotent whether a repeated or reordered copy of the operation is harmless
   */
  public void forwardOperation(
      KafkaConnection client,
      int groupId,
      PartitionOperation operation,
      boolean isIdempotent,
      Consumer<OperationResult> callback) {
    addCall(client, groupId, operation, isIdempotent, client::isClosed, callback);
  }

  /** As {@link #forwardOperation}, for a batch, which may outlive its connection. */
  public void forwardBatch(
      KafkaRequest request,
      int groupId,
      AppendBatch append,
      boolean isIdempotent,
      Consumer<OperationResult> callback) {
    if (guard.admitBatch(request)) {
      addCall(
          request.getConnection(), groupId, append, isIdempotent, request::isAbandoned, callback);
    } else {
      callback.accept(NO_LEADER);
    }
  }

  private void addCall(
      KafkaConnection client,
      int groupId,
      PartitionOperation operation,
      boolean isIdempotent,
      BooleanSupplier isAbandoned,
      Consumer<OperationResult> callback) {
    OperationQueue queue =
        getQueues(client).computeIfAbsent(groupId, key -> new OperationQueue(client, groupId));
    long deadlineNanos = loop.getEventLoop().getMonotonicNanos() + timing.getRetryTimeoutNanos();
    queue.unsentCalls.add(
        new Call(queue, operation, isIdempotent, deadlineNanos, isAbandoned, callback));
    if (!queue.isRetryScheduled) {
      sendCalls(queue);
    }
  }

  /** A paused leader closes no connection. One that hands over still answers what it has. */
  @Override
  public void onMetadataChange(int[] changedGroupIds) {
    List<Attempt> attempts =
        findAttempts(
            attempt -> cluster.getLeaderId(attempt.call().queue().groupId) != attempt.leaderId());
    if (!attempts.isEmpty()) {
      loop.getEventLoop()
          .schedule(timing.getFormerLeaderTimeoutNanos(), () -> abandonAttempts(attempts));
    }
  }

  private void sendCalls(OperationQueue queue) {
    while (!queue.unsentCalls.isEmpty()) {
      Call call = queue.unsentCalls.getFirst();
      if (sendCall(call)) {
        queue.unsentCalls.removeFirst();
      } else if (mayRetry(call) && !hasLeaderWithoutProxy(queue.groupId)) {
        scheduleRetry(queue);
        return;
      } else {
        completeCall(queue.unsentCalls.removeFirst(), NO_LEADER);
      }
    }
  }

  private boolean hasLeaderWithoutProxy(int groupId) {
    Connection connection = cluster.getConnection(cluster.getLeaderId(groupId), groupId);
    return connection != null && connection.isOpen() && !connection.supportsVersion(Versions.V4);
  }

  private boolean sendCall(Call call) {
    int groupId = call.queue().groupId;
    int leaderId = cluster.getLeaderId(groupId);
    long requestId = nextRequestId++;
    Connection connection = null;
    if (leaderId == loop.getContext().identity().nodeId()) {
      loop.<ProxyResponse>callGroupLoop(
          groupId,
          (owner, reply) ->
              executor.performOperation(
                  owner,
                  groupId,
                  call.operation(),
                  result -> reply.accept(new ProxyResponse(requestId, result))),
          response -> completeAttempt(requestId, response.result()));
    } else {
      connection = cluster.getConnection(leaderId, groupId);
      if (connection == null
          || !connection.supportsVersion(Versions.V4)
          || !connection.isWritable()) {
        return false;
      }
      connection.send(new ProxyRequest(requestId, groupId, call.operation()));
    }
    call.queue().lastRequestId = requestId;
    attemptsByRequestId.put(requestId, new Attempt(requestId, call, leaderId, connection));
    return true;
  }

  /** Takes null for an operation that was not started. Ignores an abandoned attempt's result. */
  private void completeAttempt(long requestId, @Nullable OperationResult result) {
    Attempt attempt = attemptsByRequestId.remove(requestId);
    if (attempt == null) {
      return;
    }
    Call call = attempt.call();
    OperationQueue queue = call.queue();
    boolean needsRetry = result == null || result.errorCode() == NO_LEADER.errorCode();
    boolean isRetrySafe =
        call.isIdempotent() || (result == null && queue.lastRequestId == requestId);
    if (needsRetry && isRetrySafe && mayRetry(call)) {
      queue.unsentCalls.addFirst(call);
      scheduleRetry(queue);
    } else {
      completeCall(call, result == null ? NO_LEADER : result);
    }
  }

  private void completeCall(Call call, OperationResult result) {
    OperationQueue queue = call.queue();
    if (queue.unsentCalls.isEmpty() && !attemptsByRequestId.containsKey(queue.lastRequestId)) {
      getQueues(queue.client).remove(queue.groupId, queue);
    }
    // A task, since the callback may forward another operation.
    loop.postTask(
        loop.getContext().loopIndex(),
        caller -> {
          if (result.errorCode() == NO_LEADER.errorCode()
              && !cluster.hasQuorum(GroupIds.METADATA)) {
            // After an error, kafkajs would ask this broker again, which may be the isolated one.
            queue.client.close();
          }
          call.callback().accept(result);
        });
  }

  private boolean mayRetry(Call call) {
    return loop.getEventLoop().getMonotonicNanos() < call.deadlineNanos()
        && !call.isAbandoned().getAsBoolean();
  }

  private void scheduleRetry(OperationQueue queue) {
    if (!queue.isRetryScheduled) {
      queue.isRetryScheduled = true;
      loop.getEventLoop()
          .schedule(
              timing.getRetryIntervalNanos(),
              () -> {
                queue.isRetryScheduled = false;
                sendCalls(queue);
              });
    }
  }

  private List<Attempt> findAttempts(Predicate<Attempt> filter) {
    return attemptsByRequestId.values().stream().filter(filter).toList();
  }

  private void abandonAttempts(List<Attempt> attempts) {
    attempts.forEach(attempt -> completeAttempt(attempt.requestId(), NO_LEADER));
  }

  private static Map<Integer, OperationQueue> getQueues(KafkaConnection client) {
    return client.getAttachment(ClientQueues.class, ClientQueues::new).queuesByGroupId;
  }
}
