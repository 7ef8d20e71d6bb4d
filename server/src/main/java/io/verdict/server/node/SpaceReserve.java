package io.verdict.server.node;

import io.verdict.runtime.Disk;
import io.verdict.runtime.DiskSpace;
import io.verdict.runtime.FileDisk;
import io.verdict.server.coordinator.store.RocksDbLibrary;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Files that hold bytes and inodes for the next start. A node records each run in its identity file
 * before it serves, so without this it could not start on a disk that another program has filled.
 */
final class SpaceReserve {
  private static final Logger LOG = LoggerFactory.getLogger(SpaceReserve.class);
  private static final String PATH = "reserve";
  private static final int RESERVE_BYTES = 4 << 20;
  private static final int WRITE_BYTES = 1 << 20;
  private static final String INODE_DIRECTORY = "reserve-inodes";
  private static final int INODE_COUNT = 32;
  private static final int INODES_PER_PROBE = 8;

  /** Well above the reserve, so that renewing it never takes the space that it has just freed. */
  private static final long RENEWAL_USABLE_BYTES = 16L * RESERVE_BYTES;

  private SpaceReserve() {}

  static void releaseIfNeeded(FileDisk disk, boolean isController) throws IOException {
    if ((disk.exists(PATH) || disk.exists(INODE_DIRECTORY))
        && (disk.getUsableBytes() < getReserveBytes(isController)
            || !DiskSpace.canCreateFiles(disk.getRoot()))) {
      LOG.warn("The disk is full; deleting the file '{}' in order to start", PATH);
      disk.delete(INODE_DIRECTORY);
      disk.delete(PATH);
    }
  }

  static void renewIfPossible(FileDisk disk, boolean isController) throws IOException {
    if (disk.getUsableBytes() < RENEWAL_USABLE_BYTES) {
      return;
    }
    try {
      // Each probe proves that the renewal leaves inodes for the running node.
      for (int index = disk.listDirectory(INODE_DIRECTORY).size(); index < INODE_COUNT; index++) {
        if (index % INODES_PER_PROBE == 0 && !DiskSpace.canCreateFiles(disk.getRoot())) {
          return;
        }
        disk.openFile(INODE_DIRECTORY + "/" + index).close();
      }
      try (Disk.File file = disk.openFile(PATH)) {
        while (file.getSize() < getReserveBytes(isController)) {
          file.write(ByteBuffer.allocate(WRITE_BYTES), file.getSize());
        }
      }
    } catch (Disk.DiskFullException filledMeanwhile) {
      LOG.debug("Cannot renew the space reserve", filledMeanwhile);
      disk.delete(PATH); // It has taken the last bytes of a quota.
    }
  }

  /** A controller also extracts a library, and {@code java.io.tmpdir} may be on the same disk. */
  private static int getReserveBytes(boolean isController) {
    return RESERVE_BYTES + (isController ? RocksDbLibrary.MAX_SIZE_BYTES : 0);
  }
}
