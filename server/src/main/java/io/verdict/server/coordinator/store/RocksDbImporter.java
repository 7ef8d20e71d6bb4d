package io.verdict.server.coordinator.store;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.verdict.runtime.KeyValueStore.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes sorted entries into table files. One thread uses it at a time, but any may close it. */
final class RocksDbImporter implements AutoCloseable {
  private static final long TARGET_FILE_BYTES = 256L << 20;

  /** Moves a complete file into a table. */
  @FunctionalInterface
  interface FileIngester {
    void ingestFile(long tableId, Path file) throws IOException;
  }

  private final Path directory;
  private final Options options;
  private final FileIngester ingester;

  /** Spreads writeback, which would otherwise delay the fsyncs of the node's WAL. */
  private final EnvOptions fileOptions = new EnvOptions().setBytesPerSync(1 << 20);

  private final Map<Long, OpenFile> filesByTableId = new TreeMap<>();
  private long fileCount;
  private boolean isClosed;

  private final class OpenFile {
    final Path path = directory.resolve(fileCount++ + ".part");
    final SstFileWriter writer = new SstFileWriter(fileOptions, options);
    byte[] lastKey = {};
  }

  /** Deletes what an interrupted import left in {@code directory}, and owns {@code options}. */
  RocksDbImporter(Path directory, Options options, FileIngester ingester) throws IOException {
    this.directory = directory;
    this.options = options;
    this.ingester = ingester;
    deleteDirectory();
  }

  synchronized void addEntries(long tableId, List<Entry> sortedEntries)
      throws RocksDBException, IOException {
    checkOpen();
    OpenFile file = filesByTableId.get(tableId);
    if (file != null
        && (file.writer.fileSize() >= TARGET_FILE_BYTES
            || Arrays.compareUnsigned(sortedEntries.get(0).key(), file.lastKey) <= 0)) {
      finishFile(tableId, file);
      file = null;
    }
    if (file == null) {
      Files.createDirectories(directory);
      file = new OpenFile();
      filesByTableId.put(tableId, file);
      file.writer.open(file.path.toString());
    }
    for (Entry entry : sortedEntries) {
      file.writer.put(entry.key(), entry.value());
      file.lastKey = entry.key();
    }
  }

  synchronized void finishFiles() throws RocksDBException, IOException {
    checkOpen();
    for (Map.Entry<Long, OpenFile> entry : new TreeMap<>(filesByTableId).entrySet()) {
      finishFile(entry.getKey(), entry.getValue());
    }
    deleteDirectory();
  }

  synchronized void discardFiles() throws IOException {
    filesByTableId.values().forEach(file -> file.writer.close());
    filesByTableId.clear();
    deleteDirectory();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    filesByTableId.values().forEach(file -> file.writer.close());
    fileOptions.close();
    options.close();
  }

  private void finishFile(long tableId, OpenFile file) throws RocksDBException, IOException {
    file.writer.finish();
    file.writer.close();
    filesByTableId.remove(tableId);
    ingester.ingestFile(tableId, file.path);
  }

  private void checkOpen() throws IOException {
    if (isClosed) {
      throw new IOException("The key-value store of " + directory + " is closed");
    }
  }

  private void deleteDirectory() throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
