package io.verdict.server.partition.batch;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** The layout and validation of Kafka's v2 record batch. */
public final class RecordBatches {
  public static final String CHECKSUM_MISMATCH = "Batch does not match its checksum";

  public static final String MISSING_KEY = "A record in a compacted topic must have a key";

  public static final int BASE_OFFSET = 0;
  public static final int LENGTH = 8;
  public static final int LEADER_EPOCH = 12;
  static final int MAGIC = 16;
  public static final int CRC = 17;
  public static final int ATTRIBUTES = 21;
  static final int LAST_OFFSET_DELTA = 23;
  static final int BASE_TIMESTAMP = 27;
  public static final int MAX_TIMESTAMP = 35;
  public static final int PRODUCER_ID = 43;
  public static final int PRODUCER_EPOCH = 51;
  public static final int BASE_SEQUENCE = 53;
  public static final int RECORD_COUNT = 57;
  public static final int RECORDS = 61;

  /** Bounds the time that one compressed batch takes on an event loop, and on every consumer. */
  static final int MAX_DECOMPRESSED_BYTES = 32 << 20;

  static final int COMPRESSION_MASK = 0x07;

  /** librdkafka parses no more. */
  private static final int MAX_HEADERS_PER_RECORD = 100_000;

  private static final int TRANSACTIONAL_FLAG = 0x10;

  // Unlike a ByteBuffer, these allocate nothing.
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private RecordBatches() {}

  public static int getRecordCount(byte[] batch) {
    return (int) INTS.get(batch, RECORD_COUNT);
  }

  public static long getProducerId(byte[] batch) {
    return (long) LONGS.get(batch, PRODUCER_ID);
  }

  public static short getProducerEpoch(byte[] batch) {
    return ByteBuffer.wrap(batch).getShort(PRODUCER_EPOCH);
  }

  /** Returns whether {@code batch} has a whole header with the transactional flag. */
  public static boolean isTransactional(byte[] batch) {
    // The flag is in the low byte of the big-endian attributes.
    return batch.length >= RECORDS && (batch[ATTRIBUTES + 1] & TRANSACTIONAL_FLAG) != 0;
  }

  /**
   * Checks that {@code batch} is exactly one data batch that every consumer can parse. Corrects its
   * maximum timestamp in place, because some producers do not set it.
   *
   * @return a description of the first defect, or null if there is none
   */
  public static @Nullable String validateBatch(byte[] batch) {
    if (batch.length < RECORDS) {
      return "Batch of " + batch.length + " bytes is shorter than its header";
    }
    ByteBuffer buffer = ByteBuffer.wrap(batch);
    if (batch[MAGIC] != 2) {
      return "Batch has magic=" + batch[MAGIC] + ", expected 2";
    }
    if (buffer.getInt(LENGTH) != batch.length - LEADER_EPOCH) {
      return "Batch has length="
          + buffer.getInt(LENGTH)
          + ", expected "
          + (batch.length - LEADER_EPOCH);
    }
    if (buffer.getInt(CRC) != computeChecksum(batch)) {
      return CHECKSUM_MISMATCH;
    }
    int attributes = buffer.getShort(ATTRIBUTES);
    if ((attributes & ~(COMPRESSION_MASK | TRANSACTIONAL_FLAG)) != 0) {
      return "Batch has attributes=" + attributes + ", with flags that a producer must not set";
    }
    int recordCount = buffer.getInt(RECORD_COUNT);
    if (recordCount < 1 || buffer.getInt(LAST_OFFSET_DELTA) != recordCount - 1) {
      return "Batch has recordCount="
          + recordCount
          + " and lastOffsetDelta="
          + buffer.getInt(LAST_OFFSET_DELTA);
    }
    long producerId = buffer.getLong(PRODUCER_ID);
    short epoch = buffer.getShort(PRODUCER_EPOCH);
    int sequence = buffer.getInt(BASE_SEQUENCE);
    if ((producerId != RecordBatch.NO_PRODUCER_ID || (attributes & TRANSACTIONAL_FLAG) != 0)
        && (producerId < 0 || epoch < 0 || sequence < 0)) {
      return "Batch has producerId=%d, producerEpoch=%d and baseSequence=%d; none may be negative"
          .formatted(producerId, epoch, sequence);
    }
    long maxTimestamp;
    try (DecompressionPermit permit = new DecompressionPermit()) {
      maxTimestamp =
          validateRecords(
              new RecordCursor(
                  buffer,
                  (attributes & COMPRESSION_MASK) == 0
                      ? new SegmentInput(batch, RECORDS)
                      : new SegmentInput(BatchCompression.decompressNewBatch(buffer, permit)),
                  permit));
    } catch (IOException | RuntimeException e) {
      // The decompressors report malformed input with many unchecked exception types.
      return "Batch has malformed records: " + e;
    }
    if (buffer.getLong(MAX_TIMESTAMP) != maxTimestamp) {
      buffer.putLong(MAX_TIMESTAMP, maxTimestamp).putInt(CRC, computeChecksum(batch));
    }
    return null;
  }

