package io.verdict.server.coordinator.store;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.google.common.base.Ticker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Reads one batch of keys. A cached key takes less than waking a thread, so the caller reads alone
 * until the batch turns out to wait for the disk. Then further threads keep the disk's queue
 * filled.
 */
final class ParallelLookup {
  /** The remaining work that justifies one more thread. With less, wake-ups double the cost. */
  private static final long NANOS_PER_THREAD = MICROSECONDS.toNanos(1_500);

  /** How long the caller reads alone in any case. */
  private static final long SERIAL_PHASE_NANOS = MICROSECONDS.toNanos(500);

  private static final int MAX_HELPER_COUNT = 15;

  /** Reads one key. It is called concurrently. */
  @FunctionalInterface
  interface KeyReader {
    byte @Nullable [] readValue(byte[] key) throws RocksDBException;
  }

  private final List<byte[]> keys;
  private final KeyReader reader;
  private final byte[] @Nullable [] values;
  private final AtomicInteger nextIndex = new AtomicInteger();
  private volatile @Nullable RocksDBException failure;

  private ParallelLookup(List<byte[]> keys, KeyReader reader) {
    this.keys = keys;
    this.reader = reader;
    values = new byte[keys.size()][];
  }

  /** Returns each key's value or null. No read is running once it has returned or thrown. */
  static List<byte @Nullable []> readValues(
      List<byte[]> keys, KeyReader reader, Executor helpers, Ticker ticker)
      throws RocksDBException {
    ParallelLookup lookup = new ParallelLookup(keys, reader);
    List<CompletableFuture<Void>> helperTasks = new ArrayList<>();
    long startNanos = ticker.read();
    for (int readCount = 1; lookup.readNextKey(); readCount++) {
      long elapsedNanos = ticker.read() - startNanos;
      int remainingCount = keys.size() - lookup.nextIndex.get();
      long helperCount =
          elapsedNanos < SERIAL_PHASE_NANOS
              ? 0
              : Math.min(
                  Math.min(MAX_HELPER_COUNT, remainingCount - 1),
                  elapsedNanos / readCount * remainingCount / NANOS_PER_THREAD);
      while (helperTasks.size() < helperCount) {
        helperTasks.add(CompletableFuture.runAsync(lookup::readRemainingKeys, helpers));
      }
    }
    helperTasks.forEach(CompletableFuture::join);
    RocksDBException failure = lookup.failure;
    if (failure != null) {
      throw failure; // A failed read must not look like a missing key.
    }
    return Arrays.asList(lookup.values);
  }

  private void readRemainingKeys() {
    while (readNextKey()) {}
  }

  /** Returns false if no key was left. */
  private boolean readNextKey() {
    int index = nextIndex.getAndIncrement();
    if (index >= keys.size()) {
      return false;
    }
    try {
      values[index] = reader.readValue(keys.get(index));
    } catch (RocksDBException exception) {
      failure = exception;
    }
    return true;
  }
}
