package io.verdict.server.coordinator.store;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.verdict.server.coordinator.format.VersionedCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The files of a consistent copy of a store. */
record FileListing(long checkpointId, List<StoredFile> files) {
  static final VersionedCodec<FileListing> CODEC = new VersionedCodec<>(FileListing.class, 1);

  /**
   * One file.
   *
   * @param fingerprint a hash of its end, where a table file has a globally unique id
   */
  record StoredFile(String name, long sizeBytes, long fingerprint) {
    private static final int FINGERPRINTED_BYTES = 16 << 10;

    StoredFile {
      if (!name.matches("\\w[\\w.-]*")) {
        throw new IllegalArgumentException("'" + name + "' is not the name of a store's file");
      }
    }

    static StoredFile describeFile(Path path) throws IOException {
      long sizeBytes = Files.size(path);
      long fingerprint =
          MoreFiles.asByteSource(path)
              .slice(Math.max(0, sizeBytes - FINGERPRINTED_BYTES), FINGERPRINTED_BYTES)
              .hash(Hashing.sha256())
              .asLong();
      return new StoredFile(path.getFileName().toString(), sizeBytes, fingerprint);
    }

    /** Returns a name that only files with the same contents share. */
    String getUniqueName() {
      return "%x-%x-%s".formatted(fingerprint, sizeBytes, name);
    }
  }
}
