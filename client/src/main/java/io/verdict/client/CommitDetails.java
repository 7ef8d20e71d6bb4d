package io.verdict.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster retains about a commit, in the form that {@code verdict txn show} prints. Like
 * {@link ToolRequests}, it is not an API for applications.
 *
 * @param commitTime in ISO 8601, by the clock of the shard's leader
 * @param owner the principal that opened the producer
 * @param positions the transaction's offsets, as ranges
 * @param notes one sentence for each detail that is missing
 */
public record CommitDetails(
    @Nullable String commitTime,
    @Nullable String owner,
    @Nullable String transactionalId,
    List<OffsetRange> positions,
    @Nullable List<RecordContent> records,
    List<String> notes) {
  /** Consecutive records of one partition. */
  public record OffsetRange(String topic, int partition, long offset, int recordCount) {}

  /** A key or value that is not UTF-8 is null here, and is given as bytes instead. */
  public record RecordContent(
      String topic,
      int partition,
      long offset,
      long timestamp,
      @Nullable String key,
      byte @Nullable [] keyBase64,
      @Nullable String value,
      byte @Nullable [] valueBase64,
      List<Header> headers) {}

  /** One header of a record. */
  public record Header(String key, @Nullable String value, byte @Nullable [] valueBase64) {}
}
