package io.verdict.client;

import io.verdict.client.internal.Decisions;
import io.verdict.protocol.net.Clock;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.KeyHandle;
import io.verdict.protocol.transaction.LostInterval;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The limits of a negative answer about an idempotency key. It rules out no commit before the
 * horizon, and none within a lost interval.
 *
 * @param horizon by this client's clock; null if no key can have expired
 * @param lostIntervals what restores and recoveries may have lost, oldest first
 */
public record KeyCoverage(@Nullable Instant horizon, List<LostInterval> lostIntervals) {
  /** The answer covers the cluster's whole history. */
  public static final KeyCoverage COMPLETE = new KeyCoverage(null, List.of());

  public static KeyCoverage fromAge(
      Clock clock, long horizonAgeMillis, List<LostInterval> lostIntervals) {
    return new KeyCoverage(
        horizonAgeMillis == Long.MAX_VALUE
            ? null
            : Instant.ofEpochMilli(clock.getWallClockMillis() - horizonAgeMillis),
        lostIntervals);
  }

  public boolean isComplete() {
    return equals(COMPLETE);
  }

  /** Returns the outcome of a closed key. */
  public Aborted createClosedOutcome(KeyHandle handle) {
    StringBuilder detail = new StringBuilder(Decisions.describeReason(AbortReason.KEY_CLOSED));
    if (horizon != null) {
      detail.append("; a commit before %s may have expired".formatted(horizon));
    }
    for (LostInterval interval : lostIntervals) {
      detail.append(
          "; a commit between %s and %s may have been lost"
              .formatted(interval.getStart(), interval.getEnd()));
    }
    return new Aborted(handle, AbortReason.KEY_CLOSED, null, detail.toString(), this);
  }
}
