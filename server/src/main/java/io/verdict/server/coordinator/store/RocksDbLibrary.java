package io.verdict.server.coordinator.store;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads RocksDB's native library from its jar. */
public final class RocksDbLibrary {
  /** An upper bound of the disk space that the extracted library takes while the process runs. */
  public static final int MAX_SIZE_BYTES = 20 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(RocksDbLibrary.class);
  private static boolean isLoaded;

  private RocksDbLibrary() {}

  /** Uses {@code fallbackDirectory} if {@code java.io.tmpdir} is full or forbids execution. */
  public static synchronized void loadLibrary(@Nullable Path fallbackDirectory) {
    if (isLoaded) {
      return;
    }
    try {
      extractAndLoad(Path.of(System.getProperty("java.io.tmpdir")));
    } catch (UncheckedIOException | UnsatisfiedLinkError failure) {
      if (fallbackDirectory == null) {
        throw failure;
      }
      LOG.warn("Loading RocksDB from {}: {}", fallbackDirectory, failure.getMessage());
      extractAndLoad(fallbackDirectory);
    }
    RocksDB.loadLibrary();
    isLoaded = true;
  }

  /** RocksDB deletes its extracted library only at a normal exit, so each crash would leak it. */
  private static void extractAndLoad(Path parentDirectory) {
    try {
      Path libraryDirectory = Files.createTempDirectory(parentDirectory, "verdict-rocksdb-");
      try {
        NativeLibraryLoader.getInstance().loadLibrary(libraryDirectory.toString());
      } finally {
        MoreFiles.deleteRecursively(libraryDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("Cannot extract RocksDB into " + parentDirectory, exception);
    }
  }
}
