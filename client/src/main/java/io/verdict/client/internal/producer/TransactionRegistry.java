package io.verdict.client.internal.producer;

import io.verdict.client.Outcome;
import io.verdict.client.RefusedException;
import io.verdict.client.Unknown;
import io.verdict.client.internal.ClientConfig;
import io.verdict.client.internal.ClientRuntime;
import io.verdict.client.internal.KeyCreationTime;
import io.verdict.client.internal.LogTimeEstimator;
import io.verdict.protocol.net.Clock;
import io.verdict.protocol.transaction.KeyAge;
import io.verdict.protocol.transaction.KeyHandle;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The producer state that application threads share with the event loop: what is in flight, and
 * whether more may begin. Its lock is never held while other code runs, so admission never waits.
 *
 * <p>Refusals are created in advance, because the first use of a class or of a string concatenation
 * takes milliseconds.
 */
@SuppressWarnings("StaticAssignmentOfThrowable")
public // They are immutable and have no stack trace.
final class TransactionRegistry {
  private static final RefusedException CLOSED_REFUSAL =
      new RefusedException(Unknown.Reason.CLOSED, "The producer is closed");
  private static final RefusedException FENCED_REFUSAL =
      new RefusedException(
          Unknown.Reason.FENCED, "Another producer has opened the same transactional.id");
  public static final RefusedException CREDIT_REFUSAL =
      new RefusedException(
          Unknown.Reason.OVERLOADED,
          "Commit calls are arriving faster than the cluster completes them");

  final Clock clock;

  public final UUID clusterId;
  public final CallStatistics statistics = new CallStatistics();
  final LogTimeEstimator logTimeEstimator;
  final OffsetOrder offsetOrder = new OffsetOrder();
  private final int shardCount;
  private final long maxInFlightCount;
  private final long maxMemoryBytes;
  private final AtomicLong memoryBytes = new AtomicLong();
  private final AtomicLongArray quorumExpiryNanos;
  private final AtomicIntegerArray diskFullFlags;
  private final AtomicLongArray logTimesMillis;
  private final RefusedException inFlightRefusal;
  private final RefusedException[] noQuorumRefusals;
  private final RefusedException[] diskFullRefusals;

  /** Begun and not yet decided by the shard; holding the slot until then keeps sequences dense. */
  private final Set<TransactionState> transactions = new LinkedHashSet<>();

  private final Set<CommitCall> calls = new LinkedHashSet<>();

  /** The keyed calls that have not begun their first attempt. */
  private int waitingCallCount;

  private final long[] nextSequences;
  private volatile long producerId;
  private int epoch;
  private volatile boolean fenced;
  private volatile boolean closed;
  private volatile RefusedException closedRefusal = CLOSED_REFUSAL;

  public TransactionRegistry(Clock clock, ClientConfig config, UUID clusterId, int shardCount) {
    this.clock = clock;
    this.clusterId = clusterId;
    this.shardCount = shardCount;
    maxInFlightCount = config.getLong("max.in.flight.transactions");
    maxMemoryBytes = config.getLong("buffer.memory");
    quorumExpiryNanos = new AtomicLongArray(shardCount);
    diskFullFlags = new AtomicIntegerArray(shardCount);
    logTimesMillis = new AtomicLongArray(shardCount);
    logTimeEstimator = new LogTimeEstimator(shardCount);
    nextSequences = new long[shardCount];
    inFlightRefusal =
        new RefusedException(
            Unknown.Reason.OVERLOADED,
            "The producer is at its limit of max.in.flight.transactions=" + maxInFlightCount);
    noQuorumRefusals =
        createShardRefusals(
            Unknown.Reason.NO_QUORUM, "State log shard %d has shown no quorum recently");
    diskFullRefusals =
        createShardRefusals(
            Unknown.Reason.DISK_FULL, "No majority of state log shard %d has free disk space");
  }

  /** Throws {@link RefusedException} without taking a sequence number. */
  public TransactionState beginTransaction(@Nullable String key, long deadlineNanos) {
    throwIfRefused(findAvailabilityError(selectShard(key)));
    synchronized (this) {
      int shard = selectShard(key);
      throwIfRefused(findAvailabilityError(shard));
      throwIfRefused(findInFlightError());

      return addTransaction(shard, key, deadlineNanos);
    }
  }

