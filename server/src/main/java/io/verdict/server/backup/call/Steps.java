package io.verdict.server.backup.call;

import io.verdict.protocol.net.EventLoop;
import java.util.Collection;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Combines the futures of one event loop. Every one of them completes on that loop. */
public final class Steps {
  private Steps() {}

  public static CompletableFuture<Void> completeNow() {
    return CompletableFuture.allOf();
  }

  public static CompletableFuture<Void> completeAfter(EventLoop loop, long delayNanos) {
    CompletableFuture<Void> future = new CompletableFuture<>();
    loop.schedule(Math.max(0, delayNanos), () -> future.complete(null));
    return future;
  }

  /** Runs {@code step} while {@code condition} holds, one run at a time, until one fails. */
  public static CompletableFuture<Void> repeatWhile(
      BooleanSupplier condition, Supplier<CompletableFuture<?>> step) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    continueRepetition(condition, step, result);
    return result;
  }

  private static void continueRepetition(
      BooleanSupplier condition,
      Supplier<CompletableFuture<?>> step,
      CompletableFuture<Void> result) {
    try {
      while (condition.getAsBoolean()) {
        CompletableFuture<?> current = step.get();
        if (!current.isDone()) {
          var unused =
              current.whenComplete(
                  (value, failure) -> {
                    if (failure == null) {
                      continueRepetition(condition, step, result);
                    } else {
                      result.completeExceptionally(failure);
                    }
                  });
          return;
        }
        current.join();
      }
      result.complete(null);
    } catch (RuntimeException | Error failure) {
      result.completeExceptionally(failure);
    }
  }

  /**
   * Starts {@code action} for the items in order, for at most {@code maxRunningCount} at a time. It
   * ends once none is running.
   */
  public static <T> CompletableFuture<Void> runForEach(
      Collection<T> items, int maxRunningCount, Function<T, CompletableFuture<?>> action) {
    Iterator<T> remaining = items.iterator();
    return CompletableFuture.allOf(
        Stream.generate(() -> repeatWhile(remaining::hasNext, () -> action.apply(remaining.next())))
            .limit(Math.min(maxRunningCount, items.size()))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Returns the exception that a step has thrown, given the failure of a later stage. */
  public static Throwable getCause(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }
}
