package io.verdict.server.wal;

import java.time.Duration;

/**
 * The sizes of a node's storage. Any of them may change between runs.
 *
 * @param walFileBytes the size to which a WAL file is pre-written
 * @param checkpointBytes the WAL growth by which a checkpoint starts. Recovery loads up to three
 *     times as much onto the heap
 * @param checkpointInterval the longest time between checkpoints while anything changes
 * @param snapshotsPerIteration the most groups that one loop iteration captures for a checkpoint
 * @param cacheBytes the heap budget for entries in memory, divided evenly among the loops
 * @param chunkBytes the size at which a group's applied entries are written to its segment
 * @param segmentBytes the size at which a new segment starts
 * @param indexIntervalBytes the distance between two points of a segment's index
 * @param reserveBytes the free space below which the disk is reported as full
 */
public record StorageConfig(
    int walFileBytes,
    long checkpointBytes,
    Duration checkpointInterval,
    int snapshotsPerIteration,
    long cacheBytes,
    int chunkBytes,
    long segmentBytes,
    int indexIntervalBytes,
    long reserveBytes) {
  private static final int KIB = 1 << 10;
  private static final int MIB = 1 << 20;
  private static final int MAX_INDEX_POINTS = 1 << 16;

  /** Sizes for this JVM's maximum heap. */
  public static final StorageConfig DEFAULT = createForHeap(Runtime.getRuntime().maxMemory());

  /** Sizes at which a few hundred entries exercise every path, for simulation. */
  public static final StorageConfig TINY =
      new StorageConfig(
          16 * KIB, 64 * KIB, Duration.ofSeconds(5), 2, 128 * KIB, KIB, 8 * KIB, 512, 512 * KIB);

  public StorageConfig {
    requireAtLeast("walFileBytes", walFileBytes, 256);
    requireAtLeast("checkpointBytes", checkpointBytes, 1);
    requireAtLeast("checkpointInterval in milliseconds", checkpointInterval.toMillis(), 1);
    requireAtLeast("snapshotsPerIteration", snapshotsPerIteration, 1);
    requireAtLeast("cacheBytes", cacheBytes, 1);
    requireAtLeast("chunkBytes", chunkBytes, 1);
    requireAtLeast("segmentBytes", segmentBytes, 1);
    requireAtLeast("indexIntervalBytes", indexIntervalBytes, segmentBytes / MAX_INDEX_POINTS + 1);
    requireAtLeast("reserveBytes", reserveBytes, 0);
  }

  public static StorageConfig createForHeap(long maxHeapBytes) {
    long checkpointBytes = clampValue(maxHeapBytes / 10, 8 * MIB, 512 * MIB);
    long cacheBytes = clampValue(maxHeapBytes / 10, 8 * MIB, 256 * MIB);
    return new StorageConfig(
        (int) clampValue(checkpointBytes / 8 / MIB, 4, 32) * MIB,
        checkpointBytes,
        Duration.ofSeconds(30),
        32,
        cacheBytes,
        256 * KIB,
        128 * MIB,
        64 * KIB,
        256 * MIB + 2 * checkpointBytes + cacheBytes);
  }

  private static long clampValue(long value, long minimum, long maximum) {
    return Math.max(minimum, Math.min(maximum, value));
  }

  private static void requireAtLeast(String name, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(name + " must be at least " + minimum + ": " + value);
    }
  }
}
