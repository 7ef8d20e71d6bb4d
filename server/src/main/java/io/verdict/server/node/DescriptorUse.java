package io.verdict.server.node;

import com.sun.management.UnixOperatingSystemMXBean;
import io.verdict.server.identity.DataDirectory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Measures the file descriptors of this process. A system without a limit reports none in use. */
final class DescriptorUse {
  /** For each event loop: its selector, and its first connections to and from other nodes. */
  private static final int DESCRIPTORS_PER_LOOP = 16;

  private DescriptorUse() {}

  static long getLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }

  static long countOpenDescriptors() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getOpenFileDescriptorCount()
        : 0;
  }

  /** Clients connect while the node starts, and the key stores then open all their files. */
  static long estimateStartupCount(Path dataDirectory, int loopCount) throws IOException {
    long descriptorCount = countOpenDescriptors() + (long) DESCRIPTORS_PER_LOOP * loopCount;
    Path stateDirectory = dataDirectory.resolve(DataDirectory.STATE_DIRECTORY);
    if (!Files.isDirectory(stateDirectory)) {
      return descriptorCount;
    }
    try (Stream<Path> files = Files.walk(stateDirectory)) {
      return descriptorCount + files.count();
    }
  }
}
