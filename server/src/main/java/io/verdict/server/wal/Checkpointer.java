package io.verdict.server.wal;

import io.verdict.protocol.net.EventLoop;
import io.verdict.runtime.Disk;
import io.verdict.runtime.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Runs checkpoints, one at a time: every loop captures its logs, the segments that they refer to
 * are written and synced, the checkpoint file is replaced, and then the files that it makes
 * unnecessary are freed. None of this runs on the WAL's worker.
 */
final class Checkpointer {
  /** The part of the time between two checkpoints over which the segments' syncs are spread. */
  private static final double SYNC_FRACTION = 0.65;

  private final Disk disk;
  private final Worker worker;
  private final List<Worker> syncWorkers;
  private final EventLoop loop;
  private final WalWriter walWriter;
  private final WalFilePool filePool;
  private final SegmentStore segmentStore;
  private final List<LoopLogStore> stores;
  private final StorageConfig config;
  private final AtomicLong checkpointCount = new AtomicLong();
  private final AtomicLong checkpointNanos = new AtomicLong();

  private volatile boolean stateChanged;
  private volatile boolean segmentDeleted;
  private volatile boolean isDiskFull;
  private volatile long durableStartPosition;
  private volatile long maxSyncNanos;

  /** The synced WAL position that starts the next checkpoint; unreachable while one runs. */
  private volatile long triggerPosition = Long.MAX_VALUE;

  // Confined to the loop.
  private boolean enabled;
  private boolean running;
  private long lastStartNanos;

  Checkpointer(
      Disk disk,
      Worker.Factory workers,
      EventLoop loop,
      WalWriter walWriter,
      WalFilePool filePool,
      SegmentStore segmentStore,
      List<LoopLogStore> stores,
      StorageConfig config,
      long startPosition) {
    this.disk = disk;
    this.worker = workers.createWorker("checkpointer");
    this.syncWorkers =
        IntStream.range(0, SegmentSyncer.WORKER_COUNT)
            .mapToObj(index -> workers.createWorker("checkpoint-sync-" + index))
            .toList();
    this.loop = loop;
    this.walWriter = walWriter;
    this.filePool = filePool;
    this.segmentStore = segmentStore;
    this.stores = stores;
    this.config = config;
    this.durableStartPosition = startPosition;
    this.lastStartNanos = loop.getMonotonicNanos();
  }

  long getCheckpointCount() {
    return checkpointCount.get();
  }

  long getCheckpointNanos() {
    return checkpointNanos.get();
  }

  long getUncheckpointedBytes() {
    return walWriter.getQueuedPosition() - durableStartPosition;
  }

  /** Returns whether further growth of the WAL would risk that recovery exhausts the heap. */
  boolean isBacklogged() {
    return getUncheckpointedBytes() > getMaxUncheckpointedBytes();
  }

  void onStateChanged() {
    stateChanged = true;
  }

  void onSegmentDeleted() {
    segmentDeleted = true;
  }

  void setDiskFull(boolean isFull) {
    isDiskFull = isFull;
  }

  void onWalGrown() {
    if (isTriggerReached()) {
      loop.execute(this::startIfDue);
    }
  }

  /** Starts a checkpoint if one is due. It must be called on the loop. */
  void startIfDue() {
    if (running || !enabled) {
      return;
    }
    long elapsedNanos = loop.getMonotonicNanos() - lastStartNanos;
    boolean intervalElapsed = elapsedNanos >= config.checkpointInterval().toNanos();
    if (isTriggerReached()
        || (intervalElapsed && (stateChanged || segmentDeleted))
        || (isDiskFull && segmentDeleted)) {
      maxSyncNanos =
          (long) (SYNC_FRACTION * Math.min(elapsedNanos, config.checkpointInterval().toNanos()));
      startCheckpoint();
    }
  }

  private boolean isTriggerReached() {
    return walWriter.getSyncedLocation().position() >= triggerPosition;
  }

