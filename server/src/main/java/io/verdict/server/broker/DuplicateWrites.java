package io.verdict.server.broker;

import io.verdict.protocol.ErrorCode;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Answers a write whose sequence numbers are already taken by applied writes of its producer. */
final class DuplicateWrites {
  /** Half the time after which a producer can expire, which allows for a skewed clock. */
  private static final long MIN_FORGOTTEN_AGE_MILLIS =
      TimeUnit.NANOSECONDS.toMillis(IdempotentExpiration.SHORT_IDLE_NANOS) / 2;

  /** Bounds the cost of a new producer whose application sets old timestamps. */
  private static final int MAX_FORGOTTEN_SEARCH_BYTES = 16 << 20;

  private DuplicateWrites() {}

  /**
   * Answers the valid {@code batch} if the log holds it although its producer has expired, and
   * otherwise runs {@code onAbsent}. A retry has its original's timestamps, which locate that one.
   */
  static void answerForgottenDuplicate(
      Partition partition,
      byte[] batch,
      long wallClockMillis,
      WriteCallback callback,
      Runnable onAbsent) {
    BatchSequence header =
        partition.getState().hasExpiredProducers() ? BatchSequence.fromBatch(batch) : null;
    long maxTimestamp = ByteBuffer.wrap(batch).getLong(RecordBatches.MAX_TIMESTAMP);
    if (header == null || maxTimestamp > wallClockMillis - MIN_FORGOTTEN_AGE_MILLIS) {
      onAbsent.run();
      return;
    }
    long producerKey = new SequenceOwner.Idempotent(header.producerId()).getKey();
    PartitionLeader leader = Objects.requireNonNull(partition.getLeader());
    if (leader.getSequenceState(producerKey) != null) {
      onAbsent.run();
      return;
    }
    if (!leader.searchedProducerKeys.add(producerKey)) {
      // A pipelined batch's retry needs no search once the first batch is appended.
      callback.onComplete(ErrorCode.OVERLOADED, WriteCallback.UNKNOWN_OFFSET);
      return;
    }
    // A later write may be uncommitted, and the sequence state covers it.
    long endOffset = partition.getState().getNextOffset();
    partition
        .getReader()
        .findWriteByTimestamp(
            maxTimestamp,
            MAX_FORGOTTEN_SEARCH_BYTES,
            write ->
                write.getProducerId() == producerKey
                    && write.getBaseOffset() < endOffset
                    && write.getEpoch() == header.epoch()
                    && (write.getSequence() & Integer.MAX_VALUE) == header.baseSequence()
                    && RecordBatches.haveSameRecords(write.getBatch(), ByteBuffer.wrap(batch)),
            (original, isComplete) -> {
              leader.searchedProducerKeys.remove(producerKey);
              if (original != null) {
                callback.onComplete(ErrorCode.NONE, original.getBaseOffset());
              } else if (isComplete) {
                onAbsent.run();
              } else {
                callback.onComplete(ErrorCode.OVERLOADED, WriteCallback.UNKNOWN_OFFSET);
              }
            });
  }

  /**
   * Reports the offset of the write that {@code request} repeats, or refuses it if there is none.
   *
   * @param sequence the request's first sequence, which lies in the run of {@code state}
   */
  static void answerDuplicate(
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
          .answerDuplicate(request, state.lastBaseOffset(), onNoDigest);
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
