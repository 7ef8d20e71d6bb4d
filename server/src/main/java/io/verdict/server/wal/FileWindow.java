package io.verdict.server.wal;

import io.verdict.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Buffered reads of a file that is read mostly forwards. */
final class FileWindow {
  private final Disk.File file;
  private final long fileSize;
  private final int readAheadBytes;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private long bufferOffset;

  FileWindow(Disk.File file, int readAheadBytes) throws IOException {
    this.file = file;
    this.fileSize = file.getSize();
    this.readAheadBytes = readAheadBytes;
  }

  long getFileSize() {
    return fileSize;
  }

  /** Returns a range, valid until the next call, or null if the file does not contain it. */
  @Nullable ByteBuffer readRange(long offset, long length) throws IOException {
    if (offset < 0 || length < 0 || length > Math.min(Integer.MAX_VALUE, fileSize - offset)) {
      return null;
    }
    if (offset < bufferOffset || offset + length > bufferOffset + buffer.limit()) {
      int readBytes = (int) Math.max(length, Math.min(readAheadBytes, fileSize - offset));
      if (readBytes > buffer.capacity()) {
        buffer = ByteBuffer.allocate(readBytes);
      }
      bufferOffset = offset;
      buffer.limit(file.read(buffer.clear().limit(readBytes), offset));
      if (buffer.limit() < length) {
        return null;
      }
    }
    return buffer.slice((int) (offset - bufferOffset), (int) length);
  }
}
