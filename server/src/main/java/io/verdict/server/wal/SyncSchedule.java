package io.verdict.server.wal;

import io.verdict.protocol.net.Clock;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Spreads one checkpoint's segment syncs over time, because a burst of them exhausts a disk with a
 * rate limit. It is thread-safe. See journal/decisions/disk-queue.md.
 */
final class SyncSchedule implements SegmentSyncer.Pacer {
  private static final long BURST_BYTES = 1 << 20;
  private static final double MAX_NANOS_PER_BYTE = 1e9 / (4 << 20);

  private final Clock clock;
  private final Map<String, Long> unsyncedBytesByPath;
  private final BooleanSupplier isAbandoned;
  private final LongConsumer onBytesSynced;
  private final long startNanos;
  private final double nanosPerByte;
  private final AtomicLong syncedBytes = new AtomicLong();

  /**
   * @param maxDurationNanos the time after which no sync is delayed
   * @param isAbandoned whether the checkpoint must end as soon as possible
   */
  SyncSchedule(
      Clock clock,
      Map<String, Long> unsyncedBytesByPath,
      long maxDurationNanos,
      BooleanSupplier isAbandoned,
      LongConsumer onBytesSynced) {
    this.clock = clock;
    this.unsyncedBytesByPath = unsyncedBytesByPath;
    this.isAbandoned = isAbandoned;
    this.onBytesSynced = onBytesSynced;
    startNanos = clock.getMonotonicNanos();
    long totalBytes = unsyncedBytesByPath.values().stream().mapToLong(Long::longValue).sum();
    nanosPerByte = Math.min(MAX_NANOS_PER_BYTE, (double) maxDurationNanos / (totalBytes + 1.0));
  }

  @Override
  public long getDelayNanos() {
    long pacedBytes = syncedBytes.get() - BURST_BYTES;
    if (pacedBytes <= 0 || isAbandoned.getAsBoolean()) {
      return 0;
    }
    long dueNanos = startNanos + (long) ((double) pacedBytes * nanosPerByte);
    return Math.max(0, dueNanos - clock.getMonotonicNanos());
  }

  @Override
  public void recordSync(String path) {
    long byteCount = unsyncedBytesByPath.getOrDefault(path, 0L);
    syncedBytes.addAndGet(byteCount);
    onBytesSynced.accept(byteCount);
  }
}
