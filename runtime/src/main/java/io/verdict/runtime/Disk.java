package io.verdict.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A node's data directory. Paths are relative and use '/'. Every method blocks, so it is called
 * from a {@link Worker} or before the event loops serve. A crash may lose or tear any change that
 * was not synced, including the creation, renaming and deletion of files.
 */
public interface Disk {
  /** Opens {@code path} for reading and writing, and creates it and its parents if absent. */
  File openFile(String path) throws IOException;

  boolean exists(String path) throws IOException;

  /** Returns the sorted names in {@code directory}, or none if it does not exist. */
  List<String> listDirectory(String directory) throws IOException;

  /** Atomically renames a file or directory, replacing a file at {@code targetPath}. */
  void rename(String sourcePath, String targetPath) throws IOException;

  /**
   * Creates the hard link {@code linkPath}, and its parents, to the file {@code sourcePath}. It
   * copies the file if the file system refuses the link.
   */
  void createLink(String sourcePath, String linkPath) throws IOException;

  /** Deletes a file, or a directory and its contents, if it exists. */
  void delete(String path) throws IOException;

  /** Makes the entries of {@code directory} durable; the empty path is the root. */
  void syncDirectory(String directory) throws IOException;

  long getUsableBytes() throws IOException;

  /** Returns a buffer for repeated use, which this disk writes with the fewest copies. */
  default ByteBuffer allocateBuffer(int capacity) {
    return ByteBuffer.allocate(capacity);
  }

  /** An open file. */
  interface File extends AutoCloseable {
    /** Writes all of {@code source}; throws {@link DiskFullException} if space runs out. */
    void write(ByteBuffer source, long position) throws IOException;

    /** Fills {@code target}, stopping early only at the end of the file. Returns the count. */
    int read(ByteBuffer target, long position) throws IOException;

    long getSize() throws IOException;

    void truncate(long size) throws IOException;

    /** Makes the contents and size durable. After a failure their state is unknown. */
    void sync() throws IOException;

    @Override
    void close() throws IOException;
  }

  /** A write failed for lack of space, and may be retried. */
  final class DiskFullException extends IOException {
    private static final long serialVersionUID = 1;

    public DiskFullException(String message) {
      super(message);
    }
  }
}
