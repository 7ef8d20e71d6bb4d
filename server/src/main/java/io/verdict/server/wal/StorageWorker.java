package io.verdict.server.wal;

import io.verdict.runtime.Disk.DiskFullException;
import io.verdict.runtime.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker that survives a full disk. A task that runs out of space is run again from its start by
 * {@link #retryIfBlocked}, and later tasks wait behind it.
 */
final class StorageWorker implements Worker {
  private static final Logger LOG = LoggerFactory.getLogger(StorageWorker.class);

  private final Worker worker;
  private final Queue<Task> tasks = new ArrayDeque<>();
  private volatile boolean blocked;
  private volatile boolean closed;

  StorageWorker(Worker worker) {
    this.worker = worker;
  }

  @Override
  public void submit(Task task) {
    if (!closed) {
      worker.submit(() -> runOrQueue(task));
    }
  }

  @Override
  public void pauseFor(long nanos) {
    worker.pauseFor(nanos);
  }

  boolean isBlocked() {
    return blocked;
  }

  void retryIfBlocked() {
    if (blocked) {
      worker.submit(this::runQueuedTasks);
    }
  }

  /** Waits for the running task, and discards all others. */
  void close() {
    closed = true;
    synchronized (this) {
      tasks.clear();
    }
  }

  private synchronized void runOrQueue(Task task) throws IOException {
    tasks.add(task);
    if (!blocked) {
      runQueuedTasks();
    }
  }

  private synchronized void runQueuedTasks() throws IOException {
    try {
      while (!closed && !tasks.isEmpty()) {
        tasks.element().run();
        tasks.remove();
      }
      blocked = false;
    } catch (DiskFullException e) {
      if (!blocked) {
        LOG.warn("Waiting for disk space: {}", e.getMessage());
      }
      blocked = true;
    }
  }
}
