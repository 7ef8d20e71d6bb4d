package io.verdict.server.group;

import com.google.common.collect.Lists;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.broker.KeyedLog;
import io.verdict.server.broker.KeyedRecords.KeyedRecord;
import io.verdict.server.broker.KeyedRecords.UnstableBatch;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.jspecify.annotations.Nullable;

/** Encodes, appends and replays the records of one coordinator, and tracks their commit. */
final class OffsetsLog {
  /** The latest records are on the heap of every replica, and in each of its snapshots. */
  private static final long MAX_STATE_BYTES = 32 << 20;

  /** Leaves room for the framing of the records within the limit on a batch. */
  private static final int MAX_ATOMIC_BYTES = 6 << 20;

  private static final int RECORD_OVERHEAD_BYTES = 32;
  private static final int RECORDS_PER_NON_ATOMIC_BATCH = 1_000;
  private static final int MAX_WAITER_COUNT = 20_000;
  private static final GroupCoordinatorRecordSerde SERDE = new GroupCoordinatorRecordSerde();

  private final KeyedLog log;
  private final Runnable onFailure;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long appendedBatchCount;
  private long committedBatchCount;
  private boolean isClosed;

  /** Receives a record, and its transaction if that is still open. */
  @FunctionalInterface
  interface RecordVisitor {
    void visitRecord(
        long offset, @Nullable TransactionId openTransactionId, CoordinatorRecord record);
  }

  private record Waiter(long batchCount, Runnable onCommit, Runnable onClose) {}

  /** Calls {@code onFailure}, which must close this log, when an append is refused or lost. */
  OffsetsLog(KeyedLog log, Runnable onFailure) {
    this.log = log;
    this.onFailure = onFailure;
  }

  long getNextOffset() {
    return log.getNextOffset();
  }

  boolean isBacklogged() {
    return waiters.size() >= MAX_WAITER_COUNT;
  }

  /** Visits, in offset order, the latest record of each key and then the unstable ones. */
  void replayRecords(RecordVisitor visitor, SessionTracker sessions) {
    for (KeyedRecord record : log.listRecords()) {
      replayRecord(record.offset(), null, record.key(), record.value(), visitor, sessions);
    }
    for (UnstableBatch batch : log.listUnstableBatches()) {
      for (var record : MemoryRecords.readableRecords(batch.batch()).records()) {
        replayRecord(
            record.offset(),
            batch.openTransactionId(),
            Utils.toArray(record.key()),
            Utils.toNullableArray(record.value()),
            visitor,
            sessions);
      }
    }
  }

  private static void replayRecord(
      long offset,
      @Nullable TransactionId openTransactionId,
      byte[] key,
      byte @Nullable [] value,
      RecordVisitor visitor,
      SessionTracker sessions) {
    if (Arrays.equals(key, SessionTracker.RECORD_KEY)) {
      sessions.restoreCheckpoint(Objects.requireNonNull(value));
    } else {
      visitor.visitRecord(
          offset,
          openTransactionId,
          SERDE.deserialize(ByteBuffer.wrap(key), value == null ? null : ByteBuffer.wrap(value)));
    }
  }

  void appendCheckpoint(byte[] checkpoint, long timestampMillis) {
    SimpleRecord record =
        new SimpleRecord(Math.max(0, timestampMillis), SessionTracker.RECORD_KEY, checkpoint);
    appendBatch(
        Utils.toArray(MemoryRecords.withRecords(Compression.NONE, record).buffer()), null, 0);
  }

  /**
   * Returns one batch if {@code isAtomic}, and none without records.
   *
   * @throws ApiException if the records exceed a size limit
   */
  List<byte[]> encodeBatches(
      List<CoordinatorRecord> records, boolean isAtomic, long timestampMillis) {
    return Lists.partition(records, isAtomic ? Integer.MAX_VALUE : RECORDS_PER_NON_ATOMIC_BATCH)
        .stream()
        .map(part -> encodeBatch(part, timestampMillis))
        .toList();
  }

  private byte[] encodeBatch(List<CoordinatorRecord> records, long timestampMillis) {
    List<SimpleRecord> encoded = new ArrayList<>();
    long sizeBytes = 0;
    for (CoordinatorRecord record : records) {
      byte[] key = SERDE.serializeKey(record);
      byte[] value = SERDE.serializeValue(record);
      sizeBytes += RECORD_OVERHEAD_BYTES + key.length + (value == null ? 0 : value.length);
      if (sizeBytes > MAX_ATOMIC_BYTES) {
        throw Errors.INVALID_COMMIT_OFFSET_SIZE.exception(
            "The change exceeds " + MAX_ATOMIC_BYTES + " bytes");
      }
      if (value != null && log.getSizeBytes() >= MAX_STATE_BYTES && !log.containsKey(key)) {
        throw Errors.POLICY_VIOLATION.exception(
            "The groups and offsets in this partition of %s exceed %d bytes; delete unused groups"
                .formatted(OffsetsTopic.NAME, MAX_STATE_BYTES));
      }
      encoded.add(new SimpleRecord(Math.max(0, timestampMillis), key, value));
    }
    return Utils.toArray(
        MemoryRecords.withRecords(Compression.NONE, encoded.toArray(SimpleRecord[]::new)).buffer());
  }

  void appendBatch(byte[] batch, @Nullable TransactionId transactionId, int timeoutMillis) {
    if (!isClosed) {
      appendedBatchCount++;
      log.appendBatch(
          batch, transactionId, timeoutMillis, (error, baseOffset) -> completeAppend(error));
    }
  }

  /**
   * Runs {@code onCommit} when all batches appended so far are committed, or else {@code onClose}.
   */
  void awaitCommit(Runnable onCommit, Runnable onClose) {
    if (isClosed) {
      onClose.run();
    } else if (committedBatchCount == appendedBatchCount && waiters.isEmpty()) {
      onCommit.run();
    } else {
      waiters.add(new Waiter(appendedBatchCount, onCommit, onClose));
    }
  }

  void close() {
    isClosed = true;
    while (!waiters.isEmpty()) {
      waiters.removeFirst().onClose().run();
    }
  }

  private void completeAppend(ErrorCode error) {
    if (error != ErrorCode.NONE) {
      onFailure.run();
      return;
    }
    committedBatchCount++;
    while (!waiters.isEmpty() && waiters.getFirst().batchCount() <= committedBatchCount) {
      waiters.removeFirst().onCommit().run();
    }
  }
}
