package io.verdict.client.consumer;

import io.verdict.client.consumer.Delivery.Result;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Runs a delivery's steps until one has another result than {@link Result#NEXT_STEP}. It can be
 * withdrawn until it starts, since an executor may have queued or discarded it.
 */
final class DeliveryTask {
  /** Completes once the task has ended or can no longer start. */
  final CompletableFuture<Result> future = new CompletableFuture<>();

  private final AtomicBoolean mayStart = new AtomicBoolean(true);
  private final Delivery<?, ?> delivery;
  private final Executor executor;
  private final boolean isBlocking;
  private final Thread creator = Thread.currentThread();
  private volatile boolean isSynchronous;

  /**
   * @param isBlocking whether the task keeps its thread while a step runs. A blocking handler's
   *     record is then claimed only when a thread is available for its call
   */
  DeliveryTask(Delivery<?, ?> delivery, Executor executor, boolean isBlocking) {
    this.delivery = delivery;
    this.executor = executor;
    this.isBlocking = isBlocking;
  }

  void submitTask() {
    try {
      executor.execute(this::runTask);
    } catch (RuntimeException rejection) {
      if (mayStart.getAndSet(false)) {
        future.completeExceptionally(rejection);
      }
    }
  }

  void withdrawTask() {
    if (mayStart.getAndSet(false)) {
      future.complete(Result.RETRY);
    }
  }

  /** Returns whether the executor has run the task on the polling thread. */
  boolean isSynchronous() {
    return isSynchronous;
  }

  private void runTask() {
    if (mayStart.getAndSet(false)) {
      isSynchronous = Thread.currentThread().equals(creator);
      runSteps();
    }
  }

  private void runSteps() {
    try {
      CompletableFuture<Result> step = delivery.runStep();
      while (isBlocking && step.join() == Result.NEXT_STEP) {
        step = delivery.runStep();
      }
      step.thenAccept(this::continueAfterStep).exceptionally(this::failTask);
    } catch (Throwable failure) {
      failTask(failure);
    }
  }

  private void continueAfterStep(Result result) {
    if (result == Result.NEXT_STEP) {
      executor.execute(this::runSteps);
    } else {
      future.complete(result);
    }
  }

  private @Nullable Void failTask(Throwable failure) {
    future.completeExceptionally(Delivery.unwrapFailure(failure));
    return null;
  }
}
