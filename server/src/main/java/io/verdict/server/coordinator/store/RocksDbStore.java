package io.verdict.server.coordinator.store;

import static io.verdict.server.coordinator.store.RocksDbDirectory.syncDirectory;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import com.google.common.collect.Iterables;
import io.verdict.runtime.Disk.DiskFullException;
import io.verdict.runtime.DiskSpace;
import io.verdict.runtime.KeyValueStore;
import io.verdict.runtime.KeyValueStore.CorruptStoreException;
import io.verdict.runtime.KeyValueStore.Entry;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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
import org.rocksdb.SstFileManager;
import org.rocksdb.SstFileReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store with one RocksDB column family per table, so that expiry deletes whole files. Every write
 * adds a sorted file, so RocksDB's own write buffers and log stay empty, and it is meant to be used
 * through a {@link BufferedStore}.
 */
final class RocksDbStore implements KeyValueStore, KeyValueStore.StoreFiles {
  private static final Logger LOG = LoggerFactory.getLogger(RocksDbStore.class);

  /** Opening, and each change to the set of tables, writes the manifest and an options file. */
  private static final long METADATA_SPACE_BYTES = 1L << 20;

  /** Above a full write buffer, so that with this much space a flush need not be measured. */
  private static final long FLUSH_SPACE_BYTES = 128L << 20;

  /** Exceeds an entry's lengths, sequence number and share of the filter and the index. */
  private static final int ENTRY_OVERHEAD_BYTES = 16;

  private static final int WRITE_BATCH_SIZE = 1_024;
  private static final long READAHEAD_BYTES = 128 << 10;

  private final Path directory;
  private final RocksDbDirectory databaseDirectory;
  private final ColumnFamilyOptions tableOptions;
  private final DBOptions databaseOptions;
  private final SstFileManager fileManager;
  private final Executor lookupThreads;
  private final RocksDbImporter importer;
  private final RocksDbImporter flushImporter;
  private final FilterPrefetcher filterPrefetcher = new FilterPrefetcher();
  private final List<ColumnFamilyHandle> handles = new ArrayList<>();
  private final NavigableMap<Long, ColumnFamilyHandle> tables = new ConcurrentSkipListMap<>();

  /** Operations share it; releasing native handles excludes them. */
  private final ReadWriteLock handleLock = new ReentrantReadWriteLock();

  /** Serializes the uses of the ingestion path. It is acquired before {@link #handleLock}. */
  private final Object ingestionLock = new Object();

  /** After a failed write, RocksDB refuses new files until it is reopened. */
  private volatile boolean needsReopen;

