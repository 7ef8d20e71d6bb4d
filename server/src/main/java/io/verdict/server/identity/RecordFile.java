package io.verdict.server.identity;

import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.net.Versions;
import io.verdict.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A small file that is replaced atomically: format version, one record, CRC32C of both. */
public record RecordFile<T>(String path, Codec<T> codec) {
  private static final Logger LOG = LoggerFactory.getLogger(RecordFile.class);
  private static final int FORMAT_VERSION = 1;
  private static final int OVERHEAD_BYTES = 2 * Integer.BYTES;

  public RecordFile<T> withPath(String otherPath) {
    return new RecordFile<>(otherPath, codec);
  }

  public T readRequiredRecord(Disk disk) throws IOException {
    T value = readRecord(disk);
    if (value == null) {
      throw new IOException("File '%s' is missing or corrupt".formatted(path));
    }
    return value;
  }

  /** Returns null if the file is absent, and throws if it is corrupt. */
  public @Nullable T readOptionalRecord(Disk disk) throws IOException {
    return disk.exists(path) ? readRequiredRecord(disk) : null;
  }

  public void deleteRecord(Disk disk) throws IOException {
    disk.delete(path);
    disk.syncDirectory("");
  }

  /** Returns null if the file is absent or corrupt. */
  public @Nullable T readRecord(Disk disk) throws IOException {
    if (!disk.exists(path)) {
      return null;
    }
    ByteBuffer buffer;
    try (Disk.File file = disk.openFile(path)) {
      buffer = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
      file.read(buffer, 0);
    }
    return decodeRecord(buffer);
  }

  /** Returns null if {@code buffer}, which holds the whole file, is corrupt. */
  public @Nullable T decodeRecord(ByteBuffer buffer) throws IOException {
    int checksumOffset = buffer.capacity() - Integer.BYTES;
    if (buffer.capacity() < OVERHEAD_BYTES
        || buffer.getInt(checksumOffset) != computeChecksum(buffer, checksumOffset)) {
      LOG.warn("File '{}' failed its checksum", path);
      return null;
    }
    if (buffer.getInt(0) != FORMAT_VERSION) {
      throw new IOException(
          "File '%s' has format version %d; this release reads version %d"
              .formatted(path, buffer.getInt(0), FORMAT_VERSION));
    }
    byte[] body = new byte[buffer.capacity() - OVERHEAD_BYTES];
    buffer.get(Integer.BYTES, body);
    return codec.decode(body);
  }

  public byte[] encodeRecord(T value) {
    byte[] body = codec.encode(value, Versions.LATEST);
    ByteBuffer buffer = ByteBuffer.allocate(body.length + OVERHEAD_BYTES);
    return buffer
        .putInt(FORMAT_VERSION)
        .put(body)
        .putInt(computeChecksum(buffer, buffer.position()))
        .array();
  }

  public void writeRecord(Disk disk, T value) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(encodeRecord(value));
    String temporaryPath = path + ".tmp";
    try (Disk.File file = disk.openFile(temporaryPath)) {
      file.write(buffer, 0);
      file.truncate(buffer.capacity());
      file.sync();
    }
    disk.rename(temporaryPath, path);
    disk.syncDirectory("");
  }

  private static int computeChecksum(ByteBuffer buffer, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(0, length));
    return (int) checksum.getValue();
  }
}
