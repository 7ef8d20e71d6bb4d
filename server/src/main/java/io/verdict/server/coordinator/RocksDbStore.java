package io.verdict.server.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.verdict.runtime.Disk.DiskFullException;
import io.verdict.runtime.KeyValueStore;
import io.verdict.runtime.KeyValueStore.CorruptStoreException;
import io.verdict.runtime.KeyValueStore.Entry;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileReader;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store with one RocksDB column family per table, so that expiry deletes whole files. Every write
 * adds a sorted file, so RocksDB's own write buffers and log stay empty, and it is meant to be used
 * through a {@link BufferedStore}.
 */
final class RocksDbStore implements KeyValueStore, KeyValueStore.StoreFiles {
  private static final Logger LOG = LoggerFactory.getLogger(RocksDbStore.class);
  private static final Duration DISK_SPACE_POLL_INTERVAL = Duration.ofMillis(250);

  /** Opening, and each change to the set of tables, writes the manifest and an options file. */
  private static final long METADATA_SPACE_BYTES = 1L << 20;

  /** Above a full write buffer, and below the free space that the node's storage keeps. */
  private static final long FLUSH_SPACE_BYTES = 128L << 20;

  private static final int WRITE_BATCH_SIZE = 1_024;
  private static final long READAHEAD_BYTES = 128 << 10;

  private final Path directory;
  private final ColumnFamilyOptions tableOptions;
  private final DBOptions databaseOptions;
  private final Executor lookupThreads;
  private final RocksDbImporter importer;
  private final RocksDbImporter flushImporter;
  private final FilterPrefetcher filterPrefetcher = new FilterPrefetcher();
  private final List<ColumnFamilyHandle> handles = new ArrayList<>();
  private final NavigableMap<Long, ColumnFamilyHandle> tables = new ConcurrentSkipListMap<>();

  /** Operations share it; releasing native handles excludes them. */
  private final ReadWriteLock handleLock = new ReentrantReadWriteLock();

  private volatile RocksDB database;
  private boolean closed;

  @FunctionalInterface
  private interface Operation<T> {
    T run() throws RocksDBException, IOException;
  }

  RocksDbStore(
      Path directory,
      DBOptions databaseOptions,
      ColumnFamilyOptions tableOptions,
      ColumnFamilyOptions flushOptions,
      Executor lookupThreads)
      throws IOException {
    this.directory = directory;
    this.databaseOptions = databaseOptions;
    this.tableOptions = tableOptions;
    this.lookupThreads = lookupThreads;
    importer =
        new RocksDbImporter(
            directory.resolve("import"),
            new Options(databaseOptions, tableOptions),
            this::ingestFile);
    flushImporter =
        new RocksDbImporter(
            directory.resolve("flush"),
            new Options(databaseOptions, flushOptions),
            (tableId, file) -> ingestFile(tableId, loadIntoPageCache(file)));
    createDurableDirectory(directory.toAbsolutePath());
    waitForDiskSpace(METADATA_SPACE_BYTES);
    database = runLocked(handleLock.writeLock(), this::openDatabase);
  }

  private RocksDB openDatabase() throws RocksDBException {
    try (Options options = new Options()) {
      List<byte[]> names =
          Files.exists(directory.resolve("CURRENT"))
              ? RocksDB.listColumnFamilies(options, directory.toString())
              : List.of();
      if (names.isEmpty()) {
        names = List.of(RocksDB.DEFAULT_COLUMN_FAMILY);
      }
      List<ColumnFamilyDescriptor> descriptors =
          names.stream().map(name -> new ColumnFamilyDescriptor(name, tableOptions)).toList();
      RocksDB opened = RocksDB.open(databaseOptions, directory.toString(), descriptors, handles);
      for (int index = 0; index < names.size(); index++) {
        if (!Arrays.equals(names.get(index), RocksDB.DEFAULT_COLUMN_FAMILY)) {
          tables.put(Long.valueOf(new String(names.get(index), UTF_8)), handles.get(index));
        }
      }
      return opened;
    }
  }

  private static void createDurableDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = requireNonNull(directory.getParent());
      createDurableDirectory(parent);
      Files.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  @Override
  public List<Long> getTableIds() {
    return List.copyOf(tables.keySet());
  }

  @Override
  public long getTableBytes(long tableId) throws IOException {
    return runLocked(
        handleLock.readLock(),
        () -> {
          ColumnFamilyHandle table = tables.get(tableId);
          return table == null ? 0 : database.getLongProperty(table, "rocksdb.live-sst-files-size");
        });
  }

  /** Requires ascending {@code entries} and one caller at a time. They are durable on return. */
  @Override
  public void putEntries(long tableId, Iterable<Entry> entries) throws IOException {
    waitForDiskSpace(FLUSH_SPACE_BYTES);
    try {
      for (List<Entry> batch : Iterables.partition(entries, WRITE_BATCH_SIZE)) {
        flushImporter.addEntries(tableId, batch);
      }
      flushImporter.finishFiles();
    } catch (RocksDBException failure) {
      throw translateFailure(failure);
    } finally {
      flushImporter.discardFiles();
    }
  }

