package io.verdict.testkit.history;

import com.google.common.util.concurrent.Striped;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Lock;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Distributes rows over temporary files, each small enough to be sorted in memory. A single bucket
 * stays in memory, so a small history is checked without any file.
 */
final class Buckets<T> implements Closeable {
  private static final int APPENDER_BUFFER_BYTES = 4 << 20;

  private final int bucketCount;
  private final RowCodec<T> codec;
  private final @Nullable Path directory;
  private final Striped<Lock> fileLocks = Striped.lock(64);
  private final List<T> memoryRows = new ArrayList<>();

  Buckets(int bucketCount, RowCodec<T> codec, Path parentDirectory) throws IOException {
    this.bucketCount = bucketCount;
    this.codec = codec;
    directory = bucketCount == 1 ? null : Files.createTempDirectory(parentDirectory, "check-");
  }

  int getBucketCount() {
    return bucketCount;
  }

  /** Returns a bucket's rows and deletes its file. Every appender must have been closed. */
  List<T> takeBucket(int bucketIndex) throws IOException {
    if (directory == null) {
      return memoryRows;
    }
    List<T> rows = new ArrayList<>();
    Path file = directory.resolve(Integer.toString(bucketIndex));
    if (Files.exists(file)) {
      ByteBuffer blocks = ByteBuffer.wrap(Files.readAllBytes(file));
      Files.delete(file);
      while (blocks.hasRemaining()) {
        int length = blocks.getInt();
        var decoder =
            new BlockDecoder(blocks.slice(blocks.position(), length), ClockMapping.IDENTITY);
        while (decoder.hasRemaining()) {
          rows.add(codec.decodeRow(decoder));
        }
        blocks.position(blocks.position() + length);
      }
    }
    return rows;
  }

  @Override
  public void close() throws IOException {
    if (directory != null) {
      for (int bucketIndex = 0; bucketIndex < bucketCount; bucketIndex++) {
        Files.deleteIfExists(directory.resolve(Integer.toString(bucketIndex)));
      }
      Files.delete(directory);
    }
  }

  Appender createAppender() {
    return new Appender();
  }

  /** One thread's buffer in front of the buckets. */
  final class Appender implements AutoCloseable {
    private final Int2ObjectHashMap<BlockEncoder> encoders = new Int2ObjectHashMap<>();
    private int bufferedBytes;

    void appendRow(int bucketIndex, T row) {
      if (directory == null) {
        synchronized (memoryRows) {
          memoryRows.add(row);
        }
        return;
      }
      BlockEncoder encoder = encoders.computeIfAbsent(bucketIndex, index -> new BlockEncoder());
      int previousBytes = encoder.getByteCount();
      codec.encodeRow(row, encoder);
      bufferedBytes += encoder.getByteCount() - previousBytes;
      if (bufferedBytes >= APPENDER_BUFFER_BYTES) {
        writeBlocks(directory);
      }
    }

    @Override
    public void close() {
      if (directory != null) {
        writeBlocks(directory);
      }
    }

    private void writeBlocks(Path bucketDirectory) {
      encoders.forEachInt(
          (bucketIndex, encoder) -> {
            byte[] block = encoder.takeBlock();
            var frame = ByteBuffer.allocate(4 + block.length).putInt(block.length).put(block);
            Path file = bucketDirectory.resolve(Integer.toString(bucketIndex));
            appendFrame(file, frame.flip());
          });
      encoders.clear();
      bufferedBytes = 0;
    }

    private void appendFrame(Path file, ByteBuffer frame) {
      Lock lock = fileLocks.get(file);
      lock.lock();
      try (var channel =
          Files.newByteChannel(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
        while (frame.hasRemaining()) {
          channel.write(frame);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      } finally {
        lock.unlock();
      }
    }
  }
}
