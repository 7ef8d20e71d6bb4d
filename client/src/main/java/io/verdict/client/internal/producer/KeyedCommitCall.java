package io.verdict.client.internal.producer;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.FinalOutcome;
import io.verdict.client.Outcome;
import io.verdict.client.RefusedException;
import io.verdict.client.Unknown;
import io.verdict.client.internal.KeyCreationTime;
import io.verdict.protocol.transaction.KeyHandle;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A call that answers for an idempotency key. An aborted attempt says nothing about attempts of
 * other producers, so the result is {@link Aborted} only if the state log says that the key is
 * closed.
 */
public final class KeyedCommitCall extends CommitCall {
  final KeyHandle handle;
  public final int shard;

  private final @Nullable KeyCreationTime keyCreationTime;
  private final long transactionTimeoutNanos;

  // Written by the caller before the first hand-off, and then by the event loop only.
  private List<SerializedRecord> records = List.of();
  private long memoryBytes;
  private long attemptStartNanos;
  private volatile int attemptCount;
  private volatile @Nullable TransactionState attempt;
  private volatile String lastFailure = "";

  /** Set if the call ended without an attempt, which promises that it sends nothing. */
  private @Nullable Unknown abandonment;

  public KeyedCommitCall(
      TransactionRegistry registry,
      KeyHandle handle,
      @Nullable KeyCreationTime keyCreationTime,
      long startNanos,
      long commitTimeoutNanos,
      long transactionTimeoutNanos) {
    super(registry, startNanos, commitTimeoutNanos);
    this.handle = handle;
    shard = registry.getKeyShard(handle.key());
    this.keyCreationTime = keyCreationTime;
    this.transactionTimeoutNanos = transactionTimeoutNanos;
  }

  /**
   * Keeps {@code serialized} for every attempt, or throws {@link
   * io.verdict.client.RefusedException}.
   */
  public void setRecords(List<SerializedRecord> serialized) {
    long bytes = 0;
    for (SerializedRecord record : serialized) {
      bytes += record.getMemoryBytes();
    }
    registry.requireMemory(bytes);
    memoryBytes = bytes;
    records = serialized;
  }

  List<SerializedRecord> getRecords() {
    return records;
  }

  /** Begins an attempt, or throws {@link io.verdict.client.RefusedException}. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Attempts never overlap.
  synchronized TransactionState beginAttempt(long nowNanos) {
    if (abandonment != null) {
      throw new RefusedException(abandonment.reason(), abandonment.detail());
    }
    attemptStartNanos = nowNanos;
    TransactionState next = registry.beginAttempt(this);
    next.keyCreationTime = keyCreationTime;
    next.setCommitCall(this);
    attempt = next;
    attemptCount++;
    return next;
  }

  int getAttemptCount() {
    return attemptCount;
  }

  long getAttemptDeadlineNanos() {
    return Math.min(attemptStartNanos + transactionTimeoutNanos, deadlineNanos);
  }

  @Override
  Outcome abandonCall(Unknown.Reason reason, String detail) {
    synchronized (this) {
      if (attempt == null) {
        abandonment = new Unknown(handle, reason, 0, detail);
        return abandonment;
      }
    }
    TransactionState current = Objects.requireNonNull(attempt);
    if (current.getOutcome() instanceof Committed committed) {
      return addAttemptCount(committed);
    }
    current.abortLocally(toAbortReason(reason), detail);
    return new Unknown(handle, reason, attemptCount, detail + lastFailure);
  }

  @Override
  String describeWait() {
    TransactionState current = attempt;
    if (current == null) {
      return "credit";
    }
    return current.getOutcome() != null ? "a retry" : current.describeWait();
  }

  @Override
  void receiveOutcome(FinalOutcome decided, Unknown.@Nullable Reason failure) {
    if (decided instanceof Committed committed) {
      completeCall(addAttemptCount(committed));
      return;
    }
    Aborted aborted = (Aborted) decided;
    if (aborted.keyWinner() != null) {
      completeCall(new Committed(aborted.keyWinner(), true, attemptCount, List.of()));

    } else if (failure != null) {
      completeCall(new Unknown(handle, failure, attemptCount, aborted.detail()));
    } else {
      lastFailure = "; an attempt was aborted: " + aborted.detail();
    }
  }

  private Committed addAttemptCount(Committed committed) {
    return new Committed(committed.handle(), false, attemptCount, committed.positions());
  }

  @Override
  void releaseResources() {
    registry.releaseMemory(memoryBytes);
  }
}