  private volatile boolean isReadOnly;
  private volatile boolean isWaitingForSpace;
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
      SstFileManager fileManager,
      Executor lookupThreads)
      throws IOException {
    this.directory = directory;
    this.databaseOptions = databaseOptions;
    this.tableOptions = tableOptions;
    this.fileManager = fileManager;
    this.lookupThreads = lookupThreads;
    databaseDirectory = new RocksDbDirectory(directory, databaseOptions, tableOptions);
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
    if (!databaseDirectory.hasDatabase()) {
      DiskSpace.retryUntilWritten(
          () -> {
            RocksDbDirectory.createDurableDirectory(directory.toAbsolutePath());
            checkSpaceToOpen();
          });
    }
    database = openDatabase();
  }

  /** Falls back to a read-only database if there is no space, so that reads continue. */
  private RocksDB openDatabase() throws IOException {
    RocksDbDirectory.OpenDatabase opened;
    try {
      checkSpaceToOpen();
      updateCompactionLimit();
      opened = databaseDirectory.openDatabase(false);
      updateCompactionLimit();
      isReadOnly = false;
    } catch (DiskFullException full) {
      if (!databaseDirectory.hasDatabase()) {
        throw full;
      }
      LOG.warn("Opening {} read-only until space returns: {}", directory, full.getMessage());
      opened = databaseDirectory.openDatabase(true);
      isReadOnly = true;
    }
    needsReopen = isReadOnly;
    handles.addAll(opened.handles());
    tables.putAll(opened.tables());
    tables.keySet().retainAll(opened.tables().keySet());
    closed = false;
    return opened.database();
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
    runImporter(
        flushImporter,
        () -> {
          checkSpaceForEntries(entries);
          for (List<Entry> batch : Iterables.partition(entries, WRITE_BATCH_SIZE)) {
            flushImporter.addEntries(tableId, batch);
          }
          flushImporter.finishFiles();
          return true;
        });
  }

  /** RocksDB evicts a file that it writes for ingestion, but every lookup needs its filter. */
  private static Path loadIntoPageCache(Path file) throws IOException {
    Files.copy(file, OutputStream.nullOutputStream());
    return file;
  }

  @Override
  public void importEntries(long tableId, List<Entry> sortedEntries) throws IOException {
    runImporter(
        importer,
        () -> {
          checkSpaceForEntries(sortedEntries);
          importer.addEntries(tableId, sortedEntries);
          return true;
        });
  }

  @Override
  public void completeImport() throws IOException {
    runImporter(
        importer,
        () -> {
          importer.finishFiles();
          return true;
        });
  }

  /** A file cannot be continued after a failed write, so a failure discards the open files. */
  private void runImporter(RocksDbImporter target, Operation<Boolean> operation)
      throws IOException {
    try {
      runTranslated(operation);
      isWaitingForSpace = false;
    } catch (IOException failure) {
      target.discardFiles();
      if (failure instanceof DiskFullException && !isWaitingForSpace) {
        isWaitingForSpace = true;
        LOG.warn("Waiting for disk space: {}", failure.getMessage());
      }
      throw failure;
    }
  }

  private void ingestFile(long tableId, Path file) throws IOException {
    synchronized (ingestionLock) {
      try (IngestExternalFileOptions options = new IngestExternalFileOptions().setMoveFiles(true)) {
        runWrite(
            () -> {
              ColumnFamilyHandle table = openTable(tableId);
              Path source = Files.move(file, databaseDirectory.getIngestionPath(), ATOMIC_MOVE);
              updateCompactionLimit();
              database.ingestExternalFile(table, List.of(source.toString()), options);
              return true;
            });
      }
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
    runWrite(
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
    if (isReadOnly) {
      reopenIfNeeded();
    }
    runLocked(
        handleLock.writeLock(),
        () -> {
          ColumnFamilyHandle table = tables.get(tableId);
          if (table != null) {
            checkMetadataSpace();
            dropColumnFamily(table);
            tables.remove(tableId);
            handles.removeIf(handle -> handle == table);
            table.close();
          }
          return true;
        });
  }

  private void dropColumnFamily(ColumnFamilyHandle table) throws RocksDBException {
    try {
      database.dropColumnFamily(table);
    } catch (RocksDBException failure) {
      needsReopen = true;
      // The options file is written after the drop is durable, and is never read.
      if (!DiskSpace.isNoSpaceError(failure)
          || !String.valueOf(failure.getMessage()).contains("Unable to persist options")) {
        throw failure;
      }
    }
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
    new RocksDbDirectory(checkpointDirectory, databaseOptions, tableOptions).verifyCheckpoint();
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
          return true;
        });
  }

  private void runWrite(Operation<Boolean> operation) throws IOException {
    reopenIfNeeded();
    try {
      runLocked(handleLock.readLock(), operation);
    } catch (IOException failure) {
      needsReopen = true;
      throw failure;
    }
  }

  private void reopenIfNeeded() throws IOException {
    if (needsReopen) {
      runLocked(handleLock.writeLock(), () -> needsReopen && reopenDatabase());
    }
  }

  private boolean reopenDatabase() throws IOException {
    checkSpaceToOpen();
    LOG.warn("Reopening {} after a failed write", directory);
    closeDatabase();
    database = openDatabase();
    return true;
  }

  /** Makes the running compactions end early. Later writes fail. */
  void cancelBackgroundWork() {
    if (handleLock.readLock().tryLock()) {
      try {
        if (!closed) {
          database.cancelAllBackgroundWork(false);
        }
      } finally {
        handleLock.readLock().unlock();
      }
    }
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
    checkUsableBytes(METADATA_SPACE_BYTES);
  }

  /** A compaction that does not fit would fill the disk, and again after each reopening. */
  private void updateCompactionLimit() throws IOException {
    // A limit of 0 would mean none.
    fileManager.setMaxAllowedSpaceUsage(fileManager.getTotalSize() + getUsableBytes() + 1);
  }

  private void checkSpaceToOpen() throws IOException {
    checkMetadataSpace();
    if (!DiskSpace.canCreateFiles(directory)) {
      throw new DiskFullException("No inodes or quota to create files in " + directory);
    }
  }

  /** Requires no more than the file needs, since a checkpoint that frees space waits for it. */
  private void checkSpaceForEntries(Iterable<Entry> entries) throws IOException {
    if (getUsableBytes() < FLUSH_SPACE_BYTES) {
      long requiredBytes = METADATA_SPACE_BYTES;
      for (Entry entry : entries) {
        requiredBytes += BufferedStore.getSizeBytes(entry) + ENTRY_OVERHEAD_BYTES;
      }
      checkUsableBytes(requiredBytes);
    }
  }

  private void checkUsableBytes(long requiredBytes) throws IOException {
    if (getUsableBytes() < requiredBytes) {
      throw new DiskFullException(directory + " needs " + requiredBytes + " bytes of disk space");
    }
  }

  private long getUsableBytes() throws IOException {
    // getUsableSpace would report a missing directory as a full disk.
    directory.getFileSystem().provider().checkAccess(directory);
    return directory.toFile().getUsableSpace();
  }

  private <T> T runLocked(Lock lock, Operation<T> operation) throws IOException {
    lock.lock();
    try {
      if (closed) {
        throw new IOException("The key-value store " + directory + " is closed");
      }
      return runTranslated(operation);
    } finally {
      lock.unlock();
    }
  }

  private <T> T runTranslated(Operation<T> operation) throws IOException {
    try {
      return operation.run();
    } catch (RocksDBException failure) {
      throw databaseDirectory.translateFailure(failure);
    } catch (IOException failure) {
      throw DiskSpace.classifyFailure(directory, failure);
    }
  }
}
