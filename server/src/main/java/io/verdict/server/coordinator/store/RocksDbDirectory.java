package io.verdict.server.coordinator.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.verdict.runtime.Disk.DiskFullException;
import io.verdict.runtime.DiskSpace;
import io.verdict.runtime.KeyValueStore.CorruptStoreException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the RocksDB database in {@code path}, and classifies its failures. */
record RocksDbDirectory(Path path, DBOptions databaseOptions, ColumnFamilyOptions tableOptions) {
  private static final Logger LOG = LoggerFactory.getLogger(RocksDbDirectory.class);

  /** RocksJava has no constant for the subcode PathNotFound. */
  private static final Pattern MISSING_TABLE_FILE =
      Pattern.compile("(\\d+\\.sst): No such file or directory");

  /** {@code handles} has those of {@code tables}, and that of the default column family. */
  record OpenDatabase(
      RocksDB database, List<ColumnFamilyHandle> handles, Map<Long, ColumnFamilyHandle> tables) {}

  /**
   * Returns the path from which each file is ingested. After a failed fsync of the MANIFEST,
   * RocksDB deletes its own link to that file although the MANIFEST may list it. So this link stays
   * until the ingestion has succeeded, or the database was opened again.
   */
  Path getIngestionPath() {
    return path.resolve("ingesting.part");
  }

  boolean hasDatabase() {
    return !Files.notExists(path.resolve("CURRENT"));
  }

  /** Opening with {@code isReadOnly} needs no space. */
  OpenDatabase openDatabase(boolean isReadOnly) throws IOException {
    if (hasDatabase()) {
      RocksDbManifest.verifyManifest(path, true);
    }
    try {
      OpenDatabase opened = openColumnFamilies(isReadOnly);
      if (!isReadOnly) {
        Files.deleteIfExists(getIngestionPath());
      }
      return opened;
    } catch (RocksDBException failure) {
      Matcher missing = MISSING_TABLE_FILE.matcher(String.valueOf(failure.getMessage()));
      if (!missing.find() || Files.notExists(getIngestionPath())) {
        throw translateFailure(failure);
      }
      // RocksDB rejects the file unless its size and unique id are those in the MANIFEST.
      LOG.warn("Restoring {} of {} after a failed ingestion", missing.group(1), path);
      Files.move(getIngestionPath(), path.resolve(missing.group(1)));
      syncDirectory(path);
      return openDatabase(isReadOnly);
    }
  }

  /** Throws {@link CorruptStoreException} unless this checkpoint opens with all of its files. */
  void verifyCheckpoint() throws IOException {
    RocksDbManifest.verifyManifest(path, false);
    OpenDatabase opened = openDatabase(true);
    opened.handles().forEach(ColumnFamilyHandle::close);
    opened.database().close();
  }

  private OpenDatabase openColumnFamilies(boolean isReadOnly) throws RocksDBException {
    List<byte[]> names = listColumnFamilies(isReadOnly);
    List<ColumnFamilyDescriptor> descriptors =
        names.stream().map(name -> new ColumnFamilyDescriptor(name, tableOptions)).toList();
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    RocksDB database =
        isReadOnly
            ? RocksDB.openReadOnly(databaseOptions, path.toString(), descriptors, handles)
            : RocksDB.open(databaseOptions, path.toString(), descriptors, handles);
    Map<Long, ColumnFamilyHandle> tables = new TreeMap<>();
    for (int index = 0; index < names.size(); index++) {
      if (!Arrays.equals(names.get(index), RocksDB.DEFAULT_COLUMN_FAMILY)) {
        tables.put(Long.valueOf(new String(names.get(index), UTF_8)), handles.get(index));
      }
    }
    return new OpenDatabase(database, handles, tables);
  }

  private List<byte[]> listColumnFamilies(boolean isReadOnly) throws RocksDBException {
    try (Options options = new Options()) {
      List<byte[]> names =
          hasDatabase() ? RocksDB.listColumnFamilies(options, path.toString()) : List.of();
      // A failed listing is empty. Only a writable open rejects a subset of the column families.
      if (names.isEmpty() && isReadOnly) {
        throw new RocksDBException("Cannot list the column families");
      }
      return names.isEmpty() ? List.of(RocksDB.DEFAULT_COLUMN_FAMILY) : names;
    }
  }

  IOException translateFailure(RocksDBException failure) {
    String message = "The key-value store " + path + " failed: " + failure.getMessage();
    Status status = failure.getStatus();
    // EDQUOT, ENOSPC of an options file and the file manager's limit have no such subcode.
    if ((status != null && status.getSubCode() == Status.SubCode.NoSpace)
        || DiskSpace.isNoSpaceError(failure)
        || message.contains("Max allowed space was reached")) {
      return new DiskFullException(message);
    }
    boolean isCorrupt =
        (status != null && status.getCode() == Status.Code.Corruption)
            || MISSING_TABLE_FILE.matcher(message).find();
    return isCorrupt
        ? new CorruptStoreException(message, failure)
        : new IOException(message, failure);
  }

  static void createDurableDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = requireNonNull(directory.getParent());
      createDurableDirectory(parent);
      Files.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
