package io.verdict.client;

import io.verdict.client.internal.ClientConfig;
import io.verdict.client.internal.Decisions;
import io.verdict.client.internal.producer.TransactionRegistry;
import io.verdict.client.internal.producer.TransactionState;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.net.Clock;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.KeyHandle;
import io.verdict.protocol.transaction.Limits;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory test double of a producer and its cluster. Commits succeed unless a fault is queued;
 * each fault applies to one call. Keys and handles follow the cluster's rules, so a test can check
 * what the application does after each outcome. It is thread-safe, and has no timeouts.
 *
 * <pre>{@code
 * MockVerdictProducer<String, String> mock = new MockVerdictProducer<>();
 * mock.dropNextCommitResponse();
 * Outcome outcome = mock.commitRecords("order-1", records); // Unknown
 * mock.resolveOutcome(outcome.handle());                    // Committed
 * }</pre>
 */
public final class MockVerdictProducer<K, V> implements OutcomeProducer<K, V>, OutcomeResolver {
  private static final String DETAIL = "Injected by MockVerdictProducer";

  private final UUID clusterId = UUID.randomUUID();

  /** Only identifies the owner of the transactions; nothing connects to its address. */
  private final TransactionRegistry registry =
      new TransactionRegistry(
          new FixedClock(),
          new ClientConfig(Map.of("bootstrap.servers", "mock.invalid:1")),
          clusterId,
          1);

  private final Map<TransactionHandle, State> states = new HashMap<>();
  private final Map<String, TransactionHandle> keyWinners = new HashMap<>();
  private final Set<String> closedKeys = new HashSet<>();
  private final Map<TopicPartition, Long> endOffsets = new HashMap<>();
  private final List<ProducerRecord<K, V>> committedRecords = new ArrayList<>();
  private final Map<TopicPartition, OffsetAndMetadata> committedOffsets = new HashMap<>();
  private final Queue<Fault> commitFaults = new ArrayDeque<>();
  private final Queue<Unknown.Reason> refusals = new ArrayDeque<>();
  private final Queue<ErrorCode> resolveErrors = new ArrayDeque<>();
  private boolean isClosed;

  private sealed interface Fault {}

  private record Abort(AbortReason reason) implements Fault {}

  private record DropRequest(Unknown.Reason reason) implements Fault {}

  private record DropResponse() implements Fault {}

  private final class State {
    final TransactionState transaction;
    final List<ProducerRecord<K, V>> records = new ArrayList<>();
    final Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    @Nullable Outcome commitResult;

    State(@Nullable String key) {
      var handle = new TransactionHandle(clusterId, new TransactionId(1, 0, 0, states.size()));
      transaction = new TransactionState(registry, handle, key, Long.MAX_VALUE);
    }
  }

  /**
   * The next commit returns {@link Aborted}. For {@code commitRecords}, its key is closed first.
   */
  public synchronized void abortNextCommit(AbortReason reason) {
    commitFaults.add(new Abort(reason));
  }

  /** The next commit takes effect, but returns {@link Unknown} with reason {@code TIMED_OUT}. */
  public synchronized void dropNextCommitResponse() {
    commitFaults.add(new DropResponse());
  }

  /** The next commit has no effect, and returns {@link Unknown} with {@code reason}. */
  public synchronized void dropNextCommitRequest(Unknown.Reason reason) {
    commitFaults.add(new DropRequest(reason));
  }

  /** The next {@code beginTransaction} throws, or {@code commitRecords} returns {@link Unknown}. */
  public synchronized void refuseNextTransaction(Unknown.Reason reason) {
    refusals.add(reason);
  }

  /** The next resolve fails with a {@link VerdictException}, and decides nothing. */
  public synchronized void failNextResolve(ErrorCode error) {
    resolveErrors.add(error);
  }

  /** Returns what consumers would receive, in commit order. */
  public synchronized List<ProducerRecord<K, V>> getCommittedRecords() {
    return List.copyOf(committedRecords);
  }

