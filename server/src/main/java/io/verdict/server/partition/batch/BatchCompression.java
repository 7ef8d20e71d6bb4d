package io.verdict.server.partition.batch;

import static io.verdict.server.partition.batch.RecordBatches.MAX_DECOMPRESSED_BYTES;
import static io.verdict.server.partition.batch.RecordBatches.checkFormat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import net.jpountz.xxhash.StreamingXXHash32;
import net.jpountz.xxhash.XXHashFactory;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.compress.Lz4BlockOutputStream.FLG;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteBufferInputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** Decompresses the records of a batch. */
public final class BatchCompression {
  private static final long SNAPPY_MAGIC = 0x82534e4150505900L;
  private static final int SNAPPY_HEADER_BYTES = 16;

  /** Far below a G1 region: larger arrays waste part of one, or need contiguous free ones. */
  private static final int MAX_SEGMENT_BYTES = 32 << 10;

  private BatchCompression() {}

  public static Compression getCompression(ByteBuffer batch) {
    return Compression.of(getType(batch)).build();
  }

  static ByteBuf decompressStoredBatch(ByteBuffer batch, DecompressionPermit permit)
      throws IOException {
    CompressionType type = getType(batch);
    if (type == CompressionType.NONE) {
      return Unpooled.wrappedBuffer(slicePayload(batch));
    }
    if (type == CompressionType.SNAPPY) {
      permit.acquireForSize(validateSnappySizes(slicePayload(batch)));
    }
    try (InputStream input = openStream(batch)) {
      return readSegments(input, Integer.MAX_VALUE, permit);
    }
  }

  /**
   * Requires a compressed batch. Limits the size, and refuses the streams that Java decodes and
   * librdkafka does not.
   */
  static ByteBuf decompressNewBatch(ByteBuffer batch, DecompressionPermit permit)
      throws IOException {
    CompressionType type = getType(batch);
    ByteBuffer payload = slicePayload(batch);

    if (type == CompressionType.SNAPPY) {
      permit.acquireForSize(validateSnappySizes(payload));
    }
    try (InputStream input =
        type == CompressionType.GZIP ? new GzipStream(payload) : openStream(batch)) {
      ByteBuf content = readSegments(input, MAX_DECOMPRESSED_BYTES + 1, permit);
      checkFormat(
          content.readableBytes() <= MAX_DECOMPRESSED_BYTES, "decompressed size exceeds 32 MiB");
      if (input instanceof GzipStream gzip) {
        checkFormat(gzip.isSingleMember(), "gzip stream is not exactly one member");
      } else if (type == CompressionType.LZ4) {
        validateLz4Frame(payload.order(ByteOrder.LITTLE_ENDIAN), content);
      }
      return content;
    }
  }

  /** Reads up to {@code maxBytes} without a second copy. The result needs no release. */
  private static ByteBuf readSegments(InputStream input, int maxBytes, DecompressionPermit permit)
      throws IOException {
    List<ByteBuf> segments = new ArrayList<>();
    for (int totalBytes = 0; totalBytes < maxBytes; ) {
      permit.acquireForSize(totalBytes);
      int capacity = Math.min(Math.max(totalBytes, SegmentInput.WINDOW_BYTES), MAX_SEGMENT_BYTES);
      byte[] segment = new byte[Math.min(capacity, maxBytes - totalBytes)];
      int length = input.readNBytes(segment, 0, segment.length);
      segments.add(Unpooled.wrappedBuffer(segment, 0, length));
      if (length < segment.length) {
        break;
      }
      totalBytes += length;
    }
    return Unpooled.wrappedBuffer(segments.toArray(ByteBuf[]::new));
  }

  private static CompressionType getType(ByteBuffer batch) {
    return CompressionType.forId(
        batch.getShort(RecordBatches.ATTRIBUTES) & RecordBatches.COMPRESSION_MASK);
  }

