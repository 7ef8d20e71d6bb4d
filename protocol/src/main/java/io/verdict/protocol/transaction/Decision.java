package io.verdict.protocol.transaction;

import org.jspecify.annotations.Nullable;

/**
 * The final outcome of a transaction, as committed in its shard's log.
 *
 * @param abortReason null if the transaction committed
 * @param keyWinner the transaction that holds the key, for {@link AbortReason#DUPLICATE_KEY}
 * @param logIndex the index of the decision in the shard's log, or 0 if it is not known. A status
 *     has it for every abort, and for a commit at least while the shard's log retains that entry
 */
public record Decision(
    @Nullable AbortReason abortReason, @Nullable TransactionId keyWinner, long logIndex) {
  public boolean isCommitted() {
    return abortReason == null;
  }
}
