package io.verdict.runtime;

import static io.verdict.runtime.DiskSpace.classifyFailure;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A data directory in the file system, locked against other processes until it is closed. */
public final class FileDisk implements Disk, Closeable {
  private static final String LOCK_FILE_NAME = "lock";

  /** Closing any descriptor of a file releases the process's lock, so it is never opened twice. */
  private static final Set<Path> OPEN_ROOTS = ConcurrentHashMap.newKeySet();

  private final Path root;
  private final FileChannel lockChannel;

  private FileDisk(Path root, FileChannel lockChannel) {
    this.root = root;
    this.lockChannel = lockChannel;
  }

  /** Opens {@code directory}, and creates it durably if it is absent. */
  public static FileDisk open(Path directory) throws IOException {
    DirectoryNames.checkNewNames(directory);
    createDurableDirectory(directory.toAbsolutePath());
    Path root = directory.toRealPath();
    if (!OPEN_ROOTS.add(root)) {
      throw new IOException("Data directory " + root + " is in use by this process");
    }
    FileDisk disk;
    try {
      disk = new FileDisk(root, FileChannel.open(root.resolve(LOCK_FILE_NAME), CREATE, WRITE));
    } catch (IOException failure) {
      OPEN_ROOTS.remove(root);
      throw failure;
    }
    try {
      if (disk.lockChannel.tryLock() == null) {
        throw new IOException("Data directory " + root + " is in use by another process");
      }
      return disk;
    } catch (IOException failure) {
      disk.close();
      throw failure;
    }
  }

  public Path getRoot() {
    return root;
  }

  @Override
  public File openFile(String path) throws IOException {
    Path file = resolvePath(path);
    try {
      try {
        return new ChannelFile(file, FileChannel.open(file, CREATE, READ, WRITE));
      } catch (NoSuchFileException missingParent) {
        MoreFiles.createParentDirectories(file);
        return new ChannelFile(file, FileChannel.open(file, CREATE, READ, WRITE));
      }
    } catch (IOException failure) {
      throw classifyFailure(file, failure);
    }
  }

  /** Unlike {@link Files#exists}, does not mistake an I/O error for absence. */
  @Override
  public boolean exists(String path) throws IOException {
    try {
      root.getFileSystem().provider().checkAccess(resolvePath(path));
      return true;
    } catch (NoSuchFileException absent) {
      return false;
    }
  }

  /** Omits the lock file. */
  @Override
  public List<String> listDirectory(String directory) throws IOException {
    Path lockFile = root.resolve(LOCK_FILE_NAME);
    try (Stream<Path> entries = Files.list(resolvePath(directory))) {
      return entries
          .filter(entry -> !entry.equals(lockFile))
          .map(entry -> entry.getFileName().toString())
          .sorted()
          .toList();
    } catch (NoSuchFileException absent) {
      return List.of();
    }
  }

  @Override
  public void rename(String sourcePath, String targetPath) throws IOException {
    Path target = resolvePath(targetPath);
    try {
      MoreFiles.createParentDirectories(target);
      Files.move(resolvePath(sourcePath), target, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException failure) {
      throw classifyFailure(target, failure);
    }
  }

  @Override
  public void createLink(String sourcePath, String linkPath) throws IOException {
    Path link = resolvePath(linkPath);
    try {
      MoreFiles.createParentDirectories(link);
      try {
        Files.createLink(link, resolvePath(sourcePath));
      } catch (IOException | UnsupportedOperationException linkFailure) {
        Files.copy(resolvePath(sourcePath), link);
      }
    } catch (IOException failure) {
      throw classifyFailure(link, failure);
    }
  }

  @Override
  public void delete(String path) throws IOException {
    if (exists(path)) {
      MoreFiles.deleteRecursively(resolvePath(path), RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    syncPath(resolvePath(directory));
  }

  @Override
  public long getUsableBytes() throws IOException {
    return root.toFile().getUsableSpace();
  }

  /** The JDK would copy a heap buffer into a direct one, and keep that for each thread. */
  @Override
  public ByteBuffer allocateBuffer(int capacity) {
    return ByteBuffer.allocateDirect(capacity);
  }

  /** Releases the lock. Open files stay open. */
  @Override
  public void close() throws IOException {
    if (lockChannel.isOpen()) {
      lockChannel.close();
      OPEN_ROOTS.remove(root);
    }
  }

  private Path resolvePath(String path) {
    Path resolved = root.resolve(path).normalize();
    if (!resolved.startsWith(root)) {
      throw new IllegalArgumentException("Path '" + path + "' is outside data directory " + root);
    }
    return resolved;
  }

  private static void createDurableDirectory(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDurableDirectory(parent);
      Files.createDirectories(directory);
      syncPath(parent);
    }
  }

  private static void syncPath(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  record ChannelFile(Path path, FileChannel channel) implements File {
    @Override
    public void write(ByteBuffer source, long position) throws IOException {
      try {
        for (long nextPosition = position; source.hasRemaining(); ) {
          nextPosition += channel.write(source, nextPosition);
        }
      } catch (IOException failure) {
        throw classifyFailure(path, failure);
      }
    }

    @Override
    public int read(ByteBuffer target, long position) throws IOException {
      int totalBytes = 0;
      while (target.hasRemaining()) {
        int byteCount = channel.read(target, position + totalBytes);
        if (byteCount < 0) {
          break;
        }
        totalBytes += byteCount;
      }
      return totalBytes;
    }

    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public void truncate(long size) throws IOException {
      channel.truncate(size);
    }

    /** Uses fdatasync, which covers the size but not the timestamps. */
    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
