package io.verdict.server.wal;

import io.verdict.protocol.net.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Captures one loop's logs for a checkpoint, at an even rate. A capture at full speed would
 * overload a busy loop until it ends; see journal/experiments/optimization.md.
 */
final class CheckpointCapture {
  /** The mean time between two captures of changed logs. It is below the fsync of a segment. */
  static final long LOG_INTERVAL_NANOS = 1_000_000;

  private static final int MAX_SNAPSHOT_BYTES_PER_ITERATION = 256 << 10;

  /**
   * One loop's part of a checkpoint.
   *
   * @param deletedSegmentPaths files that none of {@code groups} refers to
   * @param endPosition a synced WAL position that follows every change in {@code groups}
   */
  record Result(List<GroupState> groups, List<String> deletedSegmentPaths, long endPosition) {}

  private final Queue<StoredLog> remainingLogs;
  private final List<String> deletedSegmentPaths;
  private final int snapshotsPerIteration;
  private final Clock clock;
  private final Runnable requestIteration;
  private final Consumer<Result> callback;
  private final List<GroupState> groups = new ArrayList<>();
  private final Set<StoredLog> flushingLogs = new LinkedHashSet<>();

  /** Is -1 until every log is captured and flushed. */
  private long endPosition = -1;

  private long nextCaptureNanos;
  private long entryHeapBytes;

  /**
   * {@code requestIteration} must call {@link #captureNextLogs} after {@link #LOG_INTERVAL_NANOS}.
   */
  CheckpointCapture(
      Collection<StoredLog> logs,
      List<String> deletedSegmentPaths,
      StorageConfig config,
      Clock clock,
      Runnable requestIteration,
      Consumer<Result> callback) {
    this.remainingLogs = new ArrayDeque<>(logs);
    this.deletedSegmentPaths = deletedSegmentPaths;
    this.snapshotsPerIteration = config.snapshotsPerIteration();
    this.requestIteration = requestIteration;
    this.callback = callback;
    this.clock = clock;
    this.nextCaptureNanos = clock.getMonotonicNanos();
  }

  /** Continues, just after all of the loop's changes were queued up to {@code walPosition}. */
  void captureNextLogs(long walPosition) {
    if (endPosition >= 0) {
      return;
    }
    if (remainingLogs.isEmpty()) {
      // The WAL up to walPosition deletes these logs, so their external state no longer matters.
      flushingLogs.removeIf(StoredLog::isDeleted);
      if (flushingLogs.isEmpty()) {
        endPosition = walPosition;
      }
      return;
    }
    List<StoredLog> capturedLogs = new ArrayList<>();
    long snapshotBytes = 0;
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos < nextCaptureNanos) {
      return;
    }
    while (!remainingLogs.isEmpty()
        && nextCaptureNanos <= nowNanos
        && capturedLogs.size() < snapshotsPerIteration
        && snapshotBytes < MAX_SNAPSHOT_BYTES_PER_ITERATION) {
      StoredLog log = remainingLogs.remove();
      if (log.isDeleted()) {
        continue;
      }
      GroupState state = log.getCapturedState();
      if (state == null) {
        state = log.captureState(walPosition);
        snapshotBytes += state.snapshot().data().length;
        capturedLogs.add(log);
        nextCaptureNanos += LOG_INTERVAL_NANOS;
      }
      groups.add(state);
      entryHeapBytes += state.entries().stream().mapToLong(EntryCache::getHeapSize).sum();
    }
    for (StoredLog log : capturedLogs) {
      flushingLogs.add(log);
      log.flushExternalState(() -> onFlushed(log));
    }
    requestIteration.run();
  }

  /** Returns the heap of the captured entries, which applying them no longer frees. */
  long getEntryHeapBytes() {
    return entryHeapBytes;
  }

  /** Reports the result and returns true, if {@code syncedPosition} covers a finished capture. */
  boolean tryComplete(long syncedPosition) {
    if (endPosition < 0 || syncedPosition < endPosition) {
      return false;
    }
    callback.accept(new Result(groups, deletedSegmentPaths, endPosition));
    return true;
  }

  private void onFlushed(StoredLog log) {
    if (flushingLogs.remove(log) && remainingLogs.isEmpty()) {
      requestIteration.run();
    }
  }
}