  /** RocksDB evicts a file that it writes for ingestion, but every lookup needs its filter. */
  private static Path loadIntoPageCache(Path file) throws IOException {
    Files.copy(file, OutputStream.nullOutputStream());
    return file;
  }

  @Override
  public void importEntries(long tableId, List<Entry> sortedEntries) throws IOException {
    waitForDiskSpace(FLUSH_SPACE_BYTES);
    try {
      importer.addEntries(tableId, sortedEntries);
    } catch (RocksDBException failure) {
      throw translateFailure(failure);
    }
  }

  @Override
  public void completeImport() throws IOException {
    waitForDiskSpace(FLUSH_SPACE_BYTES);
    try {
      importer.finishFiles();
    } catch (RocksDBException failure) {
      throw translateFailure(failure);
    }
  }

  private void ingestFile(long tableId, Path file) throws IOException {
    try (IngestExternalFileOptions options = new IngestExternalFileOptions().setMoveFiles(true)) {
      runWrite(
          () -> {
            database.ingestExternalFile(openTable(tableId), List.of(file.toString()), options);
            return true;
          });
    }
  }

  private synchronized ColumnFamilyHandle openTable(long tableId)
      throws RocksDBException, IOException {
    ColumnFamilyHandle table = tables.get(tableId);
    if (table == null) {
      checkMetadataSpace();
      table =
          database.createColumnFamily(
              new ColumnFamilyDescriptor(Long.toString(tableId).getBytes(UTF_8), tableOptions));
      handles.add(table);
      tables.put(tableId, table);
    }
    return table;
  }

  @Override
  public List<byte @Nullable []> getValues(long tableId, List<byte[]> keys) throws IOException {
    return runLocked(
        handleLock.readLock(),
        () -> {
          ColumnFamilyHandle table = tables.get(tableId);
          // multiGetAsList has no status per key; a failed read must not look like a missing key.
          return ParallelLookup.readValues(
              keys,
              key -> table == null ? null : database.get(table, key),
              lookupThreads,
              Ticker.systemTicker());
        });
  }

  @Override
  public List<Entry> scanEntries(long tableId, byte[] firstKey, int maxBytes) throws IOException {
    return runLocked(
        handleLock.readLock(),
        () -> scanTable(tableId, ReadTier.READ_ALL_TIER, firstKey, maxBytes));
  }

  private List<Entry> scanTable(long tableId, ReadTier tier, byte[] firstKey, long maxBytes)
      throws RocksDBException {
    List<Entry> entries = new ArrayList<>();
    ColumnFamilyHandle table = tables.get(tableId);
    if (table == null) {
      return entries;
    }
    try (ReadOptions options =
            new ReadOptions()
                .setFillCache(false)
                .setReadTier(tier)
                .setReadaheadSize(maxBytes > READAHEAD_BYTES ? READAHEAD_BYTES : 0);
        RocksIterator iterator = database.newIterator(table, options)) {
      long byteCount = 0;
      for (iterator.seek(firstKey); iterator.isValid() && byteCount < maxBytes; iterator.next()) {
        Entry entry = new Entry(iterator.key(), iterator.value());
        entries.add(entry);
        byteCount += entry.key().length + entry.value().length;
      }
      iterator.status();
    }
    return entries;
  }

  @Override
  public void prefetchFilters() throws IOException {
    List<LiveFileMetaData> files = listLiveFiles();
    lookupThreads.execute(() -> filterPrefetcher.readFilters(files));
  }

