package io.verdict.client;

/**
 * Where a committed record is stored.
 *
 * @param offset the record's offset, or {@link #UNKNOWN_OFFSET}
 */
public record RecordPosition(String topic, int partition, long offset) {
  /** The offset of a retransmitted record whose broker could no longer read the original. */
  public static final long UNKNOWN_OFFSET = -1;
}
