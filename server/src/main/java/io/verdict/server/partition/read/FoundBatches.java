package io.verdict.server.partition.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.AuditMessage.FindRecords;
import io.verdict.protocol.message.AuditMessage.FoundBatch;
import io.verdict.protocol.message.AuditMessage.FoundHeader;
import io.verdict.protocol.message.AuditMessage.FoundRecord;
import io.verdict.protocol.message.AuditMessage.FoundRecords;
import io.verdict.protocol.transaction.Limits;
import io.verdict.server.partition.batch.RecordCursor;
import io.verdict.server.partition.log.WriteEntry;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Collects one transaction's batches in a partition, up to the limits of {@link FindRecords}. */
final class FoundBatches {
  /** The heap that a record or a header takes beyond its encoded form. */
  private static final int OBJECT_OVERHEAD_BYTES = 100;

  /** Admits every native record without many headers. A compressed one can have 32 MiB. */
  private static final int MAX_SINGLE_RECORD_BYTES = 2 * Limits.MAX_RECORD_BYTES;

  private final boolean includesRecords;

  /** By write sequence, so that the copy of a deferred batch replaces it. */
  private final Map<Long, FoundBatch> batches = new LinkedHashMap<>();

  private long recordBytes;
  private boolean hasMoreBatches;

  FoundBatches(boolean includesRecords) {
    this.includesRecords = includesRecords;
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  void addWrite(WriteEntry write) {
    FoundBatch original = batches.get(write.getSequence());
    if (original == null && batches.size() >= FindRecords.MAX_BATCH_COUNT) {
      hasMoreBatches = true;
      return;
    }
    List<FoundRecord> records = original != null ? original.records() : readRecords(write);
    batches.put(
        write.getSequence(),
        new FoundBatch(write.getBaseOffset(), write.getRecordCount(), records));
  }

  /** Omits the records of the batches below {@code firstReadableOffset}. */
  FoundRecords createResponse(long requestId, long firstReadableOffset) {
    return new FoundRecords(
        requestId,
        ErrorCode.NONE,
        includesRecords,
        batches.values().stream()
            .map(
                batch ->
                    batch.baseOffset() >= firstReadableOffset
                        ? batch
                        : new FoundBatch(batch.baseOffset(), batch.recordCount(), List.of()))
            .toList(),
        hasMoreBatches);
  }

  private List<FoundRecord> readRecords(WriteEntry write) {
    if (!includesRecords || recordBytes >= FindRecords.MAX_RECORD_BYTES) {
      return List.of();
    }
    List<FoundRecord> records = new ArrayList<>();
    try (RecordCursor cursor = RecordCursor.openBatch(write.getBatch())) {
      while (recordBytes < FindRecords.MAX_RECORD_BYTES && cursor.readRecord()) {
        long sizeBytes =
            cursor.getEncodedRecord().readableBytes()
                + (1L + cursor.getHeaderCount()) * OBJECT_OVERHEAD_BYTES;
        recordBytes += sizeBytes;
        if (sizeBytes <= MAX_SINGLE_RECORD_BYTES) {
          records.add(copyRecord(cursor));
        }
      }
    }
    return records;
  }

  private static FoundRecord copyRecord(RecordCursor cursor) {
    List<FoundHeader> headers = new ArrayList<>();
    cursor.visitHeaders(
        (key, value) ->
            headers.add(new FoundHeader(key.toString(StandardCharsets.UTF_8), copyBytes(value))));
    return new FoundRecord(
        cursor.getTimestamp(), copyBytes(cursor.getKey()), copyBytes(cursor.getValue()), headers);
  }

  private static byte @Nullable [] copyBytes(@Nullable ByteBuf bytes) {
    return bytes == null ? null : ByteBufUtil.getBytes(bytes);
  }
}