  /** Returns the latest committed consumer offsets, of whichever group. */
  public synchronized Map<TopicPartition, OffsetAndMetadata> getCommittedOffsets() {
    return Map.copyOf(committedOffsets);
  }

  @Override
  public synchronized Outcome commitRecords(
      String idempotencyKey,
      @Nullable Instant keyCreationTime,
      List<ProducerRecord<K, V>> records) {
    VerdictProducer.checkArguments(idempotencyKey, records);
    KeyHandle handle = new KeyHandle(clusterId, idempotencyKey, 0);
    Transaction transaction;
    try {
      transaction = beginTransaction(idempotencyKey);
    } catch (RefusedException refusal) {
      return new Unknown(handle, refusal.getReason(), 0, DETAIL);
    }
    records.forEach(record -> sendRecord(transaction, record));
    Fault fault = commitFaults.poll();
    if (fault instanceof Abort) {
      fault = null;
      closedKeys.add(idempotencyKey);
    }
    return applyCommit(getState(transaction.getHandle()), fault)
        .<Outcome>match(
            committed -> committed,
            aborted ->
                aborted.keyWinner() == null
                    ? KeyCoverage.COMPLETE.createClosedOutcome(handle)
                    : new Committed(aborted.keyWinner(), true, 1, List.of()),
            unknown -> new Unknown(handle, unknown.reason(), 1, DETAIL));
  }

  @Override
  public CompletableFuture<Outcome> commitRecordsAsync(
      String idempotencyKey,
      @Nullable Instant keyCreationTime,
      List<ProducerRecord<K, V>> records) {
    return CompletableFuture.completedFuture(
        commitRecords(idempotencyKey, keyCreationTime, records));
  }

  @Override
  public Transaction beginTransaction() {
    return createTransaction(null);
  }

  @Override
  public Transaction beginTransaction(String idempotencyKey) {
    Limits.checkKey("idempotencyKey", idempotencyKey);
    return createTransaction(idempotencyKey);
  }

  @Override
  public Transaction beginTransaction(String idempotencyKey, Instant keyCreationTime) {
    return beginTransaction(idempotencyKey);
  }

  @Override
  public synchronized void sendRecord(Transaction transaction, ProducerRecord<K, V> record) {
    getWritableState(transaction).records.add(record);
  }

  @Override
  public synchronized void sendOffsetsToTransaction(
      Transaction transaction,
      Map<TopicPartition, OffsetAndMetadata> offsets,
      ConsumerGroupMetadata groupMetadata) {
    getWritableState(transaction).offsets.putAll(offsets);
  }

  @Override
  public synchronized void flushTransaction(Transaction transaction) {
    if (getWritableState(transaction).transaction.getOutcome() instanceof Aborted aborted) {
      throw new TransactionAbortedException(aborted);
    }
  }

  @Override
  public CompletableFuture<Void> flushTransactionAsync(Transaction transaction) {
    return CompletableFuture.runAsync(() -> flushTransaction(transaction), Runnable::run);
  }

  @Override
  public synchronized Outcome commitTransaction(Transaction transaction) {
    State state = getState(transaction.getHandle());
    if (state.commitResult == null) {
      state.commitResult = applyCommit(state, commitFaults.poll());
    }
    return state.commitResult;
  }

  @Override
  public CompletableFuture<Outcome> commitTransactionAsync(Transaction transaction) {
    return CompletableFuture.completedFuture(commitTransaction(transaction));
  }

  @Override
  public synchronized Outcome abortTransaction(Transaction transaction) {
    State state = getState(transaction.getHandle());
    return state.commitResult != null
        ? state.commitResult
        : decideAbort(state, AbortReason.REQUESTED);
  }

  @Override
  public synchronized FinalOutcome resolveOutcome(Handle handle) {
    handle.checkCluster(clusterId);
    if (!resolveErrors.isEmpty()) {
      throw new VerdictException(resolveErrors.remove(), DETAIL);
    }
    if (handle instanceof KeyHandle keyHandle) {
      closedKeys.add(keyHandle.key());
      TransactionHandle winner = keyWinners.get(keyHandle.key());
      return winner == null
          ? KeyCoverage.COMPLETE.createClosedOutcome(keyHandle)
          : new Committed(winner, false, 0, List.of());
    }
    return decideAbort(getState((TransactionHandle) handle), AbortReason.RESOLVED)
        .<FinalOutcome>match(
            committed -> new Committed(committed.handle(), false, 0, List.of()),
            aborted -> aborted);
  }