  /** Returns why a call to {@code shard} would be refused now, or null. It reserves nothing. */
  public @Nullable RefusedException findRefusal(int shard) {
    RefusedException error = findAvailabilityError(shard);
    return error != null ? error : findInFlightError();
  }

  /** Gives {@code call} a slot until it ends, or throws {@link RefusedException}. */
  public synchronized void addKeyedCall(KeyedCommitCall call) {
    throwIfRefused(findRefusal(call.shard));
    calls.add(call);
    call.isWaiting = true;
    waitingCallCount++;
  }

  /** A first attempt was admitted with its call, so neither a close nor an outage refuses it. */
  synchronized TransactionState beginAttempt(KeyedCommitCall call) {
    if (!endWait(call)) {
      throwIfRefused(findAvailabilityError(call.shard));
    }
    return addTransaction(call.shard, call.handle.key(), call.getAttemptDeadlineNanos());
  }

  /** Returns whether {@code call} was waiting for its first attempt. */
  private boolean endWait(CommitCall call) {
    boolean wasWaiting = call.isWaiting;
    call.isWaiting = false;
    waitingCallCount -= wasWaiting ? 1 : 0;
    return wasWaiting;
  }

  synchronized void removeTransaction(TransactionState transaction) {
    transactions.remove(transaction);
  }

  synchronized List<TransactionState> getTransactions() {
    return List.copyOf(transactions);
  }

  /** Returns false if the producer is closed. */
  public synchronized boolean addCall(CommitCall call) {
    if (!closed) {
      calls.add(call);
    }
    return !closed;
  }

  synchronized void removeCall(CommitCall call, Outcome outcome) {
    if (calls.remove(call) && !endWait(call)) {
      statistics.recordCall(clock.getMonotonicNanos() - call.startNanos, outcome);
    } else if (outcome instanceof Unknown) {
      statistics.recordRefusal();
    }
  }

  /** Returns {@code Long.MAX_VALUE} without calls. They are not in the order of their deadlines. */
  synchronized long getEarliestDeadlineNanos() {
    return calls.stream().mapToLong(call -> call.deadlineNanos).min().orElse(Long.MAX_VALUE);
  }

  synchronized boolean hasCalls() {
    return !calls.isEmpty();
  }

  synchronized boolean hasTransactions() {
    return !transactions.isEmpty();
  }

  synchronized boolean isEmpty() {
    return calls.isEmpty() && transactions.isEmpty();
  }

  /** Ends every call with what is known now. */
  public void closeCalls() {
    for (CommitCall call : getCallsDueBy(Long.MAX_VALUE)) {
      call.expireCall(Unknown.Reason.CLOSED, String.valueOf(closedRefusal.getMessage()));
    }
  }

  synchronized List<CommitCall> getCallsDueBy(long deadlineNanos) {
    List<CommitCall> dueCalls = new ArrayList<>();
    for (CommitCall call : calls) {
      if (call.deadlineNanos <= deadlineNanos) {
        dueCalls.add(call);
      }
    }
    return dueCalls;
  }

  synchronized void setEpoch(long newProducerId, int newEpoch) {
    producerId = newProducerId;
    epoch = newEpoch;
    Arrays.fill(nextSequences, 0);
    notifyAll();
  }

  synchronized void markFenced() {
    fenced = true;
    notifyAll();
  }

  /** Waits while the epoch of {@code id} is the current one, and returns whether it was fenced. */
  synchronized boolean awaitFencing(TransactionId id, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    long remainingNanos = timeout.toNanos();
    while (id.producerId() == producerId && id.epoch() == epoch && !fenced && remainingNanos > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      remainingNanos = deadlineNanos - System.nanoTime();
    }
    return fenced;
  }

  /** Refuses all later transactions and calls. Returns false if that was done before. */
  public synchronized boolean markClosed() {
    boolean wasOpen = !closed;
    closed = true;
    return wasOpen;
  }

  public synchronized void markLoopFailed() {
    closedRefusal = new RefusedException(Unknown.Reason.CLOSED, ClientRuntime.LOOP_STOPPED_DETAIL);
    closed = true;
  }