  @Override
  public void sealTable(long tableId) throws IOException {
    runLocked(
        handleLock.readLock(),
        () -> {
          checkMetadataSpace();
          database.setOptions(
              openTable(tableId),
              MutableColumnFamilyOptions.builder().setLevel0FileNumCompactionTrigger(1).build());
          return true;
        });
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A handle's equals is a native call that compares names.
  public void dropTable(long tableId) throws IOException {
    runLocked(
        handleLock.writeLock(),
        () -> {
          ColumnFamilyHandle table = tables.get(tableId);
          if (table != null) {
            checkMetadataSpace();
            database.dropColumnFamily(table);
            tables.remove(tableId);
            handles.removeIf(handle -> handle == table);
            table.close();
          }
          return true;
        });
  }

  @Override
  public void flushWrites() throws IOException {
    runLocked(handleLock.readLock(), () -> true); // It fails if the store is closed.
  }

  @Override
  public StoreFiles getFiles() {
    return this;
  }

  @Override
  public Path getDirectory() {
    return directory;
  }

  @Override
  public void createCheckpoint(Path checkpointDirectory) throws IOException {
    runWrite(
        () -> {
          try (Checkpoint checkpoint = Checkpoint.create(database)) {
            checkpoint.createCheckpoint(checkpointDirectory.toString());
          }
          return true;
        });
  }

  @Override
  public void verifyFile(Path file) throws IOException {
    if (file.toString().endsWith(".sst")) {
      runLocked(
          handleLock.readLock(),
          () -> {
            try (Options options = new Options(databaseOptions, tableOptions);
                SstFileReader reader = new SstFileReader(options)) {
              reader.open(file.toString());
              reader.verifyChecksum();
            }
            return true;
          });
    }
  }

  @Override
  public void verifyNewestFiles(long maxBytes) throws IOException {
    List<LiveFileMetaData> files = new ArrayList<>(listLiveFiles());
    files.sort(Comparator.comparing(LiveFileMetaData::fileName).reversed());
    long byteCount = 0;
    for (LiveFileMetaData file : files) {
      byteCount += file.size();
      if (byteCount > maxBytes) {
        return;
      }
      Path path = Path.of(file.path(), file.fileName());
      try {
        verifyFile(path);
      } catch (CorruptStoreException failure) {
        if (Files.exists(path)) { // Otherwise a compaction has replaced it.
          throw failure;
        }
      }
    }
  }

  private List<LiveFileMetaData> listLiveFiles() throws IOException {
    return runLocked(handleLock.readLock(), () -> database.getLiveFilesMetaData());
  }

  @Override
  public void replaceFiles(Path checkpointDirectory) throws IOException {
    importer.discardFiles();
    syncDirectory(checkpointDirectory);
    // A store whose deletion was interrupted would be corrupt, so it is moved first.
    Path replaced = checkpointDirectory.resolveSibling("replaced");
    runLocked(
        handleLock.writeLock(),
        () -> {
          closeDatabase();
          tables.clear();
          Files.move(directory, replaced);
          Files.move(checkpointDirectory, directory);
          syncDirectory(requireNonNull(directory.toAbsolutePath().getParent()));
          database = openDatabase();
          closed = false;
          return true;
        });
  }

  /** Runs {@code operation}, and once more in a reopened database if space has returned. */
  private void runWrite(Operation<Boolean> operation) throws IOException {
    RocksDB failed = database;
    try {
      runLocked(handleLock.readLock(), operation);
    } catch (DiskFullException full) {
      if (getUsableBytes() < FLUSH_SPACE_BYTES) {
        throw full;
      }
      runLocked(handleLock.writeLock(), () -> database.equals(failed) && reopenDatabase());
      runLocked(handleLock.readLock(), operation);
    }
  }

  /** After running out of space, RocksDB refuses new files until it is reopened. */
  private boolean reopenDatabase() throws IOException {
    LOG.warn("Reopening {}, which ran out of disk space", directory);
    closeDatabase();
    try {
      database = openDatabase();
    } catch (RocksDBException failure) {
      throw new IOException("Cannot reopen the key-value store " + directory, failure);
    }
    closed = false;
    return true;
  }

  private void closeDatabase() {
    closed = true;
    handles.forEach(ColumnFamilyHandle::close);
    handles.clear();
    database.close();
  }

  void close() {
    importer.close();
    flushImporter.close();
    handleLock.writeLock().lock();
    try {
      closeDatabase();
    } finally {
      handleLock.writeLock().unlock();
    }
  }

  /** A change of tables that runs out of space may still take effect, so it is not attempted. */
  private void checkMetadataSpace() throws IOException {
    if (getUsableBytes() < METADATA_SPACE_BYTES) {
      throw new DiskFullException("No space to change the tables in " + directory);
    }
  }

  /** A flush that runs out of space makes RocksDB refuse writes, so none starts on a full disk. */
  private void waitForDiskSpace(long requiredBytes) throws IOException {
    for (int attempt = 0; getUsableBytes() < requiredBytes; attempt++) {
      if (attempt == 0) {
        LOG.warn("Waiting for {} bytes of disk space for {}", requiredBytes, directory);
      }
      Uninterruptibles.sleepUninterruptibly(DISK_SPACE_POLL_INTERVAL);
    }
  }

  private long getUsableBytes() throws IOException {
    return Files.getFileStore(directory).getUsableSpace();
  }

  private <T> T runLocked(Lock lock, Operation<T> operation) throws IOException {
    lock.lock();
    try {
      if (closed) {
        throw new IOException("The key-value store " + directory + " is closed");
      }
      return operation.run();
    } catch (RocksDBException e) {
      throw translateFailure(e);
    } finally {
      lock.unlock();
    }
  }

  private IOException translateFailure(RocksDBException failure) {
    String message = "The key-value store " + directory + " failed: " + failure.getMessage();
    Status status = failure.getStatus();
    if (status != null && status.getSubCode() == Status.SubCode.NoSpace) {
      return new DiskFullException(message);
    }
    // RocksJava has no constant for the subcode PathNotFound.
    boolean isCorrupt =
        (status != null && status.getCode() == Status.Code.Corruption)
            || message.contains("No such file or directory");
    return isCorrupt
        ? new CorruptStoreException(message, failure)
        : new IOException(message, failure);
  }
}
