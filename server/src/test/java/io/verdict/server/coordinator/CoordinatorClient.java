package io.verdict.server.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterClient;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.AbortTransaction;
import io.verdict.protocol.message.CoordinatorMessage.CheckProducer;
import io.verdict.protocol.message.CoordinatorMessage.CloseProducer;
import io.verdict.protocol.message.CoordinatorMessage.CommitTransaction;
import io.verdict.protocol.message.CoordinatorMessage.GetTransactionStatus;
import io.verdict.protocol.message.CoordinatorMessage.KeyStatus;
import io.verdict.protocol.message.CoordinatorMessage.LookupKey;
import io.verdict.protocol.message.CoordinatorMessage.OpenProducer;
import io.verdict.protocol.message.CoordinatorMessage.OpenProducerResponse;
import io.verdict.protocol.message.CoordinatorMessage.ProducerStatus;
import io.verdict.protocol.message.CoordinatorMessage.ResolveKey;
import io.verdict.protocol.message.CoordinatorMessage.StableCommit;
import io.verdict.protocol.message.CoordinatorMessage.TransactionStatus;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A minimal client of the coordinator's messages, confined to one simulated or real event loop. It
 * has at most one pending request per transaction or request id.
 */
public final class CoordinatorClient implements ConnectionHandler, ClusterView.Listener {
  private static final long RESEND_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
  private static final Set<ErrorCode> RETRIABLE_ERRORS =
      Set.of(ErrorCode.NOT_LEADER, ErrorCode.NO_QUORUM, ErrorCode.OVERLOADED, ErrorCode.DISK_FULL);
  static final int[] NO_PARTICIPANTS = {};

  private final EventLoop loop;
  private final int shardCount;
  private final ClusterClient cluster;
  private final Map<Object, PendingRequest> pendingRequests = new LinkedHashMap<>();
  private Consumer<Message> messageListener = message -> {};

  private record PendingRequest(
      int shard, Message message, long startNanos, CompletableFuture<Message> response) {}

  CoordinatorClient(
      EventLoop loop, List<Address> addresses, int shardCount, ClusterClient.Role role) {
    this.loop = loop;
    this.shardCount = shardCount;
    cluster = new ClusterClient(loop, addresses, this, role);
    cluster.addListener(this);
    loop.scheduleRepeating(
        RESEND_INTERVAL_NANOS,
        () ->
            resendRequests(
                request ->
                    loop.getMonotonicNanos() - request.startNanos() >= RESEND_INTERVAL_NANOS));
  }

  EventLoop getLoop() {
    return loop;
  }

  public ClusterView getCluster() {
    return cluster;
  }

  void setMessageListener(Consumer<Message> listener) {
    messageListener = listener;
  }

  public CompletableFuture<OpenProducerResponse> openProducer(String transactionalId) {
    return reopenProducer(transactionalId, -1, -1);
  }

  public CompletableFuture<OpenProducerResponse> reopenProducer(
      String transactionalId, long producerId, int epoch) {
    int shard = Shards.getHomeShard(transactionalId, shardCount);
    return openProducer(
        new OpenProducer(createRequestId(), shard, transactionalId, producerId, epoch));
  }

  public CompletableFuture<OpenProducerResponse> openProducer(OpenProducer request) {
    return sendRequest(request.requestId(), request.shard(), request, OpenProducerResponse.class);
  }

  public void closeProducer(long producerId, int epoch) {
    int groupId = GroupIds.getShardGroupId(Shards.getHomeShard(producerId, shardCount));
    cluster.sendToLeader(groupId, new CloseProducer(producerId, epoch));
  }

  public CompletableFuture<ProducerStatus> checkProducer(long producerId, int epoch) {
    long requestId = createRequestId();
    return sendRequest(
        requestId,
        Shards.getHomeShard(producerId, shardCount),
        new CheckProducer(requestId, producerId, epoch),
        ProducerStatus.class);
  }

  public CompletableFuture<TransactionStatus> commitTransaction(
      TransactionId id, @Nullable String key) {
    return sendRequest(
        id, id.shard(), new CommitTransaction(id, NO_PARTICIPANTS, key), TransactionStatus.class);
  }

  public CompletableFuture<TransactionStatus> resolveTransaction(TransactionId id) {
    return sendRequest(
        id,
        id.shard(),
        new AbortTransaction(id, NO_PARTICIPANTS, AbortReason.RESOLVED),
        TransactionStatus.class);
  }

  public CompletableFuture<TransactionStatus> getStatus(TransactionId id) {
    return sendRequest(id, id.shard(), new GetTransactionStatus(id), TransactionStatus.class);
  }

  public CompletableFuture<KeyStatus> lookupKey(String key) {
    long requestId = createRequestId();
    return sendRequest(
        requestId,
        Shards.getKeyShard(key, shardCount),
        new LookupKey(requestId, key),
        KeyStatus.class);
  }

  public CompletableFuture<KeyStatus> resolveKey(String key, long handleLogTimeMillis) {
    long requestId = createRequestId();
    return sendRequest(
        requestId,
        Shards.getKeyShard(key, shardCount),
        new ResolveKey(requestId, key, handleLogTimeMillis),
        KeyStatus.class);
  }

  private long createRequestId() {
    return loop.getRandom().nextLong();
  }

  private <T> CompletableFuture<T> sendRequest(
      Object requestKey, int shard, Message message, Class<T> responseType) {
    PendingRequest request =
        new PendingRequest(shard, message, loop.getMonotonicNanos(), new CompletableFuture<>());
    if (pendingRequests.put(requestKey, request) != null) {
      throw new IllegalStateException("Two pending requests for " + requestKey);
    }
    cluster.sendToLeader(GroupIds.getShardGroupId(shard), message);
    return request.response().thenApply(responseType::cast);
  }

  private void resendRequests(Predicate<PendingRequest> filter) {
    for (PendingRequest request : pendingRequests.values()) {
      if (filter.test(request)) {
        cluster.sendToLeader(GroupIds.getShardGroupId(request.shard()), request.message());
      }
    }
  }

  @Override
  public void onRouteChange(int groupId) {
    resendRequests(request -> request.shard() == GroupIds.getShard(groupId));
  }

  @Override
  public void onMessage(Connection connection, Message received) {
    Message message = received instanceof StableCommit commit ? commit.toStatus() : received;
    messageListener.accept(message);
    if (message instanceof TransactionStatus status) {
      completeRequest(status.transactionId(), status.error(), message);
    } else if (message instanceof OpenProducerResponse response) {
      completeRequest(response.requestId(), response.error(), message);
    } else if (message instanceof ProducerStatus status) {
      completeRequest(status.requestId(), status.error(), message);
    } else if (message instanceof KeyStatus status) {
      completeRequest(status.requestId(), status.error(), message);
    }
  }

  private void completeRequest(Object requestKey, ErrorCode error, Message response) {
    PendingRequest request =
        RETRIABLE_ERRORS.contains(error) ? null : pendingRequests.remove(requestKey);
    if (request != null) {
      request.response().complete(response);
    }
  }
}
