package io.verdict.testkit.simulator;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A worker whose tasks take CPU and disk time. Other threads get a task's results after that. */
final class MeteredWorker extends SimulatedWorker {
  private final SimulatedThread thread;
  private final List<Runnable> results = new ArrayList<>();

  MeteredWorker(
      Simulator simulator, SimulatedProcess process, String name, ProcessResources resources) {
    super(simulator, process, name);
    thread = resources.createThread();
  }

  @Override
  long drawTaskDelayNanos() {
    return simulator.drawNanos(SimulatedLoop.MIN_WAKEUP_NANOS, SimulatedLoop.MAX_WAKEUP_NANOS);
  }

  @Override
  void runNextTask() {
    thread.wakeUp(this::startTask);
  }

  private void startTask() throws IOException {
    simulator.deferredActions = results;
    boolean hasEnded;
    try {
      hasEnded = tryRunFirstTask();
    } finally {
      simulator.deferredActions = null;
    }
    thread.endStep(
        () -> {
          long blockedNanos = thread.submitDiskOperations();
          if (blockedNanos == 0) {
            completeTask(hasEnded);
          } else {
            simulator.schedule(blockedNanos, () -> thread.wakeUp(() -> completeTask(hasEnded)));
          }
        });
  }

  private void completeTask(boolean hasEnded) throws IOException {
    results.forEach(Runnable::run);
    results.clear();
    if (hasEnded) {
      removeFirstTask();
    }
    if (hasTasks() && hasEnded && getRemainingPauseNanos() == 0 && !process.hasSchedulingFault()) {
      startTask();
    } else if (hasTasks()) {
      scheduleNextTask();
    }
  }
}
