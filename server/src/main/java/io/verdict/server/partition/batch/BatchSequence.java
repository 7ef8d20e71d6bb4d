package io.verdict.server.partition.batch;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The position of a Kafka batch among its producer's batches for one partition. */
public record BatchSequence(long producerId, short epoch, int baseSequence) {
  /** Returns null unless {@code batch} has a whole header with a producer id. */
  public static @Nullable BatchSequence fromBatch(byte[] batch) {
    if (batch.length < RecordBatches.BASE_SEQUENCE + Integer.BYTES
        || RecordBatches.getProducerId(batch) < 0) {
      return null;
    }
    return new BatchSequence(
        RecordBatches.getProducerId(batch),
        RecordBatches.getProducerEpoch(batch),
        ByteBuffer.wrap(batch).getInt(RecordBatches.BASE_SEQUENCE));
  }

  /** Returns whether this follows {@code other} in the same epoch. Sequences wrap at 2^31. */
  public boolean isAfter(BatchSequence other) {
    return epoch == other.epoch && (baseSequence - other.baseSequence) << 1 > 0;
  }
}