  /**
   * Returns whether two valid batches have the same keys, values and headers. Timestamps may
   * differ, because kafkajs assigns new ones to a retry.
   */
  public static boolean haveSameRecords(ByteBuffer first, ByteBuffer second) {
    if (first.getInt(RECORD_COUNT) != second.getInt(RECORD_COUNT)) {
      return false;
    }
    if (sliceChecksummedBytes(first).equals(sliceChecksummedBytes(second))) {
      return true;
    }
    try (RecordCursor firstRecords = RecordCursor.openBatch(first);
        RecordCursor secondRecords = RecordCursor.openBatch(second)) {
      while (firstRecords.readRecord() && secondRecords.readRecord()) {
        if (!firstRecords.getEncodedContent().equals(secondRecords.getEncodedContent())) {
          return false;
        }
      }
    }
    return true;
  }

  public static RecordBatch wrapBatch(byte[] batch) {
    return MemoryRecords.readableRecords(ByteBuffer.wrap(batch)).firstBatch();
  }

  /** Passes {@code visitor} a cursor at each record of a valid batch. */
  public static void visitRecords(byte[] batch, Consumer<RecordCursor> visitor) {
    try (RecordCursor records = RecordCursor.openBatch(ByteBuffer.wrap(batch))) {
      while (records.readRecord()) {
        visitor.accept(records);
      }
    }
  }

  /** Returns a closed cursor at the first record of a valid batch that meets {@code condition}. */
  public static @Nullable RecordCursor findRecord(
      ByteBuffer batch, Predicate<RecordCursor> condition) {
    try (RecordCursor records = RecordCursor.openBatch(batch)) {
      while (records.readRecord()) {
        if (condition.test(records)) {
          return records;
        }
      }
    }
    return null;
  }

  /** Requires a valid batch. */
  public static boolean hasRecordWithoutKey(byte[] batch) {
    return findRecord(ByteBuffer.wrap(batch), record -> !record.hasKey()) != null;
  }

  private static ByteBuffer sliceChecksummedBytes(ByteBuffer batch) {
    return batch.slice(ATTRIBUTES, batch.limit() - ATTRIBUTES);
  }

  public static int computeChecksum(byte[] batch) {
    CRC32C checksum = new CRC32C();
    checksum.update(batch, ATTRIBUTES, batch.length - ATTRIBUTES);
    return (int) checksum.getValue();
  }

  /** Returns the maximum timestamp. */
  private static long validateRecords(RecordCursor records) {
    long maxTimestamp = -1;
    for (int index = 0; records.readRecord(); index++) {
      checkFormat(records.getTimestamp() >= -1, "timestamp is negative");
      checkFormat(records.getOffsetDelta() == index, "offset deltas are not consecutive");
      checkFormat(
          records.getHeaderCount() <= MAX_HEADERS_PER_RECORD,
          "record has more than " + MAX_HEADERS_PER_RECORD + " headers");
      maxTimestamp = Math.max(maxTimestamp, records.getTimestamp());
    }
    return maxTimestamp;
  }

  static void checkFormat(boolean condition, String defect) {
    if (!condition) {
      throw new IllegalArgumentException(defect);
    }
  }
}
