package io.verdict.server.kafka.group.offsets;

import io.verdict.protocol.net.Clock;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;

/**
 * The time by which one partition's offsets expire. It continues from the latest stored timestamp
 * and follows the monotonic clock, so a wrong wall clock on any coordinator expires nothing early.
 */
public final class OffsetsClock implements Time {
  private final Clock clock;
  private long originMillis;
  private boolean isRestored;

  public OffsetsClock(Clock clock) {
    this.clock = clock;
    this.originMillis = clock.getWallClockMillis() - hiResClockMs();
  }

  /** Called for each record while the coordinator loads. */
  public void restoreTime(CoordinatorRecord record) {
    Object value = record.value() == null ? null : record.value().message();
    long timestampMillis = -1;
    if (value instanceof OffsetCommitValue offset) {
      timestampMillis = offset.commitTimestamp();
    } else if (value instanceof GroupMetadataValue group) {
      timestampMillis = group.currentStateTimestamp();
    }
    if (timestampMillis >= 0 && (!isRestored || timestampMillis > milliseconds())) {
      originMillis = timestampMillis - hiResClockMs();
      isRestored = true;
    }
  }

  @Override
  public long milliseconds() {
    return originMillis + hiResClockMs();
  }

  @Override
  public long nanoseconds() {
    return clock.getMonotonicNanos();
  }

  @Override
  public void sleep(long durationMillis) {
    throw new UnsupportedOperationException("An event loop must not sleep");
  }
}
