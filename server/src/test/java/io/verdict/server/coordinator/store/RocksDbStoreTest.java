package io.verdict.server.coordinator.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.verdict.runtime.KeyValueStore;
import io.verdict.runtime.KeyValueStore.CorruptStoreException;
import io.verdict.runtime.KeyValueStore.Entry;
import io.verdict.server.coordinator.format.KeyRecord;
import io.verdict.server.coordinator.format.StoreSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.Env;
import org.rocksdb.OptionsUtil;
import org.rocksdb.RocksDBException;

class RocksDbStoreTest {
  private static final long TABLE_ID = 7;
  private static final int ENTRY_COUNT = 2_000;

  @TempDir Path directory;
  private RocksDbStoreFactory factory;
  private KeyValueStore store;

  @BeforeEach
  void openStore() throws IOException {
    factory = new RocksDbStoreFactory(directory, 64 << 20);
    store = factory.openStore(0);
  }

  @AfterEach
  void closeStore() {
    factory.close();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void leavesNoExtractedLibraryThatACrashWouldLeak() throws IOException {
    assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
        .filteredOn(mapping -> mapping.contains("librocksdbjni"))
        .isNotEmpty()
        .allMatch(mapping -> mapping.endsWith("(deleted)"));
  }

  /** RocksDB replaces unset options by its defaults, and stores the effective ones. */
  @Test
  void rewritesNoTableBecauseOfItsAge() throws IOException, RocksDBException {
    store.putEntries(TABLE_ID, createEntries());
    store.flushWrites();

    String path = directory.resolve("shard-0").toString();
    Path optionsFile = Path.of(path, OptionsUtil.getLatestOptionsFileName(path, Env.getDefault()));
    assertThat(Files.readAllLines(optionsFile))
        .map(String::strip)
        .filteredOn(line -> line.matches("(ttl|periodic_compaction_seconds)=.*"))
        .containsOnly("ttl=0", "periodic_compaction_seconds=0");
  }

  @Test
  void importMergesRepeatedRangesWithStoredEntriesAndSurvivesReopening() throws IOException {
    List<Entry> entries = createEntries();
    store.putEntries(TABLE_ID, entries.subList(0, 100));

    store.importEntries(TABLE_ID, entries.subList(50, 1_000));
    store.importEntries(TABLE_ID + 1, entries.subList(0, 1));
    store.importEntries(TABLE_ID, entries.subList(1_000, 1_500));
    store.importEntries(TABLE_ID, entries.subList(1_200, ENTRY_COUNT));
    store.completeImport();
    store.flushWrites();
    store.importEntries(TABLE_ID + 2, entries);
    closeStore();
    openStore();

    assertThat(store.scanEntries(TABLE_ID + 1, new byte[0], Integer.MAX_VALUE)).hasSize(1);
    assertThat(store.scanEntries(TABLE_ID + 2, new byte[0], 1)).isEmpty();
    assertThat(store.scanEntries(TABLE_ID, new byte[0], Integer.MAX_VALUE))
        .usingRecursiveComparison()
        .isEqualTo(entries);
    assertThat(directory.resolve("shard-0/import")).doesNotExist();
  }

  @Test
  void flushedWritesAndDroppedTablesSurviveReopening() throws IOException {
    store.putEntries(TABLE_ID, createEntries());
    store.putEntries(Long.MAX_VALUE, createEntries().subList(0, 1));
    store.putEntries(1, createEntries());
    store.flushWrites();
    store.sealTable(TABLE_ID);
    store.dropTable(1);

    closeStore();
    openStore();

    List<byte[]> keys = List.of(encodeNumber(5), encodeNumber(ENTRY_COUNT));
    assertThat(store.getTableIds()).containsExactly(TABLE_ID, Long.MAX_VALUE);
    assertThat(store.getValues(TABLE_ID, keys)).containsExactly(encodeNumber(-5), null);
    assertThat(store.getValues(1, keys)).containsExactly(null, null);
  }

  @Test
  void boundedScansReturnEveryEntryInUnsignedOrder() throws IOException {
    store.putEntries(TABLE_ID, createEntries());

    for (int number = 0; number < ENTRY_COUNT; number += 10) {
      assertThat(store.scanEntries(TABLE_ID, encodeNumber(number), 80))
          .extracting(Entry::key)
          .containsExactlyElementsOf(
              IntStream.range(number, number + 10)
                  .mapToObj(RocksDbStoreTest::encodeNumber)
                  .toList());
    }
    assertThat(store.scanEntries(TABLE_ID, encodeNumber(ENTRY_COUNT), 80)).isEmpty();
  }

  @Test
  void corruptBlockIsAnErrorAndNotAMissingKey() throws IOException {
    store.putEntries(TABLE_ID, createEntries());
    store.flushWrites();
    closeStore();
    try (Stream<Path> files = Files.walk(directory)) {
      Path file = files.filter(path -> path.toString().endsWith(".sst")).findAny().orElseThrow();
      byte[] bytes = Files.readAllBytes(file);
      bytes[20] ^= 1;
      Files.write(file, bytes);
    }
    openStore();

    assertThatThrownBy(() -> store.getValues(TABLE_ID, List.of(encodeNumber(1))))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("checksum");
    assertThatThrownBy(() -> store.scanEntries(TABLE_ID, encodeNumber(0), 80))
        .isInstanceOf(IOException.class);
  }

  enum Damage {
    DELETED,
    TRUNCATED,
    OVERWRITTEN
  }

  /** A plain IOException would halt the node at every start, instead of rebuilding it once. */
  @ParameterizedTest
  @CsvSource({
    ".sst,DELETED",
    ".sst,TRUNCATED",
    ".sst,OVERWRITTEN",
    "MANIFEST,DELETED",
    "MANIFEST,TRUNCATED",
    "MANIFEST,OVERWRITTEN",
    "CURRENT,DELETED",
    "CURRENT,TRUNCATED",
    "CURRENT,OVERWRITTEN"
  })
  void damagedFileIsCorruptionOrLosesTheLastTableToo(String name, Damage damage)
      throws IOException {
    store.putEntries(TABLE_ID, createEntries());
    store.putEntries(Long.MAX_VALUE, createEntries());
    store.flushWrites();
    closeStore();
    try (Stream<Path> files = Files.walk(directory)) {
      Path file =
          files.filter(path -> path.toString().contains(name)).sorted().findFirst().orElseThrow();
      byte[] bytes = Files.readAllBytes(file);
      switch (damage) {
        case DELETED -> Files.delete(file);
        case TRUNCATED -> Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
        case OVERWRITTEN -> {
          Arrays.fill(bytes, 0, bytes.length / 2, (byte) 'x');
          Files.write(file, bytes);
        }
      }
    }

    assertThatThrownBy(
            () -> {
              openStore();
              store.getValues(TABLE_ID, List.of(encodeNumber(1)));
              // The last table holds the complete index, whose loss ShardStore reports as
              // corruption.
              if (store.getValues(Long.MAX_VALUE, List.of(encodeNumber(1))).get(0) == null) {
                throw new CorruptStoreException("The store is incomplete", null);
              }
            })
        .isInstanceOf(CorruptStoreException.class);
  }

  /** This is the state after a failed fsync of the MANIFEST record that adds the file. */
  @Test
  void restoresTheFileOfAFailedIngestion() throws IOException {
    flushTwoFilesAndClose();
    Files.move(listFiles(".sst").get(1), directory.resolve("shard-0/ingesting.part"));

    openStore();

    assertThat(store.scanEntries(TABLE_ID + 1, new byte[0], Integer.MAX_VALUE))
        .hasSize(ENTRY_COUNT);
  }

  @Test
  void fileOfAFailedIngestionDoesNotReplaceAnotherMissingFile() throws IOException {
    flushTwoFilesAndClose();
    Files.copy(listFiles(".sst").get(1), directory.resolve("shard-0/ingesting.part"));
    Files.delete(listFiles(".sst").get(0));

    assertThatThrownBy(this::openStore).isInstanceOf(CorruptStoreException.class);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void recyclableRecordTypeInTheManifestIsCorruption() throws IOException {
    flushTwoFilesAndClose();
    Path manifest = listFiles("MANIFEST").get(0);
    byte[] bytes = Files.readAllBytes(manifest);
    int secondHeaderOffset = 7 + Byte.toUnsignedInt(bytes[4]);
    bytes[secondHeaderOffset + 6] ^= 4;
    Files.write(manifest, bytes);

    // Closing a factory would wait for an openStore that never returns.
    RocksDbStoreFactory reopened = new RocksDbStoreFactory(directory, 64 << 20);
    assertThatThrownBy(() -> reopened.openStore(0)).isInstanceOf(CorruptStoreException.class);
    reopened.close();
  }

  @Test
  void generationWithUnstampedKeysExpiresByTheTimeOfTheSnapshot() throws IOException {
    long tableId = 1_000_000;
    KeyRecord record = new KeyRecord.Closed(0, 1);
    StoreSchema schema = new StoreSchema(store, Long.MAX_VALUE);
    schema.putGenerationKeys(
        tableId, List.of(StoreSchema.encodeKey("stamped")), List.of(record), 1_000);
    schema.advanceStampedIndex(1);
    schema.putKeys(
        tableId, List.of(StoreSchema.encodeKey("written by release 0.2")), List.of(record));
    schema.completeWrites(50_000, 0, true);

    schema.stampKeysThrough(2, 100_000);
    schema.completeWrites(100_000, 0);
    assertThat(store.getTableIds()).contains(tableId);

    schema.completeWrites(110_000, 0);
    assertThat(store.getTableIds()).doesNotContain(tableId);
  }

  private void flushTwoFilesAndClose() throws IOException {
    store.putEntries(TABLE_ID, createEntries());
    store.putEntries(TABLE_ID + 1, createEntries());
    store.flushWrites();
    closeStore();
  }

  private List<Path> listFiles(String namePart) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(path -> path.toString().contains(namePart)).sorted().toList();
    }
  }

  @Test
  void closedStoreThrowsInsteadOfUsingFreedMemory() {
    closeStore();

    assertThatThrownBy(store::flushWrites).hasMessageContaining("closed");
  }

  private static List<Entry> createEntries() {
    return IntStream.range(0, ENTRY_COUNT)
        .mapToObj(number -> new Entry(encodeNumber(number), encodeNumber(-number)))
        .toList();
  }

  private static byte[] encodeNumber(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }
}
