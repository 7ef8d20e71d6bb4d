package io.verdict.server.partition.producer;

/**
 * A producer whose sequence a partition tracks. The two kinds have independent ids, so the log and
 * the {@link SequenceTable} store a key that tells them apart by its sign.
 */
public sealed interface SequenceOwner {
  static SequenceOwner fromKey(long key) {
    return key < 0 ? new Idempotent(~key) : new Transactional(key);
  }

  /** A producer of the state log. Its key is its id. */
  record Transactional(long producerId) implements SequenceOwner {}

  /** A Kafka producer without transactions. */
  record Idempotent(long producerId) implements SequenceOwner {
    public long getKey() {
      return ~producerId;
    }
  }
}
