package io.verdict.runtime;

import static io.verdict.runtime.DiskSpace.classifyFailure;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes the aligned middle of each large write with {@code O_DIRECT}, and its two ends through the
 * page cache. The file's contents and size are therefore those of an ordinary write. See
 * journal/decisions/uncached-segments.md. It is thread-safe.
 */
final class DirectIo {
  private static final int ALIGNMENT_BYTES = 4 << 10;

  /** A smaller write costs less in the page cache, where one sync covers several. */
  static final int MIN_WRITE_BYTES = 64 << 10;

  /** Null once the JDK, the operating system or the file system is known to lack direct I/O. */
  private volatile @Nullable OpenOption directOption = findDirectOption();

  private volatile boolean isBlockSizeChecked;

  Disk.File wrapFile(Path path, Disk.File cachedFile) {
    return new UncachedFile(path, cachedFile);
  }

  /** Only Linux documents that direct writes invalidate the cached pages of their range. */
  private static @Nullable OpenOption findDirectOption() {
    if (!System.getProperty("os.name").equals("Linux")) {
      return null;
    }
    try {
      // The compiler warns about a reference to this class, and the warning cannot be suppressed.
      return Arrays.stream(Class.forName("com.sun.nio.file.ExtendedOpenOption").getEnumConstants())
          .filter(option -> option.toString().equals("DIRECT"))
          .map(OpenOption.class::cast)
          .findFirst()
          .orElse(null);
    } catch (ClassNotFoundException absentModule) {
      return null;
    }
  }

  private @Nullable FileChannel openChannel(Path path) {
    OpenOption option = directOption;
    try {
      if (option != null
          && (isBlockSizeChecked
              || ALIGNMENT_BYTES % Files.getFileStore(path).getBlockSize() == 0)) {
        isBlockSizeChecked = true;
        return FileChannel.open(path, WRITE, option);
      }
    } catch (IOException | UnsupportedOperationException unsupported) {
      // An error that is not specific to direct I/O also fails the ordinary write.
    }
    directOption = null;
    return null;
  }

  private final class UncachedFile implements Disk.File {
    private final Path path;
    private final Disk.File cachedFile;
    private @Nullable FileChannel directChannel;

    UncachedFile(Path path, Disk.File cachedFile) {
      this.path = path;
      this.cachedFile = cachedFile;
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
      boolean isLarge = source.remaining() >= MIN_WRITE_BYTES;
      if (isLarge && directChannel == null) {
        directChannel = openChannel(path);
      }
      if (!isLarge || directChannel == null) {
        cachedFile.write(source, position);
        return;
      }
      int start = source.position();
      int headBytes = (int) (-position & (ALIGNMENT_BYTES - 1));
      int middleBytes = (source.remaining() - headBytes) & -ALIGNMENT_BYTES;
      cachedFile.write(source.slice(start, headBytes), position);
      int directBytes;
      try {
        directBytes =
            directChannel.write(source.slice(start + headBytes, middleBytes), position + headBytes);
      } catch (IOException failure) {
        throw classifyFailure(path, failure);
      }
      // This also completes a short write, whose end may be unaligned.
      int writtenBytes = headBytes + directBytes;
      cachedFile.write(source.position(start + writtenBytes), position + writtenBytes);
    }

    @Override
    public int read(ByteBuffer target, long position) throws IOException {
      return cachedFile.read(target, position);
    }

    @Override
    public long getSize() throws IOException {
      return cachedFile.getSize();
    }

    @Override
    public void truncate(long size) throws IOException {
      cachedFile.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      cachedFile.sync();
    }

    @Override
    public void close() throws IOException {
      try (cachedFile) {
        if (directChannel != null) {
          directChannel.close();
        }
      }
    }
  }
}
