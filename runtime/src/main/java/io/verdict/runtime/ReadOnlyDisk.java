package io.verdict.runtime;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.ReadOnlyFileSystemException;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** A view of a data directory that needs no write permission and takes no lock. */
public record ReadOnlyDisk(Path root) implements Disk {
  @Override
  public Disk.File openFile(String path) throws IOException {
    Path file = root.resolve(path);
    return new FileDisk.ChannelFile(file, FileChannel.open(file, StandardOpenOption.READ));
  }

  @Override
  public boolean exists(String path) {
    return !Files.notExists(root.resolve(path));
  }

  @Override
  public List<String> listDirectory(String directory) throws IOException {
    if (!exists(directory)) {
      return List.of();
    }
    return MoreFiles.listFiles(root.resolve(directory)).stream()
        .map(entry -> entry.getFileName().toString())
        .sorted()
        .toList();
  }

  @Override
  public void rename(String sourcePath, String targetPath) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public void createLink(String sourcePath, String linkPath) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public void delete(String path) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public void syncDirectory(String directory) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public long getUsableBytes() {
    return 0;
  }
}
