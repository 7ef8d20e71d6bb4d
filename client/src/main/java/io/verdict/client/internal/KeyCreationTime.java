package io.verdict.client.internal;

import io.verdict.protocol.net.Clock;
import io.verdict.protocol.transaction.KeyAge;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A key's creation time as a call received it. No later step of the wall clock lowers its age. */
public record KeyCreationTime(Instant time, long initialAgeMillis, long callNanos) {
  public static @Nullable KeyCreationTime fromInstant(@Nullable Instant time, Clock clock) {
    return time == null
        ? null
        : new KeyCreationTime(
            time, KeyAge.computeAgeMillis(time, clock), clock.getMonotonicNanos());
  }

  /** The wall clock counts too, because the monotonic one can stop while the host is suspended. */
  public long computeAgeMillis(Clock clock) {
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos() - callNanos);
    return Math.max(
        KeyAge.computeAgeMillis(time, clock),
        Math.min(initialAgeMillis, Long.MAX_VALUE - elapsedMillis) + elapsedMillis);
  }
}
