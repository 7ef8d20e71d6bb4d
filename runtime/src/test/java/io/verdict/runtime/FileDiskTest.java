package io.verdict.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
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
  void uncachedWritesHaveTheEffectOfOrdinaryWrites() throws IOException {
    Random random = new Random(1);
    int[] lengths = {1, 4096, DirectIo.MIN_WRITE_BYTES, DirectIo.MIN_WRITE_BYTES + 1, 300_001};
    try (FileDisk disk = FileDisk.open(directory);
        Disk.File expectedFile = disk.openFile("expected")) {
      for (int round = 0; round < 60; round++) {
        byte[] bytes = new byte[3 + lengths[random.nextInt(lengths.length)]];
        random.nextBytes(bytes);
        long size = expectedFile.getSize();
        long[] positions = {size, size & -4096, size + 5000, random.nextLong(size + 1)};
        long position = positions[random.nextInt(positions.length)];
        expectedFile.write(ByteBuffer.wrap(bytes).position(3), position);
        try (Disk.File file = disk.openUncachedFile("actual")) {
          ByteBuffer source = ByteBuffer.wrap(bytes).position(3);
          file.write(source, position);
          assertThat(source.hasRemaining()).isFalse();
        }
        // This read also fills the page cache, which the next write must not leave outdated.
        assertThat(Files.mismatch(directory.resolve("actual"), directory.resolve("expected")))
            .isEqualTo(-1);
      }
    }
  }

  @Test
  void rejectsPathOutsideDirectory() throws IOException {
    try (FileDisk disk = FileDisk.open(directory.resolve("data"))) {
      assertThatIllegalArgumentException().isThrownBy(() -> disk.openFile("a/../../outside"));
    }
  }
}
