package io.verdict.server.partition.read;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * Committed record batches, in offset order.
 *
 * @param batches Kafka v2 batches with their base offset and leader epoch. They share memory with
 *     the log and must not be modified. The first one may begin before the requested offset
 * @param nextOffset where the next read continues. It is past the last batch if aborted batches
 *     follow it, so it can advance although {@code batches} is empty
 */
public record ReadResult(Status status, List<ByteBuffer> batches, int sizeBytes, long nextOffset) {

  /** Whether the read succeeded. */
  public enum Status {
    OK,
    /** The offset is below the log start offset. */
    OFFSET_OUT_OF_RANGE,
    /** The data was being deleted or is corrupt. The read may be retried. */
    UNAVAILABLE
  }

  static ReadResult createEmpty(Status status, long offset) {
    return new ReadResult(status, List.of(), 0, offset);
  }
}
