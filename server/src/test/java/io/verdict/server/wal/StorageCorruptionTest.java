package io.verdict.server.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.verdict.protocol.log.LogEntry;
import io.verdict.runtime.Disk;
import io.verdict.server.raft.Snapshot;
import io.verdict.testkit.simulator.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class StorageCorruptionTest {
  private static final StorageConfig SMALL_FILES =
      new StorageConfig(2048, 1 << 20, Duration.ofSeconds(5), 2, 1 << 20, 1024, 8192, 512, 0);

  private final StorageFixture node = new StorageFixture();

  @Test
  void noDamagedByteOfSyncedDataGoesUnnoticed() throws IOException {
    node.restart(SMALL_FILES);
    node.commitEntries(10);
    node.appendEntries(3);
    node.waitForCheckpoint();
    node.commitEntries(30);
    node.simulator.runFor(Duration.ofSeconds(1));
    node.disk.crash();
    int detectedCount = 0;
    for (String path : node.disk.listFiles()) {
      for (long offset = 0; offset < node.getFileSize(path); offset++) {
        node.disk.corruptByte(path, offset);
        try {
          assertThat(readPayloadHashes(node.disk))
              .as("offset %s of %s", offset, path)
              .isEqualTo(computePayloadHashes(43));
        } catch (CorruptStorageException expected) {
          detectedCount++;
        }
        node.disk.corruptByte(path, offset);
      }
    }
    assertThat(detectedCount).isGreaterThan(43 * 100);
  }

  @Test
  void detectsDamagedLastFrameAfterKill() throws IOException {
    node.restart(StorageConfig.TINY);
    node.commitEntries(20);
    node.process.kill();
    corruptPayloadInWal(20);
    assertThatThrownBy(() -> OfflineLogReader.open(node.disk))
        .isInstanceOf(CorruptStorageException.class)
        .hasMessageContaining("was synced");
  }

  @Test
  void detectsDamagedEarlierFrameAfterPowerLoss() throws IOException {
    node.restart(StorageConfig.TINY);
    node.commitEntries(20);
    node.disk.crash();
    corruptPayloadInWal(15);
    assertThatThrownBy(() -> node.restart(StorageConfig.TINY))
        .isInstanceOf(CorruptStorageException.class);
  }

  @Test
  void detectsMissingFiles() throws IOException {
    node.restart(SMALL_FILES);
    node.commitEntries(40);
    node.disk.crash();
    SimulatedDisk backup = node.disk.createCopy();
    List<Long> generations = WalFile.listGenerations(node.disk);
    List<String> paths = new ArrayList<>(List.of(Checkpoint.PATH));
    generations.subList(0, generations.size() - 1).forEach(id -> paths.add(WalFile.getPath(id)));
    for (String path : paths) {
      node.disk.restoreFrom(backup);
      node.disk.delete(path);
      node.disk.restoreFrom(node.disk.createCopy());
      assertThatThrownBy(() -> node.restart(SMALL_FILES))
          .isInstanceOf(CorruptStorageException.class)
          .hasMessage(path + " is missing");
    }
  }

  @Test
  void raceIgnoresValidOldFramesAfterTheTailOfRecycledFile() throws IOException {
    node.restart(StorageConfig.TINY);
    node.commitEntries(3000);
    List<Long> generations = WalFile.listGenerations(node.disk);
    assertThat(generations.get(generations.size() - 1)).isGreaterThan(2L * generations.size());
    long position = node.storage.getSyncedWalPosition();
    node.restart(StorageConfig.TINY);
    assertThat(node.log.getLastIndex()).isEqualTo(3000);
    assertThat(node.storage.getRecoveredWalPosition()).isEqualTo(position);
  }

  @Test
  void reportsAndRepairsCorruptSegment() throws IOException {
    node.restart(StorageConfig.TINY);
    node.commitEntries(50);
    node.waitForCheckpoint();
    node.restart(StorageConfig.TINY);
    String path =
        SegmentInfo.DIRECTORY + "/" + node.disk.listDirectory(SegmentInfo.DIRECTORY).get(0);
    node.disk.corruptByte(path, findPayload(path, 22));

    assertThat(node.readEntries(20).entries()).hasSize(2);
    assertThat(node.readEntries(22)).isNull();
    assertThat(node.corruptIndexes).containsExactly(22L, 23L, 24L, 25L);
    assertThat(node.readEntries(26)).isNotNull();

    node.log.repairEntries(
        22, node.corruptIndexes.stream().map(StorageFixture::createEntry).toList());
    assertThat(node.readEntries(22)).isNotNull();
    node.disk.crash();
    assertThat(readPayloadHashes(node.disk)).isEqualTo(computePayloadHashes(50));
  }

  @Test
  void repairOfAnEmptiedSegmentRestoresItsIndexPoints() throws IOException {
    node.restart(StorageConfig.TINY);
    node.commitEntries(50);
    node.waitForCheckpoint();
    node.restart(StorageConfig.TINY);
    String path =
        SegmentInfo.DIRECTORY + "/" + node.disk.listDirectory(SegmentInfo.DIRECTORY).get(0);
    try (Disk.File file = node.disk.openFile(path)) {
      file.truncate(0);
    }
    for (long index = 1; index <= 50; index++) {
      node.log.repairEntries(index, List.of(StorageFixture.createEntry(index)));
      assertThat(node.readEntries(index)).isNotNull();
    }

    node.disk.corruptByte(path, findPayload(path, 2));

    for (long index = 15; index <= 50; index++) {
      assertThat(node.readEntries(index).entries().get(0).payload())
          .isEqualTo(StorageFixture.createEntry(index).payload());
    }
  }

  @Test
  void refusesNewerFormatWithoutCallingItCorrupt() throws IOException {
    node.restart(StorageConfig.TINY);
    node.process.kill();
    try (Disk.File file = node.disk.openFile(Checkpoint.PATH)) {
      ByteBuffer block = ByteBuffer.allocate((int) file.getSize());
      file.read(block, 0);
      block.putInt(8, Encoding.FORMAT_VERSION + 1).position(Integer.BYTES + block.getInt(0));
      Encoding.putChecksum(block, 0, 0);
      file.write(block.flip(), 0);
      file.sync();
    }
    assertThatThrownBy(() -> node.restart(StorageConfig.TINY))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("checkpoint/current has format version 2");
  }

  /** Mutates blocks and then fixes their checksums, so that the mutations reach the decoder. */
  @Test
  void checkpointDecoderFailsOnlyWithIoException() throws IOException {
    node.restart(StorageConfig.TINY);
    node.commitEntries(100);
    node.appendEntries(2);
    node.waitForCheckpoint();
    node.process.kill();
    byte[] original = readFile(Checkpoint.PATH);
    RandomGenerator random = new SplittableRandom(1);
    int rejectedCount = 0;
    for (int round = 0; round < 20_000; round++) {
      ByteBuffer bytes = ByteBuffer.wrap(original.clone());
      while (bytes.hasRemaining()) {
        int start = bytes.position();
        int contentBytes = bytes.getInt();
        if (random.nextBoolean()) {
          bytes.put(bytes.position() + random.nextInt(contentBytes), (byte) random.nextInt());
        }
        Encoding.putChecksum(bytes.position(bytes.position() + contentBytes), start, start);
      }
      try (Disk.File file = node.disk.openFile(Checkpoint.PATH)) {
        file.write(bytes.flip(), 0);
        file.sync();
      }
      try {
        Checkpoint.readFrom(node.disk);
      } catch (IOException expected) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isBetween(1000, 19_000);
  }

  @Test
  void walRecordDecoderRejectsOrReproducesItsInput() {
    Snapshot snapshot = new Snapshot(5, 2, new byte[9]);
    List<WalRecord> samples =
        List.of(
            new WalRecord.Create(1, snapshot),
            new WalRecord.Delete(1),
            new WalRecord.Vote(1, 2, 3),
            new WalRecord.Install(1, snapshot),
            new WalRecord.Append(1, 6, 5, new LogEntry(2, LogEntry.Type.NO_OP, new byte[4])));
    RandomGenerator random = new SplittableRandom(1);
    int rejectedCount = 0;
    for (int round = 0; round < 50_000; round++) {
      byte[] bytes = encodeRecord(samples.get(round % samples.size()));
      bytes = Arrays.copyOf(bytes, bytes.length + random.nextInt(-2, 8));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        assertThat(bytes).startsWith(encodeRecord(WalRecord.decodeFrom(ByteBuffer.wrap(bytes))));
      } catch (CorruptStorageException expected) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isBetween(1000, 49_000);
  }

  private static byte[] encodeRecord(WalRecord walRecord) {
    ByteBuffer bytes = ByteBuffer.allocate(walRecord.getSize());
    walRecord.encodeTo(bytes);
    assertThat(bytes.remaining()).isZero();
    return bytes.array();
  }

  private void corruptPayloadInWal(long index) throws IOException {
    int corruptedCount = 0;
    for (long generation : WalFile.listGenerations(node.disk)) {
      int offset = findPayload(WalFile.getPath(generation), index);
      if (offset >= 0) {
        node.disk.corruptByte(WalFile.getPath(generation), offset);
        corruptedCount++;
      }
    }
    assertThat(corruptedCount).isOne();
  }

  private int findPayload(String path, long index) throws IOException {
    return Bytes.indexOf(readFile(path), StorageFixture.createEntry(index).payload());
  }

  private byte[] readFile(String path) throws IOException {
    try (Disk.File file = node.disk.openFile(path)) {
      ByteBuffer contents = ByteBuffer.allocate((int) file.getSize());
      file.read(contents, 0);
      return contents.array();
    }
  }

  private static List<Integer> readPayloadHashes(Disk disk) throws IOException {
    List<Integer> hashes = new ArrayList<>();
    OfflineLogReader.open(disk)
        .readEntries(
            StorageFixture.GROUP_ID,
            0,
            (index, entry) -> hashes.add(Arrays.hashCode(entry.payload())));
    return hashes;
  }

  private static List<Integer> computePayloadHashes(int entryCount) {
    return LongStream.rangeClosed(1, entryCount)
        .mapToObj(index -> Arrays.hashCode(StorageFixture.createEntry(index).payload()))
        .toList();
  }
}