  private void startCheckpoint() {
    running = true;
    triggerPosition = Long.MAX_VALUE;
    stateChanged = false;
    segmentDeleted = false;
    lastStartNanos = loop.getMonotonicNanos();
    WalWriter.Location start = walWriter.getSyncedLocation();
    List<CheckpointCapture.Result> results = new ArrayList<>();
    for (LoopLogStore store : stores) {
      store.startCapture(result -> loop.execute(() -> onCaptured(start, results, result)));
    }
  }

  private void onCaptured(
      WalWriter.Location start,
      List<CheckpointCapture.Result> results,
      CheckpointCapture.Result result) {
    results.add(result);
    if (results.size() < stores.size()) {
      return;
    }
    List<GroupState> groups = new ArrayList<>();
    List<String> deletedPaths = new ArrayList<>();
    long endPosition = start.position();
    for (CheckpointCapture.Result loopResult : results) {
      groups.addAll(loopResult.groups());
      deletedPaths.addAll(loopResult.deletedSegmentPaths());
      endPosition = Math.max(endPosition, loopResult.endPosition());
    }
    Checkpoint checkpoint =
        new Checkpoint(start, endPosition, segmentStore.allocateSegmentId(), groups);
    segmentStore.takeUnsyncedPaths(paths -> submitCheckpoint(checkpoint, paths, deletedPaths));
  }

  private void submitCheckpoint(
      Checkpoint checkpoint, Map<String, Long> unsyncedBytesByPath, List<String> deletedPaths) {
    deletedPaths.forEach(unsyncedBytesByPath::remove);
    SyncSchedule schedule =
        new SyncSchedule(
            loop,
            unsyncedBytesByPath,
            maxSyncNanos,
            () -> isDiskFull || getUncheckpointedBytes() > 2 * config.checkpointBytes(),
            segmentStore::addSyncedBytes);
    Set<String> paths = unsyncedBytesByPath.keySet();
    Runnable onSynced = () -> replaceCheckpoint(checkpoint, !paths.isEmpty(), deletedPaths);
    new SegmentSyncer(disk, syncWorkers, paths, this::isOverdue, schedule, onSynced).startSyncs();
  }

  /** Returns whether half of the WAL's limit is used. */
  private boolean isOverdue() {
    return getUncheckpointedBytes() > getMaxUncheckpointedBytes() / 2;
  }

  private long getMaxUncheckpointedBytes() {
    return 3 * config.checkpointBytes();
  }

  private void replaceCheckpoint(
      Checkpoint checkpoint, boolean hasWrittenSegments, List<String> deletedPaths) {
    if (hasWrittenSegments) {
      worker.submit(
          () -> {
            disk.syncDirectory(SegmentInfo.DIRECTORY);
            disk.syncDirectory("");
          });
    }
    worker.submit(
        () -> {
          checkpoint.writeTo(disk);
          filePool.releaseFilesBefore(checkpoint.start().generation());
          // A read that opened a deleted file would create it again.
          segmentStore.runAfterQueuedReads(
              () -> deletedPaths.forEach(path -> worker.submit(() -> disk.delete(path))));
          loop.execute(() -> onDurable(checkpoint.start().position()));
        });
  }

  private void onDurable(long startPosition) {
    running = false;
    stores.forEach(LoopLogStore::releaseCapture);
    durableStartPosition = startPosition;
    checkpointCount.incrementAndGet();
    checkpointNanos.addAndGet(loop.getMonotonicNanos() - lastStartNanos);
    armTrigger();
  }

  /** Permits the first checkpoint. It must be called on the loop. */
  void enableCheckpoints() {
    enabled = true;
    armTrigger();
  }

  /** Sets the WAL position of the next checkpoint. */
  private void armTrigger() {
    // The jitter keeps nodes with equal traffic from checkpointing at the same time.
    long jitterBytes = loop.getRandom().nextLong(config.checkpointBytes() / 3 + 1);
    triggerPosition = durableStartPosition + config.checkpointBytes() - jitterBytes;
    onWalGrown();
  }
}
