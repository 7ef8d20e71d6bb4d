package io.verdict.server.kafka.group.offsets;

import com.google.common.collect.Lists;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.kafka.group.membership.SessionTracker;
import io.verdict.server.kafka.group.offsets.OffsetsBudget.EncodedRecord;
import io.verdict.server.partition.batch.RecordBatches;
import io.verdict.server.partition.log.KeyedRecords.KeyedRecord;
import io.verdict.server.partition.log.KeyedRecords.Size;
import io.verdict.server.partition.log.KeyedRecords.UnstableBatch;
import io.verdict.server.partition.write.KeyedLog;
import io.verdict.server.partition.write.WriteCallback;
import io.verdict.server.runtime.MemoryBudget;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.jspecify.annotations.Nullable;

/** Encodes, appends and replays the records of one coordinator, and tracks their commit. */
public final class OffsetsLog {
  /** Leaves room for the framing of the records within the limit on a batch. */
  private static final int MAX_ATOMIC_BYTES = 6 << 20;

  private static final int RECORD_OVERHEAD_BYTES = 32;
  private static final int RECORDS_PER_NON_ATOMIC_BATCH = 1_000;
  private static final int MAX_WAITER_COUNT = 20_000;
  private static final GroupCoordinatorRecordSerde SERDE = new GroupCoordinatorRecordSerde();

  private final KeyedLog log;
  private final OffsetsBudget budget;
  private final Runnable onFailure;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long appendedBatchCount;
  private long committedBatchCount;
  private boolean isClosed;

  /** Receives a record, and its transaction if that is still open. */
  @FunctionalInterface
  public interface RecordVisitor {
    void visitRecord(
        long offset, @Nullable TransactionId openTransactionId, CoordinatorRecord record);
  }

  private record Waiter(long batchCount, Runnable onCommit, Runnable onClose) {}

  /** Calls {@code onFailure}, which must close this log, when an append is refused or lost. */
  public OffsetsLog(
      KeyedLog log, LongSupplier heapLimit, MemoryBudget nodeBudget, Runnable onFailure) {
    this.log = log;
    this.budget = new OffsetsBudget(log, heapLimit, nodeBudget);
    this.onFailure = onFailure;
  }

  public long getNextOffset() {
    return log.getNextOffset();
  }

  public boolean isBacklogged() {
    return waiters.size() >= MAX_WAITER_COUNT;
  }

  /** Visits, in offset order, the latest record of each key and then the unstable ones. */
  public void replayRecords(RecordVisitor visitor, SessionTracker sessions) {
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

  private void replayRecord(
      long offset,
      @Nullable TransactionId openTransactionId,
      byte[] key,
      byte @Nullable [] value,
      RecordVisitor visitor,
      SessionTracker sessions) {
    if (Arrays.equals(key, SessionTracker.getRecordKey())) {
      sessions.restoreCheckpoint(Objects.requireNonNull(value));
    } else {
      CoordinatorRecord record =
          SERDE.deserialize(ByteBuffer.wrap(key), value == null ? null : ByteBuffer.wrap(value));
      budget.trackRecord(new EncodedRecord(record, key, value));
      visitor.visitRecord(offset, openTransactionId, record);
    }
  }

  public void appendCheckpoint(byte[] checkpoint, long timestampMillis) {
    SimpleRecord record =
        new SimpleRecord(Math.max(0, timestampMillis), SessionTracker.getRecordKey(), checkpoint);
    appendBatch(Utils.toArray(MemoryRecords.withRecords(Compression.NONE, record).buffer()), null);
  }

  /**
   * Returns one batch if {@code isAtomic}, and none without records. The caller must append them.
   *
   * @throws ApiException if the records exceed a size limit, or change offsets in a fenced cluster
   */
  public List<byte[]> encodeBatches(
      List<CoordinatorRecord> records, boolean isAtomic, long timestampMillis) {
    List<EncodedRecord> encoded = new ArrayList<>();
    List<byte[]> batches = new ArrayList<>();
    for (List<CoordinatorRecord> part :
        Lists.partition(records, isAtomic ? Integer.MAX_VALUE : RECORDS_PER_NON_ATOMIC_BATCH)) {
      List<EncodedRecord> encodedPart = encodeRecords(part);
      encoded.addAll(encodedPart);
      batches.add(encodeBatch(encodedPart, timestampMillis));
    }
    if (batches.stream().anyMatch(log::isRefusedByFence)) {
      // Clients retry this error without leaving their coordinator, so their polls continue.
      throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception(
          "The cluster is fenced, because a standby has replaced it");
    }
    budget.admitRecords(encoded);
    encoded.forEach(budget::trackRecord);
    return batches;
  }

  /** Throws as {@link #encodeBatches} would for a small offset with {@code key}. */
  public void admitOffset(OffsetCommitKey key) {
    CoordinatorRecord record =
        CoordinatorRecord.record(key, new ApiMessageAndVersion(new OffsetCommitValue(), (short) 0));
    budget.admitRecords(
        List.of(
            new EncodedRecord(
                record, SERDE.serializeKey(record), new byte[OffsetsBudget.SMALL_OFFSET_BYTES])));
  }

  private static List<EncodedRecord> encodeRecords(List<CoordinatorRecord> records) {
    List<EncodedRecord> encoded = new ArrayList<>();
    long sizeBytes = 0;
    for (CoordinatorRecord record : records) {
      EncodedRecord next =
          new EncodedRecord(record, SERDE.serializeKey(record), SERDE.serializeValue(record));
      sizeBytes += RECORD_OVERHEAD_BYTES + next.getSizeBytes();
      if (sizeBytes > MAX_ATOMIC_BYTES) {
        throw Errors.INVALID_COMMIT_OFFSET_SIZE.exception(
            "The change exceeds " + MAX_ATOMIC_BYTES + " bytes");
      }
      encoded.add(next);
    }
    return encoded;
  }

  private static byte[] encodeBatch(List<EncodedRecord> records, long timestampMillis) {
    SimpleRecord[] elements =
        records.stream()
            .map(
                record ->
                    new SimpleRecord(Math.max(0, timestampMillis), record.key(), record.value()))
            .toArray(SimpleRecord[]::new);
    return Utils.toArray(MemoryRecords.withRecords(Compression.NONE, elements).buffer());
  }

  public void appendBatch(byte[] batch, @Nullable OffsetTransaction transaction) {
    if (!isClosed) {
      appendedBatchCount++;
      Size size = new Size(RecordBatches.getRecordCount(batch), batch.length);
      budget.reserveBatch(size);
      WriteCallback callback =
          (error, baseOffset) -> {
            budget.releaseBatch(size);
            completeAppend(error);
          };
      if (transaction == null) {
        log.appendBatch(batch, null, 0, callback);
      } else if (transaction.watchesProducer()) {
        log.appendNativeBatch(batch, transaction.id(), transaction.timeoutMillis(), callback);
      } else {
        log.appendBatch(batch, transaction.id(), transaction.timeoutMillis(), callback);
      }
    }
  }

  /**
   * Runs {@code onCommit} when all batches appended so far are committed, or else {@code onClose}.
   */
  public void awaitCommit(Runnable onCommit, Runnable onClose) {
    if (isClosed) {
      onClose.run();
    } else if (committedBatchCount == appendedBatchCount && waiters.isEmpty()) {
      onCommit.run();
    } else {
      waiters.add(new Waiter(appendedBatchCount, onCommit, onClose));
    }
  }

  public void close() {
    isClosed = true;
    budget.close();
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
