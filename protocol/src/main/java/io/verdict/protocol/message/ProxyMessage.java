package io.verdict.protocol.message;

import io.verdict.protocol.codec.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets a broker perform a Kafka client's operation on a partition that another broker leads. The
 * sender has authorized the operation for its client's principal. It needs wire version 4.
 */
public sealed interface ProxyMessage extends Message {
  /** Asks the leader of {@code groupId} to perform {@code operation}. */
  @Tag(1)
  record ProxyRequest(long requestId, int groupId, PartitionOperation operation)
      implements ProxyMessage, NodeOnly {}

  /**
   * Answers {@link ProxyRequest}.
   *
   * @param result null if the operation was not started, and so had no effect
   */
  @Tag(2)
  record ProxyResponse(long requestId, @Nullable OperationResult result)
      implements ProxyMessage, NodeOnly {}

  /** The part of a Kafka request that addresses one partition. */
  sealed interface PartitionOperation {}

  /** Appends a batch of a plain or idempotent producer. */
  @Tag(1)
  record AppendBatch(byte[] batch, boolean maySkipSequences, boolean hasUniqueSequences)
      implements PartitionOperation {}

  /**
   * Reads committed batches from {@code offset} on: up to {@code maxBytes}, or one larger batch.
   *
   * @param waitsForRecords whether an empty result is delayed
   */
  @Tag(2)
  record ReadBatches(long offset, int expectedLeaderEpoch, int maxBytes, boolean waitsForRecords)
      implements PartitionOperation {}

  /** Finds an offset, as ListOffsets does. */
  @Tag(3)
  record FindOffset(long timestamp, int expectedLeaderEpoch, boolean isReadCommitted)
      implements PartitionOperation {}

  /** Deletes the records below {@code offset}, or only reads the high watermark if it is -1. */
  @Tag(4)
  record TruncateRecords(long offset) implements PartitionOperation {}

  /**
   * The result of any operation. A number that does not apply is -1.
   *
   * @param errorCode an error code of the Kafka protocol
   * @param offset the batch's base offset, the last stable offset of a read, or the found offset
   */
  record OperationResult(
      short errorCode,
      @Nullable String errorMessage,
      long offset,
      long logStartOffset,
      long timestamp,
      int leaderEpoch,
      List<byte[]> batches) {
    public OperationResult(short errorCode, @Nullable String errorMessage) {
      this(errorCode, errorMessage, -1, -1, -1, -1, List.of());
    }
  }
}
