package io.verdict.runtime;

import com.google.common.util.concurrent.Uninterruptibles;
import io.verdict.runtime.Disk.DiskFullException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Detects that a file system has run out of bytes, inodes or quota. */
public final class DiskSpace {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
  private static final int PROBE_FILE_COUNT = 16;
  private static final int PROBE_FILE_BYTES = 16 << 10;

  private DiskSpace() {}

  /** The JDK reports ENOSPC and EDQUOT only in the message. */
  public static boolean isNoSpaceError(Exception failure) {
    String message = String.valueOf(failure.getMessage());
    return failure instanceof DiskFullException
        || message.contains("No space left on device")
        || message.contains("quota exceeded")
        || message.contains("Quota exceeded");
  }

  /** Returns a {@link DiskFullException} for ENOSPC and EDQUOT, and otherwise {@code failure}. */
  public static IOException classifyFailure(Path path, IOException failure) {
    return isNoSpaceError(failure) && !(failure instanceof DiskFullException)
        ? new DiskFullException("Cannot write " + path + ": " + failure.getMessage())
        : failure;
  }

  /** Repeats {@code write} while it fails for lack of space, unless the thread is interrupted. */
  public static void retryUntilWritten(Worker.Task write) throws IOException {
    while (true) {
      try {
        write.run();
        return;
      } catch (IOException failure) {
        if (!isNoSpaceError(failure) || Thread.currentThread().isInterrupted()) {
          throw failure;
        }
        Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
      }
    }
  }

  /** Tests by writing files, since the usable bytes reflect neither inodes nor a user's quota. */
  public static boolean canCreateFiles(Path directory) throws IOException {
    try {
      for (int index = 0; index < PROBE_FILE_COUNT; index++) {
        Files.write(getProbePath(directory, index), new byte[PROBE_FILE_BYTES]);
      }
      return true;
    } catch (IOException failure) {
      if (isNoSpaceError(failure)) {
        return false;
      }
      throw failure;
    } finally {
      for (int index = 0; index < PROBE_FILE_COUNT; index++) {
        Files.deleteIfExists(getProbePath(directory, index));
      }
    }
  }

  private static Path getProbePath(Path directory, int index) {
    return directory.resolve("probe-" + index + ".tmp");
  }
}
