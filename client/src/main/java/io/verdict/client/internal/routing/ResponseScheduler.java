package io.verdict.client.internal.routing;

import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Handles the responses of one event loop's producers in order, but only for a limited time in each
 * iteration. They run the application's callbacks, and pings leave only between iterations.
 */
final class ResponseScheduler {
  /** Well below the interval of the pings, and above the iterations of a loop at its capacity. */
  private static final long MAX_HANDLING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long NO_DEADLINE = Long.MAX_VALUE;

  private final EventLoop loop;
  private final ArrayDeque<Runnable> postponedResponses = new ArrayDeque<>();
  private long deadlineNanos = NO_DEADLINE;

  ResponseScheduler(EventLoop loop) {
    this.loop = loop;
  }

  void submitResponse(Message response, Consumer<Message> handler) {
    if (postponedResponses.isEmpty()) {
      if (hasRemainingTime()) {
        handler.accept(response);
        return;
      }
      loop.execute(this::handlePostponedResponses);
    }
    postponedResponses.addLast(() -> handler.accept(response));
  }

  private void handlePostponedResponses() {
    while (!postponedResponses.isEmpty() && hasRemainingTime()) {
      postponedResponses.removeFirst().run();
    }
    if (!postponedResponses.isEmpty()) {
      loop.execute(this::handlePostponedResponses);
    }
  }

  private boolean hasRemainingTime() {
    long nowNanos = loop.getMonotonicNanos();
    if (deadlineNanos == NO_DEADLINE) {
      deadlineNanos = nowNanos + MAX_HANDLING_NANOS;
      loop.runBeforeFlush(() -> deadlineNanos = NO_DEADLINE);
    }
    return nowNanos < deadlineNanos;
  }
}
