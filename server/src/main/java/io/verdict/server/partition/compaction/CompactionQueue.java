package io.verdict.server.partition.compaction;

import io.verdict.protocol.net.EventLoop;
import io.verdict.runtime.Worker;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs the compaction passes of one event loop, one at a time, which bounds their memory and I/O.
 * It holds at most one pass per partition.
 */
public final class CompactionQueue {
  private final EventLoop loop;
  private final Worker worker;
  private final Queue<QueuedPass> passes = new ArrayDeque<>();

  private record QueuedPass(BooleanSupplier isBlocked, Consumer<Runnable> task) {}

  public CompactionQueue(EventLoop loop, Worker worker) {
    this.loop = loop;
    this.worker = worker;
  }

  /** {@code pass} must run its argument when it has ended. */
  void addPass(BooleanSupplier isBlocked, Consumer<Runnable> pass) {
    passes.add(new QueuedPass(isBlocked, pass));
    if (passes.size() == 1) {
      startPass();
    }
  }

  boolean hasUnblockedPass() {
    return passes.stream().anyMatch(pass -> !pass.isBlocked().getAsBoolean());
  }

  /** Runs {@code task} on the worker, and then {@code callback} on the event loop. */
  void runOnWorker(Worker.Task task, Runnable callback) {
    worker.submit(
        () -> {
          task.run();
          loop.execute(callback);
        });
  }

  private void startPass() {
    passes.element().task().accept(() -> loop.execute(this::removePass));
  }

  private void removePass() {
    passes.remove();
    if (!passes.isEmpty()) {
      startPass();
    }
  }
}
