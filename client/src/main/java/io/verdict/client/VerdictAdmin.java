package io.verdict.client;

import io.verdict.client.internal.ClientConfig;
import io.verdict.client.internal.ClientRuntime;
import io.verdict.client.internal.KeyCreationTime;
import io.verdict.client.internal.admin.AdminCalls;
import io.verdict.client.internal.admin.AdminSession;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.KeyHandle;
import io.verdict.protocol.transaction.Limits;
import io.verdict.protocol.transaction.TransactionHandle;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Resolves handles and keys, manages topics, and describes the cluster. It is thread-safe.
 *
 * <p>Each call retries through failovers, and fails with a {@link VerdictException} after {@code
 * default.api.timeout.ms}. A failure says nothing about a transaction's outcome, and a call that
 * timed out may still take effect. Futures complete on the client's event loop, so a dependent
 * action must not block.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Ignored futures only release resources.
public final class VerdictAdmin implements OutcomeResolver {
  private static final int MAX_PENDING_CALLS = 200_000;

  private final ClientRuntime runtime;
  private final long timeoutNanos;
  private final AtomicInteger pendingCallCount = new AtomicInteger();
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();

  /** Guards {@link #closed}, so that no call reaches the event loop after the close. */
  private final Object lock = new Object();

  private boolean closed;

  /** Confined to the event loop, whose first task sets it. */
  private @Nullable AdminCalls adminCalls;

  private VerdictAdmin(ClientRuntime runtime, ClientConfig config) {
    this.runtime = runtime;
    timeoutNanos = config.getNanos("default.api.timeout.ms");
    runtime.loop.execute(() -> adminCalls = new AdminCalls(runtime.loop, config));
    runtime.loopFailed.thenRun(this::releaseLoop);
  }

  /**
   * Returns a client at once; it connects in the background.
   *
   * @param properties as for a producer. To resolve handles while every broker is down, {@code
   *     bootstrap.servers} must include a controller, unless the client connected earlier
   * @throws IllegalArgumentException if a property is unknown or invalid
   */
  public static VerdictAdmin open(Map<?, ?> properties) {
    ClientConfig config = new ClientConfig(properties);
    return new VerdictAdmin(ClientRuntime.startLoop(config), config);
  }

  /** As {@link #open(Map)}, on the caller's event loop, which the client does not stop. */
  public static VerdictAdmin open(Map<?, ?> properties, EventLoop loop) {
    ClientConfig config = new ClientConfig(properties);
    return new VerdictAdmin(ClientRuntime.borrowLoop(loop, config), config);
  }

  /**
   * Returns the final outcome of {@code handle}, and makes one if there is none: an open
   * transaction is aborted, and an uncommitted key is closed, which cancels it permanently. This
   * needs a controller majority and no broker, and the answer never changes.
   *
   * @throws IllegalArgumentException if {@code handle} is from another cluster
   * @throws VerdictException with {@code EXPIRED} if a key handle is first resolved after its
   *     resolve window and the key is not found, and with {@code OUTCOME_LOST} if a restore or a
   *     recovery may have lost the outcome. Either may hide a commit
   */
  @Override
  public FinalOutcome resolveOutcome(Handle handle) {
    return awaitCall(() -> resolveOutcomeAsync(handle));
  }

  /** The asynchronous form of {@link #resolveOutcome}. */
  @Override
  public CompletableFuture<FinalOutcome> resolveOutcomeAsync(Handle handle) {
    return startCall((calls, call) -> calls.resolveOutcome(call, handle));
  }

  /** Returns a transaction's state and the position of its decision, without deciding it. */
  public TransactionStatus getStatus(TransactionHandle handle) {
    return awaitCall(() -> getStatusAsync(handle));
  }

  /** The asynchronous form of {@link #getStatus}. */
  public CompletableFuture<TransactionStatus> getStatusAsync(TransactionHandle handle) {
    return startCall((calls, call) -> calls.getStatus(call, handle));
  }

  /** Returns the principal whose producer began a transaction. It needs DESCRIBE on the cluster. */
  public String getOwner(TransactionHandle handle) {
    return awaitCall(() -> getOwnerAsync(handle));
  }

  /** The asynchronous form of {@link #getOwner}. */
  public CompletableFuture<String> getOwnerAsync(TransactionHandle handle) {
    return startCall((calls, call) -> calls.getOwner(call, handle));
  }

  /** Returns the state of {@code idempotencyKey}, without deciding it. */
  public KeyStatus lookupKey(String idempotencyKey) {
    return awaitCall(() -> lookupKeyAsync(idempotencyKey));
  }

  /** The asynchronous form of {@link #lookupKey}. */
  public CompletableFuture<KeyStatus> lookupKeyAsync(String idempotencyKey) {
    return lookupKeyAsync(idempotencyKey, null);
  }

