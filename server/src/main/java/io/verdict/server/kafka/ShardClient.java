package io.verdict.server.kafka;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.AbortTransaction;
import io.verdict.protocol.message.CoordinatorMessage.CommitTransaction;
import io.verdict.protocol.message.CoordinatorMessage.DescribeProducers;
import io.verdict.protocol.message.CoordinatorMessage.OpenProducer;
import io.verdict.protocol.message.CoordinatorMessage.OpenProducerResponse;
import io.verdict.protocol.message.CoordinatorMessage.ProducerDescriptions;
import io.verdict.protocol.message.CoordinatorMessage.TransactionStatus;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MessageDispatcher;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends one event loop's requests to the state log, and resends them until they are answered. Each
 * callback gets null if no final answer arrives in time; the request may still take effect.
 */
final class ShardClient {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long RESEND_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MAX_PENDING_REQUESTS = 50_000;

  /** The partitions of a Kafka transaction inquire, because EndTxn does not name them. */
  private static final int[] NO_PARTICIPANTS = {};

  private final EventLoop loop;
  private final ClusterView cluster;

  /** Keyed by what a response has in common with its request. */
  private final Map<Object, List<PendingRequest>> pendingRequests = new LinkedHashMap<>();

  private int pendingCount;

  private record RequestKey(Class<?> responseType, long requestId) {}

  private static final class PendingRequest {
    final int groupId;
    final Message message;
    final long deadlineNanos;
    final Consumer<@Nullable Message> callback;
    long resendNanos;

    PendingRequest(
        int groupId, Message message, long deadlineNanos, Consumer<@Nullable Message> callback) {
      this.groupId = groupId;
      this.message = message;
      this.deadlineNanos = deadlineNanos;
      this.callback = callback;
    }
  }

  ShardClient(LoopContext context) {
    this.loop = context.loop();
    this.cluster = context.cluster();
    MessageDispatcher dispatcher = context.dispatcher();
    dispatcher.register(
        TransactionStatus.class,
        (connection, status) -> handleResponse(status.transactionId(), status.error(), status));
    dispatcher.register(
        OpenProducerResponse.class,
        (connection, response) ->
            handleResponse(
                new RequestKey(OpenProducerResponse.class, response.requestId()),
                response.error(),
                response));
    dispatcher.register(
        ProducerDescriptions.class,
        (connection, response) ->
            handleResponse(
                new RequestKey(ProducerDescriptions.class, response.requestId()),
                response.error(),
                response));
    cluster.addListener(
        new ClusterView.Listener() {
          @Override
          public void onRouteChange(int groupId) {
            if (!GroupIds.isPartition(groupId)) {
              resendRequests(request -> request.groupId == groupId);
            }
          }
        });
    loop.scheduleRepeating(TICK_NANOS, this::runTimers);
  }

  int getShardCount() {
    return Objects.requireNonNull(cluster.getDescription()).shardCount();
  }

  boolean hasQuorum(int shard) {
    return cluster.hasQuorum(GroupIds.getShardGroupId(shard));
  }

  /** Proposes an outcome, and reports the one that the log holds. */
  void decideTransaction(
      TransactionId id, boolean commit, Consumer<@Nullable TransactionStatus> callback) {
    Message message =
        commit
            ? new CommitTransaction(id, NO_PARTICIPANTS, null)
            : new AbortTransaction(id, NO_PARTICIPANTS, AbortReason.REQUESTED);
    addRequest(id, id.shard(), message, response -> callback.accept((TransactionStatus) response));
  }

  /**
   * Opens a new epoch of {@code transactionalId}.
   *
   * @param previous the epoch that must be the latest, or null if the id must have none
   * @param isOwner whether the client owns {@code previous}; repeating the call on any node then
   *     returns the same successor
   */
  void openProducer(
      String transactionalId,
      @Nullable KafkaProducerId previous,
      boolean isOwner,
      String principal,
      Consumer<@Nullable OpenProducerResponse> callback) {
    int shard = Shards.getHomeShard(transactionalId, getShardCount());
    long requestId =
        previous != null && isOwner ? previous.encodeId() : loop.getRandom().nextLong();
    addRequest(
        new RequestKey(OpenProducerResponse.class, requestId),
        shard,
        new OpenProducer(
            requestId,
            shard,
            transactionalId,
            previous == null ? OpenProducer.UNUSED_ID : previous.producerId(),
            previous == null ? -1 : previous.epoch(),
            principal),
        response -> callback.accept((OpenProducerResponse) response));
  }

  void describeProducers(
      int shard,
      @Nullable String transactionalId,
      Consumer<@Nullable ProducerDescriptions> callback) {
    long requestId = loop.getRandom().nextLong();
    addRequest(
        new RequestKey(ProducerDescriptions.class, requestId),
        shard,
        new DescribeProducers(requestId, shard, transactionalId),
        response -> callback.accept((ProducerDescriptions) response));
  }

  private void addRequest(
      Object key, int shard, Message message, Consumer<@Nullable Message> callback) {
    if (pendingCount >= MAX_PENDING_REQUESTS || !hasQuorum(shard)) {
      callback.accept(null);
      return;
    }
    PendingRequest request =
        new PendingRequest(
            GroupIds.getShardGroupId(shard),
            message,
            loop.getMonotonicNanos() + TIMEOUT_NANOS,
            callback);
    pendingRequests.computeIfAbsent(key, unused -> new ArrayList<>(1)).add(request);
    pendingCount++;
    sendRequest(request);
  }

  private void sendRequest(PendingRequest request) {
    request.resendNanos = loop.getMonotonicNanos() + RESEND_NANOS;
    cluster.sendToLeader(request.groupId, request.message);
  }

  private void handleResponse(Object key, ErrorCode error, Message response) {
    boolean isRetriable =
        switch (error) {
          case NOT_LEADER, NO_QUORUM, OVERLOADED, DISK_FULL, TIMED_OUT -> true;
          default -> false;
        };
    List<PendingRequest> requests = isRetriable ? null : pendingRequests.remove(key);
    if (requests != null) {
      pendingCount -= requests.size();
      requests.forEach(request -> request.callback.accept(response));
    }
  }

  private void resendRequests(Predicate<PendingRequest> condition) {
    pendingRequests.values().stream()
        .flatMap(List::stream)
        .filter(condition)
        .forEach(this::sendRequest);
  }

  private void runTimers() {
    if (pendingRequests.isEmpty()) {
      return;
    }
    long nowNanos = loop.getMonotonicNanos();
    List<PendingRequest> expired = new ArrayList<>();
    for (List<PendingRequest> requests : pendingRequests.values()) {
      while (!requests.isEmpty() && requests.get(0).deadlineNanos <= nowNanos) {
        expired.add(requests.remove(0));
      }
    }
    pendingRequests.values().removeIf(List::isEmpty);
    pendingCount -= expired.size();
    resendRequests(request -> request.resendNanos <= nowNanos);
    expired.forEach(request -> request.callback.accept(null));
  }
}
