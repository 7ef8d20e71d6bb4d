package io.verdict.server.partition.write;

import io.verdict.protocol.ErrorCode;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.batch.RecordBatches;
import io.verdict.server.partition.log.WriteEntry;
import io.verdict.server.partition.log.WriteKind;
import io.verdict.server.partition.producer.SequenceState;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Answers a write whose sequence numbers are already taken by applied writes of its producer. */
public final class DuplicateWrites {
  private DuplicateWrites() {}

  /**
   * Reports the offset of the write that {@code request} repeats, or refuses it if there is none.
   *
   * @param sequence the request's first sequence, which lies in the run of {@code state}
   */
  public static void answerDuplicate(
      Partition partition, WriteRequest request, long sequence, SequenceState state) {
    WriteKind kind = request.kind();
    WriteCallback callback = request.callback();
    if (kind == WriteKind.NATIVE && sequence + 1 == state.nextSequence()) {
      callback.onComplete(ErrorCode.NONE, state.lastBaseOffset());
      return;
    }
    partition
        .getWriteFinder()
        .findWrite(
            new WriteFinder.Source(request.getProducerId(), state.epoch(), kind),
            sequence,
            state.lastBaseOffset() + 1,
            kind == WriteKind.NATIVE
                ? (original, isComplete) ->
                    callback.onComplete(
                        ErrorCode.NONE,
                        original == null ? WriteCallback.UNKNOWN_OFFSET : original.getBaseOffset())
                : (original, isComplete) -> {
                  if (original == null && isComplete && kind == WriteKind.IDEMPOTENT) {
                    answerWithoutOriginal(partition, request, sequence, state);
                  } else {
                    verifyKafkaBatch(request, sequence, original, isComplete);
                  }
                });
  }

  /**
   * The original is deleted, but its sequences were stored. After a refusal, a client would write
   * the records again under a new epoch.
   */
  private static void answerWithoutOriginal(
      Partition partition, WriteRequest request, long sequence, SequenceState state) {
    long endSequence = sequence + RecordBatches.getRecordCount(request.batch());
    LongConsumer onNoDigest =
        lastRecordCount -> {
          boolean isLatest = endSequence == state.nextSequence();
          boolean differsFromLastBatch = endSequence > state.nextSequence() - lastRecordCount;
          if (request.hasUniqueSequences() && !differsFromLastBatch) {
            request
                .callback()
                .onComplete(
                    ErrorCode.NONE,
                    isLatest ? state.lastBaseOffset() : WriteCallback.UNKNOWN_OFFSET);
          } else {
            request.refuse(ErrorCode.OUT_OF_ORDER_WRITE);
          }
        };
    if (partition.getState().compactedLog.hasChunks()) {
      partition
          .getReader()
          .compactedReader
          .answerDuplicate(
              request.batch(), state.lastBaseOffset(), request.callback()::onComplete, onNoDigest);
    } else {
      onNoDigest.accept(0);
    }
  }

  /** Some Kafka clients give the sequences of a failed request to other records. */
  private static void verifyKafkaBatch(
      WriteRequest request, long sequence, @Nullable WriteEntry original, boolean isComplete) {
    if (original != null
        && original.getSequence() == sequence
        && RecordBatches.haveSameRecords(original.getBatch(), ByteBuffer.wrap(request.batch()))) {
      request.callback().onComplete(ErrorCode.NONE, original.getBaseOffset());
    } else if (!isComplete) {
      request.refuse(ErrorCode.OVERLOADED);
    } else if (original == null && request.kind().isTransactional()) {
      // A transaction's batches are deleted only after its marker.
      request.refuse(ErrorCode.WRITE_REJECTED);
    } else {
      request.refuse(ErrorCode.OUT_OF_ORDER_WRITE);
    }
  }
}
