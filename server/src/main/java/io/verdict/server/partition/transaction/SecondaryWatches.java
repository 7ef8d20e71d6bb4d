package io.verdict.server.partition.transaction;

import java.util.ArrayDeque;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * The watches of one wide transaction on one event loop that are not checked, and send no inquiry.
 * Its few primary watches do both for them, so that this work does not grow with its width.
 */
final class SecondaryWatches {
  /** A watch, and the value of {@link #inquiryCount} when it was added. */
  private record Unconfirmed(Watch watch, long startInquiryCount) {}

  /** In the order in which their remaining timeouts are due. */
  private final ArrayDeque<Watch> watches = new ArrayDeque<>();

  private final ArrayDeque<Unconfirmed> unconfirmedWatches = new ArrayDeque<>();

  /** An outage can extend its deadline, so each watch competes again whenever it is due. */
  private @Nullable Watch firstExpiringWatch;

  /** The one primary watch whose inquiries count, since they must be an interval apart. */
  private @Nullable Watch countedWatch;

  private long inquiryCount;

  void addWatch(Watch watch, long nowNanos) {
    queueWatch(watch, nowNanos);
    if (watch.leader.isUnconfirmed(watch.transaction)) {
      unconfirmedWatches.add(new Unconfirmed(watch, inquiryCount));
    }
  }

  /** Adds a watch that {@link #pollDueWatch} has returned. */
  void queueWatch(Watch watch, long nowNanos) {
    if (watch.timeoutReplicationNanos <= nowNanos) {
      watches.addFirst(watch);
    } else {
      watches.addLast(watch);
    }
    if (firstExpiringWatch == null
        || !firstExpiringWatch.isActive()
        || watch.transaction.deadlineNanos < firstExpiringWatch.transaction.deadlineNanos) {
      firstExpiringWatch = watch;
    }
  }

  /** Removes an active watch whose remaining timeout is due at {@code nowNanos}, if any is. */
  @Nullable Watch pollDueWatch(long nowNanos) {
    while (!watches.isEmpty() && watches.getFirst().timeoutReplicationNanos <= nowNanos) {
      Watch watch = watches.removeFirst();
      if (watch.isActive()) {
        return watch;
      }
    }
    return null;
  }

  Collection<Watch> getWatches() {
    return watches;
  }

  boolean hasExpiredWatch(long nowNanos) {
    return firstExpiringWatch != null
        && firstExpiringWatch.isActive()
        && nowNanos >= firstExpiringWatch.transaction.deadlineNanos;
  }

  /** Confirms the transaction as open wherever {@code requiredCount} later inquiries show that. */
  void recordInquiry(Watch primary, int requiredCount) {
    if (countedWatch == null || !countedWatch.isPrimary) {
      countedWatch = primary;
    }
    if (primary != countedWatch) {
      return;
    }
    inquiryCount++;
    while (primary.inquiryCount >= requiredCount
        && !unconfirmedWatches.isEmpty()
        && inquiryCount - unconfirmedWatches.getFirst().startInquiryCount() >= requiredCount) {
      Watch watch = unconfirmedWatches.removeFirst().watch();
      if (watch.isActive()) {
        watch.leader.confirmOpen(watch.transaction);
      }
    }
  }
}
