package io.verdict.bench.load;

import com.google.common.base.Throwables;
import io.verdict.bench.driver.Driver;
import io.verdict.bench.workload.Payloads;
import io.verdict.bench.workload.Workload;
import io.verdict.protocol.net.EventLoop;
import io.verdict.testkit.history.Event;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What the parts of one {@link LoadGenerator} share. All their callbacks go through it, so that
 * none runs after the history is closed, and no exception is lost in a future.
 */
final class LoadContext {
  final Workload workload;
  final Payloads payloads;
  final Driver driver;
  final LoadCounters counters;
  final SplittableRandom random;

  /** The workload's, except during a {@code load-lookups} fault. */
  double lookupFraction;

  private final EventLoop loop;
  private final LongSupplier clock;
  private final Consumer<Event> history;
  private boolean isStopped;

  LoadContext(
      Workload workload,
      Payloads payloads,
      Driver driver,
      LoadCounters counters,
      SplittableRandom random,
      EventLoop loop,
      LongSupplier clock,
      Consumer<Event> history) {
    this.workload = workload;
    this.payloads = payloads;
    this.driver = driver;
    this.counters = counters;
    this.random = random;
    this.loop = loop;
    this.clock = clock;
    this.history = history;
    lookupFraction = workload.checkouts().lookupFraction();
  }

  long getNanos() {
    return clock.getAsLong();
  }

  void recordEvent(Event event) {
    history.accept(event);
  }

  boolean drawEvent(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  void scheduleTask(long delayNanos, Runnable task) {
    loop.schedule(Math.max(0, delayNanos), () -> runGuarded(task));
  }

  /** Calls {@code handler} with either the result or the root cause of the failure. */
  <T> void handleCompletion(
      CompletableFuture<T> future, BiConsumer<@Nullable T, @Nullable Throwable> handler) {
    Thread loopThread = Thread.currentThread();
    var unused =
        future.handle(
            (result, failure) -> {
              Throwable cause = failure == null ? null : Throwables.getRootCause(failure);
              Runnable task = () -> runGuarded(() -> handler.accept(result, cause));
              // The client's watchdog ends an overdue call on a thread of its own.
              if (Thread.currentThread().equals(loopThread)) {
                task.run();
              } else {
                loop.execute(task);
              }
              return null;
            });
  }

  void stopCallbacks() {
    isStopped = true;
  }

  private void runGuarded(Runnable task) {
    try {
      if (!isStopped) {
        task.run();
      }
    } catch (RuntimeException | Error e) {
      isStopped = true;
      counters.reportFailure(e);
    }
  }
}
