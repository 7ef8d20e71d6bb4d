package io.verdict.server.partition.log;

import io.verdict.protocol.transaction.WriteSequences;

/** The rules that apply to a write. The ordinal is stored, so constants are only appended. */
public enum WriteKind {
  /** Part of a native transaction. Each write takes one sequence number. */
  NATIVE,
  /** Part of a Kafka producer's transaction. Each record takes one sequence number. */
  KAFKA_TRANSACTIONAL,
  /** From an idempotent Kafka producer. Each record takes one sequence number. */
  IDEMPOTENT,
  /** Without duplicate detection or a transaction. */
  PLAIN,
  /** From this node, for {@link KeyedRecords}. */
  KEYED,
  /** From this node, for {@link KeyedRecords}, as part of a transaction. */
  KEYED_TRANSACTIONAL,
  /** A copy that gives new offsets to the first deferred batch of its native transaction. */
  MOVED,
  /**
   * As {@link #KEYED_TRANSACTIONAL}, but the loss of the native producer aborts the transaction.
   */
  KEYED_NATIVE;

  public boolean isTransactional() {
    return this == NATIVE
        || this == MOVED
        || this == KAFKA_TRANSACTIONAL
        || this == KEYED_TRANSACTIONAL
        || this == KEYED_NATIVE;
  }

  public boolean isSequenced() {
    return this == NATIVE || this == KAFKA_TRANSACTIONAL || this == IDEMPOTENT;
  }

  /** Returns whether the partition's lower bound applies to a write with {@code sequence}. */
  public boolean isTimed(long sequence) {
    return this == NATIVE && WriteSequences.isTimed(sequence);
  }

  public boolean isKeyed() {
    return this == KEYED || this == KEYED_TRANSACTIONAL || this == KEYED_NATIVE;
  }

  public int getSequenceCount(int recordCount) {
    return this == NATIVE ? 1 : recordCount;
  }
}
