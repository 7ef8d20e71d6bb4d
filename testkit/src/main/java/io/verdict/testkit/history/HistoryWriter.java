package io.verdict.testkit.history;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes one stream of a history, for one recording thread.
 *
 * <p>The file is a magic number and a format version, followed by blocks of events. Each block is
 * preceded by its length and its CRC-32C. A background thread does the writing, so that the
 * recording thread waits only when the disk is {@value #MAX_PENDING_BLOCKS} blocks behind.
 */
public final class HistoryWriter implements Consumer<Event>, Closeable {
  static final int MAGIC = 0x56484953;
  static final int FORMAT_VERSION = 1;
  static final int BLOCK_BYTES = 64 * 1024;
  private static final int MAX_PENDING_BLOCKS = 512;

  private final Path file;
  private final OutputStream output;
  private final BlockEncoder encoder = new BlockEncoder();
  private final Semaphore freeBlocks = new Semaphore(MAX_PENDING_BLOCKS);
  private final ExecutorService writerThread =
      Executors.newSingleThreadExecutor(
          task -> {
            Thread thread = new Thread(task, "history-writer");
            thread.setDaemon(true);
            return thread;
          });
  private volatile @Nullable IOException failure;
  private long eventCount;

  public HistoryWriter(Path file) throws IOException {
    this.file = file;
    output = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW);
    output.write(ByteBuffer.allocate(8).putInt(MAGIC).putInt(FORMAT_VERSION).array());
  }

  @Override
  public void accept(Event event) {
    EventCodec.INSTANCE.encodeRow(event, encoder);
    eventCount++;
    if (encoder.getByteCount() >= BLOCK_BYTES) {
      try {
        submitBlock();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Returns the manifest's entry for the events that have been recorded. */
  public FileHistory.Stream describeStream(ClockMapping clock) {
    return new FileHistory.Stream(file.getFileName().toString(), eventCount, clock);
  }

  @Override
  public void close() throws IOException {
    if (writerThread.isShutdown()) {
      return;
    }
    try (output) {
      if (encoder.getByteCount() > 0) {
        submitBlock();
      }
      freeBlocks.acquire(MAX_PENDING_BLOCKS);
      throwIfFailed();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while closing " + file);
    } finally {
      writerThread.shutdown();
    }
  }

  static int computeChecksum(byte[] block) {
    CRC32C checksum = new CRC32C();
    checksum.update(block);
    return (int) checksum.getValue();
  }

  private void submitBlock() throws IOException {
    throwIfFailed();
    byte[] block = encoder.takeBlock();
    freeBlocks.acquireUninterruptibly();
    writerThread.execute(() -> writeBlock(block));
  }

  private void writeBlock(byte[] block) {
    try {
      output.write(
          ByteBuffer.allocate(8).putInt(block.length).putInt(computeChecksum(block)).array());
      output.write(block);
    } catch (IOException e) {
      failure = e;
    } finally {
      freeBlocks.release();
    }
  }

  private void throwIfFailed() throws IOException {
    IOException cause = failure;
    if (cause != null) {
      throw new IOException("Cannot write " + file + ": " + cause.getMessage(), cause);
    }
  }
}
