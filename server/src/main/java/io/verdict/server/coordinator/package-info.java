/**
 * The state log: replicated shards that issue producer epochs, decide transactions and store
 * idempotency keys. A shard's first decision for a transaction is its outcome for all time.
 */
@NullMarked
package io.verdict.server.coordinator;

import org.jspecify.annotations.NullMarked;
