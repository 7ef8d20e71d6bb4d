package io.verdict.client.internal.producer;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.FinalOutcome;
import io.verdict.client.internal.KeyCreationTime;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One attempt's state, which the application's threads share with the event loop. */
public final class TransactionState {
  public final TransactionRegistry registry;
  public final TransactionId id;
  public final @Nullable String idempotencyKey;

  /** Set before the first flush. */
  public volatile @Nullable KeyCreationTime keyCreationTime;

  volatile long deadlineNanos;

  volatile long bufferTimeoutNanos = Long.MAX_VALUE;

  /** When a send began to wait for {@code buffer.memory}, or the maximum if none waits. */
  public volatile long bufferWaitStartNanos = Long.MAX_VALUE;

  /** Confined to the event loop. */
  final TransactionProgress progress = new TransactionProgress();

  /** Orders the producer's calls for this transaction, and guards its private fields. */
  public final Object lock = new Object();

  /** The sends that have begun, and have not buffered their record. Guarded by {@link #lock}. */
  public int unbufferedSendCount;

  /** The latest retriable error, which explains a timeout. */
  volatile ErrorCode lastError = ErrorCode.NONE;

  /** Set before the outcome. */
  public volatile boolean hasRejectedRecord;

  volatile boolean hasMissingPartition;
  volatile boolean hasDeniedWrite;

  private final TransactionHandle handle;
  private List<SerializedRecord> buffer = List.of();
  private List<GroupOffsets> offsets = List.of();

  /** Positive while the timeout is suspended. */
  private long remainingTimeoutNanos;

  private long bufferedBytes;
  private long reservedBytes;
  private @Nullable CommitCall commitCall;
  private boolean isUsed;
  private boolean commitSent;
  private volatile @Nullable FinalOutcome outcome;

  public TransactionState(
      TransactionRegistry registry,
      TransactionHandle handle,
      @Nullable String idempotencyKey,
      long deadlineNanos) {
    this.registry = registry;
    this.id = handle.transactionId();
    this.handle = handle;
    this.idempotencyKey = idempotencyKey;
    this.deadlineNanos = deadlineNanos;
  }

  public TransactionHandle getHandle() {
    return handle;
  }

  public void suspendTimeout() {
    synchronized (lock) {
      long nowNanos = registry.clock.getMonotonicNanos();
      if (!isUsed && nowNanos < deadlineNanos && deadlineNanos != Long.MAX_VALUE) {
        remainingTimeoutNanos = deadlineNanos - nowNanos;
        deadlineNanos = Long.MAX_VALUE;
      }
    }
  }

  public void setBufferTimeout(Duration timeout) {
    bufferTimeoutNanos = TimeUnit.NANOSECONDS.convert(timeout);
  }

  public boolean awaitFencing(Duration timeout) throws InterruptedException {
    return registry.awaitFencing(id, timeout);
  }

  public boolean hasRejectedRecord() {
    return hasRejectedRecord;
  }

  public boolean hasDeniedWrite() {
    return hasDeniedWrite;
  }

  public boolean hasMissingPartition() {
    return hasMissingPartition;
  }

  @Override
  public String toString() {
    return handle.toString();
  }

  public @Nullable FinalOutcome getOutcome() {
    return outcome;
  }

  /**
   * Aborts unless the commit request may have left, which is safe because only this client can
   * commit. Excludes {@link #markCommitSent}.
   */
  public void abortLocally(AbortReason reason, String detail) {
    synchronized (lock) {
      if (!commitSent) {
        setOutcome(new Aborted(handle, reason, null, detail));
      }
    }
  }

  /** Returns whether the commit request may be sent; from then on only the state log decides. */
  boolean markCommitSent() {
    synchronized (lock) {
      commitSent |= outcome == null;
      lastError = ErrorCode.NONE;
      return commitSent;
    }
  }

  /** Describes what a commit call is waiting for. */
  String describeWait() {
    synchronized (lock) {
      return (commitSent
              ? "the partitions' votes or the decision of shard " + id.shard()
              : "the partition leaders")
          + (lastError == ErrorCode.NONE ? "" : "; last error: " + lastError);
    }
  }

  /** Sets the outcome unless there is one. A commit is set again when its offsets are final. */
  public void setOutcome(FinalOutcome decided) {
    synchronized (lock) {
      if (outcome == null || (outcome instanceof Committed && decided instanceof Committed)) {
        outcome = decided;
        buffer = List.of();
        releaseMemory(reservedBytes);
      }
    }
  }

  public @Nullable CommitCall getCommitCall() {
    synchronized (lock) {
      return commitCall;
    }
  }

  public void setCommitCall(CommitCall call) {
    synchronized (lock) {
      resumeTimeout();
      commitCall = call;
    }
  }

  /** Returns false if {@code buffer.memory} is exhausted. An aborted transaction drops records. */
  public boolean bufferRecord(SerializedRecord record) {
    synchronized (lock) {
      if (outcome != null) {
        return true;
      }
      resumeTimeout();
      if (!registry.reserveMemory(record.getMemoryBytes())) {
        return false;
      }
      if (buffer.isEmpty()) {
        buffer = new ArrayList<>();
      }
      buffer.add(record);
      bufferedBytes += record.getMemoryBytes();
      reservedBytes += record.getMemoryBytes();
      return true;
    }
  }

  /**
   * Keeps one entry per member and generation, so that no generation validates another's input. The
   * lowest can be the latest, because epochs restart in a recreated group. A partition in several
   * entries has the last offset in all of them, because the order of their requests is undefined.
   */
  public void bufferOffsets(
      ConsumerGroupMetadata member, Map<TopicPartition, OffsetAndMetadata> added) {
    synchronized (lock) {
      resumeTimeout();
      registry.offsetOrder.addOffsets(this, member.groupId(), added.keySet());
      int memberIndex = -1;
      for (int index = 0; index < offsets.size(); index++) {
        GroupOffsets entry = offsets.get(index);
        if (entry.hasMember(member)) {
          memberIndex = index;
        } else if (entry.member().groupId().equals(member.groupId())) {
          added.forEach(entry.offsets()::replace);
        }
      }
      offsets = new ArrayList<>(offsets);
      if (memberIndex < 0) {
        offsets.add(new GroupOffsets(member, new LinkedHashMap<>(added)));
        return;
      }
      offsets.get(memberIndex).offsets().putAll(added);
    }
  }

  /** The result no longer changes once there is a commit call. */
  public List<GroupOffsets> getOffsets() {
    synchronized (lock) {
      return offsets;
    }
  }

  public long getBufferedBytes() {
    synchronized (lock) {
      return bufferedBytes;
    }
  }

  public List<SerializedRecord> takeBufferedRecords() {
    synchronized (lock) {
      List<SerializedRecord> records = buffer;
      buffer = List.of();
      bufferedBytes = 0;
      return records;
    }
  }

  /** Returns up to {@code bytes} of what {@link #bufferRecord} reserved. */
  void releaseMemory(long bytes) {
    synchronized (lock) {
      long releasedBytes = Math.min(bytes, reservedBytes);
      reservedBytes -= releasedBytes;
      registry.releaseMemory(releasedBytes);
    }
  }

  private void resumeTimeout() {
    isUsed = true;
    if (remainingTimeoutNanos > 0) {
      deadlineNanos = registry.clock.getMonotonicNanos() + remainingTimeoutNanos;
      remainingTimeoutNanos = 0;
    }
  }
}
