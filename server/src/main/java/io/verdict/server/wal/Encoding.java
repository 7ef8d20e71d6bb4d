package io.verdict.server.wal;

import io.verdict.protocol.log.LogEntry;
import io.verdict.server.raft.Snapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/** The big-endian encodings that the WAL, checkpoint and segment formats share. */
final class Encoding {
  static final int FORMAT_VERSION = 1;
  static final int CHECKSUM_BYTES = Integer.BYTES;
  static final int ENTRY_HEADER_BYTES = Long.BYTES + 1 + Integer.BYTES;
  private static final int SNAPSHOT_HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;

  /** An entry's type is stored as its index in this list. */
  private static final List<LogEntry.Type> ENTRY_TYPES =
      List.of(LogEntry.Type.COMMAND, LogEntry.Type.NO_OP, LogEntry.Type.MEMBERSHIP);

  private Encoding() {}

  static int getSize(LogEntry entry) {
    return ENTRY_HEADER_BYTES + entry.payload().length;
  }

  static int getSize(Snapshot snapshot) {
    return SNAPSHOT_HEADER_BYTES + snapshot.data().length;
  }

  static void putEntry(ByteBuffer target, LogEntry entry) {
    putEntryHeader(target, entry.term(), entry.type(), entry.payload().length);
    target.put(entry.payload());
  }

  static void putEntryHeader(ByteBuffer target, long term, LogEntry.Type type, int payloadSize) {
    target.putLong(term).put((byte) ENTRY_TYPES.indexOf(type)).putInt(payloadSize);
  }

  static LogEntry getEntry(ByteBuffer source) throws CorruptStorageException {
    long term = source.getLong();
    byte typeCode = source.get();
    if (typeCode < 0 || typeCode >= ENTRY_TYPES.size()) {
      throw new CorruptStorageException("Unknown entry type " + typeCode);
    }
    return new LogEntry(term, ENTRY_TYPES.get(typeCode), getBytes(source));
  }

  static void putSnapshot(ByteBuffer target, Snapshot snapshot) {
    target.putLong(snapshot.index()).putLong(snapshot.term());
    target.putInt(snapshot.data().length).put(snapshot.data());
  }

  static Snapshot getSnapshot(ByteBuffer source) throws CorruptStorageException {
    return new Snapshot(source.getLong(), source.getLong(), getBytes(source));
  }

  private static byte[] getBytes(ByteBuffer source) throws CorruptStorageException {
    int length = source.getInt();
    if (length < 0 || length > source.remaining()) {
      throw new CorruptStorageException(
          "Length " + length + " is outside the remaining " + source.remaining() + " bytes");
    }
    byte[] bytes = new byte[length];
    source.get(bytes);
    return bytes;
  }

  /**
   * Appends the checksum of the bytes from {@code start} to the position.
   *
   * @param context identifies where the bytes belong, so that they are invalid anywhere else
   */
  static void putChecksum(ByteBuffer target, int start, long context) {
    target.putInt(computeChecksum(target, start, target.position(), context));
  }

  /** Returns whether {@code block}, from index 0 to its limit, ends with its checksum. */
  static boolean hasValidChecksum(ByteBuffer block, long context) {
    int end = block.limit() - CHECKSUM_BYTES;
    return block.getInt(end) == computeChecksum(block, 0, end, context);
  }

  private static int computeChecksum(ByteBuffer buffer, int start, int end, long context) {
    CRC32C crc = new CRC32C();
    if (buffer.hasArray()) {
      crc.update(buffer.array(), buffer.arrayOffset() + start, end - start);
    } else {
      crc.update(buffer.slice(start, end - start));
    }
    // The odd multiplier spreads small differences between contexts over the upper 32 bits.
    return (int) crc.getValue() ^ (int) ((context * 0x9E3779B97F4A7C15L) >>> 32);
  }

  /** Checks the magic number and version with which a checksummed file header begins. */
  static void checkFormat(ByteBuffer header, int expectedMagic, String path) throws IOException {
    if (header.getInt() != expectedMagic) {
      throw new CorruptStorageException(path + " has the wrong magic number");
    }
    int version = header.getInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "%s has format version %s, but this release supports only version %s. Upgrade this node."
              .formatted(path, version, FORMAT_VERSION));
    }
  }
}
