package io.verdict.server.partition.batch;

import com.google.common.primitives.Bytes;
import io.verdict.server.partition.BrokerFixture;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Builds batches that no stock client sends. */
public final class IrregularBatches {
  private IrregularBatches() {}

  /** Returns two records of one key; the second has {@code headerCount} empty headers. */
  static byte[] createWithHeaders(int headerCount, long timestamp) {
    Header[] headers = new Header[headerCount];
    Arrays.fill(headers, new RecordHeader("", null));
    byte[] key = {1};
    return BrokerFixture.toBytes(
        MemoryRecords.withRecords(
            Compression.NONE,
            new SimpleRecord(timestamp, key, key),
            new SimpleRecord(timestamp, key, key, headers)));
  }

  static byte[] getPayload(byte[] batch) {
    return Arrays.copyOfRange(batch, RecordBatches.RECORDS, batch.length);
  }

  static byte[] replacePayload(byte[] batch, CompressionType type, byte[]... parts) {
    byte[] result = Bytes.concat(Arrays.copyOf(batch, RecordBatches.RECORDS), Bytes.concat(parts));
    ByteBuffer.wrap(result)
        .putInt(RecordBatches.LENGTH, result.length - RecordBatches.LEADER_EPOCH)
        .putShort(RecordBatches.ATTRIBUTES, type.id);
    return updateChecksum(result);
  }

  static byte[] setProducer(byte[] batch, int epoch, int sequence) {
    ByteBuffer.wrap(batch)
        .putLong(RecordBatches.PRODUCER_ID, 7)
        .putShort(RecordBatches.PRODUCER_EPOCH, (short) epoch)
        .putInt(RecordBatches.BASE_SEQUENCE, sequence);
    return updateChecksum(batch);
  }

  public static byte[] updateChecksum(byte[] batch) {
    ByteBuffer.wrap(batch).putInt(RecordBatches.CRC, RecordBatches.computeChecksum(batch));
    return batch;
  }

  static byte[] compressGzip(byte[] bytes, int fromIndex, int toIndex) {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(compressed)) {
      output.write(bytes, fromIndex, toIndex - fromIndex);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return compressed.toByteArray();
  }
}
