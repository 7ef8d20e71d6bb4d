package io.verdict.server.group;

import io.verdict.protocol.net.Clock;
import io.verdict.protocol.timing.NodeTiming;
import io.verdict.protocol.transaction.TransactionId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;

/**
 * Lets a commit that waits for its connection's close succeed while other clients commit the same
 * offsets. It must not overwrite their commits, so it either reserves the offsets for the wait, or
 * is superseded: ordered directly before a commit that was sent after its own arrival.
 *
 * <p>The maps' keys are hashes of offset keys. A missing entry only causes a retriable refusal.
 */
final class OffsetContention {
  private record Reservation(long sessionId, long deadlineNanos) {}

  private record TransactionalWrite(TransactionId transactionId, long keyHash) {}

  private final Clock clock;
  private final NodeTiming timing;
  private final int maxEntryCount;
  private final Map<Long, Reservation> reservations = new LinkedHashMap<>();

  /** A lower bound of the send time of a commit that has taken effect. */
  private final Map<Long, Long> commitSendNanos = new LinkedHashMap<>();

  private final Map<TransactionalWrite, Long> pendingWriteNanos = new LinkedHashMap<>();
  private long trackingDeadlineNanos = Long.MIN_VALUE;

  OffsetContention(Clock clock, NodeTiming timing, long heapLimitBytes) {
    this.clock = clock;
    this.timing = timing;
    // Together, the maps take less heap than the tracked conflicts.
    this.maxEntryCount = GroupConflicts.getMaxResourceCount(heapLimitBytes) / 4;
  }

  /** Must be called before each wait. Without waiting commits, this class stores nothing. */
  void startTracking() {
    trackingDeadlineNanos = clock.getMonotonicNanos() + timing.getContendedCommitTimeoutNanos();
  }

  /** Makes other sessions' changes of {@code keys} wait, and so follow this session's. */
  void reserveOffsets(List<?> keys, long sessionId) {
    var reservation =
        new Reservation(sessionId, clock.getMonotonicNanos() + timing.getCloseWaitNanos());
    keys.forEach(key -> putEntry(reservations, GroupConflicts.hashResource(key), reservation));
  }

  boolean isReservedByOtherSession(List<?> keys, long sessionId) {
    return isTracking()
        && keys.stream()
            .map(key -> reservations.get(GroupConflicts.hashResource(key)))
            .anyMatch(
                reservation ->
                    reservation != null
                        && reservation.sessionId() != sessionId
                        && reservation.deadlineNanos() > clock.getMonotonicNanos());
  }

  boolean isSuperseded(CoordinatorRecord record, long arrivalNanos) {
    return isTracking()
        && commitSendNanos.getOrDefault(GroupConflicts.hashResource(record.key()), Long.MIN_VALUE)
            > arrivalNanos;
  }

  /** Requires that the commit is durable. */
  void trackCommit(List<?> keys, long earliestSendNanos) {
    if (isTracking()) {
      keys.forEach(key -> recordSendTime(GroupConflicts.hashResource(key), earliestSendNanos));
    }
  }

  void trackTransactionalWrite(TransactionId transactionId, CoordinatorRecord record) {
    if (isTracking()) {
      putEntry(
          pendingWriteNanos,
          new TransactionalWrite(transactionId, GroupConflicts.hashResource(record.key())),
          clock.getMonotonicNanos());
    }
  }

  /**
   * A transaction's commit shows that its producer had not abandoned the writes of {@code keys}.
   */
  void trackOutcome(TransactionId transactionId, Iterable<?> keys, boolean isCommitted) {
    if (!isTracking()) {
      return;
    }
    for (Object key : keys) {
      long keyHash = GroupConflicts.hashResource(key);
      Long writeNanos = pendingWriteNanos.remove(new TransactionalWrite(transactionId, keyHash));
      if (writeNanos != null && isCommitted) {
        recordSendTime(keyHash, writeNanos);
      }
    }
  }

  void removeExpiredEntries() {
    if (!isTracking()) {
      reservations.clear();
      commitSendNanos.clear();
      pendingWriteNanos.clear();
    }
  }

  private boolean isTracking() {
    return clock.getMonotonicNanos() < trackingDeadlineNanos;
  }

  private void recordSendTime(long keyHash, long sendNanos) {
    if (sendNanos > commitSendNanos.getOrDefault(keyHash, Long.MIN_VALUE)) {
      putEntry(commitSendNanos, keyHash, sendNanos);
    }
  }

  private <K, V> void putEntry(Map<K, V> entries, K key, V value) {
    entries.remove(key);
    entries.put(key, value);
    if (entries.size() > maxEntryCount) {
      entries.remove(entries.keySet().iterator().next());
    }
  }
}
