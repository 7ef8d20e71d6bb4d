package io.verdict.server.backup.archive;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * A manifest lists every group, so that it can be read alone. Most of those records are alike, so
 * from cluster version 5 on it is stored with gzip.
 */
final class ManifestCompression {
  private ManifestCompression() {}

  static byte[] compressManifest(byte[] contents) {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(compressed)) {
      output.write(contents);
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return compressed.toByteArray();
  }

  /** Returns other bytes unchanged: an uncompressed manifest, or one that fails its checksum. */
  static byte[] decompressManifest(byte[] stored) {
    if (stored.length == 0 || stored[0] != (byte) GZIPInputStream.GZIP_MAGIC) {
      return stored;
    }

    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(stored))) {
      return input.readAllBytes();
    } catch (IOException damage) {
      return stored;
    }
  }
}
