package io.verdict.server.fault;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.runtime.Disk;
import io.verdict.runtime.FileDisk;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultyDiskTest {
  @Test
  void undoesExactlyTheUnsyncedWrites(@TempDir Path directory) throws IOException {
    try (FileDisk fileDisk = FileDisk.open(directory)) {
      FaultyDisk disk = new FaultyDisk(fileDisk, () -> ActiveFaults.NONE);
      try (Disk.File file = disk.openFile("first")) {
        file.write(US_ASCII.encode("synced"), 0);
        file.sync();
        file.write(US_ASCII.encode("overwritten"), 3);
        file.truncate(2);
      }
      disk.rename("first", "second");

      disk.losePower();

      assertThat(directory.resolve("second")).hasContent("synced");
    }
  }
}
