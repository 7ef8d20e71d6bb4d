package io.verdict.independent.check;

/** The ways in which a history can break a promise of {@code docs/guarantees.md}. */
enum Violation {
  // 1. Bounded commit
  FAILED_COMMIT_CALL,
  LATE_COMMIT_CALL,

  // 2. Final resolution
  CHANGED_ANSWER,
  CHANGED_LOG_INDEX,
  LATE_RESOLUTION,
  /** A query failed although a controller majority was reachable throughout. */
  FAILED_QUERY,
  /** A handle or key has no final answer from after the last fault. */
  UNRESOLVED,

  // 3. Durability
  LOST_TRANSACTION,
  COMMIT_WITHOUT_QUORUM,
  /** Every commit to a partition failed for 10 s, although its quorums were reachable. */
  UNAVAILABLE_PARTITION,

  // 4. Atomic, ordered reads
  PARTIAL_TRANSACTION,
  ABORTED_READ,
  /** A delivered record differs from what was sent, or was never sent to that partition. */
  CORRUPT_RECORD,
  DUPLICATE_RECORD,
  /** Two readers, or a reader and the commit result, disagree about a record's offset. */
  OFFSET_CONFLICT,
  DELIVERY_ORDER,
  SEND_ORDER,
  FLUSH_ORDER,
  REAL_TIME_ORDER,
  /** An end offset omits a record that was known to be committed before the query began. */
  STALE_END_OFFSET,
  READER_FAILURE,

  // 5. Fencing
  FENCED_COMMIT,

  // 6. No hanging transaction
  EXPIRED_COMMIT,
  LATE_DELIVERY,

  // 7. Fast refusal
  MISSING_REFUSAL,

  // 8. One commit per idempotency key
  KEY_COMMITTED_TWICE,
  CLOSED_KEY_COMMITTED,
  /** A key's winner changed, or is not the transaction whose records were delivered. */
  WRONG_WINNER,
  /** A lookup did not find a key whose final answer had been given before the lookup began. */
  STALE_LOOKUP,

  /** Nothing was committed, so the history proves nothing. */
  EMPTY_HISTORY
}
