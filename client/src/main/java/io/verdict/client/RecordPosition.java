package io.verdict.client;

/**
 * Where a committed record is stored.
 *
 * @param offset the record's offset, or {@link #UNKNOWN_OFFSET}
 */
public record RecordPosition(String topic, int partition, long offset) {
  /**
   * The offset of a record whose partition did not report it in time, or could no longer read it.
   */
  public static final long UNKNOWN_OFFSET = -1;
}
