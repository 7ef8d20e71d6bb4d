package io.verdict.testkit.simulator;

import io.verdict.runtime.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Runs each task at the instant when it would have finished, which is after any disk stall. */
sealed class SimulatedWorker implements Worker permits MeteredWorker {
  private static final long MIN_TASK_NANOS = 50_000;
  private static final long MAX_TASK_NANOS = 1_000_000;

  /** A stall may be ended early. */
  static final long STALL_POLL_NANOS = 100_000_000;

  final String name;
  final Simulator simulator;
  final SimulatedProcess process;

  /** Includes the running task, so the worker is scheduled exactly while this is not empty. */
  private final Queue<Task> tasks = new ArrayDeque<>();

  /** The running task, while it is blocked in a stalled disk operation. */
  private @Nullable SuspendableTask suspendedTask;

  private long pauseEndNanos;

  SimulatedWorker(Simulator simulator, SimulatedProcess process, String name) {
    this.name = name;
    this.simulator = simulator;
    this.process = process;
  }

  @Override
  public void submit(Task task) {
    simulator.sendToThread(
        () -> {
          tasks.add(task);
          if (tasks.size() == 1) {
            scheduleNextTask();
          }
        });
  }

  @Override
  public void pauseFor(long nanos) {
    pauseEndNanos = simulator.getNowNanos() + nanos;
  }

  long getRemainingPauseNanos() {
    return Math.max(0, pauseEndNanos - simulator.getNowNanos());
  }

  void collectHeapRoots(List<Object> roots) {
    roots.addAll(tasks);
  }

  long drawTaskDelayNanos() {
    return simulator.drawNanos(MIN_TASK_NANOS, MAX_TASK_NANOS);
  }

  void scheduleNextTask() {
    process.scheduleTask(
        (suspendedTask != null
                ? STALL_POLL_NANOS
                : Math.min(process.getRemainingStallNanos(name), STALL_POLL_NANOS))
            + getRemainingPauseNanos()
            + drawTaskDelayNanos(),
        this::runNextTask);
  }

  void discardSuspendedTask() {
    if (suspendedTask != null) {
      suspendedTask.discardTask();
    }
  }

  /** Returns whether the task has ended. */
  boolean tryRunFirstTask() throws IOException {
    if (process.getRemainingStallNanos(name) > 0) {
      return false;
    }
    if (suspendedTask == null) {
      if (!process.hasStalledOperation()) {
        tasks.element().run();
        return true;
      }
      suspendedTask = new SuspendableTask(process, tasks.element());
    }
    return suspendedTask.resumeTask();
  }

  void removeFirstTask() {
    suspendedTask = null;
    tasks.remove();
  }

  boolean hasTasks() {
    return !tasks.isEmpty();
  }

  void runNextTask() throws IOException {
    if (tryRunFirstTask()) {
      removeFirstTask();
    }
    if (hasTasks()) {
      scheduleNextTask();
    }
  }
}
