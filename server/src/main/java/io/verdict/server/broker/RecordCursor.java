package io.verdict.server.broker;

import static io.verdict.server.broker.RecordBatches.checkFormat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the records of a batch. Admission and all readers use it, so whatever was stored
 * can be read. Kafka's decoder would allocate over 100 bytes for each header of 2 bytes.
 */
final class RecordCursor {
  private final ByteBuffer records;
  private final long baseOffset;
  private final long baseTimestamp;
  private int remainingCount;
  private int recordPosition;
  private int keyPosition;
  private int valuePosition;
  private int headersPosition;
  private long timestamp;
  private int offsetDelta;
  private int headerCount;
  private boolean hasKey;
  private boolean hasValue;

  /** Takes a batch, and its {@code records} after decompression. */
  RecordCursor(ByteBuffer batch, ByteBuffer records) {
    this.records = records;
    baseOffset = batch.getLong(RecordBatches.BASE_OFFSET);
    baseTimestamp = batch.getLong(RecordBatches.BASE_TIMESTAMP);
    remainingCount = batch.getInt(RecordBatches.RECORD_COUNT);
  }

  /** Opens a batch that any release has admitted or compacted, so it applies no limit. */
  static RecordCursor openBatch(ByteBuffer batch) {
    try {
      return new RecordCursor(batch, BatchCompression.decompressStoredBatch(batch));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Moves to the next record, or returns false after the last.
   *
   * @throws RuntimeException if the record is malformed
   */
  boolean readRecord() {
    if (remainingCount == 0) {
      checkFormat(!records.hasRemaining(), "bytes follow the last record");
      return false;
    }
    remainingCount--;
    recordPosition = records.position();
    int length = ByteUtils.readVarint(records);
    long endPosition = (long) records.position() + length;
    checkFormat(records.get() == 0, "record attributes are not 0");
    timestamp = baseTimestamp + ByteUtils.readVarlong(records);
    offsetDelta = ByteUtils.readVarint(records);
    keyPosition = records.position();
    hasKey = skipField(-1) >= 0;
    valuePosition = records.position();
    hasValue = skipField(-1) >= 0;
    headerCount = ByteUtils.readVarint(records);
    checkFormat(headerCount >= 0, "header count is negative");
    headersPosition = records.position();
    for (int index = 0; index < headerCount; index++) {
      skipField(0); // Header key, which is never null.
      skipField(-1); // Header value.
    }
    checkFormat(records.position() == endPosition, "record length does not match its fields");
    return true;
  }

  int getOffsetDelta() {
    return offsetDelta;
  }

  long getOffset() {
    return baseOffset + offsetDelta;
  }

  long getTimestamp() {
    return timestamp;
  }

  int getHeaderCount() {
    return headerCount;
  }

  boolean hasKey() {
    return hasKey;
  }

  boolean hasValue() {
    return hasValue;
  }

  @Nullable ByteBuffer getKey() {
    return readField(sliceFrom(keyPosition));
  }

  @Nullable ByteBuffer getValue() {
    return readField(sliceFrom(valuePosition));
  }

  void visitHeaders(BiConsumer<ByteBuffer, @Nullable ByteBuffer> visitor) {
    ByteBuffer headers = sliceFrom(headersPosition);
    while (headers.hasRemaining()) {
      visitor.accept(Objects.requireNonNull(readField(headers)), readField(headers));
    }
  }

  /** Returns the encoded key, value and headers. */
  ByteBuffer getEncodedContent() {
    return sliceFrom(keyPosition);
  }

  /** The result is valid in any batch with the same base offset and base timestamp. */
  ByteBuffer getEncodedRecord() {
    return sliceFrom(recordPosition);
  }

  private ByteBuffer sliceFrom(int position) {
    return records.slice(position, records.position() - position);
  }

  private int skipField(int minLength) {
    int length = ByteUtils.readVarint(records);
    checkFormat(
        length >= minLength && length <= records.remaining(), "field length is out of range");
    records.position(records.position() + Math.max(length, 0));
    return length;
  }

  private static @Nullable ByteBuffer readField(ByteBuffer input) {
    return Utils.readBytes(input, ByteUtils.readVarint(input));
  }
}
