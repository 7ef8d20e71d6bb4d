package io.verdict.server.wal;

import io.verdict.protocol.net.Clock;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The time by which segments age. It follows the monotonic clock, and after a restart continues
 * from the latest time in the checkpoint. With the wall clock, a step forward would delete unread
 * records, and a step back would keep segments until the disk is full.
 */
final class StorageClock {
  private final Clock clock;
  private final long originMillis;

  StorageClock(Clock clock, List<GroupState> recoveredGroups) {
    this.clock = clock;
    long latestMillis =
        recoveredGroups.stream()
            .flatMap(group -> group.segments().stream())
            .mapToLong(SegmentInfo::lastAppendMillis)
            .max()
            .orElse(0);
    originMillis = latestMillis - TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
  }

  long getTimeMillis() {
    return convertToMillis(clock.getMonotonicNanos());
  }

  long convertToMillis(long monotonicNanos) {
    return originMillis + TimeUnit.NANOSECONDS.toMillis(monotonicNanos);
  }
}
