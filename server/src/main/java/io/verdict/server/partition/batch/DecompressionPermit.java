package io.verdict.server.partition.batch;

import java.util.concurrent.Semaphore;

/**
 * Limits how many threads of the process hold a large decompressed batch. Its holder only computes,
 * so a wait for it always ends. An instance is confined to one thread.
 */
final class DecompressionPermit implements AutoCloseable {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** A batch up to this size needs no permit. */
  static final long MAX_SMALL_BATCH_BYTES = Math.min(HEAP_BYTES / 256, 8 << 20);

  /** A holder can have two batches and a Snappy block, of 32 MiB each. */
  private static final long HEAP_BYTES_PER_PERMIT = 512 << 20;

  static final int PERMIT_COUNT = (int) Math.max(1, HEAP_BYTES / HEAP_BYTES_PER_PERMIT);

  private static final Semaphore PERMITS = new Semaphore(PERMIT_COUNT, /* fair= */ true);

  /** A comparison opens two batches under one permit, since waiting for a second could deadlock. */
  private static final ThreadLocal<Boolean> IS_HELD = ThreadLocal.withInitial(() -> false);

  private boolean isAcquired;

  /** Waits until this thread may hold {@code contentBytes} of one batch. */
  void acquireForSize(long contentBytes) {
    if (contentBytes > MAX_SMALL_BATCH_BYTES && !IS_HELD.get()) {
      PERMITS.acquireUninterruptibly();
      IS_HELD.set(true);
      isAcquired = true;
    }
  }

  @Override
  public void close() {
    if (isAcquired) {
      isAcquired = false;
      IS_HELD.set(false);
      PERMITS.release();
    }
  }
}
