package io.verdict.server.kafka.transaction;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.cluster.RequestTable;
import io.verdict.protocol.cluster.RetryScheduler;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.AbortTransaction;
import io.verdict.protocol.message.CoordinatorMessage.CommitEvenIfEmpty;
import io.verdict.protocol.message.CoordinatorMessage.CommitRemainingPartitions;
import io.verdict.protocol.message.CoordinatorMessage.CommitTransaction;
import io.verdict.protocol.message.CoordinatorMessage.CurrentTransaction;
import io.verdict.protocol.message.CoordinatorMessage.DescribeProducers;
import io.verdict.protocol.message.CoordinatorMessage.GetCurrentTransaction;
import io.verdict.protocol.message.CoordinatorMessage.GetNumberedStatus;
import io.verdict.protocol.message.CoordinatorMessage.GetTransactionUsage;
import io.verdict.protocol.message.CoordinatorMessage.NumberedStatus;
import io.verdict.protocol.message.CoordinatorMessage.OpenProducer;
import io.verdict.protocol.message.CoordinatorMessage.OpenProducerResponse;
import io.verdict.protocol.message.CoordinatorMessage.ProducerDescriptions;
import io.verdict.protocol.message.CoordinatorMessage.RegisterTransaction;
import io.verdict.protocol.message.CoordinatorMessage.RegistrationResult;
import io.verdict.protocol.message.CoordinatorMessage.TransactionRegistration;
import io.verdict.protocol.message.CoordinatorMessage.TransactionStatus;
import io.verdict.protocol.message.CoordinatorMessage.TransactionUsage;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.NodeTiming;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MessageDispatcher;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one event loop's requests to the state log, and resends them until they are answered. Each
 * callback gets null if no final answer arrives in time; the request may still take effect.
 */
public final class ShardClient {

  private static final int MAX_PENDING_REQUESTS = 50_000;

  /** The partitions of a Kafka transaction inquire, because EndTxn does not name them. */
  private static final int[] NO_PARTICIPANTS = {};

  /** No client reaches this sequence, so its registration lasts as long as its epoch. */
  private static final long RESERVED_SEQUENCE = 1L << 62;

  private final EventLoop loop;
  private final ClusterView cluster;

  /** Keyed by what a response has in common with its request. */
  private final RequestTable<Object, ArrayDeque<Waiter>> requests;

  private final RequestBatcher<TransactionId, PendingWrite> writes;
  private int pendingCount;

  private record PendingWrite(int groupId, int timeoutMillis, Consumer<ErrorCode> callback) {}

  private record RequestKey(Class<?> responseType, long requestId) {}

  private record Waiter(long deadlineNanos, Consumer<@Nullable Message> callback) {}

  public ShardClient(LoopContext context) {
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
    dispatcher.register(
        CurrentTransaction.class,
        (connection, response) ->
            handleResponse(
                new RequestKey(CurrentTransaction.class, response.requestId()),
                response.error(),
                response));
    dispatcher.register(
        RegistrationResult.class,
        (connection, response) ->
            handleResponse(
                new RequestKey(RegistrationResult.class, response.requestId()),
                // DISK_FULL completes the request, so that the caller can refuse the transaction.
                response.error() == ErrorCode.DISK_FULL ? ErrorCode.NONE : response.error(),
                response));
    dispatcher.register(
        TransactionUsage.class,
        (connection, response) ->
            handleResponse(
                new RequestKey(TransactionUsage.class, response.requestId()),
                response.error(),
                response));
    dispatcher.register(
        NumberedStatus.class,
        (connection, response) ->
            handleResponse(
                new RequestKey(NumberedStatus.class, response.requestId()),
                response.status().error(),
                response.status()));
    requests =
        new RequestTable<>(
            RetryScheduler.followCluster(loop, cluster, RetryScheduler.Backoff.DEFAULT),
            (request, cause) -> cluster.sendToLeader(request.getGroupId(), request.message));
    writes = new RequestBatcher<>(loop, this::registerWrites);
    loop.scheduleRepeating(cluster.getTiming().getRoundTripNanos(), this::expireWaiters);
  }

  public int getShardCount() {
    return Objects.requireNonNull(cluster.getDescription()).shardCount();
  }

  public boolean hasQuorum(int shard) {
    return cluster.hasQuorum(GroupIds.getShardGroupId(shard));
  }

  /** Proposes an outcome, and reports the one that the log holds. */
  public void decideTransaction(
      TransactionId id, boolean commit, Consumer<@Nullable TransactionStatus> callback) {
    Message message =
        commit
            ? new CommitTransaction(id, NO_PARTICIPANTS, null)
            : new AbortTransaction(id, NO_PARTICIPANTS, AbortReason.REQUESTED);
    addRequest(id, id.shard(), message, response -> callback.accept((TransactionStatus) response));
  }

  /** Proposes to commit a transaction whose commit got UNKNOWN_TOPIC. */
  public void commitRemainingPartitions(
      TransactionId id, Consumer<@Nullable TransactionStatus> callback) {
    addRequest(
        id,
        id.shard(),
        new CommitRemainingPartitions(id),
        response -> callback.accept((TransactionStatus) response));
  }

