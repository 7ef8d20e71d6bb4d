package io.verdict.client;

import io.verdict.protocol.transaction.KeyState;
import io.verdict.protocol.transaction.TransactionHandle;
import java.time.Duration;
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
 */
public record KeyStatus(
    String key,
    KeyState state,
    @Nullable TransactionHandle winner,
    int shard,
    long logIndex,
    Duration retention,
    KeyCoverage coverage) {}
