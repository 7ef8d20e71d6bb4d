package io.verdict.protocol.transaction;

/** Why a transaction was aborted. The ordinal is stored, so constants are only appended. */
public enum AbortReason {
  /** The application asked for it. */
  REQUESTED,
  /** Its handle was resolved before a commit request arrived. */
  RESOLVED,
  TIMED_OUT,
  /** Its producer disconnected or fell silent, or a partition recovered it from disk. */
  PRODUCER_LOST,
  FENCED,
  /** The client gave up on one of its writes. */
  WRITE_FAILED,
  /** Another transaction committed its idempotency key. */
  DUPLICATE_KEY,
  KEY_CLOSED,
  /** The client was closed or interrupted before it sent the commit request. */
  CLIENT_CLOSED
}
