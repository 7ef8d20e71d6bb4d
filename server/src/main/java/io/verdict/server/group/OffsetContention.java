package io.verdict.server.group;

import io.verdict.protocol.net.Clock;
import io.verdict.protocol.timing.NodeTiming;
import io.verdict.protocol.transaction.TransactionId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;

/**
 * Lets a commit that waits for its connection's close succeed while other clients commit the same
 * offsets. It must not overwrite their commits, so it either reserves the offsets for the wait, or
 * is superseded: ordered directly before a commit that was sent after its own arrival.
 *
 * <p>The maps' keys are hashes of offset keys. A missing entry supersedes nothing.
 */
final class OffsetContention {
  private record Reservation(long sessionId, long deadlineNanos) {}

  private record Arrival(long sessionId, long timeNanos) {}

  private record TransactionalWrite(TransactionId transactionId, long keyHash) {}

  private final Clock clock;
  private final NodeTiming timing;
  private final int maxEntryCount;
  private final Map<Long, Reservation> reservations = new LinkedHashMap<>();

  /** A lower bound of the send time of a commit that has taken effect. */
  private final Map<Long, Long> commitSendNanos = new LinkedHashMap<>();

  private final Map<Long, Arrival> latestArrivals = new LinkedHashMap<>();
  private final Map<TransactionalWrite, Long> pendingWriteNanos = new LinkedHashMap<>();
  private long trackingDeadlineNanos = Long.MIN_VALUE;

  OffsetContention(Clock clock, NodeTiming timing, long heapLimitBytes) {
    this.clock = clock;
    this.timing = timing;
    // Together, the maps take about as much heap as the tracked conflicts.
    this.maxEntryCount = GroupConflicts.getMaxResourceCount(heapLimitBytes) / 4;
  }

  /** Must be called before each wait or retry. Without those, this class stores nothing. */
  void startTracking() {
    trackingDeadlineNanos =
        clock.getMonotonicNanos()
            + timing.getCommitRetryTimeoutNanos()
            + timing.getContendedCommitTimeoutNanos();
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

  /** Within one session, the order of arrival is the order of sending. */
  boolean isSuperseded(CoordinatorRecord record, long sessionId, long arrivalNanos) {
    if (!isTracking()) {
      return false;
    }
    long keyHash = GroupConflicts.hashResource(record.key());
    Arrival latest = latestArrivals.get(keyHash);
    return commitSendNanos.getOrDefault(keyHash, Long.MIN_VALUE) > arrivalNanos
        || (latest != null && latest.sessionId() == sessionId && latest.timeNanos() > arrivalNanos);
  }

  /** Returns whether an undecided transaction wrote one of {@code keys} after {@code timeNanos}. */
  boolean hasPendingWrite(List<?> keys, long timeNanos) {
    Set<Long> keyHashes =
        keys.stream().map(GroupConflicts::hashResource).collect(Collectors.toSet());
    return pendingWriteNanos.entrySet().stream()
        .anyMatch(
            write -> write.getValue() > timeNanos && keyHashes.contains(write.getKey().keyHash()));
  }

  /** Requires that the commit is durable. */
  void trackCommit(List<?> keys, long sessionId, long arrivalNanos, long earliestSendNanos) {
    if (!isTracking()) {
      return;
    }
    Arrival arrival = new Arrival(sessionId, arrivalNanos);
    for (Object key : keys) {
      long keyHash = GroupConflicts.hashResource(key);
      putEntry(latestArrivals, keyHash, arrival);
      recordSendTime(keyHash, earliestSendNanos);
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
      latestArrivals.clear();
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
