package io.verdict.server.node;

import io.verdict.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that holds space for the next start. A node records each run in its identity file before
 * it serves, so without this it could not start on a disk that another program has filled.
 */
final class SpaceReserve {
  private static final Logger LOG = LoggerFactory.getLogger(SpaceReserve.class);
  private static final String PATH = "reserve";
  private static final int RESERVE_BYTES = 4 << 20;

  /** Well above the reserve, so that renewing it never takes the space that it has just freed. */
  private static final long RENEWAL_USABLE_BYTES = 16L * RESERVE_BYTES;

  private SpaceReserve() {}

  static void releaseIfNeeded(Disk disk) throws IOException {
    if (disk.getUsableBytes() < RESERVE_BYTES && disk.exists(PATH)) {
      LOG.warn("The disk is full; deleting the file '{}' in order to start", PATH);
      disk.delete(PATH);
    }
  }

  static void renewIfPossible(Disk disk) throws IOException {
    if (disk.getUsableBytes() >= RENEWAL_USABLE_BYTES) {
      try (Disk.File file = disk.openFile(PATH)) {
        if (file.getSize() < RESERVE_BYTES) {
          file.write(ByteBuffer.allocate(RESERVE_BYTES), 0);
        }
      } catch (Disk.DiskFullException filledMeanwhile) {
        LOG.debug("Cannot renew the space reserve", filledMeanwhile);
      }
    }
  }
}
