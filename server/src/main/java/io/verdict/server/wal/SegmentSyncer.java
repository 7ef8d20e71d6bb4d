package io.verdict.server.wal;

import io.verdict.runtime.Disk;
import io.verdict.runtime.Worker;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Syncs the segment files of one checkpoint. It takes one at a time, so that a WAL fsync queues
 * behind at most one of them, unless the WAL would reach its limit first. It is thread-safe.
 */
final class SegmentSyncer {
  static final int WORKER_COUNT = 8;

  /** Delays syncs. Any thread may call it. */
  interface Pacer {
    /** Returns the time until the next sync is due, or 0. */
    long getDelayNanos();

    void recordSync(String path);
  }

  private final Disk disk;
  private final ArrayDeque<Worker> idleWorkers;
  private final Queue<String> remainingPaths;
  private final BooleanSupplier isUrgent;
  private final Pacer pacer;
  private final Runnable onSynced;
  private int runningCount;

  /** {@code onSynced} runs once, on any thread, when every file of {@code paths} is durable. */
  SegmentSyncer(
      Disk disk,
      List<Worker> workers,
      Collection<String> paths,
      BooleanSupplier isUrgent,
      Pacer pacer,
      Runnable onSynced) {
    this.disk = disk;
    this.idleWorkers = new ArrayDeque<>(workers);
    this.remainingPaths = new ArrayDeque<>(paths);
    this.isUrgent = isUrgent;
    this.pacer = pacer;
    this.onSynced = onSynced;
  }

  synchronized void startSyncs() {
    long delayNanos = pacer.getDelayNanos();
    while (!remainingPaths.isEmpty()
        && !idleWorkers.isEmpty()
        && (runningCount == 0 || (delayNanos == 0 && isUrgent.getAsBoolean()))) {
      String path = remainingPaths.remove();
      Worker worker = idleWorkers.pop();
      runningCount++;
      if (delayNanos > 0) {
        worker.submit(() -> worker.pauseFor(delayNanos));
      }
      worker.submit(
          () -> {
            try (Disk.File file = disk.openFile(path)) {
              file.sync();
            }
            pacer.recordSync(path);
            completeSync(worker);
          });
    }
    if (runningCount == 0) {
      onSynced.run();
    }
  }

  private synchronized void completeSync(Worker worker) {
    idleWorkers.push(worker);
    runningCount--;
    startSyncs();
  }
}