  @Override
  public CompletableFuture<FinalOutcome> resolveOutcomeAsync(Handle handle) {
    return CompletableFuture.supplyAsync(() -> resolveOutcome(handle), Runnable::run);
  }

  /** Refuses new transactions, and aborts those without a commit call. Handles still resolve. */
  @Override
  public synchronized void close() {
    isClosed = true;
    states.values().stream()
        .filter(state -> state.commitResult == null)
        .forEach(state -> decideAbort(state, AbortReason.CLIENT_CLOSED));
  }

  @Override
  public void close(Duration timeout) {
    close();
  }

  private synchronized Transaction createTransaction(@Nullable String key) {
    Unknown.Reason refusal = isClosed ? Unknown.Reason.CLOSED : refusals.poll();
    if (refusal != null) {
      throw new RefusedException(refusal, DETAIL);
    }
    State state = new State(key);
    states.put(state.transaction.getHandle(), state);
    return new Transaction(state.transaction);
  }

  private Outcome applyCommit(State state, @Nullable Fault fault) {
    TransactionHandle handle = state.transaction.getHandle();
    if (fault instanceof DropRequest drop) {
      return new Unknown(handle, drop.reason(), 1, DETAIL);
    }
    FinalOutcome outcome =
        fault instanceof Abort abort
            ? decideAbort(state, abort.reason())
            : state.transaction.getOutcome();
    if (outcome == null) {
      outcome = decideCommit(state);
      state.transaction.setOutcome(outcome);
    }
    return fault instanceof DropResponse
        ? new Unknown(handle, Unknown.Reason.TIMED_OUT, 1, DETAIL)
        : outcome;
  }

  private FinalOutcome decideCommit(State state) {
    TransactionHandle handle = state.transaction.getHandle();
    String key = state.transaction.idempotencyKey;
    if (key != null) {
      if (keyWinners.containsKey(key)) {
        return new Aborted(
            handle,
            AbortReason.DUPLICATE_KEY,
            keyWinners.get(key),
            Decisions.describeReason(AbortReason.DUPLICATE_KEY));
      }
      if (closedKeys.contains(key)) {
        return decideAbort(state, AbortReason.KEY_CLOSED);
      }
      keyWinners.put(key, handle);
    }
    List<RecordPosition> positions = new ArrayList<>();
    for (ProducerRecord<K, V> record : state.records) {
      int partition = Objects.requireNonNullElse(record.partition(), 0);
      long endOffset =
          endOffsets.merge(new TopicPartition(record.topic(), partition), 1L, Long::sum);
      positions.add(new RecordPosition(record.topic(), partition, endOffset - 1));
    }
    committedRecords.addAll(state.records);
    committedOffsets.putAll(state.offsets);
    return new Committed(handle, false, 1, List.copyOf(positions));
  }

  /** Returns the earlier decision, if there is one. */
  private FinalOutcome decideAbort(State state, AbortReason reason) {
    state.transaction.abortLocally(reason, Decisions.describeReason(reason));
    return Objects.requireNonNull(state.transaction.getOutcome());
  }

  private State getState(TransactionHandle handle) {
    handle.checkCluster(clusterId);
    return Objects.requireNonNull(states.get(handle));
  }

  private State getWritableState(Transaction transaction) {
    State state = getState(transaction.getHandle());
    if (state.commitResult != null) {
      throw new IllegalStateException("Transaction " + transaction + " already has a commit call");
    }
    return state;
  }

  private static final class FixedClock implements Clock {
    @Override
    public long getMonotonicNanos() {
      return 0;
    }

    @Override
    public long getActiveNanos() {
      return 0;
    }

    @Override
    public long getWallClockMillis() {
      return 0;
    }
  }
}
