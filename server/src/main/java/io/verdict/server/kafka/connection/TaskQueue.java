package io.verdict.server.kafka.connection;

import io.verdict.protocol.net.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Runs clients' tasks in order, and lets the event loop do its other work between long runs. One
 * small request can hold thousands of batches, each of which decompresses to 32 MiB.
 */
final class TaskQueue {
  static final long TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final EventLoop loop;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private boolean isPaused;

  TaskQueue(EventLoop loop) {
    this.loop = loop;
  }

  void addTask(Runnable task) {
    tasks.add(task);
  }

  void runTasks() {
    long startNanos = loop.getMonotonicNanos();
    while (!isPaused && !tasks.isEmpty()) {
      if (loop.getMonotonicNanos() - startNanos < TIME_SLICE_NANOS) {
        tasks.remove().run();
      } else {
        isPaused = true;
        loop.schedule(PAUSE_NANOS, this::resumeTasks);
      }
    }
  }

  private void resumeTasks() {
    isPaused = false;
    runTasks();
  }
}
