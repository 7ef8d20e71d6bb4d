package io.verdict.server.coordinator.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.verdict.runtime.KeyValueStore.CorruptStoreException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Verifies the records of a MANIFEST before RocksDB reads it. RocksDB loops forever on some invalid
 * record types, and silently ignores the records after a zeroed header or an excessive length.
 */
final class RocksDbManifest {
  private static final int BLOCK_BYTES = 32 << 10;

  // A header is a checksum (4 bytes) of the type and the payload, a length (2) and a type (1).
  private static final int HEADER_BYTES = 7;
  private static final int MAX_RECORD_TYPE = 4;
  private static final int CHECKSUM_MASK_DELTA = 0xa282ead8;

  private RocksDbManifest() {}

  /**
   * Throws {@link CorruptStoreException} if the MANIFEST that CURRENT names is damaged or missing.
   *
   * @param allowsTornWrite whether a crash may have left a truncated or zeroed record
   */
  static void verifyManifest(Path directory, boolean allowsTornWrite) throws IOException {
    try {
      String name = Files.readString(directory.resolve("CURRENT"), ISO_8859_1).strip();
      if (!name.matches("MANIFEST-\\d{1,20}")) {
        throw new CorruptStoreException(directory + "/CURRENT names no MANIFEST", null);
      }
      verifyRecords(directory.resolve(name), allowsTornWrite);
    } catch (NoSuchFileException missing) {
      throw new CorruptStoreException(missing.getFile() + " does not exist", missing);
    }
  }

  private static void verifyRecords(Path file, boolean allowsTornWrite) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] block = input.readNBytes(BLOCK_BYTES);
      for (long offset = 0; block.length > 0; offset += BLOCK_BYTES) {
        if (!isValidBlock(block, allowsTornWrite)) {
          throw new CorruptStoreException(
              "%s has a damaged record in the block at offset %d".formatted(file, offset), null);
        }
        block = input.readNBytes(BLOCK_BYTES);
      }
    }
  }

  private static boolean isValidBlock(byte[] block, boolean allowsTornWrite) {
    ByteBuffer buffer = ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN);
    while (buffer.remaining() >= HEADER_BYTES) {
      int storedChecksum = buffer.getInt();
      int length = Short.toUnsignedInt(buffer.getShort());
      int type = Byte.toUnsignedInt(buffer.get());
      if (type > MAX_RECORD_TYPE) {
        return false;
      }
      if (length > buffer.remaining() || (type == 0 && length == 0)) {
        return allowsTornWrite;
      }
      CRC32C checksum = new CRC32C();
      checksum.update(block, buffer.position() - 1, length + 1);
      if (Integer.rotateRight((int) checksum.getValue(), 15) + CHECKSUM_MASK_DELTA
          != storedChecksum) {
        return false;
      }
      buffer.position(buffer.position() + length);
    }
    return allowsTornWrite || block.length == BLOCK_BYTES || !buffer.hasRemaining();
  }
}
