package io.verdict.client;

import io.verdict.protocol.transaction.KeyState;
import io.verdict.protocol.transaction.TransactionHandle;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What the state log says about an idempotency key.
 *
 * @param winner the transaction that committed the key; null in the other states
 * @param shard the state-log shard that holds the key
 * @param logIndex the index of the entry that committed or closed the key, or 0
 * @param retention a commit that is at most this old would have been found; an older one may have
 *     expired or been lost
 * @param coverage the limits of a negative answer, as dates
 * @param commitTime to the second, by a controller's clock; null unless it is stored
 */
public record KeyStatus(
    String key,
    KeyState state,
    @Nullable TransactionHandle winner,
    int shard,
    long logIndex,
    Duration retention,
    KeyCoverage coverage,
    @Nullable Instant commitTime) {
  /** Creates a status without a commit time. */
  public KeyStatus(
      String key,
      KeyState state,
      @Nullable TransactionHandle winner,
      int shard,
      long logIndex,
      Duration retention,
      KeyCoverage coverage) {
    this(key, state, winner, shard, logIndex, retention, coverage, null);
  }
}
