package io.verdict.server.controller;

import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.ClientTiming;
import io.verdict.protocol.timing.Timing;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Defers tasks after a long pause of this process. The cluster may have been restored meanwhile, in
 * which case the other controllers halt this node within a reconnection.
 */
final class ResumeDelay {
  private final EventLoop loop;
  private final long minPauseNanos;
  private final long delayNanos;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long lastCheckNanos;
  private long endNanos;

  ResumeDelay(EventLoop loop, Timing timing) {
    this.loop = loop;
    minPauseNanos = new ClientTiming(timing).getConnectionTimeoutNanos();
    delayNanos = 2 * timing.getDurableResponseNanos();
    lastCheckNanos = loop.getMonotonicNanos();
    endNanos = lastCheckNanos;
  }

  /** Runs {@code task} at once, or in submission order after the delay. */
  void submitTask(Runnable task) {
    tasks.add(task);
    runDueTasks();
  }

  /** Must be called periodically: a gap between two calls counts as a pause. */
  void runDueTasks() {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos - lastCheckNanos > minPauseNanos) {
      endNanos = nowNanos + delayNanos;
    }
    lastCheckNanos = nowNanos;
    while (nowNanos >= endNanos && !tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
