package io.verdict.server.fault;

import io.verdict.protocol.fault.Fault.DiskChange;
import io.verdict.runtime.Disk;
import io.verdict.runtime.FileDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Wipes, copies, restores or damages a data directory between two runs. The killed run leaves a
 * request in the directory, which the next one carries out before it reads anything.
 */
final class DiskChanges {
  private static final Logger LOG = LoggerFactory.getLogger(DiskChanges.class);
  private static final String REQUEST_PREFIX = "fault-request-";
  private static final String COPY_DIRECTORY = "fault-copy";

  /** Beyond the magic number and the version, whose damage has its own error. */
  private static final int HEAD_OFFSET = 16;

  private final FileDisk disk;

  DiskChanges(FileDisk disk) {
    this.disk = disk;
  }

  /** Stores the request in the name of an empty file, which needs no free space. */
  void requestChange(DiskChange change) throws IOException {
    if (change == DiskChange.ROLL_BACK && !disk.exists(COPY_DIRECTORY)) {
      throw new IOException("disk=roll-back needs an earlier kill with disk=save-copy");
    }
    if (change != DiskChange.KEEP && change != DiskChange.LOSE_UNSYNCED) {
      disk.openFile(REQUEST_PREFIX + change).close();
    }
  }

  void applyRequestedChange() throws IOException {
    for (DiskChange change : DiskChange.values()) {
      if (disk.exists(REQUEST_PREFIX + change)) {
        LOG.warn("Injecting a fault into the data directory: {}", change);
        applyChange(change);
        disk.delete(REQUEST_PREFIX + change);
      }
    }
  }

  private void applyChange(DiskChange change) throws IOException {
    switch (change) {
      case KEEP, LOSE_UNSYNCED -> {}
      case WIPE -> deleteData();
      case SAVE_COPY -> {
        disk.delete(COPY_DIRECTORY);
        copyData("", COPY_DIRECTORY);
      }
      case ROLL_BACK -> {
        deleteData();
        copyData(COPY_DIRECTORY, "");
      }
      case CORRUPT_WAL -> corruptFiles("wal", ".wal", size -> HEAD_OFFSET);
      case CORRUPT_CHECKPOINT -> corruptFiles("checkpoint", "current", size -> size / 2);
      case CORRUPT_SEGMENTS -> corruptFiles("segments", ".segment", size -> size - size / 8 - 1);
      case CORRUPT_SNAPSHOTS -> corruptFiles("segments", ".segment", size -> HEAD_OFFSET);
      case CORRUPT_STATE -> corruptFiles("state", ".sst", size -> size / 8);
    }
  }

  private List<String> listData(String directory) throws IOException {
    return disk.listDirectory(directory).stream()
        .filter(name -> !name.equals(COPY_DIRECTORY) && !name.startsWith(REQUEST_PREFIX))
        .toList();
  }

  private void deleteData() throws IOException {
    for (String name : listData("")) {
      disk.delete(name);
    }
  }

  private void copyData(String sourceDirectory, String targetDirectory) throws IOException {
    Path source = disk.getRoot().resolve(sourceDirectory);
    Path target = Files.createDirectories(disk.getRoot().resolve(targetDirectory));
    for (String name : listData(sourceDirectory)) {
      for (Path path : listTree(source.resolve(name))) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  /** Inverts one byte of each matching file, at the offset given for its size. */
  private void corruptFiles(String directory, String suffix, LongUnaryOperator offsetForSize)
      throws IOException {
    // A store's checkpoint has hard links, and a second inversion would undo the first.
    Set<Object> fileKeys = new HashSet<>();
    for (Path path : listTree(disk.getRoot().resolve(directory))) {
      if (path.toString().endsWith(suffix)
          && Files.size(path) > HEAD_OFFSET
          && fileKeys.add(Files.readAttributes(path, BasicFileAttributes.class).fileKey())) {
        try (Disk.File file = disk.openFile(disk.getRoot().relativize(path).toString())) {
          long offset = offsetForSize.applyAsLong(file.getSize());
          ByteBuffer value = ByteBuffer.allocate(1);
          file.read(value, offset);
          file.write(value.put(0, (byte) ~value.get(0)).flip(), offset);
        }
      }
    }
    LOG.warn("Damaged {} files in '{}'", fileKeys.size(), directory);
  }

  private static List<Path> listTree(Path root) throws IOException {
    if (!Files.exists(root)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.toList();
    }
  }
}
