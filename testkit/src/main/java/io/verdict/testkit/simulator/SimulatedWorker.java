package io.verdict.testkit.simulator;

import io.verdict.runtime.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Runs each task at the instant when it would have finished, which is after any disk stall. */
final class SimulatedWorker implements Worker {
  private static final long MIN_TASK_NANOS = 50_000;
  private static final long MAX_TASK_NANOS = 1_000_000;

  /** A stall may be ended early. */
  static final long STALL_POLL_NANOS = 100_000_000;

  final String name;
  private final Simulator simulator;
  private final SimulatedProcess process;

  /** Includes the running task, so the worker is scheduled exactly while this is not empty. */
  private final Queue<Task> tasks = new ArrayDeque<>();

  /** The running task, while it is blocked in a stalled disk operation. */
  private @Nullable SuspendableTask suspendedTask;

  SimulatedWorker(Simulator simulator, SimulatedProcess process, String name) {
    this.name = name;
    this.simulator = simulator;
    this.process = process;
  }

  @Override
  public void submit(Task task) {
    tasks.add(task);
    if (tasks.size() == 1) {
      scheduleNextTask();
    }
  }

  private void scheduleNextTask() {
    process.scheduleTask(
        (suspendedTask != null
                ? STALL_POLL_NANOS
                : Math.min(process.getRemainingStallNanos(name), STALL_POLL_NANOS))
            + simulator.drawNanos(MIN_TASK_NANOS, MAX_TASK_NANOS),
        this::runNextTask);
  }

  void discardSuspendedTask() {
    if (suspendedTask != null) {
      suspendedTask.discardTask();
    }
  }

  /** Returns whether the task has ended. */
  private boolean runFirstTask() throws IOException {
    if (suspendedTask == null) {
      if (!process.hasStalledOperation()) {
        tasks.element().run();
        return true;
      }
      suspendedTask = new SuspendableTask(process, tasks.element());
    }
    return suspendedTask.resumeTask();
  }

  private void runNextTask() throws IOException {
    if (process.getRemainingStallNanos(name) == 0 && runFirstTask()) {
      suspendedTask = null;
      tasks.remove();
    }
    if (!tasks.isEmpty()) {
      scheduleNextTask();
    }
  }
}
