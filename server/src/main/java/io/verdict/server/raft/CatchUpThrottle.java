package io.verdict.server.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.protocol.net.EventLoop;
import java.util.ArrayDeque;
import java.util.function.IntConsumer;

/**
 * Runs the disk reads that serve other replicas one at a time, in order and at a limited rate. Each
 * caller bounds its own number of queued reads.
 */
final class CatchUpThrottle {
  private final EventLoop loop;
  private final long bytesPerSecond;
  private final ArrayDeque<Read> queue = new ArrayDeque<>();
  private boolean running;

  /** An asynchronous read. */
  @FunctionalInterface
  interface Read {
    /** Starts the read, which must report its size in bytes to {@code onComplete} exactly once. */
    void start(IntConsumer onComplete);
  }

  CatchUpThrottle(EventLoop loop, long bytesPerSecond) {
    this.loop = loop;
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Queues {@code read}, which never starts within this call. */
  void submitRead(Read read) {
    queue.add(read);
    if (!running) {
      running = true;
      loop.execute(this::startNextRead);
    }
  }

  private void startNextRead() {
    Read read = queue.poll();
    running = read != null;
    if (read != null) {
      long startNanos = loop.getMonotonicNanos();
      read.start(
          sizeBytes -> {
            long nextStartNanos = startNanos + SECONDS.toNanos(sizeBytes) / bytesPerSecond;
            loop.schedule(
                Math.max(0, nextStartNanos - loop.getMonotonicNanos()), this::startNextRead);
          });
    }
  }
}