  /** Refusals start at {@code expiryNanos} exactly, however late the next report is. */
  void reportShard(int shard, long expiryNanos, boolean diskFull) {
    quorumExpiryNanos.set(shard, expiryNanos);
    diskFullFlags.set(shard, diskFull ? 1 : 0);
  }

  /** Replaces a time that may be from before a rollback of the shard. */
  void resetLogTime(int shard, long logTimeMillis) {
    logTimesMillis.set(shard, logTimeMillis);
  }

  long getLogTimeMillis(int shard) {
    return logTimesMillis.get(shard);
  }

  void advanceLogTime(int shard, long logTimeMillis) {
    if (logTimeMillis > logTimesMillis.get(shard)) {
      logTimesMillis.set(shard, logTimeMillis);
    }
  }

  /**
   * A creation time backdates the handle, so that resolving it rules out earlier calls' commits
   * too.
   */
  public KeyHandle createKeyHandle(String key, @Nullable KeyCreationTime creationTime) {
    long logTimeMillis = logTimesMillis.get(getKeyShard(key));
    long ageMillis = creationTime == null ? 0 : creationTime.computeAgeMillis(clock);
    return new KeyHandle(
        clusterId, key, Math.max(0, logTimeMillis - ageMillis), creationTime != null);
  }

  /** Returns null if {@code transaction} has no key with a creation time. */
  @Nullable KeyAge computeKeyAge(TransactionState transaction) {
    KeyCreationTime creationTime = transaction.keyCreationTime;
    long logTimeMillis = logTimesMillis.get(transaction.id.shard());
    return creationTime == null
        ? null
        : new KeyAge(creationTime.computeAgeMillis(clock), logTimeMillis);
  }

  boolean reserveMemory(long bytes) {
    if (memoryBytes.addAndGet(bytes) > maxMemoryBytes) {
      releaseMemory(bytes);
      return false;
    }
    return true;
  }

  void releaseMemory(long bytes) {
    memoryBytes.addAndGet(-bytes);
  }

  /** Throws {@link RefusedException} instead of exceeding {@code buffer.memory}. */
  void requireMemory(long bytes) {
    if (!reserveMemory(bytes)) {
      throw new RefusedException(
          bytes > maxMemoryBytes ? Unknown.Reason.REJECTED : Unknown.Reason.OVERLOADED,
          describeMemoryLimit());
    }
  }

  public String describeMemoryLimit() {
    return "The unwritten records exceed buffer.memory=" + maxMemoryBytes;
  }

  int getKeyShard(String key) {
    return Shards.getKeyShard(key, shardCount);
  }

  public int selectShard(@Nullable String key) {
    return key == null ? Shards.getHomeShard(producerId, shardCount) : getKeyShard(key);
  }

  /** Takes no lock, so a refusal never waits for a thread that was preempted while holding it. */
  private @Nullable RefusedException findAvailabilityError(int shard) {
    if (closed) {
      return closedRefusal;
    }
    if (fenced) {
      return FENCED_REFUSAL;
    }
    if (clock.getMonotonicNanos() >= quorumExpiryNanos.get(shard)) {
      return noQuorumRefusals[shard];
    }
    return diskFullFlags.get(shard) != 0 ? diskFullRefusals[shard] : null;
  }

  private synchronized @Nullable RefusedException findInFlightError() {
    return Math.max(transactions.size() + waitingCallCount, calls.size()) >= maxInFlightCount
        ? inFlightRefusal
        : null;
  }

  private static void throwIfRefused(@Nullable RefusedException refusal) {
    if (refusal != null) {
      throw refusal;
    }
  }

  private RefusedException[] createShardRefusals(Unknown.Reason reason, String format) {
    return IntStream.range(0, shardCount)
        .mapToObj(shard -> new RefusedException(reason, format.formatted(shard)))
        .toArray(RefusedException[]::new);
  }

  private TransactionState addTransaction(int shard, @Nullable String key, long deadlineNanos) {
    TransactionId id = new TransactionId(producerId, epoch, shard, nextSequences[shard]++);
    TransactionState transaction =
        new TransactionState(this, new TransactionHandle(clusterId, id), key, deadlineNanos);
    transactions.add(transaction);
    return transaction;
  }
}