  /**
   * As {@link #lookupKey(String)}, but fails with {@code EXPIRED} or {@code OUTCOME_LOST} instead
   * of giving a negative answer that does not reach back to {@code keyCreationTime}.
   */
  public KeyStatus lookupKey(String idempotencyKey, @Nullable Instant keyCreationTime) {
    return awaitCall(() -> lookupKeyAsync(idempotencyKey, keyCreationTime));
  }

  /** The asynchronous form of {@link #lookupKey(String, Instant)}. */
  public CompletableFuture<KeyStatus> lookupKeyAsync(
      String idempotencyKey, @Nullable Instant keyCreationTime) {
    Limits.checkKey("idempotencyKey", idempotencyKey);
    KeyCreationTime creationTime = KeyCreationTime.fromInstant(keyCreationTime, runtime.loop);
    return startCall(
        (calls, call) -> calls.keys.queryKey(call, idempotencyKey, creationTime, false));
  }

  /**
   * Returns the state of the key of {@code handle}, without deciding it. From cluster version 3 on,
   * it fails with {@code EXPIRED} or {@code OUTCOME_LOST} if the state does not reach back to the
   * handle.
   */
  public KeyStatus lookupKeyHandle(KeyHandle handle) {
    return awaitCall(() -> lookupKeyHandleAsync(handle));
  }

  /** The asynchronous form of {@link #lookupKeyHandle}. */
  public CompletableFuture<KeyStatus> lookupKeyHandleAsync(KeyHandle handle) {
    return startCall((calls, call) -> calls.keys.lookupHandle(call, handle));
  }

  /**
   * Returns the handle of the latest transaction of a stock Kafka producer, which exposes none. It
   * covers only the instance that last initialized {@code transactionalId}, and only transactions
   * whose records reached a broker.
   *
   * @return empty if {@code transactionalId} was never initialized
   * @throws VerdictException with {@code EXPIRED} if that instance has no transaction, because an
   *     earlier instance may have committed one
   */
  public Optional<TransactionHandle> findLatestTransaction(String transactionalId) {
    return awaitCall(() -> findLatestTransactionAsync(transactionalId));
  }

  /** The asynchronous form of {@link #findLatestTransaction}. */
  public CompletableFuture<Optional<TransactionHandle>> findLatestTransactionAsync(
      String transactionalId) {
    Limits.checkKey("transactionalId", transactionalId);
    return startCall((calls, call) -> calls.findLatestTransaction(call, transactionalId));
  }

  /**
   * Returns the transaction that committed {@code idempotencyKey}, or else closes the key. A bare
   * key has no age, so {@code CLOSED} rules out a commit only within {@link KeyStatus#coverage};
   * prefer {@link #resolveOutcome} when there is a handle.
   */
  public KeyStatus resolveKey(String idempotencyKey) {
    return awaitCall(() -> resolveKeyAsync(idempotencyKey));
  }

  /** The asynchronous form of {@link #resolveKey}. */
  public CompletableFuture<KeyStatus> resolveKeyAsync(String idempotencyKey) {
    return resolveKeyAsync(idempotencyKey, null);
  }

  /**
   * As {@link #resolveKey(String)}, but fails as {@link #lookupKey(String, Instant)} does, and then
   * closes nothing.
   */
  public KeyStatus resolveKey(String idempotencyKey, @Nullable Instant keyCreationTime) {
    return awaitCall(() -> resolveKeyAsync(idempotencyKey, keyCreationTime));
  }

  /** The asynchronous form of {@link #resolveKey(String, Instant)}. */
  public CompletableFuture<KeyStatus> resolveKeyAsync(
      String idempotencyKey, @Nullable Instant keyCreationTime) {
    Limits.checkKey("idempotencyKey", idempotencyKey);
    KeyCreationTime creationTime = KeyCreationTime.fromInstant(keyCreationTime, runtime.loop);
    return startCall(
        (calls, call) -> calls.keys.queryKey(call, idempotencyKey, creationTime, true));
  }

  /**
   * Returns the open transactions, oldest first. Each broker reports only the oldest 10,000 pairs
   * of a transaction and a partition.
   *
   * @throws VerdictException with NO_QUORUM if a partition has no leader or quorum
   */
  public List<OpenTransaction> listOpenTransactions() {
    return awaitCall(() -> listOpenTransactionsAsync());
  }

  /** The asynchronous form of {@link #listOpenTransactions}. */
  public CompletableFuture<List<OpenTransaction>> listOpenTransactionsAsync() {
    return startCall(AdminCalls::listOpenTransactions);
  }

  /**
   * Creates a topic with the default replication factor.
   *
   * @param configs settings under Kafka's names, such as {@code retention.ms}
   * @throws VerdictException with {@code TOPIC_EXISTS}, among other codes
   */
  public void createTopic(String name, int partitionCount, Map<String, String> configs) {
    awaitCall(() -> createTopicAsync(name, partitionCount, configs));
  }

