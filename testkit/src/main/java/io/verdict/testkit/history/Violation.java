package io.verdict.testkit.history;

/** A way in which a history can fail its check. */
public enum Violation {
  /** A commit call returned none of its three answers, or another call an impossible one. */
  INVALID_ANSWER(1),
  /** A commit call took longer than 10 s. */
  LATE_ANSWER(1),
  /** A commit call never returned. */
  MISSING_ANSWER(1),
  /** Two final answers about one transaction or key disagree. */
  CHANGED_ANSWER(2),
  /** A resolve call failed or took longer than 10 s although the controllers were reachable. */
  LATE_RESOLUTION(2),
  /** No record of a committed transaction reached some reader. */
  LOST_TRANSACTION(3),
  /** A transaction began and committed while a majority of the controllers was down. */
  COMMIT_WITHOUT_QUORUM(3),
  /** A reader received some records of a transaction but not all. */
  PARTIAL_TRANSACTION(4),
  /** A record of an aborted or refused transaction was delivered. */
  ABORTED_READ(4),
  /** A transaction was committed or delivered before its commit call, or without one. */
  UNREQUESTED_COMMIT(4),
  /** A delivered record was never sent, or differs from the one that was sent. */
  CORRUPT_RECORD(4),
  /** One record was delivered at two offsets. */
  DUPLICATE_RECORD(4),
  /** Two records were delivered at one offset. */
  OFFSET_CONFLICT(4),
  /** The offsets in a commit result differ from the delivered ones. */
  WRONG_OFFSET(4),
  /** A reader received the offsets of a partition out of order. */
  DELIVERY_ORDER(4),
  /** A transaction's records are not in send order within a partition. */
  SEND_ORDER(4),
  /** A producer's transactions are not in flush order within a partition. */
  FLUSH_ORDER(4),
  /** A transaction follows one that began after it had committed. */
  REAL_TIME_ORDER(4),
  /** A producer committed a transaction after it had been fenced. */
  FENCED_COMMIT(5),
  /** A transaction committed after having been open for longer than its timeout + 15 s. */
  EXPIRED_COMMIT(6),
  /** A reader waited for a committed record for longer than the longest timeout + 15 s. */
  STALLED_READER(6),
  /** A transaction was accepted or queued although the quorum had been lost. */
  MISSING_REFUSAL(7),
  /** Two attempts committed one idempotency key. */
  KEY_COMMITTED_TWICE(8),
  /** An attempt committed a key that was reported as closed. */
  CLOSED_KEY_COMMITTED(8),
  /** The history is empty or damaged, or lacks the events that would establish an outcome. */
  INCOMPLETE_HISTORY(0);

  private final int promise;

  Violation(int promise) {
    this.promise = promise;
  }

  /** Returns the number of the broken promise, or 0 if the defect is in the history itself. */
  public int getPromise() {
    return promise;
  }
}
