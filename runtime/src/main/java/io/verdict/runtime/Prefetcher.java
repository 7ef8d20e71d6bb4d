package io.verdict.runtime;

/**
 * Loads memory into the processor's cache before a batch of requests needs it. Handling requests in
 * turn waits for each cache miss, whereas the misses of a short loop over the batch overlap.
 *
 * <p>Java has no prefetch instruction. So each method named {@code prefetch...} reads fields,
 * changes nothing, and returns an arbitrary sum of them, which {@link #consumeSum} keeps the
 * compiler from discarding. See journal/experiments/cache-misses.md.
 */
public final class Prefetcher {
  /** The memory of this many requests fits into a core's own cache. */
  public static final int MAX_BATCH_SIZE = 32;

  private static final int CACHE_LINE_BYTES = 64;

  /** The processor prefetches the rest of a longer array by itself. */
  private static final int MAX_ARRAY_BYTES = 1024;

  @SuppressWarnings("UnusedVariable")
  private long sum;

  public void consumeSum(long prefetchedSum) {
    sum = prefetchedSum;
  }

  public static long prefetchBytes(byte[] array) {
    long byteSum = 0;
    int endIndex = Math.min(array.length, MAX_ARRAY_BYTES);
    for (int index = 0; index < endIndex; index += CACHE_LINE_BYTES) {
      byteSum += array[index];
    }
    return byteSum;
  }
}
