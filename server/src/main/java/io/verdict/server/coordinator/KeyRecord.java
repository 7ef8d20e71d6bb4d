package io.verdict.server.coordinator;

import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.transaction.TransactionId;

/** The stored state of an idempotency key that is not unused. */
sealed interface KeyRecord {
  /** Returns the index of the entry that committed or closed the key. */
  long logIndex();

  /** A committed key; {@code permanent} exempts it from expiry. */
  @Tag(1)
  record Committed(TransactionId winner, long logIndex, boolean permanent) implements KeyRecord {}

  /**
   * A closed key. It never expires.
   *
   * @param handleHorizonMillis the horizon when it was closed. An older handle may refer to a
   *     commit that had already expired, so the closure is no answer for it
   */
  @Tag(2)
  record Closed(long handleHorizonMillis, long logIndex) implements KeyRecord {}
}
