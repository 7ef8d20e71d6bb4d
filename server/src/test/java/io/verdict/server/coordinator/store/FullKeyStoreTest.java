package io.verdict.server.coordinator.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import io.verdict.runtime.Disk.DiskFullException;
import io.verdict.runtime.KeyValueStore;
import io.verdict.runtime.KeyValueStore.Entry;
import io.verdict.server.coordinator.format.StoreSchema;
import io.verdict.server.coordinator.store.StoreScanner.AppliedEntry;
import io.verdict.server.raft.StateMachine.Chunk;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** RocksDB on a real file system that runs out of bytes or inodes. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FullKeyStoreTest {
  private static final long TABLE_ID = StoreSchema.PERMANENT_TABLE_ID;
  private static final int ENTRY_COUNT = 1_000;

  @TempDir Path directory;
  private SmallFileSystem fileSystem;
  private RocksDbStoreFactory factory;
  private KeyValueStore store;

  @BeforeEach
  void mountFileSystem() throws IOException {
    fileSystem = new SmallFileSystem(Files.createDirectory(directory.resolve("mount")));
    openStore();
  }

  @AfterEach
  void unmountFileSystem() {
    if (factory != null) {
      factory.close();
      fileSystem.close();
    }
  }

  @Test
  void flushNeedsOnlyTheSpaceOfItsEntries() throws IOException {
    fileSystem.limitUsableBytes(3 << 20);

    flushEntries();

    assertStoreHasEntries();
  }

  @Test
  void opensAndServesReadsWithoutInodesAndWritesOnceTheyReturn() throws IOException {
    flushEntries();
    factory.close();
    fileSystem.exhaustInodes();

    openStore();
    assertStoreHasEntries();
    assertThatThrownBy(() -> store.importEntries(1, createEntries(0)))
        .isInstanceOf(DiskFullException.class);

    fileSystem.freeSpace();
    store.putEntries(1, createEntries(0));
    store.flushWrites();
    store.dropTable(TABLE_ID);
    assertThat(store.getTableIds()).containsExactly(1L);
  }

  @Test
  void dropsATableWithoutInodes() throws IOException {
    flushEntries();
    fileSystem.exhaustInodes();

    store.dropTable(TABLE_ID);

    assertThat(store.getTableIds()).isEmpty();
  }

  @Test
  void compactionThatDoesNotFitNeitherFillsTheDiskNorBlocksCheckpoints() throws Exception {
    int fileCount = 40; // Above the default threshold of a write stall.
    fileSystem.limitUsableBytes(11 << 20);
    for (int fileIndex = 0; fileIndex < fileCount; fileIndex++) {
      store.putEntries(
          TABLE_ID, createEntries(fileIndex).subList(0, fileIndex < 8 ? ENTRY_COUNT : 2));
      store.flushWrites();
    }
    Path storeDirectory = store.getFiles().getDirectory();
    while (!Files.readString(storeDirectory.resolve("LOG")).contains("compaction error")) {
      Thread.sleep(20);
    }
    assertThat(Files.readString(storeDirectory.resolve("LOG"))).doesNotContain("No space left");
    store.getFiles().createCheckpoint(fileSystem.getRoot().resolve("checkpoint"));
  }

  @Test
  void postponedCompactionRunsOnceSpaceReturns() throws Exception {
    int runCount = RocksDbStoreFactory.SORTED_RUN_TARGET;
    fileSystem.limitUsableBytes(22 << 20);
    for (int fileIndex = 0; fileIndex <= runCount; fileIndex++) {
      if (fileIndex == runCount) {
        fileSystem.freeSpace();
      }
      store.putEntries(TABLE_ID, createEntries(fileIndex));
      store.flushWrites();
    }

    File storeDirectory = store.getFiles().getDirectory().toFile();
    while (storeDirectory.list((parent, name) -> name.endsWith(".sst")).length >= runCount) {
      Thread.sleep(20);
    }
    assertThat(store.scanEntries(TABLE_ID, new byte[0], Integer.MAX_VALUE))
        .hasSize((runCount + 1) * ENTRY_COUNT);
  }

  /** A replica with {@code appliedIndex} 0 copies files, and any other one records. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void copyResumesAfterRunningOutOfSpace(long appliedIndex) throws IOException {
    try (var sourceFactory = new RocksDbStoreFactory(directory.resolve("source"), 16 << 20)) {
      KeyValueStore sourceStore = sourceFactory.openStore(0);
      sourceStore.putEntries(TABLE_ID, createEntries(0));
      sourceStore.flushWrites();
      StoreCopier source = new StoreCopier(sourceStore, new StoreSchema(sourceStore, 1));
      StoreCopier target = new StoreCopier(store, new StoreSchema(store, 1));
      AppliedEntry applied = new AppliedEntry(appliedIndex, 0);

      byte[] cursor = target.getResumeCursor(new byte[0], 2, applied);
      for (int chunkIndex = 0; cursor != null; chunkIndex++) {
        if (chunkIndex == 3) {
          fileSystem.limitUsableBytes(0);
        }
        Chunk chunk = source.readChunk(cursor, 50_000, 2, chunkIndex);
        cursor = target.writeChunk(chunk, applied);
        if (chunkIndex == 3) {
          assertThat(cursor).isEmpty();
          fileSystem.freeSpace();
          cursor = target.getResumeCursor(cursor, 2, applied);
        }
      }
    }
    assertStoreHasEntries();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void pausedCopyExpiresAndThenResumes(long appliedIndex) throws IOException {
    try (var sourceFactory = new RocksDbStoreFactory(directory.resolve("source"), 16 << 20)) {
      KeyValueStore sourceStore = sourceFactory.openStore(0);
      sourceStore.putEntries(TABLE_ID, createEntries(0));
      sourceStore.flushWrites();
      StoreCopier source = new StoreCopier(sourceStore, new StoreSchema(sourceStore, 1));
      StoreCopier target = new StoreCopier(store, new StoreSchema(store, 1));
      AppliedEntry applied = new AppliedEntry(appliedIndex, 0);
      byte[] cursor = target.getResumeCursor(new byte[0], 2, applied);
      for (int chunkIndex = 0; chunkIndex < 3; chunkIndex++) {
        cursor = requireNonNull(target.writeChunk(source.readChunk(cursor, 50_000, 2, 1), applied));
      }
      Path incoming = Path.of(requireNonNull(store.getFiles()).getDirectory() + ".incoming");

      // An entry before the source's index 2 does not date the copied records.
      target.expireCopy(0, new AppliedEntry(1, appliedIndex == 0 ? 5_000 : 1_000));
      target.expireCopy(0, new AppliedEntry(2, 5_000));
      target.expireCopy(5_000, new AppliedEntry(3, 65_000));
      assertThat(target.isCopyPending(appliedIndex, 5_000)).isTrue();
      assertThat(Files.exists(incoming)).isEqualTo(appliedIndex == 0);

      target.expireCopy(6_000, new AppliedEntry(4, 66_000));
      assertThat(incoming).doesNotExist();
      assertThat(target.isCopyPending(appliedIndex, 6_000)).isFalse();

      while (cursor != null) {
        cursor = target.writeChunk(source.readChunk(cursor, 50_000, 4, 2), applied);
      }
    }
    assertStoreHasEntries();
  }

  private void openStore() throws IOException {
    factory = new RocksDbStoreFactory(fileSystem.getRoot().resolve("state"), 16 << 20);
    store = factory.openStore(0);
  }

  private void flushEntries() throws IOException {
    store.putEntries(TABLE_ID, createEntries(0));
    store.flushWrites();
  }

  private void assertStoreHasEntries() throws IOException {
    assertThat(store.scanEntries(TABLE_ID, new byte[] {1}, Integer.MAX_VALUE)).hasSize(ENTRY_COUNT);
  }

  /** Returns 1 MB that cannot be compressed. The keys of different files interleave. */
  private static List<Entry> createEntries(int fileIndex) {
    Random random = new Random(fileIndex);
    return IntStream.range(0, ENTRY_COUNT)
        .mapToObj(
            index -> {
              byte[] value = new byte[1_000];
              random.nextBytes(value);
              return new Entry(Ints.toByteArray((2 << 24) + (index << 8) + fileIndex), value);
            })
        .toList();
  }
}