  /** Proposes to commit a transaction that may have no record, and reports the log's outcome. */
  public void commitEvenIfEmpty(TransactionId id, Consumer<@Nullable TransactionStatus> callback) {
    addRequest(
        id,
        id.shard(),
        new CommitEvenIfEmpty(id),
        response -> callback.accept((TransactionStatus) response));
  }

  /**
   * Registers a write to {@code groupId}. Reports the error of a {@link RegistrationResult} that is
   * at least as recent as this call, or NO_QUORUM. A transaction's callbacks run in call order.
   */
  public void registerWrite(
      TransactionId id, int groupId, int timeoutMillis, Consumer<ErrorCode> callback) {
    writes.addCall(id, new PendingWrite(groupId, timeoutMillis, callback));
  }

  private void registerWrites(TransactionId id, List<PendingWrite> batch, Runnable onComplete) {
    int[] groupIds = batch.stream().mapToInt(PendingWrite::groupId).distinct().toArray();
    registerTransaction(
        new TransactionRegistration(
            id, /* hasWrites= */ true, groupIds, batch.get(0).timeoutMillis()),
        error -> {
          batch.forEach(write -> write.callback().accept(error));
          onComplete.run();
        });
  }

  /** Reports the error of the {@link RegistrationResult}, or NO_QUORUM if none arrives in time. */
  public void registerTransaction(
      TransactionRegistration registration, Consumer<ErrorCode> callback) {
    long requestId = loop.getRandom().nextLong();
    addRequest(
        new RequestKey(RegistrationResult.class, requestId),
        registration.transactionId().shard(),
        new RegisterTransaction(requestId, registration),
        response ->
            callback.accept(
                response instanceof RegistrationResult result
                    ? result.error()
                    : ErrorCode.NO_QUORUM));
  }

  /**
   * Extends an epoch's idle timeout by 7 days. Reports as {@link #registerTransaction} does, but
   * NO_QUORUM for DISK_FULL.
   */
  public void extendIdleTimeout(KafkaProducerId producer, Consumer<ErrorCode> callback) {
    registerTransaction(
        new TransactionRegistration(
            producer.toTransactionId(RESERVED_SEQUENCE, getShardCount()),
            /* hasWrites= */ false,
            NO_PARTICIPANTS,
            KafkaProducerId.MAX_TIMEOUT_MILLIS),
        error -> callback.accept(error == ErrorCode.DISK_FULL ? ErrorCode.NO_QUORUM : error));
  }

  /** Decides nothing. */
  public void getTransactionStatus(
      TransactionId id, Consumer<@Nullable TransactionStatus> callback) {
    long requestId = loop.getRandom().nextLong();
    addRequest(
        new RequestKey(NumberedStatus.class, requestId),
        id.shard(),
        new GetNumberedStatus(requestId, id),
        response -> callback.accept((TransactionStatus) response));
  }

  public void getTransactionUsage(TransactionId id, Consumer<@Nullable TransactionUsage> callback) {
    long requestId = loop.getRandom().nextLong();
    addRequest(
        new RequestKey(TransactionUsage.class, requestId),
        id.shard(),
        new GetTransactionUsage(requestId, id),
        response -> callback.accept((TransactionUsage) response));
  }

  void getCurrentTransaction(
      KafkaProducerId producer, Consumer<@Nullable CurrentTransaction> callback) {

    long requestId = loop.getRandom().nextLong();
    addRequest(
        new RequestKey(CurrentTransaction.class, requestId),
        Shards.getHomeShard(producer.producerId(), getShardCount()),
        new GetCurrentTransaction(requestId, producer.producerId(), producer.epoch()),
        response -> callback.accept((CurrentTransaction) response));
  }

  /**
   * Opens a new epoch of {@code transactionalId}.
   *
   * @param previous the epoch that must be the latest, or null if the id must have none
   * @param isOwner whether the client owns {@code previous}; repeating the call on any node then
   *     returns the same successor
   */
  public void openProducer(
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

  public void describeProducers(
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
    RequestTable.Request<ArrayDeque<Waiter>> earlier = requests.getRequest(key);
    ArrayDeque<Waiter> waiters = earlier == null ? new ArrayDeque<>(1) : earlier.state;
    waiters.add(
        new Waiter(
            loop.getMonotonicNanos()
                + new NodeTiming(cluster.getTiming()).getDelegatedRequestTimeoutNanos(),
            callback));
    pendingCount++;
    requests.addRequest(key, GroupIds.getShardGroupId(shard), message, waiters);
  }

  private void handleResponse(Object key, ErrorCode error, Message response) {
    RequestTable.Request<ArrayDeque<Waiter>> request = requests.completeRequest(key, error);
    if (request != null) {
      pendingCount -= request.state.size();
      request.state.forEach(waiter -> waiter.callback().accept(response));
    }
  }

  private void expireWaiters() {
    long nowNanos = loop.getMonotonicNanos();
    List<Waiter> expired = new ArrayList<>(0);
    for (RequestTable.Request<ArrayDeque<Waiter>> request : requests.getRequests()) {
      while (!request.state.isEmpty() && request.state.getFirst().deadlineNanos() <= nowNanos) {
        expired.add(request.state.removeFirst());
      }
    }
    requests.removeRequests(ArrayDeque::isEmpty);
    pendingCount -= expired.size();
    expired.forEach(waiter -> waiter.callback().accept(null));
  }
}
