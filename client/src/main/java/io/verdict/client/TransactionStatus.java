package io.verdict.client;

import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.TransactionHandle;
import org.jspecify.annotations.Nullable;

/**
 * What the state log says about a transaction.
 *
 * @param shard the state-log shard that decides it
 * @param logIndex the decision's index in that shard's log, or 0 if it is open. An abort keeps its
 *     index permanently; a commit's becomes 0 some time after the log has deleted that entry
 * @param abortReason null unless it is aborted
 * @param keyWinner for {@link AbortReason#DUPLICATE_KEY}, the transaction that committed the key
 */
public record TransactionStatus(
    TransactionHandle handle,
    State state,
    int shard,
    long logIndex,
    @Nullable AbortReason abortReason,
    @Nullable TransactionHandle keyWinner) {
  /** The state of a transaction. */
  public enum State {
    /** No decision was found. This is not final: the transaction may commit at any moment. */
    OPEN,
    COMMITTED,
    ABORTED
  }
}