  private static ByteBuffer slicePayload(ByteBuffer batch) {
    return batch.slice(RecordBatches.RECORDS, batch.limit() - RecordBatches.RECORDS);
  }

  private static InputStream openStream(ByteBuffer batch) {
    return getCompression(batch)
        .wrapForInput(slicePayload(batch), RecordBatch.MAGIC_VALUE_V2, BufferSupplier.NO_CACHING);
  }

  /** Checks the parts of {@code frame} that Kafka's decoder skipped to produce {@code content}. */
  private static void validateLz4Frame(ByteBuffer frame, ByteBuf content) {
    frame.getInt(); // Magic number.
    FLG flags = FLG.fromByte(frame.get());
    frame.get(); // Maximum block size.
    long contentSize = flags.isContentSizeSet() ? frame.getLong() : 0;
    checkFormat(
        contentSize == 0 || contentSize == content.readableBytes(), "LZ4 content size is wrong");
    frame.get(); // Header checksum.
    for (int header = frame.getInt(); header != 0; header = frame.getInt()) {
      // The sign bit marks an uncompressed block. A compressed one starts with a token byte.
      int length = header & Integer.MAX_VALUE;
      checkFormat(length > (header < 0 ? 0 : 1), "LZ4 block is empty");
      frame.position(frame.position() + length + (flags.isBlockChecksumSet() ? Integer.BYTES : 0));
    }
    checkFormat(
        !flags.isContentChecksumSet() || frame.getInt() == computeLz4Checksum(content),
        "LZ4 content checksum is wrong");
    checkFormat(!frame.hasRemaining(), "bytes follow the LZ4 frame");
  }

  private static int computeLz4Checksum(ByteBuf content) {
    try (StreamingXXHash32 hash = XXHashFactory.safeInstance().newStreamingHash32(0)) {
      for (ByteBuffer segment : content.nioBuffers()) {
        hash.update(
            segment.array(), segment.arrayOffset() + segment.position(), segment.remaining());
      }
      return hash.getValue();
    }
  }

  /**
   * The Snappy library allocates the sizes that its input declares, and throws an {@link Error} for
   * some. The input is one raw block, or a header and blocks with a length prefix.
   *
   * @return the decompressed size of the largest block
   */
  private static int validateSnappySizes(ByteBuffer input) {
    if (input.remaining() < SNAPPY_HEADER_BYTES || input.getLong(0) != SNAPPY_MAGIC) {
      return validateSnappyBlock(input);
    }
    int maxBlockBytes = 0;
    input.position(SNAPPY_HEADER_BYTES);
    while (input.hasRemaining()) {
      int length = input.getInt();
      checkFormat(length > 0 && length <= input.remaining(), "Snappy block length is out of range");
      maxBlockBytes =
          Math.max(maxBlockBytes, validateSnappyBlock(input.slice(input.position(), length)));
      input.position(input.position() + length);
    }
    return maxBlockBytes;
  }

  private static int validateSnappyBlock(ByteBuffer block) {
    int size = ByteUtils.readUnsignedVarint(block);
    checkFormat(size >= 0 && size <= MAX_DECOMPRESSED_BYTES, "decompressed size exceeds 32 MiB");
    return size;
  }

  private static final class GzipStream extends GZIPInputStream {
    private static final int BUFFER_BYTES = 8 << 10;
    private static final int FLAGS = 3;
    private static final int RESERVED_FLAGS = 0xe0;
    private static final int TRAILER_BYTES = 8;

    private final int bytesAfterHeader;

    GzipStream(ByteBuffer payload) throws IOException {
      super(new ByteBufferInputStream(payload), BUFFER_BYTES);
      bytesAfterHeader = payload.remaining();
      checkFormat((payload.get(FLAGS) & RESERVED_FLAGS) == 0, "gzip header has reserved flags");
    }

    /** Requires the end of the stream. The inflater counts only the last member's input. */
    boolean isSingleMember() {
      return inf.getBytesRead() + TRAILER_BYTES == bytesAfterHeader;
    }
  }
}
