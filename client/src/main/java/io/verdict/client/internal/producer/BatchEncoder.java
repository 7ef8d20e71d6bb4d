package io.verdict.client.internal.producer;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Encodes Kafka v2 record batches. Kafka's own builder is made for large batches; most of these
 * have one record, so they are written into one array of the exact size.
 */
public final class BatchEncoder {
  static final int HEADER_BYTES = 61;

  /** The length, attributes, timestamp delta and offset delta that precede a record's body. */
  static final int MAX_RECORD_PREFIX_BYTES = 5 + 1 + 10 + 5;

  private static final int LENGTH_END = 12;
  private static final int CRC_OFFSET = 17;
  private static final int CRC_END = 21;

  private final Compression compression;

  public BatchEncoder(String compressionType) {
    compression = Compression.of(compressionType.toLowerCase(Locale.ROOT)).build();
    // Loads the codec now: a missing native library must not fail on the event loop.
    compressRecords(new byte[HEADER_BYTES + 1]);
  }

  /** Encodes the records with the given indexes, in that order. */
  byte[] encodeBatch(List<SerializedRecord> records, int[] indexes) {
    long baseTimestamp = records.get(indexes[0]).timestamp();
    long maxTimestamp = baseTimestamp;
    int size = HEADER_BYTES;
    for (int offsetDelta = 0; offsetDelta < indexes.length; offsetDelta++) {
      SerializedRecord record = records.get(indexes[offsetDelta]);
      int length = getRecordLength(record, baseTimestamp, offsetDelta);
      size += ByteUtils.sizeOfVarint(length) + length;
      maxTimestamp = Math.max(maxTimestamp, record.timestamp());
    }

    ByteBuffer buffer = ByteBuffer.allocate(size).position(HEADER_BYTES);
    for (int offsetDelta = 0; offsetDelta < indexes.length; offsetDelta++) {
      SerializedRecord record = records.get(indexes[offsetDelta]);
      ByteUtils.writeVarint(getRecordLength(record, baseTimestamp, offsetDelta), buffer);
      buffer.put((byte) 0);
      ByteUtils.writeVarlong(record.timestamp() - baseTimestamp, buffer);
      ByteUtils.writeVarint(offsetDelta, buffer);
      buffer.put(record.body());
    }

    CompressionType type = CompressionType.NONE;
    if (compression.type() != CompressionType.NONE) {
      byte[] compressed = compressRecords(buffer.array());
      // Incompressible data stays as it is, so compression never takes a batch past its limit.
      if (compressed.length < size) {
        buffer = ByteBuffer.wrap(compressed);
        type = compression.type();
      }
    }

    byte[] batch = buffer.array();
    buffer
        .position(0)
        .putLong(0) // The broker assigns the base offset.
        .putInt(batch.length - LENGTH_END)
        .putInt(RecordBatch.NO_PARTITION_LEADER_EPOCH)
        .put(RecordBatch.MAGIC_VALUE_V2)
        .position(CRC_END)
        .putShort(type.id)
        .putInt(indexes.length - 1)
        .putLong(baseTimestamp)
        .putLong(maxTimestamp)
        .putLong(RecordBatch.NO_PRODUCER_ID)
        .putShort(RecordBatch.NO_PRODUCER_EPOCH)
        .putInt(RecordBatch.NO_SEQUENCE)
        .putInt(indexes.length);
    CRC32C checksum = new CRC32C();
    checksum.update(batch, CRC_END, batch.length - CRC_END);
    buffer.putInt(CRC_OFFSET, (int) checksum.getValue());
    return batch;
  }

  private static int getRecordLength(SerializedRecord record, long baseTimestamp, int offsetDelta) {
    return 1
        + ByteUtils.sizeOfVarlong(record.timestamp() - baseTimestamp)
        + ByteUtils.sizeOfVarint(offsetDelta)
        + record.body().length;
  }

  /** Returns space for the header, followed by the compressed remainder of {@code batch}. */
  private byte[] compressRecords(byte[] batch) {
    ByteBufferOutputStream output = new ByteBufferOutputStream(batch.length);
    output.position(HEADER_BYTES);
    try (OutputStream stream = compression.wrapForOutput(output, RecordBatch.MAGIC_VALUE_V2)) {
      stream.write(batch, HEADER_BYTES, batch.length - HEADER_BYTES);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return Arrays.copyOf(output.buffer().array(), output.position());
  }
}
