package io.verdict.server.kafka.group.offsets;

import io.verdict.protocol.net.Clock;
import io.verdict.protocol.timing.NodeTiming;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.kafka.group.GroupConflicts;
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
public final class OffsetContention {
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
  private final Map<Long, Long> committedWriteNanos = new LinkedHashMap<>();
  private long trackingDeadlineNanos = Long.MIN_VALUE;

  public OffsetContention(Clock clock, NodeTiming timing, long heapLimitBytes) {
    this.clock = clock;
    this.timing = timing;
    // Together, the maps take about as much heap as the tracked conflicts.
    this.maxEntryCount = GroupConflicts.getMaxResourceCount(heapLimitBytes) / 5;
  }

  /** Must be called before a commit may wait or be retried. Otherwise this class stores nothing. */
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

  boolean isSuperseded(Object key, long sessionId, long arrivalNanos) {
    return isTracking()
        && (commitSendNanos.getOrDefault(GroupConflicts.hashResource(key), Long.MIN_VALUE)
                > arrivalNanos
            || mayBeSupersededByItsApplication(key, sessionId, arrivalNanos));
  }

  /** Considers only transactions and {@code sessionId}, whose requests arrive in order. */
  boolean mayBeSupersededByItsApplication(Object key, long sessionId, long arrivalNanos) {
    long keyHash = GroupConflicts.hashResource(key);
    Arrival latest = latestArrivals.get(keyHash);
    return committedWriteNanos.getOrDefault(keyHash, Long.MIN_VALUE) > arrivalNanos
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
      recordSendTime(commitSendNanos, keyHash, earliestSendNanos);
    }
  }

  public void trackTransactionalWrite(TransactionId transactionId, CoordinatorRecord record) {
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
  public void trackOutcome(TransactionId transactionId, Iterable<?> keys, boolean isCommitted) {
    if (!isTracking()) {
      return;
    }
    for (Object key : keys) {
      long keyHash = GroupConflicts.hashResource(key);
      Long writeNanos = pendingWriteNanos.remove(new TransactionalWrite(transactionId, keyHash));
      if (writeNanos != null && isCommitted) {
        recordSendTime(committedWriteNanos, keyHash, writeNanos);
      }
    }
  }

  public void removeExpiredEntries() {
    if (!isTracking()) {
      reservations.clear();
      commitSendNanos.clear();
      latestArrivals.clear();
      pendingWriteNanos.clear();
      committedWriteNanos.clear();
    }
  }

  private boolean isTracking() {
    return clock.getMonotonicNanos() < trackingDeadlineNanos;
  }

  private void recordSendTime(Map<Long, Long> sendTimes, long keyHash, long sendNanos) {
    if (sendNanos > sendTimes.getOrDefault(keyHash, Long.MIN_VALUE)) {
      putEntry(sendTimes, keyHash, sendNanos);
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
