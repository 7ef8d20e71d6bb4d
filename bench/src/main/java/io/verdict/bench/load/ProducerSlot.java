package io.verdict.bench.load;

import io.verdict.bench.driver.Driver;
import io.verdict.bench.workload.Workload;
import io.verdict.testkit.history.Event.ProducerOpen;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One transactional id: its current producer instance, and the requests that wait for it. */
final class ProducerSlot {
  private static final long OPEN_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  // A producer's retries per second are limited to the larger of these.
  private static final int MIN_RETRY_RATE = 500;
  private static final int RETRIES_PER_ARRIVAL = 8;

  /** A producer instance and its number in the history. */
  record Instance(int number, Driver.Producer producer) {}

  private final LoadContext context;
  private final int index;
  private final String transactionalId;

  /** Bounded by the arrival rate times the retry timeout. */
  private final Queue<CheckoutRequest> waitingRequests = new ArrayDeque<>();

  private @Nullable Instance instance;
  private int openCount;
  private boolean isOpening;
  private int inFlightCount;
  private int retryingCount;
  private boolean isDispatching;

  ProducerSlot(LoadContext context, int index, String transactionalId) {
    this.context = context;
    this.index = index;
    this.transactionalId = transactionalId;
  }

  Instance getInstance() {
    return Objects.requireNonNull(instance);
  }

  CompletableFuture<Void> openProducer() {
    CompletableFuture<Void> opened = new CompletableFuture<>();
    openInstance(() -> opened.complete(null), opened::completeExceptionally);
    return opened;
  }

  /** Opens a new instance, and then passes the fenced one to {@code zombieHandler}. */
  void replaceProducer(Consumer<Instance> zombieHandler) {
    if (isOpening) {
      return;
    }
    Instance previous = getInstance();
    openInstance(
        () -> zombieHandler.accept(previous),
        // A failed open may have fenced the previous instance, so it has to be repeated.
        failure -> context.scheduleTask(OPEN_RETRY_NANOS, () -> replaceProducer(zombieHandler)));
  }

  private void openInstance(Runnable successHandler, Consumer<Throwable> failureHandler) {
    isOpening = true;
    int number = index + openCount++ * context.workload.producers().count();
    long startNanos = context.getNanos();
    context.handleCompletion(
        context.driver.openProducer(transactionalId),
        (producer, failure) -> {
          isOpening = false;
          if (producer == null) {
            failureHandler.accept(Objects.requireNonNull(failure));
            return;
          }
          context.recordEvent(new ProducerOpen(context.getNanos(), startNanos, index, number));
          instance = new Instance(number, producer);
          successHandler.run();
        });
  }

  void submitRequest(CheckoutRequest request) {
    if (waitingRequests.isEmpty() && hasCapacity()) {
      startAttempt(request, getInstance());
    } else {
      waitingRequests.add(request);
      dispatchRequests();
    }
  }

  /**
   * Submits {@code request} after its backoff, or later if many requests are retrying. The refused
   * calls of a backlog would otherwise take the processors that a local cluster needs to recover.
   */
  void scheduleRetry(CheckoutRequest request, long backoffNanos) {
    Workload workload = context.workload;
    double maxRetryRate =
        Math.max(
            MIN_RETRY_RATE,
            RETRIES_PER_ARRIVAL * workload.rate().getPeakRate() / workload.producers().count());
    double meanDelayNanos = retryingCount++ / maxRetryRate * 1e9;
    context.scheduleTask(
        Math.max(backoffNanos, (long) (meanDelayNanos * context.random.nextDouble(0.5, 1.5))),
        () -> {
          retryingCount--;
          submitRequest(request);
        });
  }

  /** Starts an attempt regardless of the in-flight limit. */
  void startAttempt(CheckoutRequest request, Instance target) {
    inFlightCount++;
    request.startAttempt(target);
  }

  void finishAttempt() {
    inFlightCount--;
    dispatchRequests();
  }

  void closeProducer() {
    if (instance != null) {
      instance.producer().close();
    }
  }

  private boolean hasCapacity() {
    return inFlightCount < context.workload.producers().maxInFlight();
  }

  private void dispatchRequests() {
    if (isDispatching) {
      // A refused attempt finishes inside startAttempt; recursion would follow the queue's length.
      return;
    }
    isDispatching = true;
    while (!waitingRequests.isEmpty()) {
      if (waitingRequests.element().isExpired()) {
        waitingRequests.remove().endRetries();
      } else if (hasCapacity()) {
        startAttempt(waitingRequests.remove(), getInstance());
      } else {
        break;
      }
    }
    isDispatching = false;
  }
}
