package io.verdict.client;

/**
 * Where a committed record is stored.
 *
 * @param offset the record's offset, or {@link #UNKNOWN_OFFSET}
 */
public record RecordPosition(String topic, int partition, long offset) {
  /**
   * The offset of a retransmitted record whose broker no longer remembered where it stored it. That
   * needs a lost response, and a transaction with several batches for one partition.
   */
  public static final long UNKNOWN_OFFSET = -1;
}
