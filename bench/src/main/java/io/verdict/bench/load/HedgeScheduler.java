package io.verdict.bench.load;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Gives a checkout to another producer when its commit call is unanswered after {@code
 * hedge.delay}. The delay is constant, so one timer serves all of a generator's calls.
 */
final class HedgeScheduler {
  private static final long MIN_TICK_NANOS = 5_000_000;

  private record WatchedCall(long dueNanos, CheckoutRequest request, int attempt) {}

  private final LoadContext context;
  private final List<ProducerSlot> slots;
  private final long delayNanos;
  private final Queue<WatchedCall> calls = new ArrayDeque<>();
  private boolean isScheduled;

  HedgeScheduler(LoadContext context, List<ProducerSlot> slots) {
    this.context = context;
    this.slots = slots;
    delayNanos = context.workload.checkouts().hedgeDelay().toNanos();
  }

  boolean isEnabled() {
    return delayNanos > 0;
  }

  void watchCall(CheckoutRequest request, int attempt) {
    calls.add(new WatchedCall(context.getNanos() + delayNanos, request, attempt));
    if (!isScheduled) {
      isScheduled = true;
      context.scheduleTask(delayNanos, this::hedgeDueCalls);
    }
  }

  /** Returns {@code slot} itself only if the generator has no other. */
  ProducerSlot drawOtherSlot(ProducerSlot slot) {
    if (slots.size() == 1) {
      return slot;
    }
    ProducerSlot drawn = slots.get(context.random.nextInt(slots.size() - 1));
    return drawn.equals(slot) ? slots.get(slots.size() - 1) : drawn;
  }

  private void hedgeDueCalls() {
    long nowNanos = context.getNanos();
    while (!calls.isEmpty() && calls.element().dueNanos() <= nowNanos) {
      WatchedCall call = calls.remove();
      call.request().hedgeCall(call.attempt());
    }
    isScheduled = !calls.isEmpty();
    if (isScheduled) {
      context.scheduleTask(
          Math.max(MIN_TICK_NANOS, calls.element().dueNanos() - nowNanos), this::hedgeDueCalls);
    }
  }
}
