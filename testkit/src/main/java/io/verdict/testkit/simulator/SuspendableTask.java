package io.verdict.testkit.simulator;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.verdict.runtime.Worker;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * A worker task that can block inside a disk operation, as a coroutine. It has a thread for its
 * stack, but never runs concurrently with the simulator's thread, so runs stay deterministic.
 */
final class SuspendableTask {
  private static final ThreadLocal<SuspendableTask> CURRENT = new ThreadLocal<>();
  private static final Executor THREADS =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("simulated-task-%d").build());

  private final SimulatedProcess process;
  private final Semaphore taskPermit = new Semaphore(0);
  private final Semaphore simulatorPermit = new Semaphore(0);
  private boolean isFinished;
  private @Nullable Throwable failure;

  SuspendableTask(SimulatedProcess process, Worker.Task task) {
    this.process = process;
    THREADS.execute(() -> runTask(task));
  }

  /** Suspends the calling task while {@code operation} is stalled. Other callers never block. */
  static void awaitOperation(DiskOperation operation) {
    SuspendableTask task = CURRENT.get();
    while (task != null && task.process.isStalled(operation)) {
      if (task.process.isAlive()) {
        task.simulatorPermit.release();
        task.taskPermit.acquireUninterruptibly();
      }
      if (!task.process.isAlive()) {
        throw new SimulatedCrash();
      }
    }
  }

  /** Runs the task until it blocks or ends, and returns whether it has ended. */
  boolean resumeTask() throws IOException {
    taskPermit.release();
    simulatorPermit.acquireUninterruptibly();
    if (failure != null) {
      Throwables.throwIfUnchecked(failure);
      throw (IOException) failure;
    }
    return isFinished;
  }

  /** Unwinds the stack of a suspended task whose process has died, which frees its thread. */
  void discardTask() {
    if (!isFinished) {
      taskPermit.release();
      simulatorPermit.acquireUninterruptibly();
    }
  }

  private void runTask(Worker.Task task) {
    taskPermit.acquireUninterruptibly();
    CURRENT.set(this);
    try {
      task.run();
    } catch (Throwable thrown) {
      failure = thrown;
    } finally {
      CURRENT.remove();
      isFinished = true;
      simulatorPermit.release();
    }
  }
}
