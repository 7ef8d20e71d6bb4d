package io.verdict.protocol.metadata;

import java.time.Instant;
import java.util.Optional;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * The ids of clusters and topics, which contain their creation time since release 0.4. So that time
 * reaches every client, and survives whatever preserves the id.
 *
 * <p>An id has 42 bits of milliseconds, 22 random bits, a marker of 32 bits, and 32 random bits.
 */
public final class TimestampedIds {
  private static final int TIME_SHIFT = 22;

  /** Tells these ids from the random ones of earlier releases. */
  private static final long MARKER = 0x9e1d71c7L;

  private TimestampedIds() {}

  public static UUID createId(long wallClockMillis, RandomGenerator random) {
    return new UUID(
        wallClockMillis << TIME_SHIFT | random.nextLong() >>> (Long.SIZE - TIME_SHIFT),
        MARKER << Integer.SIZE | random.nextLong() >>> Integer.SIZE);
  }

  /** Returns the time by the creating node's clock, or nothing for a random id. */
  public static Optional<Instant> findCreationTime(UUID id) {
    return id.getLeastSignificantBits() >>> Integer.SIZE == MARKER
        ? Optional.of(Instant.ofEpochMilli(id.getMostSignificantBits() >>> TIME_SHIFT))
        : Optional.empty();
  }
}
