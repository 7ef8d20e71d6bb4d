package io.verdict.server.kafka.connection;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.server.runtime.LoopContext;

/** Tells whether the requests that a loop reads now may have waited in a socket during a pause. */
final class PauseDetector {
  /** Longer than it takes to read the backlog of a pause. */
  private static final long SAMPLE_INTERVAL_NANOS = SECONDS.toNanos(2);

  private final LoopContext context;
  private long olderPausedNanos;
  private long newerPausedNanos;

  PauseDetector(LoopContext context) {
    this.context = context;
    newerPausedNanos = getPausedNanos();
    takeSample();
    context.loop().scheduleRepeating(SAMPLE_INTERVAL_NANOS, this::takeSample);
  }

  boolean hasResumedRecently() {
    return getPausedNanos() - olderPausedNanos
        > context.cluster().getTiming().getDurableResponseNanos();
  }

  private void takeSample() {
    olderPausedNanos = newerPausedNanos;
    newerPausedNanos = getPausedNanos();
  }

  private long getPausedNanos() {
    return context.loop().getMonotonicNanos() - context.loop().getActiveNanos();
  }
}
