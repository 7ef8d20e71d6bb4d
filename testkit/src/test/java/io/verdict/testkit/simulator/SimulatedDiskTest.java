package io.verdict.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.verdict.runtime.Disk;
import io.verdict.runtime.FileDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SimulatedDiskTest {
  private static final String OLD_SECTOR = "o".repeat(512);
  private static final String NEW_SECTOR = "n".repeat(512);

  private final SimulatedDisk disk = new SimulatedDisk(new Simulator(1));

  @Test
  void behavesLikeFileDiskWithoutFaults(@TempDir Path directory) throws IOException {
    try (FileDisk fileDisk = FileDisk.open(directory)) {
      assertThat(runRandomOperations(disk)).isEqualTo(runRandomOperations(fileDisk));
    }
  }

  @Test
  void keepsAnySubsetOfUnsyncedSectors() throws IOException {
    Set<String> results = new HashSet<>();
    for (int trial = 0; trial < 100; trial++) {
      writeFile("file", OLD_SECTOR + OLD_SECTOR, true);
      disk.syncDirectory("");
      writeFile("file", NEW_SECTOR + NEW_SECTOR, false);
      disk.crash();
      results.add(readFile(disk, "file"));
    }
    assertThat(results)
        .containsExactlyInAnyOrder(
            OLD_SECTOR + OLD_SECTOR,
            OLD_SECTOR + NEW_SECTOR,
            NEW_SECTOR + OLD_SECTOR,
            NEW_SECTOR + NEW_SECTOR);
  }

  @Test
  void keepsRenameAtomicButNotDurable() throws IOException {
    Set<String> results = new HashSet<>();
    for (int trial = 0; trial < 100; trial++) {
      writeFile("state", "old", true);
      disk.syncDirectory("");
      writeFile("state.tmp", "new", true);
      disk.rename("state.tmp", "state");
      disk.crash();
      results.add(readFile(disk, "state"));
    }
    assertThat(results).containsExactlyInAnyOrder("old", "new");
  }

  @Test
  void losesDirectoryUnlessItsParentIsSynced() throws IOException {
    Set<List<String>> results = new HashSet<>();
    for (int trial = 0; trial < 100; trial++) {
      disk.eraseContents();
      writeFile("durable/file", "data", true);
      disk.syncDirectory("durable");
      disk.syncDirectory("");
      writeFile("volatile/file", "data", true);
      disk.syncDirectory("volatile");
      disk.crash();
      results.add(disk.listFiles());
    }
    assertThat(results)
        .containsExactlyInAnyOrder(
            List.of("durable/file"), List.of("durable/file", "volatile/file"));
  }

  @Test
  void losesWritesOfFailedSyncDespiteRetry() throws IOException {
    Set<String> results = new HashSet<>();
    for (int trial = 0; trial < 50; trial++) {
      writeFile("file", "old", true);
      disk.syncDirectory("");
      disk.failNextSync();
      assertThatThrownBy(() -> writeFile("file", "new", true)).isInstanceOf(IOException.class);
      writeFile("file", "", true);
      assertThat(readFile(disk, "file")).isEqualTo("new");
      disk.crash();
      results.add(readFile(disk, "file"));
    }
    assertThat(results).contains("old");
  }

  @Test
  void writesPrefixWhenFull() throws IOException {
    disk.setCapacityBytes(4);
    assertThatThrownBy(() -> writeFile("file", "abcdef", true))
        .isInstanceOf(Disk.DiskFullException.class);
    writeFile("file", "xy", true);
    assertThat(readFile(disk, "file")).isEqualTo("xycd");
    disk.delete("file");
    assertThat(disk.getUsableBytes()).isEqualTo(4);
  }

  @Test
  void restoresCopyAfterCorruption() throws IOException {
    writeFile("file", "abc", true);
    SimulatedDisk backup = disk.createCopy();
    disk.corruptByte("file", 1);
    assertThat(readFile(disk, "file")).isEqualTo("a" + (char) (0xFF ^ 'b') + "c");
    disk.restoreFrom(backup);
    assertThat(readFile(disk, "file")).isEqualTo("abc");
  }

  private static List<Object> runRandomOperations(Disk disk) throws IOException {
    Random random = new Random(1);
    List<Object> observations = new ArrayList<>();
    for (int step = 0; step < 1000; step++) {
      String directory = "d" + random.nextInt(2);
      String path = directory + "/f" + random.nextInt(3);
      try (Disk.File file = disk.openFile(path)) {
        byte[] bytes = new byte[random.nextInt(6000)];
        random.nextBytes(bytes);
        switch (random.nextInt(10)) {
          case 0 -> disk.delete(random.nextBoolean() ? path : directory);
          case 1 -> disk.rename(path, "d" + random.nextInt(2) + "/f" + random.nextInt(3));
          case 2, 3 -> file.truncate(random.nextInt(10_000));
          default -> file.write(ByteBuffer.wrap(bytes), random.nextInt(10_000));
        }
        observations.add(file.read(ByteBuffer.allocate(5000), random.nextInt(20_000)));
      }
      observations.add(disk.listDirectory(""));
      observations.add(disk.listDirectory(directory));
      observations.add(disk.exists(path) ? readFile(disk, path).hashCode() : 0);
    }
    return observations;
  }

  private void writeFile(String path, String contents, boolean sync) throws IOException {
    try (Disk.File file = disk.openFile(path)) {
      file.write(StandardCharsets.ISO_8859_1.encode(contents), 0);
      if (sync) {
        file.sync();
      }
    }
  }

  private static String readFile(Disk disk, String path) throws IOException {
    try (Disk.File file = disk.openFile(path)) {
      byte[] contents = new byte[(int) file.getSize()];
      file.read(ByteBuffer.wrap(contents), 0);
      return new String(contents, StandardCharsets.ISO_8859_1);
    }
  }
}
