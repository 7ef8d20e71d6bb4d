package io.verdict.server.partition.batch;

import static io.verdict.server.partition.batch.RecordBatches.checkFormat;

import com.google.errorprone.annotations.MustBeClosed;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the records of a batch. Admission and all readers use it, so whatever was stored
 * can be read. Kafka's decoder would allocate over 100 bytes for each header of 2 bytes.
 *
 * <p>The thread that opens a cursor must close it in the same call, and must not keep its buffers.
 */
public final class RecordCursor implements AutoCloseable {
  private final SegmentInput records;
  private final DecompressionPermit permit;
  private final long baseOffset;
  private final long baseTimestamp;
  private int remainingCount;
  private int recordPosition;
  private int contentPosition;
  private int keyEndPosition;
  private int valueEndPosition;
  private int headersPosition;
  private long timestamp;
  private int offsetDelta;
  private int headerCount;
  private int keyLength;
  private int valueLength;

  /** Takes a batch, and its {@code records} after decompression. */
  RecordCursor(ByteBuffer batch, SegmentInput records, DecompressionPermit permit) {
    this.records = records;
    this.permit = permit;
    baseOffset = batch.getLong(RecordBatches.BASE_OFFSET);
    baseTimestamp = batch.getLong(RecordBatches.BASE_TIMESTAMP);
    remainingCount = batch.getInt(RecordBatches.RECORD_COUNT);
  }

  /** Opens a batch that any release has admitted or compacted, so it applies no limit. */
  @MustBeClosed
  public static RecordCursor openBatch(ByteBuffer batch) {
    DecompressionPermit permit = new DecompressionPermit();
    try {
      return new RecordCursor(
          batch, new SegmentInput(BatchCompression.decompressStoredBatch(batch, permit)), permit);
    } catch (IOException e) {
      permit.close();
      throw new UncheckedIOException(e);
    } catch (RuntimeException e) {
      permit.close();
      throw e;
    }
  }

  @Override
  public void close() {
    permit.close();
  }

  /**
   * Moves to the next record, or returns false after the last.
   *
   * @throws RuntimeException if the record is malformed
   */
  public boolean readRecord() {
    if (remainingCount == 0) {
      checkFormat(records.available() == 0, "bytes follow the last record");
      return false;
    }
    remainingCount--;
    recordPosition = records.getPosition();
    int length = records.readVarint();
    long endPosition = (long) records.getPosition() + length;
    checkFormat(records.read() == 0, "record attributes are not 0");
    timestamp = baseTimestamp + records.readVarlong();
    offsetDelta = records.readVarint();
    contentPosition = records.getPosition();
    keyLength = skipField(-1);
    keyEndPosition = records.getPosition();
    valueLength = skipField(-1);
    valueEndPosition = records.getPosition();
    headerCount = records.readVarint();
    checkFormat(headerCount >= 0, "header count is negative");
    headersPosition = records.getPosition();
    for (int index = 0; index < headerCount; index++) {
      skipField(0); // Header key, which is never null.
      skipField(-1); // Header value.
    }
    checkFormat(records.getPosition() == endPosition, "record length does not match its fields");
    return true;
  }

  public int getOffsetDelta() {
    return offsetDelta;
  }

  public long getOffset() {
    return baseOffset + offsetDelta;
  }

  public long getTimestamp() {
    return timestamp;
  }

  public int getHeaderCount() {
    return headerCount;
  }

  public boolean hasKey() {
    return keyLength >= 0;
  }

  public boolean hasValue() {
    return valueLength >= 0;
  }

  public @Nullable ByteBuf getKey() {
    return records.sliceField(keyEndPosition, keyLength);
  }

  public @Nullable ByteBuf getValue() {
    return records.sliceField(valueEndPosition, valueLength);
  }

  public void visitHeaders(BiConsumer<ByteBuf, @Nullable ByteBuf> visitor) {
    SegmentInput headers = new SegmentInput(records.sliceFrom(headersPosition));
    while (headers.available() > 0) {
      visitor.accept(Objects.requireNonNull(readField(headers)), readField(headers));
    }
  }

  /** Returns the encoded key, value and headers. */
  ByteBuf getEncodedContent() {
    return records.sliceFrom(contentPosition);
  }

  /** The result is valid in any batch with the same base offset and base timestamp. */
  public ByteBuf getEncodedRecord() {
    return records.sliceFrom(recordPosition);
  }

  private int skipField(int minLength) {
    int length = records.readVarint();
    checkFormat(
        length >= minLength && length <= records.available(), "field length is out of range");
    records.skipBytes(Math.max(length, 0));
    return length;
  }

  private static @Nullable ByteBuf readField(SegmentInput input) {
    int length = input.readVarint();
    input.skipBytes(Math.max(length, 0));
    return input.sliceField(input.getPosition(), length);
  }
}
