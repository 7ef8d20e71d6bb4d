package io.verdict.protocol;

/** Errors of the native protocol. The ordinal is the wire value, so constants are only appended. */
public enum ErrorCode {
  NONE,
  /** This node does not lead the group now. The request may still take effect; resend it. */
  NOT_LEADER,
  /** The leader cannot reach a majority of its group. */
  NO_QUORUM,
  /** A queue is at its limit. */
  OVERLOADED,
  /** No majority of the group has free disk space, so a prompt retry fails too. */
  DISK_FULL,
  INVALID_REQUEST,
  LIMIT_EXCEEDED,
  NOT_AUTHORIZED,
  UNKNOWN_TOPIC,
  TOPIC_EXISTS,
  NOT_ENOUGH_BROKERS,
  /** The state log has no record of this producer id and epoch. */
  UNKNOWN_PRODUCER,
  /** A later epoch of this producer exists, or this epoch was closed as idle. */
  PRODUCER_FENCED,
  /** An earlier write of this producer has not arrived; resend from the lowest pending one. */
  OUT_OF_ORDER_WRITE,
  /** The write was abandoned, or its transaction has ended. */
  WRITE_REJECTED,
  /** A key handle was first resolved after its resolve window, and its key was not found. */
  EXPIRED,
  TIMED_OUT,
  /** A restore or a recovery may have lost the outcome. It may have been a commit. */
  OUTCOME_LOST,
  /** The request would overwrite a change that may be later than its {@link RequestOrder}. */
  CONFLICT,
  /**
   * The write's sequence is below the partition's lower bound, so the partition cannot tell whether
   * it has the write. Wire version 3 has {@link #WRITE_REJECTED} instead.
   */
  SEQUENCE_EXPIRED
}
