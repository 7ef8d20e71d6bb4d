package io.verdict.runtime;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard's sorted tables on disk. Every method blocks, so it is called from a {@code Worker}; two
 * workers may call it concurrently. A crash may lose any write that was not flushed.
 */
public interface KeyValueStore {
  /** Returns the ids of the existing tables, in ascending order. */
  List<Long> getTableIds();

  /**
   * Returns the size of a table on disk, which may omit unflushed writes, or 0 if it does not
   * exist.
   */
  long getTableBytes(long tableId) throws IOException;

  /** Writes {@code entries}, and creates the table if it does not exist. */
  void putEntries(long tableId, Iterable<Entry> entries) throws IOException;

  /**
   * Writes at least one entry, in ascending order. Reads may miss them until {@link
   * #completeImport}. If either method runs out of space, it may discard all entries since the last
   * completed import.
   */
  default void importEntries(long tableId, List<Entry> sortedEntries) throws IOException {
    putEntries(tableId, sortedEntries);
  }

  /** Makes the imported entries visible to reads and to {@link #flushWrites}. */
  default void completeImport() throws IOException {}

  /** Returns the value of each key, or null where the key or the table does not exist. */
  List<byte @Nullable []> getValues(long tableId, List<byte[]> keys) throws IOException;

  /**
   * Returns the entries from {@code firstKey} on, in unsigned byte order, until their size reaches
   * {@code maxBytes}. The result is empty only if there is none.
   */
  List<Entry> scanEntries(long tableId, byte[] firstKey, int maxBytes) throws IOException;

  /** Hints that a table gets no more writes, so it may be optimized for reads in the background. */
  void sealTable(long tableId) throws IOException;

  /** Hints that many lookups may follow. It does not wait for the disk. */
  default void prefetchFilters() throws IOException {}

  void dropTable(long tableId) throws IOException;

  /** Makes all earlier writes durable. */
  void flushWrites() throws IOException;

  /** Returns the number of entries that stay on the heap until a flush has written them. */
  default int getBufferedEntryCount() {
    return 0;
  }

  /** Returns null if the store does not consist of files that another one can open. */
  default @Nullable StoreFiles getFiles() {
    return null;
  }

  /** The files of a store. Paths that extend its directory's name are free for other uses. */
  interface StoreFiles {
    Path getDirectory();

    /** Creates {@code directory} with a consistent copy of all flushed writes. */
    void createCheckpoint(Path directory) throws IOException;

    /** Throws {@link CorruptStoreException} if a checkpoint's file fails its checksums. */
    void verifyFile(Path file) throws IOException;

    /** Verifies the store's newest files, up to about {@code maxBytes}. */
    void verifyNewestFiles(long maxBytes) throws IOException;

    /**
     * Makes a checkpoint the contents of a store without unflushed writes. A crash may empty it.
     * The former files end up beside {@code checkpointDirectory}.
     *
     * @throws CorruptStoreException if the checkpoint is damaged; the store is then unchanged
     */
    void replaceFiles(Path checkpointDirectory) throws IOException;
  }

  /** A key and its value. Neither array is modified. */
  record Entry(byte[] key, byte[] value) {
    public boolean hasKeyPrefix(byte[] prefix) {
      return key.length >= prefix.length
          && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
    }
  }

  /** The store is damaged or incomplete, and only other replicas have its data. */
  final class CorruptStoreException extends IOException {
    private static final long serialVersionUID = 1;

    public CorruptStoreException(String message, @Nullable Throwable cause) {
      super(message, cause);
    }
  }

  /** Opens the stores of one node, and closes them when the node stops. */
  @FunctionalInterface
  interface Factory {
    /** Opens a shard's store, and creates it if it does not exist. */
    KeyValueStore openStore(int shard) throws IOException;
  }
}
