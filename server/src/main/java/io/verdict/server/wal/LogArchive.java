package io.verdict.server.wal;

import io.verdict.runtime.Disk;
import java.io.IOException;
import java.util.List;

/**
 * A subdirectory with the storage format and a single log, for {@link OfflineLogReader}. Its
 * segments are hard links, so it needs no space for them.
 */
final class LogArchive {
  private static final long WAL_GENERATION = 1;
  private static final long WAL_TAG = 1;

  private LogArchive() {}

  /** Durably replaces {@code directory}. The segments of {@code group} must be written. */
  static void writeArchive(Disk disk, String directory, GroupState group) throws IOException {
    String prefix = directory + "/";
    disk.delete(directory);
    for (SegmentInfo segment : group.segments()) {
      if (!disk.exists(segment.getPath())) {
        continue; // A reader of the archive reports it.
      }
      disk.createLink(segment.getPath(), prefix + segment.getPath());
      try (Disk.File file = disk.openFile(prefix + segment.getPath())) {
        file.sync();
      }
    }
    WalFile.writeEmptyFile(
        disk,
        prefix + WalFile.getPath(WAL_GENERATION),
        WAL_GENERATION,
        WAL_TAG,
        WalFile.FIRST_FRAME_OFFSET);
    new Checkpoint(new WalWriter.Location(WAL_GENERATION, 0), 0, 0, List.of(group))
        .writeFile(disk, prefix + Checkpoint.PATH);
    for (String name : disk.listDirectory(directory)) {
      disk.syncDirectory(prefix + name);
    }
    disk.syncDirectory(directory);
    disk.syncDirectory("");
  }
}
