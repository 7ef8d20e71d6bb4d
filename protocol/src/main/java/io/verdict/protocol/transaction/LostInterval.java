package io.verdict.protocol.transaction;

import java.time.Instant;

/**
 * The wall-clock times between which a restore or a recovery may have lost a shard's decisions.
 * They are only reported; no answer depends on them.
 */
public record LostInterval(long startMillis, long endMillis) {
  public Instant getStart() {
    return Instant.ofEpochMilli(startMillis);
  }

  public Instant getEnd() {
    return Instant.ofEpochMilli(endMillis);
  }

  /** Returns the smallest interval that contains this one and {@code other}. */
  public LostInterval spanInterval(LostInterval other) {
    return new LostInterval(
        Math.min(startMillis, other.startMillis), Math.max(endMillis, other.endMillis));
  }

  /** Returns the ISO-8601 form, {@code START/END}. */
  @Override
  public String toString() {
    return getStart() + "/" + getEnd();
  }
}
