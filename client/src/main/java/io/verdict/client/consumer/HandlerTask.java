package io.verdict.client.consumer;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/** A task that can be withdrawn until it starts, since an executor may have discarded it. */
final class HandlerTask {
  /** Completes once the task has ended or can no longer start. */
  final CompletableFuture<Void> future = new CompletableFuture<>();

  private final AtomicBoolean mayStart = new AtomicBoolean(true);

  static HandlerTask submitTask(Executor executor, Runnable action) {
    HandlerTask task = new HandlerTask();
    try {
      executor.execute(() -> task.runAction(action));
    } catch (RuntimeException rejection) {
      task.withdrawTask(rejection);
    }
    return task;
  }

  void withdrawTask(RuntimeException cause) {
    if (mayStart.getAndSet(false)) {
      future.completeExceptionally(cause);
    }
  }

  private void runAction(Runnable action) {
    if (mayStart.getAndSet(false)) {
      try {
        action.run();
        future.complete(null);
      } catch (Throwable failure) {
        future.completeExceptionally(failure);
      }
    }
  }
}
