package io.verdict.client;

import io.verdict.client.internal.ClientConfig;
import io.verdict.client.internal.ClientRuntime;
import io.verdict.client.internal.Decisions;
import io.verdict.client.internal.KeyCreationTime;
import io.verdict.client.internal.producer.BatchEncoder;
import io.verdict.client.internal.producer.CallWatchdog;
import io.verdict.client.internal.producer.CommitCall;
import io.verdict.client.internal.producer.GroupOffsets;
import io.verdict.client.internal.producer.KeyedCommitCall;
import io.verdict.client.internal.producer.ProducerOpener;
import io.verdict.client.internal.producer.ProducerSession;
import io.verdict.client.internal.producer.SerializedRecord;
import io.verdict.client.internal.producer.Tracing;
import io.verdict.client.internal.producer.TransactionCommitCall;
import io.verdict.client.internal.producer.TransactionDriver;
import io.verdict.client.internal.producer.TransactionRegistry;
import io.verdict.client.internal.producer.TransactionState;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.KeyHandle;
import io.verdict.protocol.transaction.Limits;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Commits transactions across partitions, many at a time. It is thread-safe.
 *
 * <pre>{@code
 * try (VerdictProducer<String, String> producer =
 *     VerdictProducer.open(properties, new StringSerializer(), new StringSerializer())) {
 *   Outcome outcome = producer.commitRecords("order-1842", records);
 *   String reply = outcome.match(
 *       committed -> "confirmed", aborted -> "cancelled", unknown -> "pending");
 * }
 * }</pre>
 *
 * <p>A commit call returns an {@link Outcome} within 10 s. Timeouts, fencing, interruption and
 * {@link #close} are reported in that outcome and never thrown.
 *
 * <p>An asynchronous call never blocks. Its future completes on the producer's event loop, so a
 * dependent action must not block either. Only if the loop misses a commit call's deadline does a
 * background thread complete it. Cancelling a future does not affect the transaction.
 *
 * @param <K> the type of record keys
 * @param <V> the type of record values
 */
@SuppressWarnings("FutureReturnValueIgnored") // Ignored futures only release resources.
public final class VerdictProducer<K, V> implements OutcomeProducer<K, V> {
  /** A transaction that has buffered this much writes it without waiting for a flush. */
  private static final int AUTOMATIC_FLUSH_BYTES = 1 << 20;

  private final ClientRuntime runtime;
  private final EventLoop loop;
  private final ProducerSession session;
  private final TransactionRegistry registry;
  private final CallWatchdog watchdog;
  private final Serializer<K> keySerializer;
  private final Serializer<V> valueSerializer;
  private final long transactionTimeoutNanos;
  private final long commitTimeoutNanos;
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();

  private VerdictProducer(
      ClientRuntime runtime,
      ProducerSession session,
      ClientConfig config,
      Serializer<K> keySerializer,
      Serializer<V> valueSerializer) {
    this.runtime = runtime;
    this.loop = runtime.loop;
    this.session = session;
    this.registry = session.registry;
    this.watchdog = new CallWatchdog(loop, registry);
    this.keySerializer = keySerializer;
    this.valueSerializer = valueSerializer;
    transactionTimeoutNanos = config.getNanos("transaction.timeout.ms");
    commitTimeoutNanos = config.getNanos("commit.timeout.ms");
    session.closed.thenRun(this::releaseResources);
    runtime.loopFailed.thenRun(
        () -> {
          registry.markLoopFailed();
          registry.closeCalls();
          session.closed.complete(null);
        });
  }

  /**
   * As {@link #open(Map, Serializer, Serializer)}, with the serializers that the properties {@code
   * key.serializer} and {@code value.serializer} name.
   */
  public static <K, V> VerdictProducer<K, V> open(Map<?, ?> properties) {
    ClientConfig config = new ClientConfig(properties);
    return open(properties, config.createSerializer(true), config.createSerializer(false));
  }

  /**
   * Connects to the cluster and obtains a producer epoch. With a {@code transactional.id}, this
   * fences that id's earlier producers: whatever they have not committed by now is aborted.
   *
   * @param properties a map or {@link java.util.Properties} with Kafka's property names; {@code
   *     bootstrap.servers} is required
   * @throws IllegalArgumentException if a property is unknown or invalid
   * @throws VerdictException if the producer is not open within {@code max.block.ms}, or the
   *     cluster shows no quorum within {@code quorum.timeout.ms}
   */
  public static <K, V> VerdictProducer<K, V> open(
      Map<?, ?> properties, Serializer<K> keySerializer, Serializer<V> valueSerializer) {
    ClientConfig config = new ClientConfig(properties);
    ClientRuntime runtime = ClientRuntime.startLoop(config);
    try {
      return runtime.awaitResult(
          openProducer(runtime, config, keySerializer, valueSerializer),
          config.getNanos("max.block.ms"));
    } catch (RuntimeException failure) {
      runtime.stopLoop();
      throw failure;
    }
  }

  /** The asynchronous form of {@link #open(Map, Serializer, Serializer)}. */
  public static <K, V> CompletableFuture<VerdictProducer<K, V>> openAsync(
      Map<?, ?> properties, Serializer<K> keySerializer, Serializer<V> valueSerializer) {
    ClientConfig config = new ClientConfig(properties);
    return openProducer(ClientRuntime.startLoop(config), config, keySerializer, valueSerializer);
  }

  /**
   * Opens a producer on the caller's event loop, which other clients may share. The producer does
   * not stop the loop.
   */
  public static <K, V> CompletableFuture<VerdictProducer<K, V>> openAsync(
      Map<?, ?> properties,
      Serializer<K> keySerializer,
      Serializer<V> valueSerializer,
      EventLoop loop) {
    ClientConfig config = new ClientConfig(properties);
    return openProducer(
        ClientRuntime.borrowLoop(loop, config), config, keySerializer, valueSerializer);
  }

  /** Returns the nodes that this producer knows, as entries for {@code bootstrap.servers}. */
  public List<String> listNodeAddresses() {
    return session.nodeAddresses.stream().map(Address::toString).toList();
  }

  /** Returns {@code commit.timeout.ms}. */
  public Duration getCommitTimeout() {
    return Duration.ofNanos(commitTimeoutNanos);
  }

  /** Returns the id of the cluster, which is part of every handle. */
  public UUID getClusterId() {
    return registry.clusterId;
  }

  /**
   * Returns the handle that an {@link Unknown} of {@link #commitRecords(String, Instant, List)}
   * would have now, for a caller that refuses an order itself. It sends nothing.
   */
  public KeyHandle createKeyHandle(String idempotencyKey, @Nullable Instant keyCreationTime) {
    Limits.checkKey("idempotencyKey", idempotencyKey);
    return registry.createKeyHandle(
        idempotencyKey, KeyCreationTime.fromInstant(keyCreationTime, loop));
  }

  /**
   * Commits {@code records} at most once per {@code idempotencyKey}, across all producers of the
   * cluster, and retries aborted attempts until {@code commit.timeout.ms}. The outcome is the
   * key's:
   *
   * <ul>
   *   <li>{@link Committed} if this call or any other committed the key;
   *   <li>{@link Aborted} only if the key is closed, so that no call ever will;
   *   <li>{@link Unknown} otherwise, even if this call sent nothing, because another one may have
   *       committed. Call again with the same key, or resolve the handle.
   * </ul>
   *
   * @throws IllegalArgumentException if {@code idempotencyKey} is not 1 to 255 bytes of UTF-8, or
   *     if {@code records} is empty. To commit a key without records, commit an empty {@link
   *     #beginTransaction(String)}
   */
  @Override
  public Outcome commitRecords(String idempotencyKey, List<ProducerRecord<K, V>> records) {
    return commitRecords(idempotencyKey, null, records);
  }

  /**
   * As {@link #commitRecords(String, List)}, but commits nothing and returns {@link Unknown} if a
   * commit of the key since {@code keyCreationTime} may have expired or been lost.
   *
   * @param keyCreationTime a time before the key's first commit call, or null if none is known
   */
  @Override
  public Outcome commitRecords(
      String idempotencyKey,
      @Nullable Instant keyCreationTime,
      List<ProducerRecord<K, V>> records) {
    checkArguments(idempotencyKey, records);
    Unknown refusal = findRefusal(idempotencyKey, keyCreationTime, records);
    if (refusal != null) {
      Tracing.traceCommit(CompletableFuture.completedFuture(refusal));
      return refusal;
    }
    CommitCall call = startKeyedCommit(idempotencyKey, keyCreationTime, records);
    Tracing.traceCommit(call.future);
    return awaitOutcome(call);
  }

  /**
   * The asynchronous form of {@link #commitRecords}. A refusal is usually an already completed
   * future.
   */
  @Override
  public CompletableFuture<Outcome> commitRecordsAsync(
      String idempotencyKey, List<ProducerRecord<K, V>> records) {
    return commitRecordsAsync(idempotencyKey, null, records);
  }

  /** The asynchronous form of {@link #commitRecords(String, Instant, List)}. */
  @Override
  public CompletableFuture<Outcome> commitRecordsAsync(
      String idempotencyKey,
      @Nullable Instant keyCreationTime,
      List<ProducerRecord<K, V>> records) {
    checkArguments(idempotencyKey, records);
    Unknown refusal = findRefusal(idempotencyKey, keyCreationTime, records);
    CompletableFuture<Outcome> outcome =
        refusal != null
            ? CompletableFuture.completedFuture(refusal)
            : startKeyedCommit(idempotencyKey, keyCreationTime, records).future;
    Tracing.traceCommit(outcome);
    return outcome;
  }

  /**
   * Begins a transaction without any I/O. It is aborted unless it is committed within {@code
   * transaction.timeout.ms}.
   *
   * @throws RefusedException at once, if there is no quorum, credit or free in-flight slot, or if
   *     the producer is fenced or closed
   */
  @Override
  public Transaction beginTransaction() {
    return startTransaction(null);
  }

  /**
   * Begins one attempt for {@code idempotencyKey}. If another transaction commits the key first,
   * this one is {@link Aborted} with that winner. Prefer {@link #commitRecords}: one attempt's
   * abort or refusal does not mean that the key failed.
   *
   * @throws RefusedException as {@link #beginTransaction()} does
   */
  @Override
  public Transaction beginTransaction(String idempotencyKey) {
    Limits.checkKey("idempotencyKey", idempotencyKey);
    return startTransaction(idempotencyKey);
  }

  /**
   * As {@link #beginTransaction(String)}, with the check of {@link #commitRecords(String, Instant,
   * List)}.
   */
  @Override
  public Transaction beginTransaction(String idempotencyKey, Instant keyCreationTime) {
    Transaction transaction = beginTransaction(idempotencyKey);
    transaction.state.keyCreationTime = KeyCreationTime.fromInstant(keyCreationTime, loop);
    return transaction;
  }

  /**
   * Serializes {@code record} and buffers it until a flush, the commit, or 1 MiB is buffered. If
   * the transaction is already aborted, the record is dropped and the commit reports the cause.
   *
   * <p>When {@code buffer.memory} is exhausted, this waits for the transaction's earlier records to
   * be written, except on the event loop; if that frees too little, the transaction is aborted. Any
   * exception, such as a serializer's, aborts it too, and so does a commit call before the record
   * is buffered. It can therefore never commit without this record.
   *
   * @throws IllegalArgumentException if the record exceeds 1 MiB
   * @throws IllegalStateException after a commit call for {@code transaction}
   */
  @Override
  public void sendRecord(Transaction transaction, ProducerRecord<K, V> record) {
    TransactionState state = getOwnState(transaction);
    synchronized (state.lock) {
      checkNotCommitting(state);
      state.unbufferedSendCount++;
    }
    String failure = "sendRecord failed";
    try {
      SerializedRecord serialized = serializeRecord(record, loop.getWallClockMillis());
      boolean buffered = bufferRecord(state, serialized);
      if (!buffered && !runtime.isOnLoop()) {
        runtime.awaitResult(flushForBufferMemory(transaction), transactionTimeoutNanos);
        buffered = bufferRecord(state, serialized);
      }
      failure = buffered ? null : registry.describeMemoryLimit();
    } catch (TransactionAbortedException exception) {
      failure = null;
    } catch (RuntimeException exception) {
      failure += ": " + exception;
      if (exception instanceof IllegalArgumentException) {
        state.hasRejectedRecord = true;
      }
      throw exception;
    } finally {
      if (failure != null) {
        abortLocally(state, AbortReason.WRITE_FAILED, failure);
      }
    }
  }

  /**
   * Makes a consumer group's offsets part of the transaction: they are committed exactly if its
   * records are. They are buffered without any I/O, and written by the commit call. That call
   * returns {@link Aborted} if the group has meanwhile rebalanced them away from this member, or if
   * an undecided transaction of this producer had offsets for one of these partitions when they
   * were added, and has not committed since. Any exception aborts the transaction, so it can never
   * commit without these offsets.
   *
   * @param offsets for each partition, the offset of the next record to consume
   * @param groupMetadata the result of {@code Consumer.groupMetadata()} after the poll that
   *     returned the transaction's input
   * @throws IllegalArgumentException if a group's offsets, with their metadata, exceed 4 MiB
   * @throws IllegalStateException after a commit call for {@code transaction}
   */
  @Override
  public void sendOffsetsToTransaction(
      Transaction transaction,
      Map<TopicPartition, OffsetAndMetadata> offsets,
      ConsumerGroupMetadata groupMetadata) {
    TransactionState state = getOwnState(transaction);
    synchronized (state.lock) {
      checkNotCommitting(state);
      try {
        Objects.requireNonNull(groupMetadata, "groupMetadata");
        if (!offsets.isEmpty()) {
          state.bufferOffsets(groupMetadata, offsets);
          GroupOffsets.checkLimits(state.getOffsets(), groupMetadata.groupId());
        }
      } catch (RuntimeException exception) {
        abortLocally(
            state, AbortReason.WRITE_FAILED, "sendOffsetsToTransaction failed: " + exception);
        throw exception;
      }
    }
  }

  /**
   * Writes the buffered records and waits until each is durable. That fixes their order relative to
   * this producer's other transactions, and holds back the partitions' consumers until the
   * transaction ends. A commit needs no flush before it.
   *
   * @throws TransactionAbortedException if the transaction is aborted
   * @throws IllegalStateException after a commit call for {@code transaction}
   */
  @Override
  public void flushTransaction(Transaction transaction) {
    runtime.checkMayBlock();
    runtime.awaitResult(flushTransactionAsync(transaction), transactionTimeoutNanos);
  }

  /** The asynchronous form of {@link #flushTransaction}. */
  @Override
  public CompletableFuture<Void> flushTransactionAsync(Transaction transaction) {
    TransactionState state = getOwnState(transaction);
    synchronized (state.lock) {
      checkNotCommitting(state);
      if (state.getOutcome() instanceof Aborted aborted) {
        return CompletableFuture.failedFuture(new TransactionAbortedException(aborted));
      }
      CompletableFuture<Void> future = runtime.createFuture();
      submitFlush(state, false, future);
      return future;
    }
  }

  /**
   * Writes the remaining records and commits. After {@link Unknown}, do not repeat the work until
   * the handle is resolved as aborted. A repeated call returns the first call's outcome.
   */
  @Override
  public Outcome commitTransaction(Transaction transaction) {
    return awaitOutcome(startCommit(transaction));
  }

  /** The asynchronous form of {@link #commitTransaction}. */
  @Override
  public CompletableFuture<Outcome> commitTransactionAsync(Transaction transaction) {
    return startCommit(transaction).future.copy();
  }

  /**
   * Aborts the transaction and returns {@link Aborted} at once. If a concurrent commit call has
   * already sent its request, it is too late, and this returns that call's outcome.
   */
  @Override
  public Outcome abortTransaction(Transaction transaction) {
    TransactionState state = getOwnState(transaction);
    abortLocally(state, AbortReason.REQUESTED, Decisions.describeReason(AbortReason.REQUESTED));
    FinalOutcome outcome = state.getOutcome();
    return outcome != null ? outcome : commitTransaction(transaction);
  }

  /** The asynchronous form of {@link #abortTransaction}. */
  public CompletableFuture<Outcome> abortTransactionAsync(Transaction transaction) {
    TransactionState state = getOwnState(transaction);
    abortLocally(state, AbortReason.REQUESTED, Decisions.describeReason(AbortReason.REQUESTED));
    FinalOutcome outcome = state.getOutcome();
    return outcome != null
        ? CompletableFuture.completedFuture(outcome)
        : commitTransactionAsync(transaction);
  }

  /**
   * Refuses new work, aborts the transactions without a commit call, lets commit calls finish, and
   * releases the connections and serializers. On the event loop, it starts this without waiting.
   */
  @Override
  public void close() {
    close(Duration.ofNanos(commitTimeoutNanos));
  }

  /** As {@link #close()}, but commit calls end after {@code timeout} with what is known then. */
  @Override
  public void close(Duration timeout) {
    long timeoutNanos =
        Math.max(0, Math.min(TimeUnit.NANOSECONDS.convert(timeout), commitTimeoutNanos));
    startClose(timeoutNanos);
    if (runtime.isOnLoop()) {
      return;
    }
    try {
      runtime.awaitResult(stopped, timeoutNanos + session.abortTimeoutNanos);
    } catch (RuntimeException interruptedOrBlocked) {
      // The loop finishes the close when it runs; callers must not wait for that.
      registry.closeCalls();
    }
  }

  /** The asynchronous form of {@link #close()}. */
  public CompletableFuture<Void> closeAsync() {
    startClose(commitTimeoutNanos);
    return stopped.copy();
  }

  private static <K, V> CompletableFuture<VerdictProducer<K, V>> openProducer(
      ClientRuntime runtime,
      ClientConfig config,
      Serializer<K> keySerializer,
      Serializer<V> valueSerializer) {
    BatchEncoder encoder = new BatchEncoder(config.getString("compression.type"));
    CompletableFuture<VerdictProducer<K, V>> result = new CompletableFuture<>();
    ProducerOpener.openSession(runtime.loop, config, encoder)
        .whenComplete(
            (session, failure) -> {
              if (failure != null) {
                runtime.stopLoop();
                result.completeExceptionally(failure);
                return;
              }
              VerdictProducer<K, V> producer =
                  new VerdictProducer<>(runtime, session, config, keySerializer, valueSerializer);
              if (!result.complete(producer)) {
                producer.closeAsync();
              }
            });
    return result;
  }

  /** A call without records would use up its key, and the real order would then write nothing. */
  static void checkArguments(String key, List<?> records) {
    Limits.checkKey("idempotencyKey", key);
    if (records.isEmpty()) {
      throw new IllegalArgumentException(
          "records is empty; to commit only idempotencyKey, commit an empty"
              + " beginTransaction(idempotencyKey)");
    }
  }

  /** Refuses before any record is serialized. */
  private @Nullable Unknown findRefusal(
      String key, @Nullable Instant keyCreationTime, List<ProducerRecord<K, V>> records) {
    int shard = registry.selectShard(key);
    RefusedException refusal =
        avoidsDominantBroker(records) ? registry.findRefusal(shard) : findRefusal(shard);
    if (refusal == null) {
      return null;
    }
    registry.statistics.recordRefusal();
    return new Unknown(
        registry.createKeyHandle(key, KeyCreationTime.fromInstant(keyCreationTime, loop)),
        refusal.getReason(),
        0,
        String.valueOf(refusal.getMessage()));
  }

  private @Nullable RefusedException findRefusal(int shard) {
    RefusedException refusal = registry.findRefusal(shard);
    return refusal == null && session.credits.isRefusing(shard)
        ? TransactionRegistry.CREDIT_REFUSAL
        : refusal;
  }

  /** The transaction's partitions are not known yet, so every broker must have credit. */
  private Transaction startTransaction(@Nullable String key) {
    RefusedException refusal = findRefusal(registry.selectShard(key));
    if (refusal != null) {
      throw refusal;
    }
    if (session.credits.isAnyBrokerRefusing()) {
      throw TransactionRegistry.CREDIT_REFUSAL;
    }
    return new Transaction(
        registry.beginTransaction(key, loop.getMonotonicNanos() + transactionTimeoutNanos));
  }

  private CommitCall startKeyedCommit(
      String key, @Nullable Instant keyCreationTime, List<ProducerRecord<K, V>> records) {
    long nowNanos = loop.getMonotonicNanos();
    KeyCreationTime creationTime = KeyCreationTime.fromInstant(keyCreationTime, loop);
    KeyHandle handle = registry.createKeyHandle(key, creationTime);
    KeyedCommitCall call =
        new KeyedCommitCall(
            registry, handle, creationTime, nowNanos, commitTimeoutNanos, transactionTimeoutNanos);
    try {
      if (session.credits.hasOverloadedBroker() && records.stream().anyMatch(this::isRefused)) {
        throw TransactionRegistry.CREDIT_REFUSAL;
      }
      List<SerializedRecord> serialized = new ArrayList<>(records.size());
      long nowMillis = loop.getWallClockMillis();
      for (ProducerRecord<K, V> record : records) {
        serialized.add(serializeRecord(record, nowMillis));
      }
      call.setRecords(serialized);
      registry.addKeyedCall(call);
      session.credits.reserveCredit(call.shard, serialized);
      loop.execute(() -> session.addCall(call));
      watchdog.watchDeadline(call.deadlineNanos);
    } catch (RefusedException refusal) {
      call.refuseCall(refusal);
    } catch (Exception failure) {
      // A serializer in another JVM language can throw a checked exception.
      call.expireCall(Unknown.Reason.REJECTED, failure.toString());
    }
    return call;
  }

  private boolean isRefused(ProducerRecord<K, V> record) {
    return session.credits.isPartitionRefusing(record.topic(), createPartitionSelector(record));
  }

  private boolean avoidsDominantBroker(List<ProducerRecord<K, V>> records) {
    try {
      return session.credits.hasDominantBroker()
          && records.stream()
              .noneMatch(
                  record ->
                      session.credits.mayNeedDominantBroker(
                          record.topic(), createPartitionSelector(record)));
    } catch (Exception serializerFailure) {
      // The call's own serialization reports it.
      return true;
    }
  }

  /** Maps a partition count to the partition of {@code record}. It serializes no value. */
  private IntUnaryOperator createPartitionSelector(ProducerRecord<K, V> record) {
    return partitionCount ->
        SerializedRecord.predictPartition(record, keySerializer, partitionCount);
  }

  private CommitCall startCommit(Transaction transaction) {
    TransactionState state = getOwnState(transaction);
    CommitCall call;
    synchronized (state.lock) {
      call = state.getCommitCall();
      if (call != null) {
        return call;
      }
      call = new TransactionCommitCall(state, loop.getMonotonicNanos(), commitTimeoutNanos);
      state.setCommitCall(call);
      if (state.unbufferedSendCount > 0) {
        abortLocally(
            state, AbortReason.WRITE_FAILED, "The commit was called while sendRecord was running");
      }
      Tracing.traceCommit(call.future);
      if (state.getOutcome() == null && registry.addCall(call)) {
        submitFlush(state, true, null);
        watchdog.watchDeadline(call.deadlineNanos);
        return call;
      }
    }
    // This yields the earlier abort, if there is one.
    call.expireCall(Unknown.Reason.CLOSED, "The producer is closed");
    return call;
  }

  private Outcome awaitOutcome(CommitCall call) {
    if (runtime.isOnLoop()) {
      return call.expireCall(
          Unknown.Reason.REJECTED,
          "A blocking commit call was made on the event loop; use its asynchronous form");
    }
    return call.awaitOutcome(loop.getMonotonicNanos());
  }

  private SerializedRecord serializeRecord(ProducerRecord<K, V> record, long nowMillis) {
    return SerializedRecord.serializeRecord(record, keySerializer, valueSerializer, nowMillis);
  }

  /** Flushes under the timeout of {@link Transaction#setBufferTimeout}. */
  CompletableFuture<Void> flushForBufferMemory(Transaction transaction) {
    CompletableFuture<Void> flushed = flushTransactionAsync(transaction);
    transaction.state.bufferWaitStartNanos = loop.getMonotonicNanos();
    return flushed.whenComplete(
        (unused, failure) -> transaction.state.bufferWaitStartNanos = Long.MAX_VALUE);
  }

  private boolean bufferRecord(TransactionState transaction, SerializedRecord record) {
    synchronized (transaction.lock) {
      checkNotCommitting(transaction);
      boolean buffered = transaction.bufferRecord(record);
      if (buffered) {
        transaction.unbufferedSendCount--;
      }
      if (transaction.getBufferedBytes() >= AUTOMATIC_FLUSH_BYTES) {
        submitFlush(transaction, false, null);
      }
      return buffered;
    }
  }

  /** Requires the transaction's lock, so that its flushes reach the loop in order. */
  private void submitFlush(
      TransactionState transaction, boolean commit, @Nullable CompletableFuture<Void> future) {
    var flush =
        new TransactionDriver.Flush(
            transaction,
            transaction.takeBufferedRecords(),
            commit,
            future,
            loop.getMonotonicNanos());
    session.credits.reserveCredit(transaction.id.shard(), flush.records());
    loop.execute(() -> session.addFlush(flush));
  }

  private void abortLocally(TransactionState transaction, AbortReason reason, String detail) {
    if (transaction.getOutcome() == null) {
      transaction.abortLocally(reason, detail);
      loop.execute(() -> session.abortTransaction(transaction, reason, detail));
    }
  }

  private void startClose(long timeoutNanos) {
    if (registry.markClosed()) {
      loop.execute(() -> session.startClose(timeoutNanos));
    }
  }

  private void releaseResources() {
    Utils.closeQuietly(keySerializer, "key serializer");
    Utils.closeQuietly(valueSerializer, "value serializer");
    runtime.stopLoop().whenComplete((unused, failure) -> stopped.complete(null));
  }

  private TransactionState getOwnState(Transaction transaction) {
    if (transaction.state.registry != registry) {
      throw new IllegalArgumentException("Transaction " + transaction + " is another producer's");
    }
    return transaction.state;
  }

  private static void checkNotCommitting(TransactionState transaction) {
    if (transaction.getCommitCall() != null) {
      throw new IllegalStateException("Transaction " + transaction + " already has a commit call");
    }
  }
}
