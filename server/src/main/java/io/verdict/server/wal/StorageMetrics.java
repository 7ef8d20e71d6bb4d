package io.verdict.server.wal;

/**
 * A node's storage counters since it started.
 *
 * @param walSyncNanos the total time spent writing and syncing WAL frames
 * @param walBytes the size of all WAL records written
 * @param checkpointNanos the total time from the start of checkpoints until they were durable
 * @param uncheckpointedBytes the size of the WAL records that a restart would replay now
 * @param segmentReadCount the reads that were not served from memory
 * @param corruptReadCount the segment reads that failed
 * @param availableBytes the free disk space beyond the reserve
 */
public record StorageMetrics(
    long walSyncCount,
    long walSyncNanos,
    long walBytes,
    long checkpointCount,
    long checkpointNanos,
    long uncheckpointedBytes,
    long segmentReadCount,
    long corruptReadCount,
    long availableBytes,
    boolean diskFull) {}
