package io.verdict.client;

import io.verdict.protocol.transaction.Handle;

/**
 * The transaction, or some attempt with the key, may have committed or may still commit. This is
 * not a failure. Pass the handle to {@link VerdictAdmin#resolveOutcome} for the final outcome, or
 * call {@link VerdictProducer#commitRecords} again with the same key.
 *
 * @param attemptCount the number of transactions that the call began; 0 if it was refused before
 *     anything was sent, which still says nothing about other calls with the key
 * @param detail the cause in words, for logs
 */
public record Unknown(Handle handle, Reason reason, int attemptCount, String detail)
    implements Outcome {
  /** Why the call ended without a final outcome. */
  public enum Reason {
    /** {@code commit.timeout.ms} elapsed. */
    TIMED_OUT,
    /** The state log, or a partition that the records need, has no quorum. */
    NO_QUORUM,
    /** No majority of the state log, or of a partition that the records need, has disk space. */
    DISK_FULL,
    /**
     * The producer is at {@code max.in.flight.transactions} or {@code buffer.memory}, or limits its
     * calls to a saturated node.
     */
    OVERLOADED,
    /** Another producer opened the same {@code transactional.id}. */
    FENCED,
    /** The producer was closed. */
    CLOSED,
    /** The calling thread was interrupted; its interrupt status is set. */
    INTERRUPTED,
    /**
     * The records or the request are not acceptable, for example because a topic does not exist or
     * a serializer threw. The same call will end the same way until the cause is removed.
     */
    REJECTED,
    /**
     * The key was created before the retention horizon, and no commit of it is stored. This call
     * committed nothing, and a retry ends the same way.
     */
    EXPIRED,
    /**
     * A restore or a recovery may have lost this call's commit, or a commit of the key since its
     * creation time.
     */
    OUTCOME_LOST
  }
}
