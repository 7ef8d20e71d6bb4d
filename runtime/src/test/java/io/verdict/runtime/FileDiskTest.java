package io.verdict.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  @TempDir Path directory;

  @Test
  void locksDirectoryUntilClosed() throws IOException {
    Path dataDirectory = directory.resolve("new/data");
    try (FileDisk disk = FileDisk.open(dataDirectory);
        Disk.File file = disk.openFile("wal/0")) {
      file.write(ByteBuffer.wrap(new byte[] {1, 2}), 1);
      file.sync();
      disk.syncDirectory("wal");
      assertThatThrownBy(() -> FileDisk.open(dataDirectory)).hasMessageContaining("is in use");
    }
    try (FileDisk disk = FileDisk.open(dataDirectory)) {
      assertThat(disk.listDirectory("")).containsExactly("wal");
      assertThat(dataDirectory.resolve("wal/0")).hasBinaryContent(new byte[] {0, 1, 2});
    }
  }

  @Test
  void rejectsPathOutsideDirectory() throws IOException {
    try (FileDisk disk = FileDisk.open(directory.resolve("data"))) {
      assertThatIllegalArgumentException().isThrownBy(() -> disk.openFile("a/../../outside"));
    }
  }
}
