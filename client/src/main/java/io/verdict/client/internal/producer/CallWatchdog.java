package io.verdict.client.internal.producer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.verdict.client.internal.ClientRuntime;
import io.verdict.protocol.net.Clock;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Ends the commit calls that a blocked, saturated or stopped event loop has left overdue. It wakes
 * only at the earliest deadline, and holds no thread in between. It is thread-safe.
 */
public final class CallWatchdog {
  /** How long after a call's deadline the event loop is presumed to be blocked. */
  private static final long GRACE_NANOS = MILLISECONDS.toNanos(200);

  private static final long RECHECK_NANOS = MILLISECONDS.toNanos(15);

  private final Clock clock;
  private final TransactionRegistry registry;

  /** The earliest deadline for which a check is scheduled. */
  private final AtomicLong watchedDeadlineNanos = new AtomicLong(Long.MAX_VALUE);

  private final AtomicInteger workerCount = new AtomicInteger();

  public CallWatchdog(Clock clock, TransactionRegistry registry) {
    this.clock = clock;
    this.registry = registry;
  }

  /** Must be called after a call with {@code deadlineNanos} has been added to the registry. */
  public void watchDeadline(long deadlineNanos) {
    if (deadlineNanos < watchedDeadlineNanos.get()
        && clock.isRealTime()
        && deadlineNanos < watchedDeadlineNanos.getAndAccumulate(deadlineNanos, Math::min)) {
      long delayNanos = deadlineNanos + GRACE_NANOS - clock.getMonotonicNanos();
      CompletableFuture.delayedExecutor(
              Math.max(delayNanos, RECHECK_NANOS),
              NANOSECONDS,
              ClientRuntime.getBackgroundExecutor())
          .execute(() -> expireOverdueCalls(deadlineNanos));
    }
  }

  /**
   * The callback that blocks the loop may block a worker too, so each round doubles the workers.
   */
  private void expireOverdueCalls(long deadlineNanos) {
    if (!watchedDeadlineNanos.compareAndSet(deadlineNanos, Long.MAX_VALUE)) {
      return; // A check for an earlier deadline has replaced this one.
    }
    Queue<CommitCall> calls =
        new ConcurrentLinkedQueue<>(
            registry.getCallsDueBy(clock.getMonotonicNanos() - GRACE_NANOS));
    for (int count = Math.min(calls.size(), workerCount.get() + 1); count > 0; count--) {
      workerCount.incrementAndGet();
      ClientRuntime.getBackgroundExecutor().execute(() -> expireCalls(calls));
    }
    watchDeadline(registry.getEarliestDeadlineNanos());
  }

  private void expireCalls(Queue<CommitCall> calls) {
    for (CommitCall call = calls.poll(); call != null; call = calls.poll()) {
      call.expireAtDeadline();
    }
    workerCount.decrementAndGet();
  }
}
