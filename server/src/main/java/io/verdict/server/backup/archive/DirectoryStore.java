package io.verdict.server.backup.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileOwnerAttributeView;
import java.nio.file.attribute.UserPrincipal;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each object in a file below {@code root}. The file system must support hard links. All
 * objects belong to the owner of the chains, also those that root writes, since nobody else can
 * read them.
 */
public record DirectoryStore(Path root) implements ObjectStore {
  @Override
  public String getUrl() {
    return root.toAbsolutePath().normalize().toString();
  }

  @Override
  public void putIfAbsent(String name, byte[] contents) throws IOException {
    Path path = root.resolve(name).toAbsolutePath();
    Path directory = requireNonNull(path.getParent());
    createDirectory(directory);
    Path subdirectory = root;
    for (Path element : root.toAbsolutePath().relativize(directory)) {
      subdirectory = subdirectory.resolve(element);
      if (!subdirectory.equals(root)) {
        assignOwner(subdirectory);
      }
    }
    // Only its owner can read a temporary file, and the objects hold records and credentials.
    Path temporaryPath = Files.createTempFile(directory, null, null);
    try {
      Files.write(temporaryPath, contents, LinkOption.NOFOLLOW_LINKS);
      assignOwner(temporaryPath);
      syncPath(temporaryPath);
      Files.createLink(path, temporaryPath);
    } catch (FileAlreadyExistsException exists) {
      // The caller reads the object to learn who has created it.
    } finally {
      Files.deleteIfExists(temporaryPath);
    }
    syncPath(directory);
  }

  @Override
  public byte @Nullable [] getObject(String name) throws IOException {
    return readIfPresent(name, Files::readAllBytes).orElse(null);
  }

  @Override
  public byte @Nullable [] getRange(String name, int offset, int length) throws IOException {
    return readIfPresent(name, path -> readRange(path, offset, length)).orElse(null);
  }

  private static byte[] readRange(Path path, int offset, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      byte[] contents = new byte[length];
      int readLength =
          Channels.newInputStream(channel.position(offset)).readNBytes(contents, 0, length);
      return readLength == length ? contents : Arrays.copyOf(contents, readLength);
    }
  }

  @Override
  public List<String> listDirectory(String directory) throws IOException {
    return readIfPresent(directory, MoreFiles::listFiles).stream()
        .flatMap(List::stream)
        .map(path -> path.getFileName().toString())
        .sorted()
        .toList();
  }

  /**
   * An NFS client caches the absence of a name for up to a minute, until it sees that the directory
   * has changed. Opening a directory makes it ask the server, so only then is an absence current.
   */
  private <T> Optional<T> readIfPresent(String name, PathReader<T> reader) throws IOException {
    try {
      Path path = root;
      for (Path element : root.getFileSystem().getPath(name)) {
        FileChannel.open(path).close();
        path = path.resolve(element);
      }
      return Optional.of(reader.readPath(path));
    } catch (NoSuchFileException absent) {
      return Optional.empty();
    }
  }

  @FunctionalInterface
  private interface PathReader<T> {
    T readPath(Path path) throws IOException;
  }

  @Override
  public void deleteDirectory(String directory) throws IOException {
    if (Files.exists(root.resolve(directory))) {
      MoreFiles.deleteRecursively(root.resolve(directory), RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** It fails for a user who is neither root nor the owner of the chains. */
  private void assignOwner(Path path) throws IOException {
    Path chains = root.resolve(Archive.CHAINS);
    if (Files.exists(chains)) {
      UserPrincipal owner = Files.getOwner(chains);
      if (!Files.getOwner(path).equals(owner)) {
        Files.getFileAttributeView(path, FileOwnerAttributeView.class, LinkOption.NOFOLLOW_LINKS)
            .setOwner(owner);
      }
    }
  }

  private static void createDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = requireNonNull(directory.getParent());
      createDirectory(parent);
      Files.createDirectories(directory);
      syncPath(parent);
    }
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