  /** The asynchronous form of {@link #createTopic}. */
  public CompletableFuture<Void> createTopicAsync(
      String name, int partitionCount, Map<String, String> configs) {
    return performOperationAsync(
        new AdminOperation.CreateTopic(
            name, partitionCount, AdminOperation.USE_DEFAULT, new TreeMap<>(configs)));
  }

  /** Deletes a topic and its records. */
  public void deleteTopic(String name) {
    awaitCall(() -> deleteTopicAsync(name));
  }

  /** The asynchronous form of {@link #deleteTopic}. */
  public CompletableFuture<Void> deleteTopicAsync(String name) {
    return performOperationAsync(new AdminOperation.DeleteTopic(name));
  }

  /** Adds partitions up to {@code partitionCount}, which maps most keys to other partitions. */
  public void growTopic(String name, int partitionCount) {
    awaitCall(() -> growTopicAsync(name, partitionCount));
  }

  /** The asynchronous form of {@link #growTopic}. */
  public CompletableFuture<Void> growTopicAsync(String name, int partitionCount) {
    return performOperationAsync(new AdminOperation.GrowTopic(name, partitionCount));
  }

  /** Resets the settings in {@code resetNames} to their defaults, then sets {@code configs}. */
  public void configureTopic(String name, Map<String, String> configs, List<String> resetNames) {
    awaitCall(() -> configureTopicAsync(name, configs, resetNames));
  }

  /** The asynchronous form of {@link #configureTopic}. */
  public CompletableFuture<Void> configureTopicAsync(
      String name, Map<String, String> configs, List<String> resetNames) {
    return performOperationAsync(
        new AdminOperation.ConfigureTopic(name, new TreeMap<>(configs), List.copyOf(resetNames)));
  }

  /** Performs any metadata change, such as a reassignment; this client then sees its effect. */
  public void performOperation(AdminOperation operation) {
    awaitCall(() -> performOperationAsync(operation));
  }

  /** The asynchronous form of {@link #performOperation}. */
  public CompletableFuture<Void> performOperationAsync(AdminOperation operation) {
    return startCall((calls, call) -> calls.performOperation(call, operation));
  }

  /** Returns the names of all topics, in order. */
  public List<String> listTopics() {
    return awaitCall(() -> listTopicsAsync());
  }

  /** The asynchronous form of {@link #listTopics}. */
  public CompletableFuture<List<String>> listTopicsAsync() {
    return startCall(AdminCalls::listTopics);
  }

  /** Returns a topic's settings and partitions, or fails with {@code UNKNOWN_TOPIC}. */
  public TopicDescription describeTopic(String name) {
    return awaitCall(() -> describeTopicAsync(name));
  }

  /** The asynchronous form of {@link #describeTopic}. */
  public CompletableFuture<TopicDescription> describeTopicAsync(String name) {
    return startCall((calls, call) -> calls.describeTopic(call, name));
  }

  /** Returns the nodes and leaders. It also answers without a quorum, after about 1 s. */
  public ClusterStatus describeCluster() {
    return awaitCall(() -> describeClusterAsync());
  }

  /** The asynchronous form of {@link #describeCluster}. */
  public CompletableFuture<ClusterStatus> describeClusterAsync() {
    return startCall(AdminCalls::describeCluster);
  }

  /** Fails the calls in progress and releases the connections. */
  @Override
  public void close() {
    CompletableFuture<Void> future = closeAsync();
    if (!runtime.isOnLoop() && !Thread.currentThread().isInterrupted()) {
      runtime.awaitResult(future, timeoutNanos);
    }
  }

  /** The asynchronous form of {@link #close}. */
  public CompletableFuture<Void> closeAsync() {
    synchronized (lock) {
      if (!closed) {
        closed = true;
        runtime.loop.execute(
            () -> {
              Objects.requireNonNull(adminCalls).session.close();
              releaseLoop();
            });
      }
    }
    return stopped.copy();
  }

  <T> T awaitCall(Supplier<CompletableFuture<T>> call) {
    runtime.checkMayBlock();
    return runtime.awaitResult(call.get(), timeoutNanos);
  }

  <T> CompletableFuture<T> startCall(BiConsumer<AdminCalls, AdminSession.Call<T>> action) {
    CompletableFuture<T> future = runtime.createFuture();
    future.whenComplete((unused, failure) -> pendingCallCount.decrementAndGet());
    synchronized (lock) {
      if (pendingCallCount.incrementAndGet() > MAX_PENDING_CALLS) {
        future.completeExceptionally(
            new VerdictException(ErrorCode.OVERLOADED, MAX_PENDING_CALLS + " calls are pending"));
      } else if (closed) {
        future.completeExceptionally(new IllegalStateException("The admin client is closed"));
      } else {
        runtime.loop.execute(
            () -> {
              AdminCalls calls = Objects.requireNonNull(adminCalls);
              calls.session.startCall(future, call -> action.accept(calls, call));
            });
      }
    }
    return future;
  }

  private void releaseLoop() {
    runtime.stopLoop().whenComplete((unused, failure) -> stopped.complete(null));
  }
}
