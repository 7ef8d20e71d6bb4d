package io.verdict.server.wal;

import io.verdict.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One generation of the WAL: a header, and then frames.
 *
 * <p>A frame holds the records of one group commit and the WAL position of the first, which counts
 * record bytes only. It is written only after all earlier records were synced, so a valid frame
 * proves that everything before its position was durable. A seal is a frame without records, whose
 * only purpose is that proof.
 *
 * <p>Every frame begins with the file's tag, which differs for each generation and is unknown to
 * clients. Neither the old contents of a recycled file nor a payload can pass for a frame.
 */
final class WalFile implements AutoCloseable {
  static final String DIRECTORY = "wal";
  static final int FIRST_FRAME_OFFSET = 32;
  static final int FRAME_HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;
  static final int SEAL_BYTES = getFrameSize(0);

  private static final int MAGIC = 0x5657414C; // "VWAL"
  private static final int HEADER_BYTES = 28;
  private static final int ALIGNMENT = Long.BYTES;
  private static final int READ_AHEAD_BYTES = 256 << 10;

  /** Bounds the pre-written data that a concurrent WAL fsync can queue behind. */
  private static final int PREWRITE_SYNC_BYTES = 2 << 20;

  private static final String NAME_PATTERN = "[0-9]{16}\\.wal";

  private final Disk.File file;
  private final long generation;
  private final long tag;

  /** A valid frame. {@code records} may be read only during the visit. */
  record Frame(long offset, long position, ByteBuffer records) {}

  @FunctionalInterface
  interface FrameVisitor {
    void visitFrame(Frame frame) throws IOException;
  }

  private WalFile(Disk.File file, long generation, long tag) {
    this.file = file;
    this.generation = generation;
    this.tag = tag;
  }

  static String getPath(long generation) {
    return String.format(Locale.ROOT, "%s/%016d.wal", DIRECTORY, generation);
  }

  static List<Long> listGenerations(Disk disk) throws IOException {
    return disk.listDirectory(DIRECTORY).stream()
        .filter(name -> name.matches(NAME_PATTERN))
        .map(name -> Long.valueOf(name.substring(0, name.indexOf('.'))))
        .toList();
  }

  /**
   * Turns the file at {@code sourcePath} into a generation of {@code sizeBytes}. It gets its name
   * only once its header is durable, so an invalid header under that name is corruption.
   */
  static void prepareFile(Disk disk, String sourcePath, long generation, long tag, int sizeBytes)
      throws IOException {
    writeEmptyFile(disk, sourcePath, generation, tag, sizeBytes);
    disk.rename(sourcePath, getPath(generation));
    disk.syncDirectory(DIRECTORY);
  }

  static void writeEmptyFile(Disk disk, String path, long generation, long tag, int sizeBytes)
      throws IOException {
    try (Disk.File file = disk.openFile(path)) {
      if (file.getSize() > sizeBytes) {
        file.truncate(sizeBytes);
      }
      ByteBuffer zeros = ByteBuffer.allocate(Math.min(sizeBytes, 64 << 10));
      for (long offset = file.getSize(); offset < sizeBytes; offset += zeros.capacity()) {
        file.write(zeros.clear().limit((int) Math.min(zeros.limit(), sizeBytes - offset)), offset);
        if (offset % PREWRITE_SYNC_BYTES >= PREWRITE_SYNC_BYTES - zeros.capacity()) {
          file.sync();
        }
      }
      ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
      header.putInt(MAGIC).putInt(Encoding.FORMAT_VERSION).putLong(generation).putLong(tag);
      Encoding.putChecksum(header, 0, 0);
      file.write(header.flip(), 0);
      file.sync();
    }
  }

  static WalFile openFile(Disk disk, long generation) throws IOException {
    String path = getPath(generation);
    if (!disk.exists(path)) {
      throw new CorruptStorageException(path + " is missing");
    }
    Disk.File file = disk.openFile(path);
    try {
      ByteBuffer header = new FileWindow(file, 0).readRange(0, HEADER_BYTES);
      if (header == null || !Encoding.hasValidChecksum(header, 0)) {
        throw new CorruptStorageException("The header of " + path + " fails its checksum");
      }
      Encoding.checkFormat(header, MAGIC, path);
      if (header.getLong() != generation) {
        throw new CorruptStorageException(path + " has the header of another generation");
      }
      return new WalFile(file, generation, header.getLong());
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** Returns the size of a frame, with the padding that aligns the next. */
  static int getFrameSize(int recordBytes) {
    return (FRAME_HEADER_BYTES + recordBytes + Encoding.CHECKSUM_BYTES + ALIGNMENT - 1)
        & -ALIGNMENT;
  }

  long getGeneration() {
    return generation;
  }

  long getSize() throws IOException {
    return file.getSize();
  }

  /** Writes a frame whose records fill {@code frame} from FRAME_HEADER_BYTES to its position. */
  void writeFrame(ByteBuffer frame, long position, long offset) throws IOException {
    int recordBytes = frame.position() - FRAME_HEADER_BYTES;
    frame.putLong(0, tag).putLong(Long.BYTES, position).putInt(2 * Long.BYTES, recordBytes);
    Encoding.putChecksum(frame, 0, generation);
    file.write(frame.flip(), offset);
  }

  /**
   * Writes a range again with its current contents. After a failed fsync, Linux keeps the pages
   * readable but marks them clean, so that another fsync alone would not make them durable.
   */
  void rewriteRange(long startOffset, long endOffset) throws IOException {
    ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(endOffset - startOffset));
    file.read(contents, startOffset);
    file.write(contents.flip(), startOffset);
  }

  void sync() throws IOException {
    file.sync();
  }

  /** Visits every valid frame in order, including those that follow invalid bytes. */
  void scanFrames(FrameVisitor visitor) throws IOException {
    FileWindow window = new FileWindow(file, READ_AHEAD_BYTES);
    long offset = findTag(window, FIRST_FRAME_OFFSET);
    while (offset >= 0) {
      Frame frame = readFrame(window, offset);
      int skippedBytes = frame == null ? ALIGNMENT : getFrameSize(frame.records().remaining());
      if (frame != null) {
        visitor.visitFrame(frame);
      }
      offset = findTag(window, offset + skippedBytes);
    }
  }

  private long findTag(FileWindow window, long startOffset) throws IOException {
    long offset = startOffset;
    while (true) {
      long length = Math.min(4096, window.getFileSize() - offset) & -ALIGNMENT;
      ByteBuffer block = length > 0 ? window.readRange(offset, length) : null;
      if (block == null) {
        return -1;
      }
      for (int index = 0; index < length; index += ALIGNMENT) {
        if (block.getLong(index) == tag) {
          return offset + index;
        }
      }
      offset += length;
    }
  }

  private @Nullable Frame readFrame(FileWindow window, long offset) throws IOException {
    ByteBuffer header = window.readRange(offset, FRAME_HEADER_BYTES);
    int recordBytes = header == null ? -1 : header.getInt(2 * Long.BYTES);
    if (recordBytes < 0) {
      return null;
    }
    ByteBuffer frame =
        window.readRange(offset, (long) FRAME_HEADER_BYTES + recordBytes + Encoding.CHECKSUM_BYTES);
    if (frame == null || !Encoding.hasValidChecksum(frame, generation)) {
      return null;
    }
    return new Frame(
        offset, frame.getLong(Long.BYTES), frame.slice(FRAME_HEADER_BYTES, recordBytes));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
