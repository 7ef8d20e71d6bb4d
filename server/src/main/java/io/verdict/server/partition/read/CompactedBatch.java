package io.verdict.server.partition.read;

import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.netty.buffer.ByteBuf;
import io.verdict.protocol.codec.Codec;
import io.verdict.server.partition.batch.RecordBatches;
import io.verdict.server.partition.log.CompactedLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * The remainder of a committed batch after compaction.
 *
 * @param appendMillis a log time at which the batch had been written
 * @param tombstoneMillis the log time of its first compaction, or {@link CompactedLog#NO_TOMBSTONE}
 * @param producerId Kafka's id of its idempotent, non-transactional producer, or -1
 * @param digest identifies the original batch while its producer may retry it; otherwise empty
 * @param records a Kafka batch with the original offset range, or empty if no record survives
 */
public record CompactedBatch(
    long baseOffset,
    long endOffset,
    long appendMillis,
    long tombstoneMillis,
    long producerId,
    byte[] digest,
    byte[] records) {
  private static final int DIGEST_BYTES = 16;
  private static final int TEXT_CHUNK_BYTES = 1 << 10;

  /** The contents of a chunk, in offset order. */
  public record Sequence(List<CompactedBatch> batches) {
    public static final Codec<Sequence> CODEC = Codec.of(Sequence.class);
  }

  public int countRecords() {
    return records.length == 0 ? 0 : RecordBatches.getRecordCount(records);
  }

  /** Hashes the producer, the sequence, and what {@link RecordBatches#haveSameRecords} compares. */
  public static byte[] computeDigest(byte[] records) {
    RecordBatch batch = RecordBatches.wrapBatch(records);
    Hasher hasher = Hashing.sha256().newHasher();
    hasher.putLong(batch.producerId()).putShort(batch.producerEpoch()).putInt(batch.baseSequence());
    RecordBatches.visitRecords(
        records,
        record -> {
          hashField(hasher, record.getKey());
          hashField(hasher, record.getValue());
          hasher.putInt(record.getHeaderCount());
          record.visitHeaders(
              (encodedKey, value) -> {
                hashText(hasher, encodedKey);
                hashField(hasher, value);
              });
        });
    return Arrays.copyOf(hasher.hash().asBytes(), DIGEST_BYTES);
  }

  /** Hashes the length and the characters of UTF-8 {@code text}, without decoding it at once. */
  private static void hashText(Hasher hasher, ByteBuf text) {
    int startIndex = text.readerIndex();
    int charCount = 0;
    while (text.isReadable()) {
      charCount += decodeChunk(text).length();
    }
    hasher.putInt(charCount);
    text.readerIndex(startIndex);
    while (text.isReadable()) {
      hasher.putUnencodedChars(decodeChunk(text));
    }
  }

  /** Never ends within a character, which has at most three continuation bytes. */
  private static String decodeChunk(ByteBuf text) {
    int length = Math.min(text.readableBytes(), TEXT_CHUNK_BYTES);
    int maxLength = Math.min(text.readableBytes(), TEXT_CHUNK_BYTES + 3);
    while (length < maxLength && (text.getByte(text.readerIndex() + length) & 0xc0) == 0x80) {
      length++;
    }
    return text.readCharSequence(length, StandardCharsets.UTF_8).toString();
  }

  private static void hashField(Hasher hasher, @Nullable ByteBuf field) {
    if (field == null) {
      hasher.putInt(-1);
    } else {
      hashBytes(hasher.putInt(field.readableBytes()), field);
    }
  }

  public static void hashBytes(Hasher hasher, ByteBuf bytes) {
    try {
      bytes.getBytes(bytes.readerIndex(), Funnels.asOutputStream(hasher), bytes.readableBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
