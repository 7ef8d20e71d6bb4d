package io.verdict.server.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.fault.Fault.DiskChange;
import io.verdict.runtime.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskChangesTest {
  @Test
  void damagesAFileThatHasTwoLinks(@TempDir Path directory) throws IOException {
    Path state = Files.createDirectory(directory.resolve("state"));
    Path file = Files.write(state.resolve("1.sst"), new byte[80]);
    Files.createLink(state.resolve("2.sst"), file);
    try (FileDisk disk = FileDisk.open(directory)) {
      DiskChanges changes = new DiskChanges(disk);
      changes.requestChange(DiskChange.CORRUPT_STATE);
      changes.applyRequestedChange();
    }
    assertThat(Files.readAllBytes(file)).containsOnlyOnce((byte) -1);
  }
}
