package io.verdict.server.broker;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** The layout and validation of Kafka's v2 record batch. */
public final class RecordBatches {
  public static final String CHECKSUM_MISMATCH = "Batch does not match its checksum";

  public static final String MISSING_KEY = "A record in a compacted topic must have a key";

  static final int BASE_OFFSET = 0;
  static final int LENGTH = 8;
  static final int LEADER_EPOCH = 12;
  static final int MAGIC = 16;
  static final int CRC = 17;
  static final int ATTRIBUTES = 21;
  static final int LAST_OFFSET_DELTA = 23;
  static final int BASE_TIMESTAMP = 27;
  static final int MAX_TIMESTAMP = 35;
  static final int PRODUCER_ID = 43;
  static final int PRODUCER_EPOCH = 51;
  static final int BASE_SEQUENCE = 53;
  static final int RECORD_COUNT = 57;
  static final int RECORDS = 61;

  /** Bounds the time that one compressed batch takes on an event loop, and on every consumer. */
  static final int MAX_DECOMPRESSED_BYTES = 32 << 20;

  private static final long SNAPPY_MAGIC = 0x82534e4150505900L;
  private static final int SNAPPY_HEADER_BYTES = 16;
  private static final int COMPRESSION_MASK = 0x07;
  private static final int TRANSACTIONAL_FLAG = 0x10;

  private RecordBatches() {}

  static int getRecordCount(byte[] batch) {
    return ByteBuffer.wrap(batch).getInt(RECORD_COUNT);
  }

  public static long getProducerId(byte[] batch) {
    return ByteBuffer.wrap(batch).getLong(PRODUCER_ID);
  }

  public static short getProducerEpoch(byte[] batch) {
    return ByteBuffer.wrap(batch).getShort(PRODUCER_EPOCH);
  }

  /** Returns whether {@code batch} has a whole header with the transactional flag. */
  public static boolean isTransactional(byte[] batch) {
    return batch.length >= RECORDS
        && (ByteBuffer.wrap(batch).getShort(ATTRIBUTES) & TRANSACTIONAL_FLAG) != 0;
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
    long maxTimestamp;
    try {
      ByteBuffer records =
          decompressRecords(buffer.slice(RECORDS, batch.length - RECORDS), attributes);
      maxTimestamp = validateRecords(records, recordCount, buffer.getLong(BASE_TIMESTAMP));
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
  static boolean haveSameRecords(ByteBuffer first, ByteBuffer second) {
    return first.getInt(RECORD_COUNT) == second.getInt(RECORD_COUNT)
        && (sliceChecksummedBytes(first).equals(sliceChecksummedBytes(second))
            || Iterables.elementsEqual(listContents(first), listContents(second)));
  }

  static RecordBatch wrapBatch(byte[] batch) {
    return MemoryRecords.readableRecords(ByteBuffer.wrap(batch)).firstBatch();
  }

  /** Decodes the records of a valid batch one at a time. */
  static void visitRecords(byte[] batch, Consumer<Record> visitor) {
    try (var records = wrapBatch(batch).streamingIterator(BufferSupplier.NO_CACHING)) {
      records.forEachRemaining(visitor);
    }
  }

  /** Requires a valid batch. */
  public static boolean hasRecordWithoutKey(byte[] batch) {
    try (var records = wrapBatch(batch).streamingIterator(BufferSupplier.NO_CACHING)) {
      return !Iterators.all(records, Record::hasKey);
    }
  }

  private static ByteBuffer sliceChecksummedBytes(ByteBuffer batch) {
    return batch.slice(ATTRIBUTES, batch.limit() - ATTRIBUTES);
  }

  private static Iterable<SimpleRecord> listContents(ByteBuffer batch) {
    return Iterables.transform(
        MemoryRecords.readableRecords(batch).records(),
        record -> new SimpleRecord(0, record.key(), record.value(), record.headers()));
  }

  static int computeChecksum(byte[] batch) {
    CRC32C checksum = new CRC32C();
    checksum.update(batch, ATTRIBUTES, batch.length - ATTRIBUTES);
    return (int) checksum.getValue();
  }

  private static ByteBuffer decompressRecords(ByteBuffer records, int attributes)
      throws IOException {
    CompressionType type = CompressionType.forId(attributes & COMPRESSION_MASK);
    if (type == CompressionType.NONE) {
      return records;
    }
    if (type == CompressionType.SNAPPY) {
      validateSnappySizes(records.duplicate());
    }
    try (InputStream input =
        Compression.of(type).build().wrapForInput(records, (byte) 2, BufferSupplier.NO_CACHING)) {
      byte[] bytes = input.readNBytes(MAX_DECOMPRESSED_BYTES + 1);
      checkFormat(bytes.length <= MAX_DECOMPRESSED_BYTES, "decompressed size exceeds 32 MiB");
      return ByteBuffer.wrap(bytes);
    }
  }

  /**
   * The Snappy library allocates the sizes that its input declares, and throws an {@link Error} for
   * some. The input is one raw block, or a header and blocks with a length prefix.
   */
  private static void validateSnappySizes(ByteBuffer input) {
    if (input.remaining() < SNAPPY_HEADER_BYTES || input.getLong(0) != SNAPPY_MAGIC) {
      validateSnappyBlock(input);
      return;
    }
    input.position(SNAPPY_HEADER_BYTES);
    while (input.hasRemaining()) {
      int length = input.getInt();
      checkFormat(length > 0 && length <= input.remaining(), "Snappy block length is out of range");
      validateSnappyBlock(input.slice(input.position(), length));
      input.position(input.position() + length);
    }
  }

  private static void validateSnappyBlock(ByteBuffer block) {
    int size = ByteUtils.readUnsignedVarint(block);
    checkFormat(size >= 0 && size <= MAX_DECOMPRESSED_BYTES, "decompressed size exceeds 32 MiB");
  }

  /** Returns the maximum timestamp. */
  private static long validateRecords(ByteBuffer records, int recordCount, long baseTimestamp) {
    long maxTimestamp = -1;
    for (int index = 0; index < recordCount; index++) {
      int length = ByteUtils.readVarint(records);
      long endPosition = (long) records.position() + length;
      checkFormat(records.get() == 0, "record attributes are not 0");
      long timestamp = baseTimestamp + ByteUtils.readVarlong(records);
      checkFormat(timestamp >= -1, "timestamp is negative");
      maxTimestamp = Math.max(maxTimestamp, timestamp);
      checkFormat(ByteUtils.readVarint(records) == index, "offset deltas are not consecutive");
      skipField(records, -1); // Key.
      skipField(records, -1); // Value.
      int headerCount = ByteUtils.readVarint(records);
      checkFormat(headerCount >= 0, "header count is negative");
      for (int headerIndex = 0; headerIndex < headerCount; headerIndex++) {
        skipField(records, 0); // Header key, which is never null.
        skipField(records, -1); // Header value.
      }
      checkFormat(records.position() == endPosition, "record length does not match its fields");
    }
    checkFormat(!records.hasRemaining(), "bytes follow the last record");
    return maxTimestamp;
  }

  private static void skipField(ByteBuffer records, int minLength) {
    int length = ByteUtils.readVarint(records);
    checkFormat(
        length >= minLength && length <= records.remaining(), "field length is out of range");
    records.position(records.position() + Math.max(length, 0));
  }

  private static void checkFormat(boolean condition, String defect) {
    if (!condition) {
      throw new IllegalArgumentException(defect);
    }
  }
}
